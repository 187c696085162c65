"""What all tests need of the process that runs them."""

import signal


def pytest_configure() -> None:
    # A shell's background jobs ignore SIGINT, and so would the programs that the tests interrupt.
    signal.signal(signal.SIGINT, signal.default_int_handler)
