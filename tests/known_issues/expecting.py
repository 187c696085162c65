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


def fails_with(name: str, trigger: object, *, control: object) -> pytest.MarkDecorator:
    """Run a test twice. It must fail if its argument `name` is the trigger, and pass with the control."""
    cases = [pytest.param(control, id="control"), pytest.param(trigger, id="trigger", marks=fails)]
    return pytest.mark.parametrize(name, cases)
