# An interrupted export replaced the older file, or left its draft

**How it showed.** Ctrl-C or SIGTERM in about the last second of an export was ignored: the older file was replaced, and the exit code was 0. A closed terminal, or Ctrl-C in Python, left a hidden draft as large as the export.

**Found by.** The audit of e943d4d.

**Cause.** Signals were seen only while the export waited for the store, and it does not wait once it has the last part. SIGHUP was not caught. Python's `subprocess.run` kills its child 0.25 s after Ctrl-C.

**Fix.** An export yields before each batch, and `AtomicFile::publish` yields once more between the sync and the rename. A signal that has arrived comes first. SIGHUP, SIGQUIT, SIGUSR1 and SIGUSR2 are caught too,
unless the process was started to ignore them. Python asks the command to end, and waits for it. A second Ctrl-C kills it.

**Test.** `exports::a_signal_leaves_the_older_file_and_no_draft` has `strace` send each signal at the last sync. Also `an_export_under_nohup_outlasts_a_hangup`, and `test_ctrl_c_gives_a_command_the_time_to_remove_its_draft`.

**Cost.** One turn of the event loop for each 65,000 events.
