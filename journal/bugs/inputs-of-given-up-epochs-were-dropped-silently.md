# The inputs of epochs that were given up were dropped silently

**How it showed.** A loop had lost the records of its later epochs, with their copies. After `verify --repair` a launch went on without the script's inputs, and without the warning that the manual promises. No release had this bug.

**Found by.** An independent test of the operator's tools.

**Cause.** The launch looked only in the folder of the log's last epoch. That was enough while any later epoch got it refused.

**Fix.** It lists `inputs`, and looks at that epoch, all later ones, and the inputs after a script's last step. A run without inputs takes one listing, as before.

**Test.** `test_a_launch_warns_of_inputs_in_epochs_that_were_given_up`.
