"""Calling the `ranvier` command, and turning its complaints into errors."""

import os
import re
import signal
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import Any

import numpy as np

from ranvier import _text
from ranvier._arguments import expect
from ranvier._units import plain
from ranvier.errors import RanvierError, UsageError

# With -P, no file in the working directory can pose as a module.
COMMAND = [sys.executable, "-P", "-m", "ranvier"]

BAD_USAGE = 2
UNFINISHED = 75
INTERRUPTED = 130
# How a command ends after a signal. One that has yet to install its handlers dies of it.
STOPPED = UNFINISHED, INTERRUPTED, -signal.SIGTERM, -signal.SIGUSR1, -signal.SIGINT
_IN_MS = ("duration", "window", "keep_state_every", "keep_state_at", "from", "to", "statistics_from")
OF_A_LAUNCH = {"overwrite": "overwrite=True", "from": "start_from"}
"""What a script writes for those options of a launch that it does not spell alike."""

_WARNING = re.compile(r"^warning: .*\n", re.MULTILINE)
_TIME = re.compile(r"[-+.\deE]+ *[* ] *[a-z]+")


def location(place: str | os.PathLike[str]) -> str:
    """Spell a URL or a path so that it means the same in any working directory."""
    expect("a file or a store", place, str | os.PathLike, "its path or its URL")
    text = os.fspath(place)
    if text.startswith("s3:/") and not text.startswith("s3://"):
        raise UsageError(
            f'"{text}" is no URL; give "s3://..." as a string, since a Path drops its second slash'
        )
    return text if "://" in text or not text else str(Path(text).expanduser().absolute())


def flags(options: Mapping[str, object]) -> list[str]:
    """Spell keyword arguments as options. What is `None` or `False` is left to the command's default."""
    return [
        f"--{name.replace('_', '-')}" + ("" if value is True else f"={_plain(name, value)}")
        for name, given in options.items()
        for value in (_each(given) if name == "keep_state_at" else [given])
        if value is not None and value is not False
    ]


def _each(times: Any) -> list[object]:
    return list(times) if np.iterable(times) and not isinstance(times, str) else [times]


def _plain(option: str, value: object) -> object:
    return in_ms(value) if option in _IN_MS else value


def in_ms(value: Any) -> Any:
    """Convert a time to ms. Some options of that kind also take a word, or the place of a store."""
    return value if isinstance(value, str) and not _TIME.fullmatch(value) else plain(value, "ms")


def tethered(command: list[str]) -> list[str]:
    """Return a command that is told to stop when the thread that starts it ends."""
    return [sys.executable, "-S", str(Path(__file__).with_name("_tether.py")), str(os.getpid()), *command]


def call(
    arguments: list[str],
    failure: type[RanvierError],
    *,
    warn: bool = False,
    about: str | None = None,
    keywords: Mapping[str, str] | None = None,
) -> str:
    """Return what a short command prints.

    With `warn`, its warnings become those of our caller's caller. With the identity of the run that it is
    `about`, they go to stderr, once for that run. `keywords` are as for `complaint`.
    """
    with subprocess.Popen(
        [*COMMAND, *arguments], stdin=DEVNULL, stdout=PIPE, stderr=PIPE, text=True
    ) as process:
        try:
            printed, said = process.communicate()
        except BaseException:
            _interrupt(process)
            raise
    if about is not None:
        for line in _WARNING.findall(said):
            _text.say_once(line.rstrip(), about)
        said = _WARNING.sub("", said)
    if process.returncode != 0:
        raise complaint(process.returncode, said, failure, keywords)
    for line in said.splitlines() if warn else ():
        _text.warn(line.removeprefix("warning: "), stacklevel=3)
    return printed


def _interrupt(process: subprocess.Popen[str]) -> None:
    """Give a command the time to remove its draft. A second Ctrl-C kills it."""
    try:
        process.terminate()
        process.communicate()
    finally:
        process.kill()


def complaint(
    code: int, output: str, failure: type[RanvierError], keywords: Mapping[str, str] | None = None
) -> RanvierError:
    """Return the error for a command that failed, given what it wrote and our `keywords` for its options."""
    output = with_keywords(output.strip().removeprefix("error: "), keywords or {})
    if code == BAD_USAGE and "--help" in output:
        return UsageError(as_keywords(output.partition("\n\n")[0]))
    return failure(output or f"the command ended with code {code}")


def with_keywords(message: str, keywords: Mapping[str, str]) -> str:
    """Spell these options as a script does, and leave all others, which may be another program's."""

    def keyword(found: re.Match[str]) -> str:
        if found[1] not in keywords:
            return found[0]
        return keywords[found[1]] + (f"={found[2]}" if found[2] else "")

    return re.sub(
        r"`[^`\s]+ [^`]*`|(?<![\w/-])--([a-z-]++)(?: <[^>]*>| (\d+(?:\.\d+)?)\b)?", keyword, message
    )


def as_keywords(message: str) -> str:
    """Name options as a script does: `min_machines` for `--min-machines <N>`."""

    def keyword(found: re.Match[str]) -> str:
        return OF_A_LAUNCH.get(found[1]) or (found[1] or "").replace("-", "_") or found[0]

    # A quoted command stays as it is, so that it can be given.
    return re.sub(r"`[^`\s]+ [^`]*`|(?<![\w/-])--(overwrite|[a-z-]++(?!`))( <[^>]*>)?", keyword, message)
