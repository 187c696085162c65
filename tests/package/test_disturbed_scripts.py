"""Seeded scripts, options, faults and a second writer together. See `tests/disturbing.py`.

`SEEDS=100-400 pytest tests/package/test_disturbed_scripts.py -n 8` tries other scripts.
`OLD_PYTHON=PATH` adds a store that the release of that interpreter has made.
"""

import random
from pathlib import Path
from typing import Any

import pytest
from disturbing import Disturbing, Script, in_turns, seeds

from . import random_scripts
from .random_scripts import READS

WILD, CALM = "m.set('populations.X.params.tau', 0.5)", "m.set('populations.X.params.tau', {})"
ENDS = "tuple(it.committed for it in stages)"
FIRST_INPUTS = [
    "s.set_weights(s.weights(projection=1).weight[::-1], projection=1)",
    "s.scale_weights(2, projection=1)",
    "(s.weights(), A.set(I_e=s.get(A, 'I_e') + 1))",
]


def options_of(draw: random.Random) -> dict[str, Any]:
    options: dict[str, Any] = {"threads": 1, "overwrite": draw.random() < 0.4}
    options |= draw.choice([{}, {"window": 10}, {"window": 10}])
    return options | draw.choice([{}, {}, {"launcher": ["env"], "address": "127.0.0.1"}])


def of_package(draw: random.Random) -> Script:
    lines, options = random_scripts.Script(draw.randrange(10**6)), options_of(draw) | {"progress": False}

    def step(ms: float = 0) -> str:
        return f"{draw.choice(['s.advance', 'stage'])}({ms or draw.choice([0.5, 3, 4.5, 8, 12])})"

    def runaway() -> list[str]:
        """The answers repeat the call, take other steps, or keep those of the stretch."""
        ms = draw.choice([6, 10, 20, 35])
        to_end = "10 - s.time % 10"
        keeping = [f"s.advance({to_end})", f"stage({to_end})"]
        answers = [step(ms), step(ms), step(), draw.choice(READS), *keeping]
        first = draw.choice([step(ms), step(ms), *keeping])
        return [
            WILD,
            first,
            *draw.sample(answers, draw.randint(0, 3)),
            CALM.format(draw.choice([10, 9])),
            step(ms),
        ]

    head = [
        *lines.head,
        "m.set('rate_limit', 400)",
        "stages = []",
        "stage = lambda ms: stages.append(s.run(ms)) or stages[-1].spikes(start=s.time - ms)",
    ]
    if draw.random() < 0.3:
        head.append("rv.run(m, 'parent', 10, threads=1, progress=False)")
        options["start_from"] = "parent"
    body, store = ["None", *draw.sample(FIRST_INPUTS, draw.randint(0, 2))], "out"
    for turn in range(4):
        body += [
            draw.choice([lines.edit(), lines.edit(), draw.choice(READS)]) for _ in range(draw.randint(0, 3))
        ]
        body += runaway() if draw.random() < 0.35 else [step()]
        if turn == 1 and draw.random() < 0.2:
            body.append("s.reset('out-2', start_from=s.results) if s.time > s.start else None")
    body += [
        "s.get(A + B, 'V_m')",
        "s.weights()",
        "s.results.spikes()",
        ENDS,
    ]
    block = f"with rv.Simulation(m, 'out', **{options}) as s:"
    left_out = dict.fromkeys([WILD, ENDS], "None")
    return Script(head, body, "s.time", store, block, options.get("window"), for_earlier_releases=left_out)


def of_nest(draw: random.Random) -> Script:
    head = [
        "import ranvier.nest as nest",
        f"nest.setup('out', strict=False, **{options_of(draw)})",
        "cells = nest.Create('iaf_psc_alpha', 12, {'I_e': [380.0 + 20 * it for it in range(12)]})",
        "recorder = nest.Create('spike_recorder')",
        "nest.Connect(cells, recorder)",
        "nest.Connect(cells[:6], cells[6:], syn_spec={'synapse_model': 'stdp_synapse', 'weight': 40.0})",
        "synapses = nest.GetConnections(cells[:6], cells[6:])",
    ]

    def line() -> str:
        return draw.choice(
            [
                f"cells[:{draw.randint(1, 12)}].set(I_e={draw.uniform(400, 2000)})",
                f"cells[3:].set(V_m={draw.uniform(-70, -56)})",
                f"synapses.set(weight=np.linspace(1, {draw.uniform(20, 90)}, 36).tolist())",
                "np.array(synapses.weight)",
                "np.array(cells.V_m)",
            ]
        )

    reads = "(recorder.events['times'], np.array(cells.V_m))"
    in_order = {reads: "(np.sort(recorder.events['times']), np.array(cells.V_m))"}
    body = in_turns(draw, line, "nest.Simulate({})", reads)
    return Script(head, body, "nest.biological_time", "out/segment000", for_earlier_releases=in_order)


def of_pynn(draw: random.Random) -> Script:
    head = [
        "import ranvier.pynn as sim",
        f"sim.setup(timestep=0.1, store='out', **{options_of(draw)})",
        "cells = sim.Population(12, sim.IF_curr_exp(i_offset=np.linspace(1, 3, 12)))",
        "cells.record('spikes')",
        "rule = sim.SpikePairRule(), sim.AdditiveWeightDependence()",
        "learning = sim.STDPMechanism(*rule, weight=0.1, delay=1)",
        "synapses = sim.Projection(cells[:6], cells[6:], sim.AllToAllConnector(), learning)",
    ]

    def line() -> str:
        return draw.choice(
            [
                f"cells[:{draw.randint(1, 12)}].set(i_offset={draw.uniform(1, 6)})",
                f"cells.initialize(v={draw.uniform(-65, -52)})",
                "np.nan_to_num(synapses.get('weight', format='array'))",
            ]
        )

    reads = "tuple(np.array(it) for it in cells.get_data('spikes').segments[0].spiketrains)"
    return Script(
        head, in_turns(draw, line, "sim.run({})", reads), "sim.get_current_time()", "out/segment000"
    )


@pytest.mark.parametrize("seed", seeds(range(1, 13)))
def test_a_script_of_the_package(seed: int, tmp_path: Path) -> None:
    Disturbing(of_package(draw := random.Random(seed)), draw, tmp_path).check()


@pytest.mark.parametrize("seed", seeds(range(1, 3)))
def test_a_script_for_nest(seed: int, tmp_path: Path) -> None:
    Disturbing(of_nest(draw := random.Random(seed)), draw, tmp_path).check()


@pytest.mark.parametrize("seed", seeds(range(1, 2)))
def test_a_script_for_pynn(seed: int, tmp_path: Path) -> None:
    Disturbing(of_pynn(draw := random.Random(seed)), draw, tmp_path).check()
