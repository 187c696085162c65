# New times for PyNN's `StepCurrentSource` switched its current off

**How it showed.** A source at 1.5 nA was told at 100 ms to stop at 180 ms. It stopped at once, and the cell fired 6 times in place of NEST's 12.

**Found by.** A tester of the Python package.

**Cause.** Only the new lists were translated, and a schedule is 0 before its first time.

**Fix.** The amplitude that flowed at the end of the last run holds until the first new time, also in the recorded current. `reset` forgets it. Empty lists still switch the current off.

**Test.** `test_a_stepped_current_goes_on_until_the_first_of_its_new_times` in `tests/pynn/test_beside_nest.py`, with both backends, and
`test_a_stepped_current_that_is_held_is_recorded_and_ends_with_its_segment` in `tests/pynn/test_recording.py`.

**Cost.** None.
