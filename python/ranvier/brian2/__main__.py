"""Runs a script for Brian 2 as it is: `python -m ranvier.brian2 SCRIPT [ARGUMENT...]`."""

from argparse import Namespace

from brian2 import set_device
from brian2.devices.device import all_devices

from ranvier import _command
from ranvier._fronts import scripts
from ranvier.brian2._device import StandIn
from ranvier.brian2._pools import seed_tasks
from ranvier.brian2._random import NUMBERS


def main() -> None:
    """Read the options, and hand over to the script."""
    parser = scripts.parser("brian2", "Run a script for Brian 2 on Ranvier.")
    parser.add_argument(
        "--out", type=_command.location, help="the folder or S3 prefix that keeps the results"
    )
    parser.add_argument(
        "--overwrite", action="store_const", const=True, help="retire what another script has left there"
    )
    parser.add_argument("--seed", type=int, help="as if the script began with seed(SEED)")
    parser.add_argument("--threads", type=int, help="the default is all cores")
    scripts.hand_over("brian2", parser.parse_args())


def install(arguments: Namespace) -> None:
    """Choose the device in this process, also for a script that asks for one of Brian's own."""
    given = {name: getattr(arguments, name) for name in ("out", "overwrite", "threads")}
    all_devices["ranvier"].command_options = {name: it for name, it in given.items() if it is not None}
    all_devices["cpp_standalone"], all_devices["runtime"] = StandIn(is_cpp=True), StandIn(is_cpp=False)
    set_device("ranvier")
    if arguments.seed is not None:
        NUMBERS.seed_all_processes(arguments.seed)
        seed_tasks()


if __name__ == "__main__":
    main()
