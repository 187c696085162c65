# A store that was overwritten between Python's check and the command was taken for the old run

**How it showed.** If another process overwrote the store at that moment, a `Simulation` changed and extended the new run, and an export wrote the new run's file,
before either raised its error. A fork or a sweep began from the new run without a word, and a launch could return it. The export of a stage had later spikes if the store was
extended just then.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** Python checked the run's identity before and after the command, which itself read whatever was there.

**Fix.** Python names the identity that it means, and `Store::expecting` refuses to read the log of any other run. All later calls of a command are tied to the run whose log it has
read. The summary of a launch has its `run_id`, which the `Job` compares. An export is always given the end of a stage, and `weights` checks the time of the state before it publishes its file.
`rv.diff` writes nothing, so its check afterwards is enough.

**Test.** `tests/package/test_replaced_runs.py` overwrites or extends the store after Python's last check.

**Cost.** None.
