"""Seeded random scripts. Each line is a statement, and those that call `see` say what is compared."""

import random
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from .comparing import in_order, synapses

# For each model, a weight that has a clear effect, and a current that makes it fire.
NEURONS = {
    "iaf_psc_delta": (4, 600),
    "iaf_psc_exp": (600, 600),
    "iaf_psc_alpha": (300, 600),
    "izhikevich": (3, 9),
}
PLASTIC = ["stdp_synapse", "stdp_triplet_synapse", "stdp_nn_restr_synapse", "vogels_sprekeler_synapse"]
LISTED = ["spike_generator", "spike_generator", "spike_train_injector"]
RANDOM = ["poisson", "inhomogeneous_poisson", "sinusoidal_poisson", "sinusoidal_gamma", "gamma_sup", "mip"]
CURRENTS = ["dc_generator", "ac_generator", "step_current_generator", "noise_generator"]


class Nodes(NamedTuple):
    name: str
    model: str
    size: int


class Writer:
    """Writes one script. Unless it `has_noise`, NEST gives the same for any seed.

    One that `is_wide` also has bursts into parrots, sampled currents, and more kinds of edits.
    """

    def __init__(self, seed: int, *, has_noise: bool = False, is_wide: bool = False) -> None:
        self.is_wide, self.learners = is_wide, list[tuple[str, str]]()
        self.random, self.has_noise, self.now = random.Random(seed), has_noise, 0.0
        self.dt = self.random.choice([0.1, 0.1, 0.01, 0.03, 0.125, 0.25, 0.3, 0.5, 1.0])
        self.shortest = self.random.choice([self.dt, self.time(0.5, 1)])
        self.lines = [f"nest.resolution = {self.dt}"]
        self.cells, self.senders, self.generators, self.recorders = (list[Nodes]() for _ in range(4))
        self.links: list[tuple[str, float]] = []

        for add in (
            [self.add_cells] * self.random.randint(1, 3) + [self.add_generator] * 2 + [self.add_parrots]
        ):
            add()
        # Later delays have to lie within the range of the first.
        for delay in self.shortest, self.time(3, 4):
            cell = f"{self.cells[0].name}[0]"
            self.lines.append(f"nest.Connect({cell}, {cell}, syn_spec={ {'delay': delay} })")
        for add in [self.add_current, self.add_meter] + [self.connect] * self.random.randint(2, 6):
            add()
        for nodes in self.cells + self.senders:
            self.add_recorder(nodes)
        for _ in range(self.random.randint(2, 6)):
            self.simulate()
            edits = [self.set_cells, self.set_generator, self.set_weights] * 3 + [
                self.set_recorder,
                self.look,
            ]
            edits += [self.set_learning, self.set_learning, self.count] * is_wide
            for edit in self.random.choices([*edits, self.add_current, self.add_meter, self.connect], k=3):
                edit()
        self.simulate()
        self.lines += [f"see(in_order({it.name}.events))" for it in self.recorders]
        self.lines += [f"see(np.array({it.name}.V_m))" for it in self.cells]
        self.lines += [f"see(synapses({it})[:, 2:])" for it, _ in self.links]

    def time(self, low: float, high: float) -> float:
        steps = self.random.randint(int(np.ceil(low / self.dt - 1e-6)), int(high / self.dt + 1e-6))
        return round(steps * self.dt, 4)

    def times(self) -> list[float]:
        return sorted(
            {self.time(self.now + self.dt, self.now + 30) for _ in range(self.random.randint(1, 20))}
        )

    def number(self, low: float, high: float) -> float:
        return round(self.random.uniform(low, high), 3)

    def some_of(self, values: dict[str, Any], chance: float = 0.3) -> dict[str, Any]:
        return {name: it for name, it in values.items() if self.random.random() < chance}

    def part(self, nodes: Nodes) -> str:
        chosen = self.random.sample(range(nodes.size), self.random.randint(1, nodes.size))
        return self.random.choice([nodes.name, f"{nodes.name}[{sorted(chosen)}]"])

    def span(self) -> dict[str, float]:
        ends = self.random.choice(
            [{}, {"start": self.time(0, self.now + 5), "stop": self.time(self.now + 5, self.now + 40)}]
        )
        return ends | self.some_of({"origin": self.random.choice([self.now, self.time(0, 5)])})

    def signal(self, model: str) -> dict[str, Any]:
        times, sine = self.times(), {"frequency": self.number(5, 200), "phase": self.number(0, 360)}
        if model in LISTED:
            times = sorted(times + times[::2] * self.is_wide)
            factors = self.random.choice([[], [], [[2.0, -0.5][at % 2] for at in range(len(times))]])
            has_factors = model == "spike_generator" and not self.now
            return {"spike_times": times} | ({"spike_weights": factors} if has_factors else {})
        signals: dict[str, dict[str, Any]] = {
            "dc": {"amplitude": self.number(-1, 1)},
            "ac": {"amplitude": self.number(0, 1), "offset": self.number(0, 0.5), **sine},
            "step_current": {
                "amplitude_times": times,
                "amplitude_values": [self.number(-1, 1) for _ in times],
            },
            "noise": {"mean": self.number(-1, 1), "std": 0.5 * self.has_noise}
            | self.some_of({"dt": self.time(1, 6)}),
            "inhomogeneous_poisson": {
                "rate_times": times,
                "rate_values": [self.number(0, 400) for _ in times],
            },
        }
        rates = {"rate": self.number(200, 400)} | ({"amplitude": 150.0, **sine} if "sinus" in model else {})
        return signals.get(model.removesuffix("_generator"), rates)

    def create(self, model: str, params: list[dict[str, Any]]) -> Nodes:
        nodes = Nodes(f"nodes{len(self.lines)}", model, len(params))
        self.lines.append(f"{nodes.name} = create({model!r}, {params})")
        return nodes

    def create_generators(self, model: str) -> Nodes:
        params = [self.signal(model) | self.span() for _ in range(2)]
        nodes = self.create(model, self.random.choice([params, params[:1], params[:1] * 3]))
        if not any(it.get("spike_weights") for it in params):
            self.generators.append(nodes)
        return nodes

    def cell_params(self, model: str) -> dict[str, Any]:
        own = {"tau_m": self.number(8, 20), "t_ref": self.number(0, 3), "E_L": self.number(-72, -64)}
        if self.is_wide:
            own |= {
                "C_m": self.number(150, 300),
                "V_th": self.number(-57, -52),
                "V_reset": self.number(-75, -60),
            }
            own |= {it: self.number(1, 5) for it in ("tau_syn_ex", "tau_syn_in") if "delta" not in model}
        params = {"I_e": NEURONS[model][1] * self.number(0.6, 1.6), "V_m": self.number(-70, -58)}
        return params | self.some_of({"d": self.number(2, 8)} if model == "izhikevich" else own)

    def add_cells(self) -> None:
        model, size = self.random.choice(list(NEURONS)), self.random.choice([1, 2, 3, 5, 46])
        self.cells.append(self.create(model, [self.cell_params(model) for _ in range(size)]))

    def add_generator(self) -> None:
        models = LISTED + [f"{it}_generator" for it in RANDOM] * self.has_noise
        self.senders.append(self.create_generators(self.random.choice(models)))

    def add_parrots(self) -> None:
        parrots = self.create("parrot_neuron", [{}] * 3)
        for at, source in enumerate([*self.random.choices(self.cells + self.senders, k=2), parrots]):
            self.lines.append(
                f"nest.Connect({source.name}[0], {parrots.name}[{at}], syn_spec={self.delay()})"
            )
        for source in self.random.choices(self.cells + self.senders, k=2) if self.is_wide else ():
            self.lines.append(
                f"nest.Connect({source.name}[0], {self.part(parrots)}, syn_spec={self.delay()})"
            )
        self.senders.append(parrots)

    def add_current(self) -> None:
        generators, cells = (
            self.create_generators(self.random.choice(CURRENTS)),
            self.random.choice(self.cells),
        )
        self.link(generators, cells, NEURONS[cells.model][1] / 2, {"synapse_model": "static_synapse"})

    def add_meter(self) -> None:
        grid = self.some_of({"interval": self.time(self.dt, 2), "offset": self.time(0, 3)}, 0.5)
        cells = [it for it in self.cells if self.is_wide and it.model.endswith(("exp", "alpha"))]
        grid |= {"record_from": ["V_m", "I_syn_ex", "I_syn_in"]} if cells else {}
        self.recorders.append(meter := self.create("voltmeter", [grid | self.span()]))
        self.lines.append(f"nest.Connect({meter.name}, {self.part(self.random.choice(cells or self.cells))})")

    def add_recorder(self, senders: Nodes) -> None:
        self.recorders.append(recorder := self.create("spike_recorder", [self.span()]))
        self.lines.append(f"nest.Connect({self.part(senders)}, {recorder.name})")

    def delay(self) -> dict[str, Any]:
        delays = [self.time(self.shortest, 3), round(self.number(self.shortest, 3), 2)]
        return {"synapse_model": "static_synapse"} | self.some_of({"delay": self.random.choice(delays)}, 0.7)

    def link(self, sources: Nodes, targets: Nodes, strength: float, synapse: dict[str, Any]) -> None:
        synapse = self.delay() | {"weight": strength * self.number(0.1, 1)} | synapse
        self.lines.append(f"nest.Connect({self.part(sources)}, {self.part(targets)}, syn_spec={synapse})")
        self.links.append(
            (f"nest.GetConnections({sources.name}, {targets.name}, {synapse['synapse_model']!r})", strength)
        )

    def connect(self) -> None:
        # After a late Connect between neurons, NEST sends the spikes of the last slice to the wrong synapses.
        if not (known := [it for it in self.cells + self.senders if "generator" in it.model or not self.now]):
            return
        sources, targets = self.random.choice(known), self.random.choice(self.cells)
        strength = NEURONS[targets.model][0] / max(1, sources.size / 3)
        models = ["static_synapse"] * 3 + ["tsodyks_synapse", "tsodyks2_synapse", *PLASTIC]
        model = models[0] if "generator" in sources.model else self.random.choice(models)
        synapse: dict[str, Any] = {"Wmax": 2 * strength} if model in PLASTIC else {}
        rate = {"stdp_triplet_synapse": "Aminus", "vogels_sprekeler_synapse": "eta"}.get(model, "lambda")
        if (
            model in PLASTIC
            and self.random.random() < 0.4
            and not (self.is_wide and "parrot" in sources.model)
        ):
            self.recorders.append(recorder := self.create("weight_recorder", [self.span()]))
            self.lines.append(
                f"nest.CopyModel({model!r}, {recorder.name!r}, dict(weight_recorder={recorder.name}))"
            )
            model = recorder.name
        self.link(sources, targets, strength, synapse | {"synapse_model": model})
        self.learners += [(self.links[-1][0], rate)] * ("Wmax" in synapse)

    def simulate(self) -> None:
        length = self.time(self.dt, self.random.choice([2, 20, 20]))
        self.lines.append(f"nest.Simulate({length})")
        self.now = round(self.now + length, 4)

    def set_cells(self) -> None:
        cells = self.random.choice(self.cells)
        self.lines.append(f"{self.part(cells)}.set({self.cell_params(cells.model)})")

    def set_generator(self) -> None:
        name, model, size = self.random.choice(self.generators)
        params = self.random.choice([self.span(), {}]) or self.signal(model)
        self.lines.append(f"{name}[{self.random.randrange(size)}].set({params})")

    def set_weights(self) -> None:
        connections, strength = self.random.choice(self.links)
        self.lines.append(f"{connections}.weight = {strength * self.number(0.1, 1)}")

    def set_learning(self) -> None:
        for connections, rate in self.random.sample(self.learners, min(len(self.learners), 1)):
            model = connections.rpartition(" ")[2]
            self.lines.append(
                f"nest.GetConnections(synapse_model={model}.set({ {rate: self.number(0, 0.1)} })"
            )

    def count(self) -> None:
        self.lines.append("see(nest.local_spike_counter)")

    def set_recorder(self) -> None:
        self.lines.append(f"{self.random.choice(self.recorders).name}.set({self.span() or {'n_events': 0}})")

    def look(self) -> None:
        self.lines.append(f"see(np.array({self.random.choice(self.cells).name}.V_m))")
        self.lines.append(f"see(synapses({self.random.choice(self.links)[0]})[:, 2:])")


