"""Running a script that was written for another simulator, without editing it."""

from __future__ import annotations

import argparse
import importlib
import multiprocessing
import runpy
import sys
from pathlib import Path


def parser(front: str, description: str) -> argparse.ArgumentParser:
    """Return the command line of a front, which ends with a script and its arguments."""
    parser = argparse.ArgumentParser(prog=f"python -m ranvier.{front}", description=description)
    parser.add_argument("script")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    return parser


def hand_over(front: str, options: argparse.Namespace) -> None:
    """Run the script as Python itself would, once the `install` of the front's command has had the options.

    That is called in each of the script's workers too, unless it is forked and so has the front already.
    """
    sys.argv = [options.script, *options.arguments]
    sys.path[0] = _install(front, options, str(Path(options.script).resolve().parent))
    runpy.run_path(options.script, run_name="__main__")


class _ScriptFolder(str):
    """The first entry of `sys.path`, which installs the front in any process that unpickles it.

    Python has no hook for a new worker. But `multiprocessing` and joblib both send it `sys.path` in a pickle,
    before it imports anything of the script.
    """

    front: str
    options: argparse.Namespace

    def __reduce__(self) -> tuple[object, ...]:
        return _install, (self.front, self.options, str(self))

    def __deepcopy__(self, _: object) -> _ScriptFolder:
        return self


def _install(front: str, options: argparse.Namespace, folder: str) -> _ScriptFolder:
    importlib.import_module(f"ranvier.{front}.__main__").install(options)
    # A fork server would import the script without the front.
    multiprocessing.set_forkserver_preload([f"ranvier.{front}"])
    entry = _ScriptFolder(folder)
    entry.front, entry.options = front, options
    return entry
