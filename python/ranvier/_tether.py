"""`python -S _tether.py PID COMMAND...` becomes the command, which gets SIGTERM when PID ends.

So a script that is killed leaves no run behind to hold all cores: the run commits its window, and stops.
A script may start thousands of short runs. So this imports as little as a rank does, and carries out our own
command in this very interpreter.
"""

import posix
import sys

if __name__ == "__main__":
    folder, (_, parent, *command) = __file__.removesuffix("_tether.py"), sys.argv
    sys.path.insert(0, folder)
    native, signal = __import__("_native"), __import__("_signal")
    # Python's own handler would act only once our command had returned.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    if not native.stop_with_parent(int(parent)):
        posix._exit(1)
    if command[:4] == [sys.executable, "-P", "-m", "ranvier"]:
        posix._exit(native.main([sys.executable, "-S", f"{folder}_rank.py"], command[3:]))
    # Python ignores SIGPIPE, and a launcher would inherit that.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    __import__("os").execvp(command[0], command)
