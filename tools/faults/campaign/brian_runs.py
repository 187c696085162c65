"""A script for Brian 2 takes many runs on several machines, under the faults of a closed loop."""

import json
from pathlib import Path

from tools.simulators.activity import ROOT

from .lab import Lab
from .loops import Loop
from .oracle import read
from .processes import ranvier


class BrianLoop(Loop):
    """Each of the script's runs has a store of its own, and faults aim at the latest."""

    def segments(self) -> list[str]:
        return sorted(map(str, Path(self.out).glob("segment*")))

    def read_store(self) -> None:
        """The device does not record all spikes, so they give no totals to which `status` could be held."""
        if (latest := self.segments()[-1]) != self.lab.store:
            self.lab.use(f"store/{Path(latest).name}")
        self.lab.refresh()


def run_brian_script(lab: Lab, seed: int, seconds: float) -> None:
    pythons = sorted(ROOT.glob("target/brian-*/bin/python"))
    assert pythons, "Brian has no environment: `make test-brian` creates it"
    loop = BrianLoop(lab, seed, [pythons[-1], "-B", Path(__file__).with_name("brian_script.py")])
    loop.live_through(seconds)
    loop.judge_answers(last_rounds=10)
    for store in loop.segments():
        lab.counts["stores compared"] += 1
        calm = lab.folder / "calm" / Path(store).name
        if len({json.loads(read("status --json", it))["spike_digest"] for it in (store, calm)}) > 1:
            lab.complain("B1", f"{store} has another digest")
        learnt = (f"weights --digest --variable {it}_" for it in ("w", "a", "b", "s"))
        for output in "spikes", *learnt:
            if read(output, store) != read(output, calm):
                lab.complain("L1", f"{store} gives another `{output}`")
        if (done := ranvier("verify", store)).returncode:
            lab.complain("B14", f"verify of {store} exits with {done.returncode}: {done.stderr}")
