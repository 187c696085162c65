"""`python -m ranvier._tether PID COMMAND...` becomes the command, which gets SIGTERM when PID ends.

So a script that is killed leaves no run behind to hold all cores: the run commits its window, and stops.
"""

import ctypes
import os
import signal
import sys

PR_SET_PDEATHSIG = 1

if __name__ == "__main__":
    _, parent, *command = sys.argv
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGTERM))
    # Python ignores SIGPIPE, and a launcher would inherit that.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    if os.getppid() == int(parent):
        os.execvp(command[0], command)
