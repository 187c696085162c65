"""Runs a script that imports its backend as `pyNN.NAME`: `python -m ranvier.pynn SCRIPT [ARGUMENT...]`."""

import sys

import pyNN

import ranvier.pynn
from ranvier._fronts import scripts


def main() -> None:
    """Register the backend under PyNN's package, and hand over to the script."""
    parser = scripts.parser("pynn", "Run a PyNN script.")
    parser.add_argument("--instead-of", metavar="BACKEND", help="also stand in for this one, such as nest")
    options = parser.parse_args()
    for name in {"ranvier", options.instead_of or "ranvier"}:
        sys.modules[f"pyNN.{name}"] = ranvier.pynn
        setattr(pyNN, name, ranvier.pynn)
    scripts.hand_over(options)


if __name__ == "__main__":
    main()
