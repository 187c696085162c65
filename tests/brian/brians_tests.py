"""A plugin for pytest, by which `make test-brian` runs Brian's own tests on the device.

Brian's configuration reports a test as skipped if the device refuses it. Any other failure is a difference.
"""

from typing import Any

import pytest

import ranvier.brian2  # noqa: F401

# What Brian's own configuration expects to find.
SETTINGS = {
    "brian_prefs": {"codegen.target": "numpy"},
    "device": "ranvier",
    "device_options": {"threads": 1},
    "fail_for_not_implemented": False,
}
# These do not use the device, or only one that compiles C++.
OTHER_MARKS = {"codegen_independent", "standalone_only", "long"}
LEFT_OUT = {
    # SymPy takes over a minute for this one, before the device is asked.
    "test_check_for_invalid_values_linear_integrator",
    # This expects log messages of Brian's generator for NumPy. test_synapses.py compares its statements.
    "test_ufunc_at_vectorisation",
}
# docs/from-brian.md has this number. A test that comes to be refused must not go unnoticed.
FEWEST_PASSED = 259


def pytest_configure(config: pytest.Config) -> None:
    vars(config).update(SETTINGS)


def pytest_configure_node(node: Any) -> None:
    node.workerinput.update(SETTINGS)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items[:] = [it for it in items if it.name not in LEFT_OUT and OTHER_MARKS.isdisjoint(it.keywords)]


def pytest_sessionfinish(session: pytest.Session) -> None:
    if hasattr(session.config, "workerinput"):
        return
    reporter: Any = session.config.pluginmanager.get_plugin("terminalreporter")
    passed, skipped, failed = (reporter.stats.get(it, []) for it in ("passed", "skipped", "failed"))
    refused = sum("NotSupportedError" in str(it.longrepr) for it in skipped)
    reporter.write_line(f"\nBrian's tests: {len(passed)} pass, {refused} are refused, {len(failed)} differ")
    if len(passed) < FEWEST_PASSED:
        session.exitstatus = pytest.ExitCode.TESTS_FAILED
