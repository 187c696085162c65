"""A machine is lost, and the others go back to the last commit where they could keep their work."""

from pathlib import Path

from .expecting import fails_with, require
from .lab import FOR_EVER_MS, Lab, Machine
from .models import Tree, cells, fast, firing, network

# Nothing is committed before the stop, and nobody is given up for being slow.
OPTIONS = ["--machines=2", "--placement=interleaved", "--no-replan", "--timeout=60", "--window", FOR_EVER_MS]


def require_work_to_outlast_a_loss(lab: Lab, machines: list[Machine], taken_ms: float) -> None:
    """Kill the one of two machines that does not lead, once both have got so far. Then stop the other."""
    lab.wait_for(lambda: all(it.reached_ms() > taken_ms for it in machines))
    before = lab.records("epoch")[-1]
    follower, leader = sorted(machines, key=lambda it: it.pid == before["plan"]["leader"]["pid"])
    follower.kill()

    def recoveries() -> list[Tree | None]:
        """One for each later epoch, or `None` if all of its machines begin at the last commit."""
        epochs = (it for it in lab.records("epoch") if it["number"] > before["number"] and it["members"])
        return [it["plan"].get("recovery") for it in epochs]

    first = lab.wait_for(recoveries)[0]
    reached = first["reached"] if first else 0
    # Until it has gone beyond the kept steps, it may still give them up.
    lab.wait_for(lambda: not all(recoveries()) or leader.reached_ms() > reached / 10 + 100)
    require(all(recoveries()), "the run has gone back to its last commit")
    leader.process.terminate()
    assert leader.wait() == 75, leader.last_words()
    assert lab.committed() > reached >= 10 * taken_ms


@fails_with("synapse_model", "gap_junction", control="static_synapse")
def test_coupled_neurons_keep_their_work_after_a_loss(lab: Lab, synapse_model: str) -> None:
    """The neurons of a lost machine would need the others' voltages of every step, and nobody keeps those."""
    model = network([firing("E", 200)], [fast("E", "E", 5, synapse_model=synapse_model)])
    require_work_to_outlast_a_loss(lab, [lab.launch(model, *OPTIONS) for _ in range(2)], 0)


@fails_with("has_room", False, control=True)
def test_a_survivor_keeps_its_work_without_room_for_its_spikes(lab: Lab, has_room: bool) -> None:
    """Kept spikes get a 64th of the memory, and the rest goes to `TMPDIR`. These are 10 million by then."""
    sources = cells("S", 2000, model="poisson_source", params={"rate": 500}, record={"spikes": False})
    model = network([sources, cells("E", 200)], [fast("S", "E", 100)])
    if has_room:
        Path("temporary").mkdir()
    prefix = ["env", f"TMPDIR={lab.folder}/temporary"]
    machines = [lab.launch(model, *OPTIONS, "--memory=64MiB", prefix=prefix) for _ in range(2)]
    require_work_to_outlast_a_loss(lab, machines, 10_000)


@fails_with("duration_ms", 1, control=FOR_EVER_MS)
def test_a_spare_with_a_shorter_duration_sends_nobody_back(lab: Lab, duration_ms: int) -> None:
    """The others have passed its end, and it is needed to make up `--min-machines`."""
    model, options = network([firing("E", 200)], [fast("E", "E", 5)]), [*OPTIONS, "--min-machines=2"]
    machines = [lab.launch(model, *options) for _ in range(2)]
    lab.wait_for(lambda: all(it.reached_ms() for it in machines))
    lab.launch(model, *options, "--spare", duration_ms=duration_ms)
    require_work_to_outlast_a_loss(lab, machines, 10)
