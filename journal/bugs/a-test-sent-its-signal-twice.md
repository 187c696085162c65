# A test of Ctrl-C sent its signal several times

**How it showed.** Under a load of over 100 on 32 cores, `test_a_signal_ends_a_read_that_hangs` failed once: Python said "lost sys.stderr" in place of its traceback.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The test's stand-in for `read` sent SIGINT from every read of a part, and parts are read side by side. One that came late interrupted the printing of the first one's traceback.

**Fix.** Only the first sends it. So the test is stricter, since one signal must do.

**Test.** The same.

**Cost.** None.
