"""The checker can fail: a real record that passes is falsified in one way at a time."""

import io
import sys
from collections.abc import Callable
from contextlib import closing
from copy import copy, deepcopy
from pathlib import Path

import pytest

from lab import ENV, Lab
from tools.faults.promises import broken_promises
from tools.faults.record import Entry, answers, of_kind
from tools.faults.reference import Reference
from tools.faults.stream import slices
from tools.faults.timing import late_recoveries
from tools.simulators.commands import RANVIER, output_of

Record = list[Entry]


@pytest.fixture(scope="module")
def sound(tmp_path_factory: pytest.TempPathFactory) -> tuple[Record, Reference]:
    with closing(Lab(tmp_path_factory.mktemp("sound"), learns=True)) as lab:
        lab.launch("ab", "--machines", 2)
        lab.await_commit(by="ab")
        lab.await_commit(by="ab")
        with lab.paused("b"):
            lab.await_commit(by="a")
        reference = lab.finish()
        return lab.record(), reference


def followed(record: Record, output: str = "spikes") -> Record:
    whole = (read for read in of_kind(record, "read") if read["end"] is None)
    (follower,) = (read["reader"] for read in whole if read["output"] == output)
    return [found for found in of_kind(record, "slice") if found["reader"] == follower]


def a_read(output: str, asked_s: float, end: int) -> Entry:
    asked = {"output": output, "asked_s": asked_s, "start": 0, "end": end}
    return {"kind": "read", "reader": "", "code": 0, **asked}


def another_digest(record: Record) -> None:
    answers(record, "status")[-2]["spike_digest"] = "f" * 32


def a_commit_taken_back(record: Record) -> None:
    statuses = answers(record, "status")
    statuses[-2].update(committed_ms=0, spikes=0, spike_digest="0" * 32)


def a_commit_inside_a_window(record: Record) -> None:
    answers(record, "said")[-1]["committed_ms"] -= 0.1


def a_read_before_the_commit(record: Record) -> None:
    followed(record)[-1]["arrivals"][0][0] = answers(record, "status")[0]["time_s"]


def damage(record: Record) -> None:
    answers(record, "verify")[-1]["damaged"] = [{"key": "spikes/epoch-1/0000001000-0.part"}]


def another_spike(record: Record) -> None:
    followed(record)[3]["hash"] = "0"


def a_slice_lost(record: Record) -> None:
    record.remove(followed(record)[3])


def a_slice_repeated(record: Record) -> None:
    record.append(followed(record)[-1])


def the_end_lost(record: Record) -> None:
    record.remove(followed(record)[-1])


def the_last_spike_lost(record: Record) -> None:
    followed(record)[-1]["rows"] -= 1


def a_range_that_stops_inside_a_window(record: Record) -> None:
    first, *_ = followed(record)
    record.append({**first, "reader": ""})
    record.append(a_read("spikes", asked_s=0, end=10**6))


def a_stale_range(record: Record) -> None:
    record.append(a_read("spikes", asked_s=record[-1]["time_s"], end=1000))


def a_stale_range_of_weights(record: Record) -> None:
    record.append(a_read("weights --traces", asked_s=record[-1]["time_s"], end=1000))


def another_sample(record: Record) -> None:
    followed(record, "samples w")[3]["hash"] = "0"


def a_sample_read_before_its_commit(record: Record) -> None:
    followed(record, "samples V_m")[-1]["arrivals"][0][0] = answers(record, "status")[0]["time_s"]


def the_last_histogram_lost(record: Record) -> None:
    record.remove(followed(record, "weights --histogram")[-1])


def live_weights_of_another_commit(record: Record) -> None:
    live = [read for read in answers(record, "weights") if read["committed_ms"]]
    live[0]["digest"] = of_kind(record, "weights")[-1]["digest"]


def stale_weights(record: Record) -> None:
    answers(record, "weights")[0]["asked_s"] = record[-1]["time_s"]


def other_final_weights(record: Record) -> None:
    of_kind(record, "weights")[-1]["digest"] = answers(record, "weights")[0]["digest"]


def no_final_weights(record: Record) -> None:
    of_kind(record, "weights")[-1]["code"] = 1


