"""Runs the beginning of one of Brian's examples: `python -m tests.brian.example DEVICE SCRIPT RESULT`.

Each `run` is cut short, and the script is ended after a few. The result is a pickle with a word for the
outcome, and with all arrays after each run that drew no random numbers.
"""

import math
import os
import pickle
import runpy
import sys
import traceback
from pathlib import Path
from typing import Any, NoReturn

import brian2
from brian2.core.namespace import get_local_namespace
from brian2.devices.device import RuntimeDevice, all_devices

from ranvier.brian2 import NotSupportedError, RanvierDevice, _rules

from .comparing import arrays_of

MOST_RUNS, FEWEST_STEPS = 2, 1000
# A run may take so many calls of an object, which is a second or two with NumPy.
MOST_CALLS = 40_000
# In a longer run of these, Brian itself turns a change in the last bit into more than the tolerance.
SENSITIVE = {"IF_curve_Hodgkin_Huxley", "example_5_astro_ring"}


def steps_for(objects: list[Any]) -> int:
    """Return how far a network is taken. NumPy updates some 2,000 neurons in the time of another call."""
    updated = sum(len(it.group) for it in objects if getattr(it, "template", "") == "stateupdate")
    return max(FEWEST_STEPS, MOST_CALLS // (len(objects) + updated // 2000))


def main() -> None:
    name, script, result = sys.argv[1:]
    states: list[dict[str, Any]] = []
    base = RanvierDevice if name == "ranvier" else RuntimeDevice

    def end(outcome: str) -> NoReturn:
        Path(result).write_bytes(pickle.dumps((outcome, states)))
        if isinstance(device, RanvierDevice):
            device.close()
        # A script may catch any exception, or have started processes.
        os._exit(0)

    class Abridged(base):  # type: ignore[misc, valid-type]
        def activate(self, build_on_run: bool = True, **_: object) -> None:
            super().activate(build_on_run, **({"threads": 1} if name == "ranvier" else {}))

        def network_run(
            self, network: Any, duration: Any, level: int = 0, namespace: Any = None, **options: Any
        ) -> None:
            namespace = get_local_namespace(level + 2) if namespace is None else namespace
            steps = FEWEST_STEPS if Path(script).stem in SENSITIVE else steps_for(network.sorted_objects)
            duration = min(duration, steps * min(it.clock.dt for it in network.sorted_objects))
            objects, before = {it.name: it for it in network.sorted_objects}, brian2.np.random.get_state()
            run = super().network_run if name == "ranvier" else brian2.Network.run.original_function
            try:
                run(network, duration, namespace=namespace, profile=options.get("profile"))
            except NotSupportedError as error:
                end(f"refused: {error.message}")
            if pickle.dumps(before) != pickle.dumps(brian2.np.random.get_state()):
                end("ran with noise")
            states.append(arrays_of(objects))
            if len(states) == MOST_RUNS:
                end("ran")

    # Without rules, both devices make the same synapses from one seed.
    _rules._FEWEST_IN_A_RULE = math.inf  # type: ignore[assignment]
    device = all_devices["runtime"] = all_devices["cpp_standalone"] = Abridged()
    brian2.prefs.codegen.target = "numpy"
    brian2.set_device("runtime")
    brian2.seed(1)
    sys.argv, sys.path[0] = [script], str(Path(script).parent)
    try:
        runpy.run_path(script, run_name="__main__")
    except NotSupportedError as error:
        end(f"refused: {error.message}")
    except Exception:
        # The analysis of a run that was cut short may fail, but the device must not.
        failure = traceback.format_exc()
        end("ran" if states and "ranvier/" not in failure else f"failed: {failure}")
    end("ran" if states else "has no run")


if __name__ == "__main__":
    main()
