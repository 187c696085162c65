"""What each rank runs, as `python -S _rank.py`.

A machine may start a thousand, often from a shared file system. So only the native module is imported:
not this package, not `site`, not even `os`.
"""

import posix
import sys

COMMAND = [sys.executable, "-S", __file__]

if __name__ == "__main__":
    sys.path.insert(0, __file__.removesuffix("_rank.py"))
    posix._exit(__import__("_native").main(COMMAND, sys.argv))