def play(
    nest: Any,
    lines: list[str],
    *,
    has_neighbour: Callable[[str], bool] = lambda _: False,
    sets_again: bool = False,
) -> list[Any]:
    """Run a script, and return what it has seen.

    Args:
        nest: The simulator.
        lines: The script.
        has_neighbour: Whether to create one more node of a model, which is set but never connected.
        sets_again: Whether properties and weights are read and set before each `Simulate`.
    """
    seen, created, neighbours = list[Any](), list[Any](), list[Any]()

    def create(model: str, params: list[dict[str, Any]]) -> Any:
        # Alike nodes get the very same lists.
        are_alike = all(it == params[0] for it in params)
        nodes = nest.Create(model, len(params) + has_neighbour(model), params[0] if are_alike else None)
        neighbours.extend(list(nodes)[len(params) :])
        created.append((nodes := nodes[: len(params)], params[0]))
        if not are_alike:
            nodes.set(params)
        return nodes

    def see(value: Any) -> None:
        for name in value.keys() & {"senders", "targets"} if isinstance(value, dict) else ():
            value[name] = value[name] - np.searchsorted([it.global_id for it in neighbours], value[name])
        seen.append(value)

    scope = {"nest": nest, "np": np, "create": create, "see": see, "in_order": in_order, "synapses": synapses}
    for line in lines:
        if line.startswith("nest.Simulate"):
            for neighbour in (it for it in neighbours if "origin" in it.get()):
                neighbour.origin = nest.biological_time
            for nodes, names in created if sets_again else ():
                nodes[0].set({it: nodes[0].get(it) for it in names if it not in ("interval", "offset")})
                (connections := nest.GetConnections(nodes[0])).set(weight=connections.weight)
        exec(line, scope)
    return seen
