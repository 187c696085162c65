"""Each file of a rich store is damaged or removed in turn.

No command may then give a wrong answer. Either `verify` fails and names the file, or every reader, fork and
extension works. A repair that succeeds makes them all work too.

`RANVIER_TEST_SEEDS=FIRST:END` chooses other seeds. Any three in a row do each kind of damage to each file.
"""

import json
import os
import random
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from known_issues.lab import QUIET, call, ranvier

import ranvier as rv

from .places import Folder, Prefix

SEEDS = range(*map(int, os.environ.get("RANVIER_TEST_SEEDS", "0:1").split(":")))
# Each request to S3 is a process here, so a seed takes only so many files.
FILES_ON_S3 = 12
ONE_THREAD = ["--threads", 1]

Answers = dict[str, object]


def learning_list(weight: float) -> rv.Model:
    model, ends = rv.Model(), np.random.default_rng(1).integers(0, 30, (2, 150))
    cells = model.add_population("E", 30, poisson=rv.Poisson(8000, 30), record_V_m=2)
    model.connect(cells, cells, rv.FromArrays(ends[0], ends[1], np.linspace(weight, 60, 150)), delay=1)
    model.connect(cells, cells, rv.FixedIndegree(5), weight=10, delay=1, synapse_model="stdp_synapse")
    return model


def add_fork(store: str) -> None:
    """It has a first state, a kept one, a change, a log checkpoint, two notes and marks of ends."""
    rv.run(learning_list(20), "parent", 10, **QUIET)
    launch = ["run", "parent", "--from", "parent", "--out", store, "--overwrite", *ONE_THREAD]
    ranvier(*launch, "--duration=40", "--window=2", "--keep-state-at=20", "--note=first")
    ranvier(*launch, "--duration=50", "--change-at=40", "--set=populations.E.params.I_e=50")
    ranvier("run", store, "--out", store, "--duration=45", *ONE_THREAD)
    ranvier("note", store, "second")
    shutil.rmtree("parent")


def add_loop(store: str) -> None:
    """It has inputs, two stages, and weights and a list that were given after its last step."""
    model = learning_list(30)
    with rv.Simulation(model, store, overwrite=True, note="a loop", **QUIET) as simulation:
        simulation.advance(15)
        simulation.set("E", I_e=100)
        simulation.run(15)
        model.set("projections.1.learning", False)
        simulation.run(20)
        ends = np.random.default_rng(1).integers(0, 30, (2, 150))
        model.set("projections.0.rule", rv.FromArrays(ends[0], ends[1], np.linspace(90, 30, 150)))
        simulation.set("E", V_m=-60)


def answers(store: str, retired: str, *, extends: bool) -> Iterator[tuple[str, object]]:
    """What each command gives, or `None` if it fails or warns that the run is short."""

    def printed(*words: object) -> str | None:
        done = call(*words)
        assert done.returncode in {0, 1}, done.stderr
        is_short = "warning: this run has" in done.stderr and "ms" in done.stderr
        return done.stdout if done.returncode == 0 and not is_short else None

    def launched(out: str, *words: object) -> object:
        done = call("run", store, "--out", out, "--duration=60", *ONE_THREAD, *words)
        if done.returncode:
            return done.stderr if "several ends" in done.stderr else None
        return printed("voltages", out, "--from=50"), printed("weights", out)

    for command in "spikes", "voltages", "weights", "synapses":
        yield command, printed(command, store)
    yield "retired", printed("spikes", store, "--run-id", retired)
    status = printed("status", store, "--json")
    fields = "state", "committed_ms", "spike_digest", "note", "launches"
    yield "status", status and [json.loads(status)[field] for field in fields]
    for origin in store, f"{store}@25":
        shutil.rmtree("fork", ignore_errors=True)
        yield f"fork from {origin}", launched("fork", "--from", origin)
    if extends:
        yield "extension", launched(store)


def damaged(data: bytes, kind: int, draw: random.Random) -> bytes | None:
    if kind == 0 or not data:
        return None
    place = draw.randrange(len(data))
    flipped = data[:place] + bytes([data[place] ^ 1 << draw.randrange(8)]) + data[place + 1 :]
    return data[:place] if kind == 1 else flipped


def put_back(place: Folder | Prefix, files: dict[str, bytes], hit: str) -> None:
    present = set(place.listing())
    for key in present - files.keys():
        place.delete(key)
    for key, data in files.items():
        if key not in present or key == hit or re.search("end-latest|secret", key):
            place.put(key, data)


def damage_in_turn(place: Folder | Prefix, current: str, seed: int, most_files: int | None = None) -> None:
    store, draw = place.location, random.Random(seed)
    for add in (add_fork, add_loop) if current == "loop" else (add_loop, add_fork):
        add(store)
    [retired] = (it["run"] for it in json.loads(ranvier("status", store, "--json"))["retired"])
    files = {key: place.get(key) for key in place.listing()}
    right = dict(answers(store, retired, extends=True))
    assert None not in right.values(), right
    put_back(place, files, "")

    # The windows of the fork are all alike, so only a few are taken. Names without identities have an order.
    keys = sorted(files, key=lambda key: (retired in key, re.sub("[0-9a-f]{8,16}-|fork-[0-9]+", "", key)))
    is_alike = re.compile(r"^(log|log-copies)/.*-00000000(0[4-9]|1[0-4])|^spikes/.*-0000000(1[4-9]|2|3[0-6])")
    cases = [(key, (seed + nth) % 3) for nth, key in enumerate(keys) if not is_alike.search(key)]
    for key, kind in draw.sample(cases, most_files) if most_files else cases:
        data, case = damaged(files[key], kind, draw), f"{key} {['removed', 'cut', 'flipped'][kind]}"
        place.delete(key) if data is None else place.put(key, data)
        verified = call("verify", store)
        if verified.returncode:
            assert key.rpartition("/")[2] in verified.stderr, f"{case}: {verified.stderr}"
            for command, answer in answers(store, retired, extends=False):
                assert answer in (right[command], None), f"{case}: {command} is wrong"
            verified = call("verify", "--repair", store)
            # Only these can neither be computed nor copied.
            assert not verified.returncode or re.match("inputs/|connection-lists/|state/fork-", key), case
        if not verified.returncode:
            for command, answer in answers(store, retired, extends=True):
                assert answer == right[command], f"{case}: {command} differs"
        put_back(place, files, key)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("current", ["fork", "loop"])
def test_no_damage_passes_in_a_directory(current: str, seed: int, tmp_path: Path) -> None:
    damage_in_turn(Folder(tmp_path / "store"), current, seed)


@pytest.mark.skipif("RANVIER_TEST_S3" not in os.environ, reason="`make test-s3` runs this beside a real Ceph")
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("current", ["fork", "loop"])
def test_no_damage_passes_on_s3(current: str, seed: int) -> None:
    damage_in_turn(Prefix(), current, seed, None if "RANVIER_TEST_SEEDS" in os.environ else FILES_ON_S3)
