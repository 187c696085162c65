"""Random scripts give NEST's answer on both sides of each threshold of size. SCRIPTS sets how many."""

from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import pytest

from tools.simulators.thresholds import move_thresholds

from .comparing import Both, assert_same, counters, synapses
from .random_scripts import Nodes, Writer, play
from .test_random_scripts import SCRIPTS


class SelectingWriter(Writer):
    """Connects by each rule that can leave nothing to chance, and also reads and sets a part of a rule."""

    def link(self, sources: Nodes, targets: Nodes, strength: float, synapse: dict[str, Any]) -> None:
        synapse = self.delay() | {"weight": strength * self.number(0.1, 1)} | synapse
        pre, post = self.part(sources), self.part(targets)
        rules = [
            "dict(rule='all_to_all')",
            "dict(rule='pairwise_bernoulli', p=1.0)",
            f"dict(rule='fixed_indegree', indegree=len({pre}), allow_multapses=False)",
            f"dict(rule='fixed_outdegree', outdegree=len({post}), allow_multapses=False)",
        ]
        rule = self.random.choice(rules[:1] if "generator" in sources.model else rules)
        self.lines.append(f"nest.Connect({pre}, {post}, {rule}, {synapse})")
        for ends in f"{pre}[::2], {self.random.choice([post, post + '[::3]'])}", f"{pre}, {post}":
            self.links.append((f"nest.GetConnections({ends}, {synapse['synapse_model']!r})", strength))


@pytest.fixture(autouse=True)
def _moved(nest: Any, monkeypatch: pytest.MonkeyPatch, seed: int) -> None:
    move_thresholds(monkeypatch, "nest", seed)


@pytest.mark.parametrize("seed", range(SCRIPTS // 2))
def test_a_script_gives_nests_answer(both: Both, seed: int) -> None:
    lines = SelectingWriter(seed, is_wide=seed % 3 == 0).lines
    print(*lines, sep="\n")
    assert_same(*both(lambda nest: play(nest, lines)), within=1e-6)


def some_of(random: Random, nodes: Any) -> Any:
    return nodes[sorted(random.sample(range(len(nodes)), random.randint(1, len(nodes))))]


@pytest.mark.parametrize("seed", range(SCRIPTS // 4))
@pytest.mark.filterwarnings("ignore:the weights of so large a rule")
def test_a_sheet_has_nests_synapses_and_files(nest: Any, both: Both, seed: int) -> None:
    nest.setup(strict=False, ranks=2, threads=1)

    def script(nest: Any) -> Any:
        random = Random(seed)
        shape = [random.randint(4, 9), random.randint(4, 9)]
        grid = nest.spatial.grid(shape, edge_wrap=random.random() < 0.5)
        cells = nest.Create("iaf_psc_delta", params={"I_e": 700.0}, positions=grid)
        mask = {"circular": {"radius": random.uniform(0.26, 0.45)}}
        delay = random.choice([1.0, 1.003 + 3 * nest.spatial.distance])
        values = {"weight": 1.0 - nest.spatial.distance, "delay": delay}
        nest.Connect(cells, cells, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask}, values)
        nest.Connect(cells, recorder := nest.Create("spike_recorder", params={"record_to": "ascii"}))
        lesioned = nest.GetConnections(some_of(random, cells))
        seen = [
            synapses(lesioned),
            [it.tolist() for it in nest.GetTargetNodes(some_of(random, cells), cells)],
        ]
        lesioned.weight = 0.0
        nest.Simulate(40)
        [file] = recorder.filenames
        spikes = sorted(it for it in Path(file).read_text().splitlines() if not it.startswith("#"))
        assert len(spikes) > len(cells)
        return [*seen, spikes, synapses(nest.GetConnections(cells, cells)), nest.min_delay]

    # The ranks keep 16 bits of a weight that a formula gives.
    assert_same(*both(script), within=2**-15)


RANDOM_RULES: list[dict[str, Any]] = [
    {"rule": "fixed_indegree", "indegree": 9},
    {"rule": "fixed_outdegree", "outdegree": 9},
    {"rule": "fixed_total_number", "N": 400},
    {"rule": "pairwise_bernoulli", "p": 0.3},
]


@pytest.mark.parametrize("seed", range(SCRIPTS // 4))
def test_a_random_rule_delivers_the_synapses_that_it_lists(nest: Any, seed: int) -> None:
    """NEST draws other synapses, so the reference is the list of all of them."""
    random = Random(seed)
    sources, targets = nest.Create("iaf_psc_delta", 40, {"V_m": 0.0}), counters(nest, 35)
    values = {"weight": nest.random.uniform(1, 2), "delay": nest.random.uniform(1, 3)}
    nest.Connect(sources, targets, RANDOM_RULES[seed % len(RANDOM_RULES)], values)
    rows = synapses(nest.GetConnections(sources, targets))
    pre, post = some_of(random, sources), some_of(random, targets)
    is_chosen = np.isin(rows[:, 0], pre.tolist()) & np.isin(rows[:, 1], post.tolist())
    chosen = nest.GetConnections(pre, post)
    assert len(chosen) == is_chosen.sum()
    if len(chosen):
        assert_same(synapses(chosen), rows[is_chosen])
        chosen.weight = 0.0
    nest.Simulate(5)
    left = rows[~is_chosen]
    sums = [left[left[:, 1] == it, 3].sum() for it in targets.tolist()]
    assert_same(np.array(targets.V_m), np.array(sums), within=1e-5)
