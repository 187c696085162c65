# No recovery began between two calls of a script

**How it showed.** One of a script's machines was lost while the script did something else, and another was stopped. That waited for 25 s, and committed nothing new.

**Found by.** A tester of [stops in turns](a-stop-needed-room-for-the-whole-model.md).

**Cause.** The ranks of a new epoch need the edited model and the instructions since the last commit. The controller ran only within a call.

**Fix.** A thread looks ten times a second whether the controller is free, and has it answer new epochs. All other news waits for the next call, in its order, so the thread never needs Python.

**Rejected.** A copy of the instructions on each machine. A spare that steps in has none, and each machine would hold the model once more.

**Test.** `test_a_stop_after_a_loss_commits_while_the_script_is_between_calls`.

**Cost.** One more thread for each `Simulation`. A script that is suspended still answers nobody.
