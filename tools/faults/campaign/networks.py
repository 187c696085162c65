"""The models of the scenarios."""

import json
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet

from tools.faults import models
from tools.faults.record import Entry
from tools.simulators.activity import ROOT
from tools.simulators.commands import output_of


@dataclass
class Network:
    """A model, the commands that read more of it than spikes, and the `--set`s of its n-th change."""

    tree: Entry
    outputs: list[str]
    change: Callable[[int], list[str]]
    signals: tuple[str, ...] = ()
    own_projection: int | None = None

    @property
    def unrecorded(self) -> list[str]:
        """The populations of which some or all spikes are not kept."""
        return [it["name"] for it in self.tree["populations"] if "spikes" in it.get("record", {})]

    @property
    def traced(self) -> dict[str, float]:
        """The populations whose first neuron has its voltage recorded, with the interval in ms."""
        records = {it["name"]: it.get("record", {}) for it in self.tree["populations"]}
        return {name: record["V_m"]["interval"] for name, record in records.items() if "V_m" in record}

    @property
    def digests(self) -> list[str]:
        """The commands that sum up what the synapses have learnt."""
        of_own = [f"weights --digest --projection {self.own_projection} --variable x"]
        return ["weights --digest"] + of_own * (self.own_projection is not None)


def make(name: str, folder: Path) -> Network:
    match name.split("-"):
        case ["mixed"]:
            return with_signals(mixed(4, 500))
        case ["large"]:
            return with_signals(mixed(4, 3000))
        case ["wide"]:
            return mixed(12, 250)
        case ["listed"]:
            return with_lists(mixed(4, 500), folder)
        case ["bursts"]:
            return with_bursts(mixed(4, 250))
        case ["undelayed"]:
            return with_zero_delays(mixed(4, 250))
        case ["coupled"]:
            return with_signals(with_coupling(mixed(4, 250)))
        case ["rewarded"]:
            return with_signals(with_own_synapses(with_synapse_equations(mixed(4, 250))))
        case ["clocked"]:
            return with_passes(mixed(4, 250))
        case ["combined"]:
            return with_signals(
                with_passes(with_own_synapses(with_zero_delays(with_lists(mixed(4, 500), folder))))
            )
        case ["own"]:
            return with_signals(with_own_synapses(mixed(4, 500)))
        case ["unrecorded"]:
            network = with_lists(with_bursts(mixed(4, 500)), folder)
            for place, it in enumerate(network.tree["populations"]):
                it["record"] = it.get("record", {}) | {"spikes": place % 3 == 0 and {"neurons": {"step": 7}}}
            return with_signals(network)
        case ["sheet"]:
            outputs = ["samples V_m", "samples w", "weights --traces"]
            return Network(models.sheet(3000), outputs, lambda n: [f"populations.I.params.I_e={5 * n}"])
        case ["apart" | "listening" as kind]:
            return with_busy_spells(is_fed=kind == "listening")
        case ["distant"]:
            return with_signals(distant_areas())
        case ["tight"]:
            return with_signals(tight_areas())
        case ["heavy"]:
            return heavy()
        case ["family", seed]:
            return ordinary(seed)
    raise ValueError(name)


