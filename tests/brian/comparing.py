"""Running a script on Brian's own device and on Ranvier, and comparing all that it leaves behind."""

import textwrap
from typing import Any

import brian2
import numpy as np
from brian2.core.variables import ArrayVariable

import ranvier.brian2  # noqa: F401

Values = dict[str, Any]


def run_script(text: str, device: str = "ranvier", **options: Any) -> Values:
    """Return the script's variables. It begins with Brian's names, NumPy as `np`, and the seed 1."""
    brian2.BrianLogger.suppress_hierarchy("brian2")
    brian2.prefs.codegen.target = "numpy"
    brian2.set_device(device, **({"threads": 1} | options if device == "ranvier" else {}))
    brian2.defaultclock.dt = 0.1 * brian2.ms
    # A script in which each object has a clock of its own would find the time of the last script there.
    brian2.defaultclock.set_interval(0 * brian2.ms, 0 * brian2.ms)
    brian2.start_scope()
    brian2.magic_network.schedule = None
    brian2.seed(1)
    variables = {name: getattr(brian2, name) for name in brian2.only.__all__} | {"np": np}
    exec(compile(textwrap.dedent(text), "script.py", "exec"), variables)
    return variables


def arrays_of(objects: dict[str, Any]) -> Values:
    """Return copies of the public arrays of Brian's objects."""
    return {
        f"{name}.{key}": np.array(array.get_value())
        for name, it in objects.items()
        if isinstance(it, brian2.Group)
        for key, array in it.variables.items()
        if isinstance(array, ArrayVariable) and not key.startswith("_") and array.owner.name == it.name
    }


def outcome_of(text: str, device: str = "ranvier", **options: Any) -> Values:
    """Return the arrays of a script's objects, and the items of its list `seen` if it has one."""
    variables = run_script(text, device, **options)
    seen = {f"seen[{nth}]": np.array(it, float) for nth, it in enumerate(variables.get("seen", []))}
    return arrays_of(variables) | seen | {"t": np.array(brian2.defaultclock.t_)}


def assert_same(ours: Values, brians: Values, *, is_exact: bool = False) -> None:
    """Times and indices have to be equal to the bit. So have other numbers if it `is_exact`."""
    assert ours.keys() == brians.keys()
    # The objects whose names begin so have random numbers, and Brian draws others.
    for name, expected in (it for it in brians.items() if not it[0].startswith("drawn_")):
        if (
            is_exact
            or expected.dtype.kind != "f"
            or name.rpartition(".")[2] in ("t", "lastspike", "lastupdate")
        ):
            np.testing.assert_array_equal(ours[name], expected, name, strict=True)
        else:
            assert ours[name].shape == expected.shape, name
            # The engine sets subnormal numbers to 0.
            tolerance = max(1e-8 * np.abs(expected).max(initial=0), 1e-300)
            np.testing.assert_allclose(ours[name], expected, rtol=0, atol=tolerance, err_msg=name)


def assert_as_in_brian(text: str, **options: Any) -> Values:
    """Compare the two, and return what Ranvier gave."""
    brians, ours = outcome_of(text, "runtime"), outcome_of(text, **options)
    assert_same(ours, brians)
    return ours
