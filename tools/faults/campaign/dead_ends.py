"""Runs in which neurons on several machines become NaN at nearly the same step, while a machine is struck."""

import json
import random
import time
from pathlib import Path
from signal import SIGKILL, SIGTERM

from . import networks
from .lab import Lab
from .launch import Launch
from .oracle import Oracle, run_calmly, same, table
from .processes import now, ranvier, wait_for

LAST_SOUND_MS, STEPS_PER_MS = 400, 10
BURNING = {
    "equations": "dfuel/dt = -1/ms : 1\ndv/dt = sqrt(fuel)/second : 1",
    "threshold": "v < 0",
    "reset": "v = 0",
    "method": "euler",
}


def run_into_dead_ends(lab: Lab, seed: int, seconds: float) -> None:
    model, draw, tree = lab.folder / "model.json", random.Random(seed), networks.mixed(4, 250).tree
    tree["neuron_models"]["burning"] = BURNING
    for area, more_ms in enumerate([-0.05, -0.05, 0.25, 3]):
        initial = {"fuel": LAST_SOUND_MS + more_ms}
        tree["populations"].append({"name": f"A{area}/X", "size": 3, "model": "burning", "initial": initial})
    model.write_text(json.dumps(tree))
    run_calmly(model, lab.folder / "calm", "--duration", LAST_SOUND_MS)
    oracle, end = Oracle(lab.folder / "calm"), now() + seconds
    while now() < end:
        lab.counts["dead ends"] += 1
        lab.use(f"place{lab.counts['dead ends']}")
        _run_into_one(lab, draw, model, oracle)


def _run_into_one(lab: Lab, draw: random.Random, model: Path, oracle: Oracle) -> None:
    hosts = [f"h{number}" for number in range(draw.randint(2, 4))]
    words = [
        model,
        "--out",
        lab.store,
        "--machines",
        len(hosts),
        "--min-machines",
        draw.choice([1, len(hosts)]),
    ]
    words += ["--threads", 1, "--placement", draw.choice(["area", "interleaved"])]
    words += draw.choice([[], ["--window", 20]])

    def launch(host: str, until_ms: int) -> Launch:
        return lab.launch(host, [*words, "--ranks", draw.choice([1, 2]), "--duration", until_ms])

    launches = [launch(host, 1000) for host in hosts]
    wait_for(lambda: lab.refresh() is not None and lab.last("epoch"), 60)
    time.sleep(draw.uniform(0, 1.5))
    victim, fate = draw.choice(launches), draw.choice(["paused", "killed", "stopped", "spared"])
    lab.begin(f"nan_beside_a_machine_{fate}", [victim.host])
    if fate == "paused":
        victim.pause()
        time.sleep(draw.choice([1, 5]))
        victim.wake()
    elif fate != "spared":
        victim.signal(SIGKILL if fate == "killed" else SIGTERM)
        victim.wait(30)
        launches[launches.index(victim)] = launch(victim.host, 1000)
    for it in launches:
        if not it.wait(60) or it.code != 1 or "/X" not in str([it.lines, it.last("failed")]):
            lab.complain("I5", f"{it.host} ends with {it.code}: {it.lines[-2:]}")
            it.signal(SIGKILL)
    if (lab.refresh() or 0) > LAST_SOUND_MS * STEPS_PER_MS:
        lab.complain("I5", f"step {lab.committed()} is committed")
    for it in [launch(host, LAST_SOUND_MS) for host in hosts]:
        if not it.wait(90) or it.code:
            lab.complain("I5", f"a launch that ends before the NaN ends with {it.code}: {it.lines[-2:]}")
            it.signal(SIGKILL)
    lab.counts["stores compared"] += 1
    got = table(ranvier("spikes", lab.store).stdout.encode())
    if not same(got, oracle.rows("spikes", 0, LAST_SOUND_MS * STEPS_PER_MS)):
        lab.complain("B1", "the spikes before the NaN are others")
