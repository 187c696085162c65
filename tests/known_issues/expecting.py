"""Marks for expected failures. They excuse only what `require` finds, and no error in a test's set-up."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from subprocess import CompletedProcess

import pytest

import ranvier as rv


class BrokenPromiseError(Exception):
    """The bug has shown."""


def require(is_kept: object, instead: object) -> None:
    """The promise that a test is about. What only leads up to it takes a plain `assert`."""
    __tracebackhide__ = True
    if not is_kept:
        raise BrokenPromiseError(instead)


def require_success(done: CompletedProcess[str], known_error: str) -> None:
    """The promise that a command works. Any error but the known one is no part of the bug."""
    require(done.returncode == 0 or known_error not in done.stderr, done.stderr)
    assert done.returncode == 0, done.stderr


@contextmanager
def require_no(known_error: str) -> Iterator[None]:
    """The same for calls in this process."""
    try:
        yield
    except Exception as error:
        require(known_error not in str(error), error)
        raise


def refusal(call: Callable[[], object]) -> str:
    """The message of the error that it raises, or nothing."""
    try:
        call()
    except rv.RanvierError as error:
        return str(error)
    return ""


fails = pytest.mark.xfail(raises=BrokenPromiseError, strict=True, reason="a known issue")


def fails_with(name: str, trigger: object, *, control: object) -> pytest.MarkDecorator:
    """Run a test twice. It must fail if its argument `name` is the trigger, and pass with the control."""
    cases = [pytest.param(control, id="control"), pytest.param(trigger, id="trigger", marks=fails)]
    return pytest.mark.parametrize(name, cases)
