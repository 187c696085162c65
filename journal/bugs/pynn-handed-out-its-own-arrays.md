# Editing the spike times that PyNN's `get` returned changed the sources

**How it showed.** A source fired late after a script had shifted what it had read. So it was with the arrays of a `StepCurrentSource`.

**Found by.** The audit of e943d4d.

**Cause.** The backend handed out the objects that it makes its models from.

**Fix.** It hands out copies.

**Test.** `test_editing_what_a_script_has_read_changes_no_parameter` in `tests/pynn/test_backend.py`.

**Cost.** None.
