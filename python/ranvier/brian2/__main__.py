"""Runs a script for Brian 2 as it is: `python -m ranvier.brian2 SCRIPT [ARGUMENT...]`."""

from brian2 import set_device
from brian2.devices.device import all_devices

from ranvier._fronts import scripts
from ranvier.brian2._device import StandaloneDevice


def main() -> None:
    """Choose the device, also for a script that asks for Brian's C++ mode, and hand over to the script."""
    parser = scripts.parser("brian2", "Run a script for Brian 2 on Ranvier.")
    parser.add_argument("--out", help="the folder or S3 prefix that keeps the results")
    parser.add_argument("--seed", type=int, help="as if the script began with seed(SEED)")
    parser.add_argument("--threads", type=int, help="the default is all cores")
    arguments = parser.parse_args()
    given = {name: getattr(arguments, name) for name in ("out", "seed", "threads")}
    options = {name: value for name, value in given.items() if value is not None}
    all_devices["cpp_standalone"] = StandaloneDevice(options)
    set_device("ranvier", **options)
    scripts.hand_over(arguments)


if __name__ == "__main__":
    main()
