"""The `ranvier` command. Every rank starts here, so it imports as little as it can."""

import signal
import sys

from ranvier import _native

COMMAND = [sys.executable, "-P", "-m", "ranvier"]
"""Starts this command again. With -P, no file in the working directory can pose as a module."""


def main() -> None:
    """Carry out the command line, and exit with its code."""
    # Python's own handler would act only once the command had returned.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_native.main(COMMAND, sys.argv))


if __name__ == "__main__":
    main()
