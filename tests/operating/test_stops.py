"""A stop commits every step, also after the loss of a machine."""

import signal

from known_issues.lab import FOR_EVER_MS, RANVIER, Lab, Machine, output, python
from known_issues.models import cells, network, pair, stdp, synapses

from .test_guests import own_network


def follower_and_leader(lab: Lab, machines: list[Machine]) -> list[Machine]:
    """Once both have taken steps."""
    lab.wait_for(lambda: all(it.reached_ms() for it in machines))
    return sorted(machines, key=lambda it: it.pid == lab.records("epoch")[-1]["plan"]["leader"]["pid"])


def require_a_stop_to_commit(lab: Lab, machine: Machine, taken_ms: float) -> None:
    machine.send(signal.SIGTERM)
    assert machine.wait() == 75
    assert lab.committed() >= round(10 * taken_ms)


def test_a_survivor_keeps_its_work_however_many_spikes_the_window_has(lab: Lab) -> None:
    """Kept spikes get a 64th of the memory."""
    options = [
        "--machines=2",
        "--placement=area",
        "--window",
        FOR_EVER_MS,
        "--timeout=60",
        "--memory=64MiB",
    ]
    follower, leader = follower_and_leader(lab, [lab.launch(pair(2000), *options) for _ in range(2)])
    lab.wait_for(lambda: leader.reached_ms() > 30_000)
    follower.kill()
    lab.wait_for(lambda: leader.says("left or died"))
    require_a_stop_to_commit(lab, leader, 30_000)
    assert not leader.says("no memory for all its spikes")


def test_a_stop_in_turns_commits_a_window_with_many_spikes(lab: Lab) -> None:
    neurons = cells("E", 4000, model="iaf_psc_exp", poisson=[{"rate": 4000, "weight": 80}])
    model = network([neurons], [synapses("E", "E", 200, **stdp(0.1, 0.2))])
    options = ["--window", FOR_EVER_MS, "--placement=interleaved"]
    whole_mib = lab.plan(model, "--threads=1", "--memory=1MiB", *options)["memory_per_rank_mib"]
    options += ["--machines=2", "--timeout=60", f"--memory={0.9 * whole_mib:.0f}MiB"]
    follower, leader = follower_and_leader(lab, [lab.launch(model, *options) for _ in range(2)])
    lab.wait_for(lambda: leader.reached_ms() > 3000)
    follower.kill()
    require_a_stop_to_commit(lab, leader, 3000)


def test_a_stop_after_a_loss_commits_while_the_script_is_between_calls(lab: Lab) -> None:
    """The ranks of the new epoch need the model and the instructions from the script."""
    script = f"""
        import subprocess, ranvier as rv
        (model := rv.Model()).add_population("E", 300)
        joining = ["setpriv", "--pdeathsig=KILL", {RANVIER!r}, "join", "store", "--address=127.0.0.1"]
        lost, stopped = (subprocess.Popen(joining) for _ in range(2))
        options = dict(threads=1, machines=3, address="127.0.0.1", placement="interleaved")
        with rv.Simulation(model, "store", window=1000, timeout=8, **options) as simulation:
            simulation.advance(10)
            lost.kill()
            lost.wait()
            stopped.terminate()
            assert stopped.wait() == 75
            print(rv.open("store").committed)
            simulation.advance(10)
    """
    assert float(output(*own_network(), *python(script))) == 10