def steps_without_a_member(record: Record) -> None:
    (fault,) = of_kind(record, "fault")
    fault["until_s"] += 10
    for second in (3, 4, 5):
        status = deepcopy([s for s in answers(record, "status") if s["time_s"] < fault["time_s"]][-1])
        status.update(asked_s=fault["time_s"] + second, time_s=fault["time_s"] + second)
        for machine in status["machines"]:
            machine.update(silence_s=0, simulated_ms=status["committed_ms"] + 20 * second)
        record.append(status)


def a_machine_giving_up(record: Record) -> None:
    of_kind(record, "exit")[0]["code"] = 1


@pytest.mark.parametrize(
    ("falsify", "check"),
    [
        (another_digest, "same_spikes"),
        (a_commit_taken_back, "commits_last"),
        (a_commit_inside_a_window, "commits_last"),
        (a_read_before_the_commit, "commits_last"),
        (damage, "commits_last"),
        (another_spike, "readers_get_the_commits"),
        (a_slice_lost, "readers_get_the_commits"),
        (a_slice_repeated, "readers_get_the_commits"),
        (the_end_lost, "readers_get_the_commits"),
        (the_last_spike_lost, "readers_get_the_commits"),
        (a_range_that_stops_inside_a_window, "readers_get_the_commits"),
        (a_stale_range, "readers_get_the_commits"),
        (a_stale_range_of_weights, "readers_get_the_commits"),
        (another_sample, "readers_get_the_commits"),
        (the_last_histogram_lost, "readers_get_the_commits"),
        (a_sample_read_before_its_commit, "commits_last"),
        (stale_weights, "commits_last"),
        (live_weights_of_another_commit, "same_weights"),
        (other_final_weights, "same_weights"),
        (no_final_weights, "the_run_finishes"),
        (steps_without_a_member, "no_step_on_partial_input"),
        (a_machine_giving_up, "the_run_finishes"),
        (list.clear, "the_run_finishes"),
    ],
)
def test_a_false_record_is_caught(
    sound: tuple[Record, Reference], falsify: Callable[[Record], None], check: str
) -> None:
    record = deepcopy(sound[0])
    falsify(record)
    assert any(breach.startswith(check) for breach in broken_promises(record, sound[1]))


def test_a_late_recovery_is_caught(sound: tuple[Record, Reference]) -> None:
    assert late_recoveries(sound[0], limit_s=1e9) == []
    assert len(late_recoveries(sound[0], limit_s=0)) == 1


@pytest.mark.parametrize("rows", ["1,5 1,5 60,2", "1,5 1,4 60,2", "1,5 60,2 50,9"])
def test_a_spike_repeated_or_out_of_order_is_seen(rows: str) -> None:
    def is_ordered(rows: str) -> bool:
        csv = io.BytesIO("".join(f"{row}\n" for row in ["step,neuron", *rows.split()]).encode())
        return all(found["ordered"] for found in slices(csv))

    assert is_ordered("1,4 1,5 50,9 60,2")
    assert not is_ordered(rows)


def test_the_last_bit_of_a_sample_changes_its_slice() -> None:
    def hash_of(value: str) -> object:
        (found,) = slices(io.BytesIO(f"step,neuron,w\n1,4,{value}\n".encode()))
        return found["hash"]

    assert hash_of("0.3") != hash_of("0.30000000000000004")


def test_a_reference_whose_last_spikes_were_not_read_checks_nothing(sound: tuple[Record, Reference]) -> None:
    record, reference = sound[0], copy(sound[1])
    last = max(found["end"] for found in reference.slices)
    reference.slices = [found for found in reference.slices if found["end"] <= last - 1000]
    assert "nothing was checked" in broken_promises(record, reference)[0]


def test_a_reference_is_read_to_its_end_although_its_last_steps_have_no_spike(tmp_path: Path) -> None:
    model, store, record = (tmp_path / name for name in ("model.toml", "store", "record"))
    model.write_text('populations = [{name = "S", size = 1, model = "spike_source", params.times = [[1.0]]}]')
    output_of(RANVIER, "run", model, "--out", store, "--duration", 5.1, "--threads", 1)
    output_of(sys.executable, "-m", "tools.faults", record, "follow", RANVIER, store, env=ENV)
    reference = Reference(str(RANVIER), store, record)
    assert [reference.is_read_through(step) for step in (50, 51, 52)] == [True, True, False]
