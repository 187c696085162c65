"""A script that `srun` starts on each node is refused, since its copies would wait for each other in vain."""

import os
import subprocess
import sys

import pytest

OPTIONS = "threads=1, address='127.0.0.1'"
MODEL = "import ranvier as rv; model = rv.Model(); model.add_population('E', 2)"
SCRIPTS = {
    "temporary": f"{MODEL}; rv.run(model, 1, {OPTIONS})",
    "simulation": f"{MODEL}; rv.Simulation(model, 'store', {OPTIONS}).run(1)",
    "NEST": f"import ranvier.nest as n; n.setup({OPTIONS}); n.Create('iaf_psc_exp'); n.Simulate(1)",
    "PyNN": f"import ranvier.pynn as p; p.setup({OPTIONS}); p.Population(1, p.IF_curr_exp()); p.run(1)",
}


def start(script: str, **more: int) -> subprocess.Popen[str]:
    step = {"STEP_ID": 0, "STEP_NUM_TASKS": 2, "STEP_NUM_NODES": 2, "PROCID": 0, **more}
    variables = os.environ | {f"SLURM_{name}": str(it) for name, it in step.items()}
    command = ["timeout", "300", sys.executable, "-c", script]
    return subprocess.Popen(command, env=variables, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize("kind", SCRIPTS)
def test_copies_are_refused_and_a_script_in_a_terminal_runs(kind: str) -> None:
    copy, in_a_terminal = start(SCRIPTS[kind]), start(SCRIPTS[kind], PTY_PORT=4000)
    refusal, said = (it.communicate()[1] for it in (copy, in_a_terminal))
    assert "several copies of this script" in refusal
    assert (copy.returncode, in_a_terminal.returncode) == (1, 0), said
