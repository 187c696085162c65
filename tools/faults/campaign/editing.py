"""Scripts and sweeps that are edited, killed and run again on their old stores.

Each answer must be what a fresh store gives, or without `overwrite` a refusal.
"""

import copy
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from signal import SIGINT, SIGKILL, SIGTERM
from typing import Any

from tools.faults.record import Entry
from tools.simulators.commands import RANVIER, output_of

from .lab import Lab
from .oracle import run_calmly
from .processes import now

REFUSED = 3
SCRIPT = f"""
import hashlib, json, os, sys
import ranvier as rv
plan, store = json.loads(sys.argv[1]), sys.argv[2]
model = rv.Model()
E = model.add_population("E", 200, "iaf_psc_exp", poisson=rv.Poisson(8000, 22), params={{"I_e": plan["I_e"]}})
model.connect(E, E, rv.FixedIndegree(20), weight=10, delay=1.5)
simulation = rv.Simulation(model, store, seed=plan["seed"], overwrite=plan["overwrite"], progress=False)
os.write(1, b".")
try:
    for duration, what, value in plan["stages"]:
        if what == "I_e":
            E[:100].set(I_e=value)
        elif what == "V_m":
            E.set(V_m=-70 + value / 10)
        elif what == "weight":
            model.set("projections.E->E.weight", value)
        spikes = simulation.run(duration).spikes()
        print(hashlib.sha1(spikes.times.tobytes() + spikes.neurons.tobytes()).hexdigest(), flush=True)
except rv.RanvierError as error:
    print(error, file=sys.stderr)
    sys.exit({REFUSED})
"""
CURRENT = "populations.E.params.I_e"
# A warm-up is a weight and a duration.
SWEEPS: dict[str, list[Any]] = {
    "weight": [10, 12],
    "warm_up": [None, (10, 50), (11, 50), (10, 80)],
    "duration": [300, 600, 900],
}


def edit_and_repeat(lab: Lab, seed: int, seconds: float) -> None:
    editor, end = Editor(lab, random.Random(seed)), now() + 1.5 * seconds
    while now() < end:
        editor.sweeps()
        editor.scripts()


