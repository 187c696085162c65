# Under `--seed`, a pool's trials depended on the worker that took them

**How it showed.** Three noisy trials in a `Pool(2)` under `python -m ranvier.brian2 --seed 1 --out`. If the other worker took the third, a rerun gave -1.788 for 2.108, and added a fourth store without a word.

**Found by.** An independent test of the Brian device.

**Cause.** A worker's noise followed its identity and how many numbers it had drawn so far. Both depend on how the pool shares out its tasks.

**Fix.** Under `--seed`, the public calls that hand tasks to `multiprocessing.Pool` and to `ProcessPoolExecutor` are wrapped. Each task takes a key along, which follows the last seed and its place among the tasks,
and it seeds NumPy and the device with that before it begins. So neither the number of workers nor the size of the chunks matters.

**What else was weighed.** Noise that follows only the seed and the model would give equal trials the same noise, [which was a bug](brian-trials-had-one-noise.md). A worker could read its task's number from the pool's frames, but those are private,
and two executors count alike. Giving each task the state that its worker inherited would make `G.v = "rand()"` the same in all trials.

**What went wrong.** The first key left out which process handed the task in, and its count began anew at each `seed`. An independent test found the identical trials that both gave: `test_tasks_differ_although_their_parents_have_one_seed`.

**Test.** `test_under_a_seed_a_task_has_the_same_numbers_in_any_worker` in `tests/brian/test_options.py`.

**Cost.** Under `--seed`, a task no longer sees the numbers that its worker inherited or that an initializer seeded. Other pools, such as joblib's, and scripts without that option still need a `seed` in each task, as in Brian.
