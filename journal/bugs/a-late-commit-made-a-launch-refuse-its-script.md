# A late commit made a launch refuse its own script

**How it showed.** A closed loop on three machines was killed and run again at once. It got a `DifferentRunError` for its own inputs at 3.7 ms. Nothing was lost, and a further try would have worked.

**Found by.** `test_a_killed_script_takes_its_processes_along_and_resumes_on_another_layout`, once, on an overloaded host.

**Cause.** The script followed the store to its last commit, and then launched in order to read. Just then the killed script's machines committed further.
The run had taken on a whole model at that very step, which the script had yet to give, so the launch saw another model. A commit that came a moment later was already followed, by `catch_up`.

**Fix.** If a launch refuses the run before it has opened it, and the store now has later steps after the script's own, the script follows those. Its inputs are then compared as always, so another script is still refused.

**Test.** `test_a_script_follows_commits_that_come_just_before_its_launch`, whose launcher copies the late commits in. Without the fix it fails with the very message and digests.

**Cost.** One more read of the store after a refusal.

**Not chosen.** The launch could leave the comparison out whenever the store is ahead. But it would then begin an epoch with a model that is not the run's.