def mixed(count: int, size: int) -> Network:
    """Areas that learn, and pools with NMDA receptors behind depressing and failing synapses."""
    tree, hosts = models.areas(count, size, 100), [f"A{area}/E" for area in range(0, count, count // 4)]

    def link(source: str, target: str, indegree: int, weight: float, **more: object) -> None:
        rule, delay = {"fixed_indegree": indegree}, {"uniform": {"min": 0.5, "max": 6}}
        tree["projections"].append(
            dict(source=source, target=target, rule=rule, weight=weight, delay=delay, **more)
        )

    for place, host in enumerate(hosts):
        pool, after = f"N{place}", f"N{(place + 1) % len(hosts)}"
        tree["populations"].append(
            {
                "name": pool,
                "size": 120,
                "model": "iaf_bw_2001",
                "method": "euler",
                "params": {"V_th": -50, "V_reset": -55, "tau_decay_NMDA": 60 + 20 * place},
                "initial": {"V_m": {"uniform": {"min": -60, "max": -50}}},
                "poisson": [{"rate": 2400, "weight": 2.1, "receptor": "AMPA"}],
                "record": {"s_NMDA": {"neurons": {"step": 50}, "interval": 13.7}},
            }
        )
        depressing = {"U": 0.3, "u": 0.3, "tau_rec": 90, "tau_fac": 200}
        link(pool, after, 20, 0.4, receptor="NMDA")
        link(after, pool, 10, 0.6, receptor="NMDA", synapse_model="tsodyks2_synapse", params=depressing)
        link(
            pool,
            pool,
            10,
            0.4,
            receptor="NMDA",
            synapse_model="bernoulli_synapse",
            params={"p_transmit": 0.6},
        )
        link(host, pool, 10, 1.0, receptor="GABA")
        link(pool, host, 5, 12)

    def change(n: int) -> list[str]:
        return [
            f"populations.A1/I.params.I_e={10 * n}",
            f"populations.N0.params.tau_decay_NMDA={60 + 7 * n}",
            f"projections.N1->A*.weight={12 + n}",
        ]

    return Network(tree, ["samples V_m", "samples s_NMDA", "weights --traces", "weights --histogram"], change)


def with_signals(network: Network) -> Network:
    """Their bins end where no window does."""
    signals = {
        "rate": {"mean": "spikes", "bin": 17.3},
        "potential": {"sum": "V_m", "bin": 23.1, "neurons": {"step": 3}},
    }
    for it in network.tree["populations"]:
        if it["name"].endswith("/E"):
            it["record"] = it.get("record", {}) | signals
        elif it["model"] == "iaf_psc_exp":
            # A sample of this current needs the input of the step after it.
            it["record"] = it.get("record", {}) | {"current": {"sum": "abs(I_syn_ex)", "bin": 12.1}}
    network.signals = (*signals, "current")
    network.outputs += [f"signal {name}" for name in network.signals]
    return network


def with_lists(network: Network, folder: Path) -> Network:
    draw, count = np.random.default_rng(1), 8000
    some = {"population": "A2/E", "neurons": {"step": 3}}
    # These make the weights of the third list a part of the state.
    assignments = [{"time": 333 * n, "sources": some, "factor": [0.5, 2][n % 2]} for n in range(1, 400)]
    reward = {"population": "A2/I", "neurons": {"stop": 3}}
    kinds: list[Entry] = [
        {},
        {"synapse_model": "stdp_synapse", "params": {"Wmax": 20}},
        {"assignments": assignments},
        {"synapse_model": "stdp_synapse", "params": {"Wmax": 20}},
        {"synapse_model": "tsodyks2_synapse"},
        {"synapse_model": "stdp_dopamine_synapse", "params": {"Wmax": 20}, "modulator": reward},
    ]
    # In the last lists, each synapse has its own value of these parameters and variables.
    columns = [[], [], [], ["lambda", "Kplus"], ["U", "x"], ["A_plus", "pre"]]
    for area, (kind, names) in enumerate(zip(kinds, columns, strict=True)):
        rows = {
            "source": draw.integers(0, 400, count),
            "target": np.sort(draw.integers(0, 400, count)),
            "weight": draw.uniform(0, 8, count),
            "delay": draw.integers(1, 300, count) / 10,
        }
        rows |= {it: draw.uniform(0, 0.3, count) for it in names}
        name = f"list{area}.parquet"
        pyarrow.parquet.write_table(pyarrow.table(rows), folder / name, row_group_size=1000)
        ends = {"source": f"A{area % 4}/E", "target": f"A{(area + 2) % 4}/E"}
        network.tree["projections"].append({**ends, "rule": {"list": name}, **kind})
    return network


def with_zero_delays(network: Network) -> Network:
    """A ring of areas that must exchange spikes in every step, by each kind of synapse with a delay of 0."""
    from_0 = {"uniform": {"min": 0, "max": 0.5}}
    own_params = {"U": 0.3, "tau_rec": {"uniform": {"min": 50, "max": 90}}}
    kinds: list[Entry] = [
        {"delay": from_0},
        {"delay": 0, "synapse_model": "stdp_synapse", "params": {"Wmax": 20}},
        {"delay": from_0, "synapse_model": "tsodyks2_synapse", "params": own_params},
        {"delay": 0, "synapse_model": "stdp_nn_symm_synapse", "params": {"Wmax": 20}},
    ]
    for area, kind in enumerate(kinds):
        ends = {"source": f"A{area}/E", "target": f"A{(area + 1) % 4}/E"}
        network.tree["projections"].append({**ends, "rule": {"fixed_indegree": 10}, "weight": 5, **kind})
    return network


def with_coupling(network: Network) -> Network:
    """A ring of areas whose synapses read the voltages of their sources, and rate units that drive one."""
    units = {"size": 50, "model": "tanh_rate_ipn", "record": {"rate": {"neurons": [0, 49], "interval": 9.7}}}
    network.tree["populations"].append({"name": "R", **units})
    late = {"uniform": {"min": 0, "max": 9}}
    junction: Entry = {"synapse_model": "gap_junction", "weight": 0.2, "params": {"C_m": 250}}
    kinds: list[tuple[str, str, Entry]] = [
        ("A0/E", "A1/E", junction | {"symmetric": True, "delay": 0}),
        ("A1/E", "A2/E", {"synapse_model": "graded_synapse", "weight": 1, "delay": late}),
        ("A2/E", "A3/E", junction | {"delay": 4}),
        ("R", "R", {"synapse_model": "rate_connection", "weight": -0.5, "delay": late}),
        ("R", "A0/E", {"synapse_model": "rate_connection", "weight": 5, "delay": 1.5}),
    ]
    for source, target, kind in kinds:
        ends = {"source": source, "target": target}
        network.tree["projections"].append({**ends, "rule": {"fixed_indegree": 4}, **kind})
    network.outputs.append("samples rate")
    return network


def with_bursts(network: Network) -> Network:
    """Sources that fire several times in a step, before each kind of synapse with a state and behind one."""
    params = {"rate": 40, "order": 0.2}
    network.tree["populations"].append({"name": "G", "size": 40, "model": "gamma_source", "params": params})
    kinds: list[Entry] = [
        {"synapse_model": "stdp_synapse", "params": {"Wmax": 20}},
        {"synapse_model": "tsodyks2_synapse", "params": {"U": 0.3, "tau_rec": 90}},
        {"synapse_model": "bernoulli_synapse", "params": {"p_transmit": 0.6}},
    ]
    for area, kind in enumerate(kinds):
        wiring = {"rule": {"fixed_indegree": 4}, "weight": 5, "delay": {"uniform": {"min": 0.5, "max": 9}}}
        network.tree["projections"].append({"source": "G", "target": f"A{area}/E", **wiring, **kind})
    network.tree["projections"].append({"source": "A3/E", "target": "G", **wiring, **kinds[0]})
    return network


def with_synapse_equations(network: Network) -> Network:
    """Synapses with a modulator in another area, with an axonal delay, and with their target's voltage."""
    drive = {"poisson": [{"rate": 3000, "weight": 0.9}]}
    network.tree["populations"].append({"name": "C", "size": 20, "model": "aeif_psc_delta_clopath", **drive})
    reward = {"modulator": {"population": "A2/I", "neurons": {"stop": 3}}, "modulator_delay": 2}
    kinds: dict[str, Entry] = {
        "A1/E": {"synapse_model": "stdp_dopamine_synapse", "params": {"Wmax": 20, "A_minus": 1}, **reward},
        "A2/E": {"synapse_model": "stdp_nn_symm_synapse", "params": {"Wmax": 20}, "axonal_delay": 0.7},
        "A3/I": {"synapse_model": "stdp_synapse", "params": {"Wmax": 20}, "latency": 0.5},
        "C": {"synapse_model": "clopath_synapse", "params": {"Wmax": 1}, "weight": 0.5},
    }
    for area, (target, kind) in enumerate(kinds.items()):
        wiring = {"rule": {"fixed_indegree": 10}, "weight": 5, "delay": {"uniform": {"min": 1, "max": 5}}}
        network.tree["projections"].append({"source": f"A{area}/E", "target": target, **wiring, **kind})
    return network


def with_own_synapses(network: Network) -> Network:
    """A user's synapse that learns and depresses. Its variable `x` is recorded, and now and then set."""
    network.tree["synapse_models"] = {
        "depressing": {
            "equations": """
                w : pA
                dx/dt = (1 - x)/tau : 1 (event-driven)
                dpre/dt = -pre/tau : 1 (event-driven)
            """,
            "on_pre": "weight = w*U*x; x -= U*x; pre += 1; w -= 2*A*rand()",
            "on_post": "w += A*pre*x",
            "initial": "x = 1",
            "weights": {"min": 0, "max": "40*pA"},
            "params": {"tau": "100*ms", "U": 0.5, "A": "0.01*pA"},
        }
    }
    kept = models.RECORDED_WEIGHTS["weights"]
    place = network.own_projection = len(network.tree["projections"])
    network.tree["projections"].append(
        {
            "source": "A1/E",
            "target": [f"A{area}/I" for area in range(4)],
            "rule": {"fixed_indegree": 20},
            "weight": 10,
            "delay": {"uniform": {"min": 1, "max": 5}},
            "axonal_delay": 0.4,
            "synapse_model": "depressing",
            "params": {"U": {"uniform": {"min": 0.3, "max": 0.7}}},
            "record": {"weights": [kept | {"variable": "x", "sources": {"step": 3}}]},
            "assignments": [{"time": 777 * n, "variable": "x", "factor": 0.5} for n in range(1, 200)],
        }
    )
    # Without a drawn parameter the sources hold both variables, until `x` is first set.
    network.tree["projections"].append(
        network.tree["projections"][place]
        | {"source": "A2/E", "params": {}, "assignments": [{"time": 5555, "variable": "x", "factor": 0.5}]}
    )
    network.outputs += [f"weights --traces --projection {it} --variable x" for it in (place, place + 1)]
    return network


def with_passes(network: Network) -> Network:
    """Synapses that act on a clock: normalised ones, noisy ones that are pruned, and a summed current."""
    network.tree["synapse_models"] = network.tree.get("synapse_models", {}) | {
        "saturating": {
            "equations": """
                w : nS
                dx/dt = -x*x/(20*ms) : 1 (clock-driven)
                I_stim_post = -w*x*V_m_post : pA (summed)
            """,
            "on_pre": "x += (1 - x)/2",
            "on_post": "x *= 0.9",
        },
        "pruning": {
            "equations": "w : pA; x : 1; dpre/dt = -pre/(20*ms) : 1",
            "on_pre": "weight = w*x; pre += 1; w *= 0.99",
            "on_post": "w += pre*pA/10",
            "periodic": {"every": 33.3, "statements": "x = rand() < w*N_incoming/sum(w)"},
            "weights": {"min": 0, "max": 20},
        },
    }
    spread = {"uniform": {"min": 1, "max": 5}}
    kinds: list[Entry] = [
        {"synapse_model": "saturating", "weight": 0.05, "delay": 0},
        {"synapse_model": "saturating", "weight": 0.05, "delay": 2, "axonal_delay": 2},
        {"synapse_model": "pruning", "delay": spread, "normalise": {"every": 70, "method": "divide"}},
        {"synapse_model": "stdp_synapse", "delay": spread, "normalise": {"every": 20, "method": "subtract"}},
    ]
    for area, kind in enumerate(kinds):
        ends = {"source": [f"A{area}/E", f"A{(area + 2) % 4}/E"], "target": f"A{(area + 1) % 4}/E"}
        network.tree["projections"].append({**ends, "rule": {"fixed_indegree": 10}, "weight": 5, **kind})
    return network


def with_busy_spells(is_fed: bool) -> Network:
    """Areas that feed nobody, but for one that may feed the last. At times its steps become very dear."""
    times = [start + offset for start in range(3000, 5_000_000, 3300) for offset in (0, 300)]
    spells = {"amplitude": {"times": times, "values": [1500, 0] * (len(times) // 2)}}
    cells = {"size": 500, "model": "iaf_psc_exp", "initial": {"V_m": {"uniform": {"min": -70, "max": -55}}}}
    quiet = cells | {"poisson": [{"rate": 5000, "weight": 30}]}
    populations = [{"name": name, **quiet} for name in "ABC"] + [{"name": "D", **cells, "currents": [spells]}]
    links = [("A", "A", 50), ("B", "B", 50), ("C", "C", 50), ("D", "D", 40000), *[("A", "D", 5)] * is_fed]
    projections = [
        {"source": source, "target": target, "rule": {"fixed_indegree": count}, "weight": 0.01, "delay": 2}
        for source, target, count in links
    ]
    tree = {"populations": populations, "projections": projections}
    return Network(tree, [], lambda n: [f"populations.A.params.I_e={5 * n}"])


def distant_areas() -> Network:
    """Its steps are dear and its delays long, so links mostly break while the ranks compute."""
    names = ["A0/E", "A1/E", "A2/E", "A3/I"]
    cells = {"size": 2000, "model": "iaf_psc_exp", "poisson": [{"rate": 6000, "weight": 30}]}
    cells["record"] = {"V_m": {"neurons": {"step": 500}, "interval": 2}}
    links = [(name, name, 10000, -0.05) for name in names]
    links += [(names[area - 1], name, 50, 2) for area, name in enumerate(names)]
    projections = [
        {"source": source, "target": target, "rule": {"fixed_indegree": count}, "weight": weight, "delay": 30}
        for source, target, count, weight in links
    ]
    tree = {"populations": [{"name": name, **cells} for name in names], "projections": projections}
    return Network(tree, ["samples V_m"], lambda n: [f"populations.*.params.I_e={n}"])


def tight_areas() -> Network:
    """Each area exchanges spikes in every step, so it keeps to one machine and further machines stand by."""
    network = distant_areas()
    for it in network.tree["projections"]:
        if it["source"] == it["target"]:
            it["delay"] = 0.1
    return network


def heavy() -> Network:
    """Its plastic synapses take more memory than the program does."""
    network = mixed(4, 500)
    learning = {"weight": 0.001, "delay": 1, "synapse_model": "stdp_synapse", "params": {"Wmax": 0.002}}
    for area in range(4):
        ends = {"source": f"A{area}/I", "target": f"A{area}/E", "rule": {"fixed_indegree": 2000}}
        network.tree["projections"].append(ends | learning)
    return network


def ordinary(seed: str) -> Network:
    """A small member of the family of ordinary networks, with a trace in its first population."""
    options = ["--neurons", 3000, "--duration", 60000]
    tree = json.loads(output_of(sys.executable, "-B", ROOT / "examples/family.py", seed, *options))
    tree["populations"][0]["record"] = {"V_m": {"neurons": [0, 1], "interval": 37 * tree["dt"]}}
    return Network(tree, ["samples V_m"], lambda n: [f"populations.*.params.I_e={0.1 * n:.1f}"])
