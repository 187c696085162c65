"""Marks for expected failures. They excuse only what `require` finds, and no error in a test's set-up."""

import pytest


class BrokenPromiseError(Exception):
    """The bug has shown."""


def require(is_kept: object, instead: object) -> None:
    """The promise that a test is about. What only leads up to it takes a plain `assert`."""
    __tracebackhide__ = True
    if not is_kept:
        raise BrokenPromiseError(instead)


fails = pytest.mark.xfail(raises=BrokenPromiseError, strict=True, reason="a known issue")
mostly_fails = pytest.mark.xfail(
    raises=BrokenPromiseError, strict=False, reason="a known issue, which timing or the machine may hide"
)
mostly_passes = pytest.mark.xfail(
    raises=BrokenPromiseError, strict=False, reason="a control, which timing or the machine may fail"
)
