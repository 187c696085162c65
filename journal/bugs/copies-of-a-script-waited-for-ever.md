# Copies of a Python or PyNN script waited for ever

**How it showed.** Under `srun --ntasks-per-node=1`, each copy waited for the others' machines, in a temporary store of its own. Shown with Slurm's variables, and not
with a real Slurm.

**Found by.** An independent search of how Ranvier meets other software, for scripts for NEST.

**Cause.** Only `ranvier.nest` looked for copies. It had a list of variables of its own, by which it also refused a script in `srun --pty`.

**Fix.** `_sorted_out`, which every run and simulation passes, asks the command's own `Launcher`, and refuses.

**What else was tried.** Allowing copies of a plain run with a store. Their machines do meet, but only the first reports, so each other copy ended with "the command ended
with code 0".

**Test.** `tests/package/test_copies.py`.

**Cost.** None.
