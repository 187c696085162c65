"""Stops that do not commit every step, and signals that do not reach a script as they should."""

from .expecting import fails_with, require
from .lab import FOR_EVER_MS, RANVIER, Lab, output, python
from .models import cells, network, stdp, synapses
from .test_losses import follower_and_leader, require_a_stop_to_commit


@fails_with("rate", 4000, control=100)
def test_a_stop_in_turns_commits_a_window_with_many_spikes(lab: Lab, rate: float) -> None:
    """Without the kept spikes all would go back to the commit, so the leader plans no turns."""
    neurons = cells("E", 4000, model="iaf_psc_exp", poisson=[{"rate": rate, "weight": 80}])
    model = network([neurons], [synapses("E", "E", 200, **stdp(0.1, 0.2))])
    options = ["--window", FOR_EVER_MS, "--placement=interleaved"]
    whole_mib = lab.plan(model, "--threads=1", "--memory=1MiB", *options)["memory_per_rank_mib"]
    options += ["--machines=2", "--timeout=60", f"--memory={0.9 * whole_mib:.0f}MiB"]
    follower, leader = follower_and_leader(lab, [lab.launch(model, *options) for _ in range(2)])
    lab.wait_for(lambda: leader.reached_ms() > 3000)
    follower.kill()
    require_a_stop_to_commit(lab, leader, 3000)


@fails_with("is_lost", True, control=False)
def test_a_stop_after_a_loss_commits_while_the_script_is_between_calls(lab: Lab, is_lost: bool) -> None:
    """The ranks of the new epoch wait for the model, which the script sends only within a call."""
    script = f"""
        import subprocess, ranvier as rv
        (model := rv.Model()).add_population("E", 300)
        joining = ["setpriv", "--pdeathsig=KILL", {RANVIER!r}, "join", "store", "--address=127.0.0.1"]
        lost, stopped = (subprocess.Popen(joining) for _ in range(2))
        options = dict(threads=1, machines=3, address="127.0.0.1", placement="interleaved")
        with rv.Simulation(model, "store", window=1000, timeout=8, **options) as simulation:
            simulation.advance(10)
            if {is_lost}:
                lost.kill()
                lost.wait()
            stopped.terminate()
            assert stopped.wait() == 75
            print(rv.open("store").committed)
    """
    require(float(output(*python(script))) == 10, "the stop has committed nothing")
