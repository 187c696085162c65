"""Runs that come just above or below their `rate_limit`, while a machine is struck within that stretch.

A recovery that lost one spike from its counts, or counted one twice, would change the verdict.
"""

import json
import random
import time
from pathlib import Path
from signal import SIGKILL, SIGTERM

from . import networks
from .lab import Lab
from .launch import Launch
from .oracle import read, run_calmly, table
from .processes import now, wait_for

STRETCH_MS, DURATION_MS, STEPS_PER_MS = 500, 2000, 10
BUSY = {"name": "busy", "size": 200, "model": "iaf_psc_exp", "poisson": [{"rate": 9000, "weight": 40}]}


def run_away(lab: Lab, seed: int, seconds: float) -> None:
    model, calm, draw = lab.folder / "model.json", lab.folder / "calm", random.Random(seed)
    tree = networks.with_own_synapses(networks.mixed(4, 250)).tree
    spell = {"amplitude": {"times": [0, 2 * STRETCH_MS, 3 * STRETCH_MS], "values": [0, 3000, 0]}}
    tree["populations"].append(BUSY | {"currents": [spell]})
    model.write_text(json.dumps(tree))
    run_calmly(model, calm, "--duration", DURATION_MS)
    span = ("--from", 2 * STRETCH_MS, "--to", 3 * STRETCH_MS)
    fired, end = len(table(read("spikes", calm, "--population", "busy", *span))[0]), now() + seconds
    while now() < end:
        lab.counts["runs near their limit"] += 1
        lab.use(f"place{lab.counts['runs near their limit']}")
        runs_away = draw.random() < 0.5
        limit_hz = (fired + (-0.5 if runs_away else 0.5)) / 200 / (STRETCH_MS / 1000)
        launches = _run_beside_a_fault(lab, draw, model, limit_hz)
        for it in launches:
            it.wait(90)
            if it.code != runs_away or runs_away != ("busy" in str(it.lines)):
                lab.complain("I5", f"{it.host} ends with {it.code} at {limit_hz} Hz: {it.lines[-2:]}")
                it.signal(SIGKILL)
        if lab.refresh() != (3 * STRETCH_MS if runs_away else DURATION_MS) * STEPS_PER_MS:
            lab.complain("I5", f"at {limit_hz} Hz the run ends with step {lab.committed()}")
        lab.counts["stores compared"] += 1
        if read("spikes", lab.store) != read("spikes", calm, "--to", lab.committed() / STEPS_PER_MS):
            lab.complain("B1", f"{lab.store} has other spikes")


def _run_beside_a_fault(lab: Lab, draw: random.Random, model: Path, limit_hz: float) -> list[Launch]:
    hosts = [f"h{number}" for number in range(draw.randint(2, 4))]
    words = [model, "--out", lab.store, "--duration", DURATION_MS, "--set", f"rate_limit={limit_hz}"]
    words += ["--machines", len(hosts), "--min-machines", 1, "--threads", 1, "--placement", "interleaved"]
    launches = [lab.launch(host, words) for host in hosts]
    wait_for(lambda: (lab.refresh() or 0) >= 2 * STRETCH_MS * STEPS_PER_MS, 90)
    time.sleep(draw.uniform(0, 0.5))
    fate = draw.choice(["paused", "killed", "stopped"])
    victims = draw.sample(launches, draw.choice([1, 1, len(hosts)]))
    lab.begin(f"near_the_limit_{fate}", [it.host for it in victims])
    for it in victims:
        if fate == "paused":
            it.pause()
        else:
            it.signal(SIGKILL if fate == "killed" else SIGTERM)
    time.sleep(draw.choice([0.5, 4]))
    for it in victims:
        if fate == "paused":
            it.wake()
        else:
            it.wait(30)
            launches[launches.index(it)] = lab.launch(it.host, words)
    return launches
