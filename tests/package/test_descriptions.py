"""What reports and lists say about how a run came to be."""

from pathlib import Path

import ranvier as rv

from .support import report_data


def test_a_report_says_since_when_the_edit_of_a_loop_holds() -> None:
    model = rv.Model()
    cells = model.add_population("cells", 2)
    with rv.Simulation(model, "store", threads=1, progress=False) as simulation:
        simulation.run(50)
        cells.set(I_e=500)
        simulation.advance(50)
    overview = report_data(rv.open("store"))["summary"]
    assert (overview["changes_ms"], overview["model_from_ms"]) == ([50], 50)


def test_the_maker_of_a_run_is_unknown_if_the_record_of_a_launch_is_damaged() -> None:
    """`prune` deletes only the user's own runs, and the second launch may be another user's."""
    model = rv.Model()
    model.add_population("cells", 2)
    for duration in 10, 20:
        rv.run(model, "runs/store", duration, threads=1, progress=False)
    assert rv.list_runs("runs").column("user") != ["unknown"]
    first = min(Path("runs/store/provenance").glob("*.json"))
    for file in first, first.with_suffix(".json.copy"):
        file.write_bytes(file.read_bytes().replace(b"user", b"USER"))
    assert rv.list_runs("runs").column("user") == ["unknown"]
