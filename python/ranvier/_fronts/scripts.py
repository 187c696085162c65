"""Running a script that was written for another simulator, without editing it."""

import argparse
import runpy
import sys
from pathlib import Path


def parser(front: str, description: str) -> argparse.ArgumentParser:
    """Return the command line of a front, which ends with a script and its arguments."""
    parser = argparse.ArgumentParser(prog=f"python -m ranvier.{front}", description=description)
    parser.add_argument("script")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    return parser


def hand_over(options: argparse.Namespace) -> None:
    """Run the script as Python itself would."""
    sys.argv = [options.script, *options.arguments]
    sys.path[0] = str(Path(options.script).resolve().parent)
    runpy.run_path(options.script, run_name="__main__")
