# A killed script left its model files behind

**How it showed.** Folders `.ranvier-inputs-*` gathered in the store of a script that has a `launcher`, or in its working directory if the store is on S3. Each holds the model and
its connection lists, so it can be large. Two from the fault campaign were even committed to this repository.

**Cause.** Other machines must see the model, so it cannot go to `TMPDIR`. Only the script removed the folder, and Python does not get to that after SIGTERM or SIGKILL.

**Fix.** A shell in a session of its own waits for the end of a pipe from the script, and then removes the folder.

Having the next launch remove the folders that nobody has locked was rejected: on Lustre with `localflock` it would take the lists of a live script on another host.

**Test.** `test_a_killed_script_leaves_no_model_files_in_the_store` in `tests/package/test_running.py`.

**What is left.** If the host dies, or the whole job gets SIGKILL at once, the folder stays. Temporary stores of a killed script stay in `TMPDIR`, like any program's files.
