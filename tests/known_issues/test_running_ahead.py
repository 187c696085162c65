"""A rank may run so far ahead that no window can end, and its spikes pile up in the slower ranks."""

import pytest

from .expecting import mostly_fails, mostly_passes, require
from .lab import Lab, Machine, within
from .models import Tree, cells, fast, network, sources, synapses

IGNITION_MS = 30_000


def require_commits(machine: Machine, after_ms: float = 0) -> None:
    within(25, lambda: len(machine.commits_ms(after_ms)) >= 4)
    assert machine.is_alive(), machine.last_words()
    commits = machine.commits_ms(after_ms)
    require(len(commits) >= 4, f"commits at {commits} ms: {machine.last_words()}")


@pytest.mark.parametrize(
    "probability",
    [
        pytest.param(0.001, id="control_a_few_synapses", marks=mostly_passes),
        pytest.param(None, id="control_no_projections", marks=mostly_passes),
        pytest.param(0, id="empty_projections", marks=mostly_fails),
    ],
)
def test_two_areas_commit_about_every_second(lab: Lab, probability: float | None) -> None:
    """They begin alike and get a rank each. Then A falls silent, its rank runs away, and no window can end.

    `Plan::keeps_in_lockstep` counts projections without synapses, so nothing holds the ranks together.
    """
    current = {"amplitude": 1000}
    areas = [cells("A", 1000, currents=[current | {"stop": 300}]), cells("B", 1000, currents=[current])]
    projections = [synapses(area, area, 5000) for area in "AB"]
    if probability is not None:
        rule = {"pairwise_bernoulli": probability}
        projections += [synapses(a, b, 0, rule=rule, delay=5) for a, b in [("A", "B"), ("B", "A")]]
    require_commits(lab.launch(network(areas, projections), "--ranks", 2))


@pytest.mark.parametrize(
    "has_feedback",
    [
        pytest.param(True, id="control", marks=mostly_passes),
        pytest.param(False, id="listens", marks=mostly_fails),
    ],
)
def test_windows_last_about_a_second_after_an_area_gets_busy(lab: Lab, has_feedback: bool) -> None:
    """A feeds B, and one spike makes B's steps a hundred times as dear. Then commits stop for minutes.

    A's rank may run seconds ahead at the old speed, and no window can end before its step (`set_limit` and
    `agree` in the scheduler of windows). A channel back to the sources would not help areas that are apart.
    """
    kick = {"name": "kick", "size": 1, "model": "spike_source", "params": {"times": [[IGNITION_MS]]}}
    projections = [
        synapses("A", "B", 1, delay=10),
        synapses("kick", "B", 0, rule="all_to_all", weight=20, delay=2.5),
        synapses("B", "B", 1000, weight=0.1, delay=2.5),
        *[synapses("B", "A", 1, delay=10)] * has_feedback,
    ]
    model = network([cells("A", 20_000), cells("B", 10_000), kick], projections)
    machine = lab.launch(model, "--ranks", 2, "--synapses", "drawn")
    lab.wait_for(lambda: machine.reached_ms() > IGNITION_MS, 60)
    require_commits(machine, after_ms=IGNITION_MS)


@mostly_fails
def test_areas_that_nothing_joins_go_on_committing_when_one_gets_busy(lab: Lab) -> None:
    """No spike passes between the ranks, so only the leader could hold the quicker one back."""
    areas = [cells("A", 1000), cells("B", 1000, currents=[{"amplitude": 1000, "start": 300}])]
    model = network(areas, [synapses("A", "A", 500), synapses("B", "B", 5000)])
    require_commits(lab.launch(model, "--ranks", 2))


def stimulus_from(start_ms: float) -> Tree:
    """A step takes well under a microsecond before the stimulus, and a few milliseconds with it."""
    source = sources("input", 1000, 300)
    source["params"]["start"] = start_ms
    return network([source, cells("E", 1000)], [synapses("input", "E", 100_000)])


@mostly_fails
def test_one_process_goes_on_committing_when_a_stimulus_follows_a_quiet_time(lab: Lab) -> None:
    """For minutes there is no progress and no commit, and SIGTERM saves nothing.

    The stride grows to 100,000 steps while they are cheap, and `Stepper::advance` takes them all without
    looking at the clock.
    """
    require_commits(lab.launch(stimulus_from(20_000), "--synapses", "drawn"), after_ms=20_000)


@mostly_fails
def test_a_rank_whose_steps_take_milliseconds_is_not_taken_for_hung(lab: Lab) -> None:
    """The same stride outlasts 8 timeouts, so the healthy rank is killed and its work lost, each time."""
    machine = lab.launch(stimulus_from(20_000), "--synapses", "drawn", "--timeout", 1)
    require(not within(15, lambda: machine.has("warning", "afresh")), machine.last_words())
    assert machine.is_alive(), machine.last_words()
    require([event["event"] for event in machine.events].count("epoch") == 1, machine.last_words())


@mostly_passes
def test_control_one_process_commits_under_a_stimulus_that_is_there_from_the_start(lab: Lab) -> None:
    machine = lab.launch(stimulus_from(0), "--synapses", "drawn", "--timeout", 1)
    require_commits(machine)
    require(not machine.has("warning", "afresh"), machine.last_words())


@pytest.mark.parametrize(
    "window_ms", [pytest.param(20, id="control", marks=mostly_passes), pytest.param(5000, marks=mostly_fails)]
)
def test_a_rank_keeps_to_its_memory_however_long_the_window(lab: Lab, window_ms: float) -> None:
    """A rank of sources runs 16 windows ahead, and all its spikes are queued. The plan says 19 MiB."""
    source = sources("input", 20_000, 100, record={"spikes": False})
    source["params"]["start"] = 2100
    model = network([source, cells("E", 20_000)], [synapses("input", "E", 0, rule={"fixed_outdegree": 2000})])
    machine = lab.launch(model, "--ranks", 2, "--memory", "200MiB", "--window", window_ms)
    lab.wait_for(lambda: machine.has("epoch"), 10)
    has_grown = within(25, lambda: machine.largest_rank_mib() > 200)
    require(not has_grown, f"a rank holds {machine.largest_rank_mib()} MiB")


@pytest.mark.parametrize(
    "window_ms",
    [pytest.param(10, id="control", marks=mostly_passes), pytest.param(100_000, marks=mostly_fails)],
)
def test_a_machine_keeps_to_its_plan_however_long_the_window(lab: Lab, window_ms: float) -> None:
    """The slower rank takes in all spikes at once (`Stepper::feed_engine`): 1 GB where 50 MiB are planned."""
    populations = [sources("S", 20_000, 1000, record={"spikes": False}), cells("N", 1)]
    model = network(populations, [fast("S", "N", 2_000_000, weight=1e-6)])
    options = ["--window", window_ms, "--ranks", 2, "--placement", "area"]
    planned = 2 * lab.plan(model, *options, "--duration", 20_000, "--threads", 1)["mean_memory_per_rank_mib"]
    peak = lab.peak_mib(model, *options, duration_ms=20_000, watch_s=8)
    require(peak < 3 * planned, f"it took {peak} MiB for {planned}")
