"""The `ranvier` command: the same code as the binary that Cargo builds."""

import signal
import sys

from ranvier import _native, _rank


def main() -> None:
    """Carry out the command line, and exit with its code."""
    # Python's own handler would act only once the command had returned.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.exit(_native.main(_rank.COMMAND, sys.argv))


if __name__ == "__main__":
    main()
