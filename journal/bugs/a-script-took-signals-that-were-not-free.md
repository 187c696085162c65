# A script took signals that it could not answer

**How it showed.** A script hung when it left a `multiprocessing.Pool` whose worker was in a run. SIGTERM was lost while a simulation that nothing referred to ended. A run took away `faulthandler`'s SIGUSR1.

**Found by.** A tester of the fix that gave scripts a `StoppedError`. No release had it.

**Cause.** That fix took both signals wherever Python knew of no handler. A pool's worker and a finalizer outlive any exception, and Python does not know the handlers of native code.

**Fix.** Workers and finalizers leave the signals alone, and the kernel is asked which are caught.

**Test.** The last three of `tests/package/test_stopping.py`.

**Cost.** Each call that waits reads `/proc/self/status`.