class Editor:
    """Each of `scripts` and `sweeps` takes one place through a series of edits."""

    def __init__(self, lab: Lab, draw: random.Random) -> None:
        self.lab, self.draw = lab, draw
        self._digests: dict[str, str] = {}

    def _place(self) -> str:
        return self.lab.medium.location(f"{self.draw.getrandbits(48):x}")

    def _call(self, words: Sequence[object], strike_within_s: float = 0) -> tuple[int, str, str]:
        pipe = subprocess.PIPE
        process = subprocess.Popen(
            list(map(str, words)), stdout=pipe, stderr=pipe, text=True, process_group=0
        )
        assert process.stdout
        if SCRIPT in words:
            os.read(process.stdout.fileno(), 1)
        time.sleep(self.draw.uniform(0, strike_within_s))
        if strike_within_s and process.poll() is None:
            self.lab.begin("script_or_sweep_killed")
            os.killpg(process.pid, self.draw.choice([SIGKILL, SIGKILL, SIGTERM, SIGINT]))
        printed, said = process.communicate(timeout=200)
        self.lab.trace(f"{[str(it) for it in words[1:] if it != SCRIPT]}: {process.returncode} {said[-250:]}")
        return process.returncode, printed, said

    def _script(self, plan: Entry, store: str, strike_within_s: float = 0) -> tuple[int, str, str]:
        return self._call([sys.executable, "-B", "-c", SCRIPT, json.dumps(plan), store], strike_within_s)

    def _stage(self) -> list[object]:
        pick = self.draw.choice
        return [pick([50, 100]), pick([None, "I_e", "V_m", "weight"]), pick([20, 30])]

    def _edited(self, plan: Entry) -> Entry:
        plan, place = copy.deepcopy(plan), self.draw.randrange(len(plan["stages"]))
        edit = self.draw.choice(["seed", "I_e", "drop", "insert", *["stage"] * 5])
        self.lab.begin("script_edited")
        if edit == "drop":
            del plan["stages"][place]
        elif edit == "insert":
            plan["stages"].insert(place, self._stage())
        elif edit == "stage":
            field = self.draw.randrange(3)
            plan["stages"][place][field] = self._stage()[field]
        else:
            plan[edit] += 1
        return plan

    def scripts(self) -> None:
        stages, store = [self._stage() for _ in range(3)], self._place()
        first: Entry = {"seed": 1, "I_e": 0, "stages": stages, "overwrite": self.draw.random() < 0.5}
        self._script(first, store, 0.6)
        for attempt, plan in enumerate([first, *(self._edited(first) for _ in range(4)), first]):
            code, printed, said = self._script(plan, store)
            wanted = self._script(plan, self._place())[1]
            self.lab.counts.update(
                {"stages compared": printed.count("\n"), "scripts refused": int(code == REFUSED)}
            )
            if not wanted.startswith(printed) or (code == 0 and printed != wanted):
                self.lab.complain("R10", f"{plan} gives other spikes on the store of {first}")
            if code and not (code == REFUSED and attempt and not plan["overwrite"]):
                self.lab.complain("R10", f"{plan} ends with {code} on the store of {first}: {said[-300:]}")

    def _model(self, weight: float) -> Path:
        cells = {"name": "E", "size": 300, "model": "iaf_psc_exp", "poisson": [{"rate": 8000, "weight": 22}]}
        wires = {"source": "E", "target": "E", "rule": {"fixed_indegree": 20}, "weight": weight, "delay": 1.5}
        path = self.lab.folder / "swept.json"
        path.write_text(json.dumps({"populations": [cells], "projections": [wires]}))
        return path

    def _warm_up(self, sweep: Entry, store: str) -> list[str]:
        if not sweep["warm_up"]:
            return []
        weight, duration = sweep["warm_up"]
        output_of(RANVIER, "run", self._model(weight), "--out", store, "--duration", duration, "--overwrite")
        return ["--from", f"{store}@{duration}"]

    def _digest(self, sweep: Entry, current: float) -> str:
        key = repr((sweep, current))
        if key not in self._digests:
            options = [*self._warm_up(sweep, self._place()), "--duration", sweep["duration"]]
            summary = run_calmly(
                self._model(sweep["weight"]), self._place(), *options, "--set", f"{CURRENT}={current}"
            )
            self._digests[key] = json.loads(summary)["spike_digest"]
        return self._digests[key]

    def sweeps(self) -> None:
        lab, pick, out, parent = self.lab, self.draw.choice, self._place(), self._place()
        sweep = {key: pick(values) for key, values in SWEEPS.items()}
        for _ in range(8):
            lab.begin("sweep_edited")
            key, overwrites = pick(list(SWEEPS)), pick([False, True])
            sweep[key] = pick(SWEEPS[key])
            options = [*self._warm_up(sweep, parent), "--out", out, "--duration", sweep["duration"], "--json"]
            options += ["--vary", f"{CURRENT}=0,10,20", "--cores", 2] + ["--overwrite"] * overwrites
            words = [RANVIER, "sweep", self._model(sweep["weight"]), *options]
            if self.draw.random() < 0.6:
                self._call(words, 0.4)
                time.sleep(0.3)
            code, printed, said = self._call(words)
            rows = json.loads(printed)["runs"] if printed.strip() else []
            for row in rows:
                lab.counts[f"sweep rows {row['state']}"] += 1
                if row["state"] == "finished":
                    if row["spike_digest"] != self._digest(sweep, row[CURRENT]):
                        lab.complain("W1", f"{sweep} gives the row {row}")
                elif overwrites and "has no totals for" not in row["error"]:
                    lab.complain("W1", f"{sweep} fails with --overwrite: {row['error']}")
            if (code == 0) != ([row["state"] for row in rows] == ["finished"] * 3):
                lab.complain("W1", f"{sweep} exits with {code}: {said[-300:]}")
