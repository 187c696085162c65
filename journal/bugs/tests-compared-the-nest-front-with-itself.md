# Tests could compare the NEST front end with itself

**How it showed.** `test_text_files[True]` failed once, and never again. 5,700 repetitions on NEST and 800 on Ranvier all gave the same files.

**Found by.** A run of CI. The cause showed when the test of Clopath's rule got Ranvier's weight from "NEST".

**Cause.** `ranvier.nest` takes the name `nest` if that is free. A process that ran `tests/known_issues/test_nest.py` before `tests/pynest` thus got
the front end as its oracle. Both sides then wrote the same file, and nearly all other comparisons passed without comparing anything. Uninitialised
memory in NEST and delays that outlast `ResetKernel` were wrong guesses.

**Fix.** That file is gone, and the fixture of the comparisons insists on the real NEST.

**Test.** The assertion in `tests/pynest/conftest.py`. Running the two files in that order showed the failure each time.
