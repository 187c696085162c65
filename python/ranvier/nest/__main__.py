"""Runs a script that imports `nest`, unchanged: `python -m ranvier.nest SCRIPT [ARGUMENT...]`."""

import argparse
import shlex

from ranvier._command import location
from ranvier._fronts import scripts
from ranvier._tree import given
from ranvier.nest._control import setup


def main() -> None:
    """Take the options of `setup`, and hand over to the script."""
    parser = scripts.parser("nest", "Run a PyNEST script.")
    parser.add_argument(
        "--store", type=location, help="keep the results below this place, and resume from there"
    )
    parser.add_argument("--overwrite", action="store_true", help="retire what another script has left there")
    parser.add_argument(
        "--no-strict",
        dest="strict",
        action="store_false",
        help="warn where results may differ from NEST's, and do not refuse",
    )
    parser.add_argument("--ranks", type=int, help="processes on each machine")
    parser.add_argument("--threads", type=int, help="in each process")
    parser.add_argument("--machines", type=int, help="how many the launcher starts")
    parser.add_argument("--launcher", type=shlex.split, help='such as "srun --ntasks-per-node=1"')
    scripts.hand_over("nest", parser.parse_args())


def install(options: argparse.Namespace) -> None:
    """Have this process use the options of the command."""
    setup(**given(**vars(options) | {"script": None, "arguments": None}))


if __name__ == "__main__":
    main()
