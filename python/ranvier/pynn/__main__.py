"""Runs a script that imports its backend as `pyNN.NAME`: `python -m ranvier.pynn SCRIPT [ARGUMENT...]`."""

import argparse
import sys

import pyNN

import ranvier.pynn
from ranvier._fronts import scripts


def main() -> None:
    """Take the options, and hand over to the script."""
    parser = scripts.parser("pynn", "Run a PyNN script.")
    parser.add_argument("--instead-of", metavar="BACKEND", help="also stand in for this one, such as nest")
    scripts.hand_over("pynn", parser.parse_args())


def install(options: argparse.Namespace) -> None:
    """Register the backend under PyNN's package."""
    for name in {"ranvier", options.instead_of or "ranvier"}:
        sys.modules[f"pyNN.{name}"] = ranvier.pynn
        setattr(pyNN, name, ranvier.pynn)


if __name__ == "__main__":
    main()
