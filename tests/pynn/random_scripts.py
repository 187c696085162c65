"""Seeded random scripts. Each is a function of a backend, and returns all that it has read."""

from collections.abc import Callable
from random import Random
from typing import Any

import numpy as np

MEMBRANE = {"tau_refrac": (0.5, 4), "v_reset": (-75, -62), "v_thresh": (-55, -50), "i_offset": (0.8, 2.2)}
LATER = {"v_rest": (-70, -60), "tau_syn_E": (1, 5), "tau_syn_I": (1, 5)}
# The weight of a strong excitatory synapse onto each type of cell.
STRONG = {"IF_curr_exp": 2.0, "IF_curr_alpha": 2.0, "IF_cond_exp": 0.03, "IF_cond_alpha": 0.03}
DEPENDENCES = [
    "AdditiveWeightDependence",
    "MultiplicativeWeightDependence",
    "AdditivePotentiationMultiplicativeDepression",
]


class Script:
    """A small network at any resolution, which takes several runs of odd lengths with edits between them.

    Args:
        sim: The backend.
        seed: Decides all of the script.
        is_noisy: Whether it has random input, and all else in which the manual says that NEST differs.
        disturb: Is called before each run.
        **options: For `setup`.
    """

    def __init__(
        self,
        sim: Any,
        seed: int,
        *,
        is_noisy: bool = False,
        disturb: Callable[["Script"], object] = lambda _: None,
        **options: object,
    ) -> None:
        self.sim, self.random, self.is_noisy, self.disturb = sim, Random(seed), is_noisy, disturb
        self.dt, self.step = self.random.choice([0.1, 0.05, 0.25, 0.5, 0.2, 0.125, 1.0]), 0
        sim.setup(self.dt, self.dt, max_delay=10.0, spike_precision="on_grid", threads=1, **options)
        self.cells = [self.neurons() for _ in range(self.random.randint(1, 3))]
        self.cue = sim.Population(3, sim.SpikeSourceArray(spike_times=self.trains()))
        self.currents = [self.current() for _ in range(self.random.randint(1, 3))]
        self.backgrounds = [self.background() for _ in range(3 * is_noisy)]
        self.projections = [self.projection() for _ in range(self.random.randint(2, 4))]
        self.projections += [self.between_assemblies() for _ in range(self.random.randrange(2))]
        self.cue.record("spikes")
        for cells in self.cells:
            cells.record("spikes")
            self.view(cells).record("v", sampling_interval=self.ms(self.random.choice([1, 2, 5])))

    def run(self) -> dict[str, Any]:
        seen = {}
        for stage in range(4):
            self.disturb(self)
            self.step += 6 + self.steps(1, 25) // 7 * 7
            # NEST is always one min_delay ahead of the time that PyNN tells.
            is_ahead = self.sim.__name__ == "pyNN.nest" and stage < 3
            self.sim.run_until(self.ms(self.step))
            for projection in self.random.choices(self.projections, k=self.random.randrange(3)):
                self.edit_synapses(projection)
            self.sim.run_until(self.ms(self.step + 1 - is_ahead))
            self.step += 1
            kinds = self.random.choices(range(-1, 10 if self.is_noisy else 5), k=3 * (stage < 3))
            for kind in sorted(kinds):
                # A spike of NEST's generators is on its way for another step, and a current for two.
                if kind >= 2 and not is_ahead:
                    self.sim.run_until(self.ms(self.step + min(kind - 1, 2)))
                self.edit(kind)
        for at, it in enumerate(self.projections):
            # NEST's backend would go by handles that a run has made stale.
            it._connections = None
            seen[f"synapses {at}"] = sorted(np.round(it.get(["delay", "weight"], "list"), 12).tolist())
        for at, cells in enumerate(self.cells):
            segment = cells.get_data().segments[0]
            seen |= {f"spikes {at} {nth}": self.spikes(it) for nth, it in enumerate(segment.spiketrains)}
            # With NEST, `initialize` rewrites the first sample, and rounding may lose the last.
            count = (self.step - 1) // round(cells.recorder.sampling_interval / self.dt)
            seen[f"v {at}"] = segment.analogsignals[0].magnitude[1 : 1 + count]
        return seen | {"cue": self.spikes(self.cue.get_data().segments[0].spiketrains.multiplexed[1])}

    def spikes(self, times: Any) -> Any:
        """Leave out those of the last step, which rounding may hide from NEST's backend."""
        return np.sort(times.magnitude[times.magnitude < (self.step - 0.5) * self.dt])

    def ms(self, steps: int) -> float:
        return round(steps * self.dt, 6)

    def steps(self, low: float, high: float) -> int:
        return self.random.randint(round(low / self.dt), round(high / self.dt))

    def times(self, count: int) -> list[float]:
        """Return some that are to come. None lies in the steps that an edit of NEST's takes to act."""
        return sorted({self.ms((self.step + self.steps(0, 50)) // 7 * 7 + 6) for _ in range(count)})

    def trains(self) -> list[Any]:
        # NEST's backend subtracts a delay, whose rounding can move a time on the grid to the next step.
        return [self.sim.Sequence(np.array(self.times(10)) - self.dt / 4) for _ in range(3)]

    def view(self, cells: Any) -> Any:
        chosen = self.random.sample(range(cells.size), self.random.randint(2, cells.size))
        return self.random.choice([cells, cells, cells[1:], cells[::2], cells[sorted(chosen)]])

    def value(self, low: float, high: float, size: int) -> Any:
        generator = self.sim.NumpyRNG(self.random.randrange(99))
        values = [self.random.uniform(low, high) for _ in range(size)]
        law = (
            ("normal_clipped", (low, high - low, low, high))
            if generator.seed % 2
            else ("uniform", (low, high))
        )
        drawn = self.sim.RandomDistribution(*law, rng=generator)
        return self.random.choice([values[0], values, drawn, lambda i: low + (high - low) * np.exp(-i / 3)])

    def parameters(self, size: int) -> dict[str, Any]:
        names = sorted({"i_offset", *self.random.sample(list(MEMBRANE), 2)})
        return {name: self.value(*MEMBRANE[name], size) for name in names}

    def neurons(self) -> Any:
        size, kind = self.random.randint(3, 6), getattr(self.sim, self.random.choice(list(STRONG)))
        celltype = kind(tau_syn_E=self.value(1, 5, size), **self.parameters(size))
        voltages = [self.random.uniform(-70, -56) for _ in range(size)]
        return self.sim.Population(size, celltype, initial_values={"v": voltages})

    def span(self) -> dict[str, float]:
        start = 3 + self.steps(0, 40)
        return {"start": self.ms(start), "stop": self.ms(start + self.steps(5, 60))}

    def schedule(self) -> dict[str, Any]:
        times = self.times(4)
        return {"times": times, "amplitudes": [self.random.uniform(-1, 1) for _ in times]}

    def current(self) -> Any:
        sim, size = self.sim, self.random.uniform(0.1, 1)
        match self.random.randrange(3 + 2 * self.is_noisy):
            case 0:
                source = sim.DCSource(amplitude=size, **self.span())
            case 1:
                source = sim.ACSource(amplitude=size, offset=0.1, frequency=90.0, phase=40.0, **self.span())
            case 2:
                source = sim.StepCurrentSource(**self.schedule())
            case kind:
                interval = self.ms(self.random.randint(1, 30))
                source = sim.NoisyCurrentSource(mean=0.1, stdev=size, dt=interval, **self.span())
                if kind == 4:
                    source.record()
        source.inject_into(self.view(self.random.choice(self.cells)))
        return source

    def background(self) -> Any:
        sim, targets = self.sim, self.view(self.random.choice(self.cells))
        span = self.random.choice([{}, {"start": self.span()["start"], "duration": 20.0}])
        sources = sim.Population(targets.size, sim.SpikeSourcePoisson(rate=90.0, **span))
        if self.random.random() < 0.3:
            sources.record("spikes")
        synapse = sim.StaticSynapse(weight=self.strong(targets), delay=self.ms(self.steps(1, 8)))
        return sim.Projection(sources, targets, sim.OneToOneConnector(), synapse)

    def strong(self, targets: Any, receptor: str = "excitatory") -> float:
        sign = -1 if receptor == "inhibitory" and not targets.conductance_based else 1
        return sign * STRONG[type(targets[0].celltype).__name__]

    def weight(self, strong: float, shape: tuple[int, int]) -> Any:
        matrix = strong * np.random.RandomState(self.random.randrange(99)).uniform(0.1, 1, shape)
        return self.random.choice([matrix.item(0), matrix.item(0), matrix, lambda d: strong * np.exp(-d / 3)])

    def projection(self) -> Any:
        sim, random = self.sim, self.random
        pre, post = self.view(random.choice([*self.cells, self.cue])), self.view(random.choice(self.cells))
        kind, shape = random.randrange(4), (pre.size, post.size)
        is_inhibitory = random.random() < 0.4
        receptor = "inhibitory" if is_inhibitory else "excitatory"
        strong = self.strong(post, receptor)
        pairs = sorted({tuple(map(random.randrange, shape)) for _ in range(6)})
        connectors = [
            sim.AllToAllConnector(),
            sim.AllToAllConnector(allow_self_connections=False),
            sim.OneToOneConnector(),
            sim.FromListConnector([(*it, strong * random.random(), random.uniform(1, 6)) for it in pairs]),
            sim.DistanceDependentProbabilityConnector("exp(-d / 30)", rng=sim.NumpyRNG(random.randrange(99))),
            sim.FixedProbabilityConnector(1.0),
            sim.FixedNumberPreConnector(pre.size),
        ]
        delay = random.choice([random.uniform(1, 6), random.uniform(1, 6), "1.01 + d / 2"])
        own = {"weight": strong / 2, "delay": delay}
        if kind == 0:
            synapse = sim.StaticSynapse(**own)
        elif kind == 1:
            synapse = sim.TsodyksMarkramSynapse(
                U=0.3, tau_rec=40.0, tau_facil=random.choice([0, 30.0]), **own
            )
        else:
            timing = sim.SpikePairRule(tau_plus=20.0, tau_minus=15.0, A_plus=0.05, A_minus=0.04)
            dependence = getattr(sim, random.choice(DEPENDENCES))(w_min=0, w_max=2 * strong)
            synapse = sim.STDPMechanism(timing, dependence, **own)
        projection = sim.Projection(pre, post, random.choice(connectors), synapse, receptor_type=receptor)
        if random.random() < 0.5:
            projection.set(weight=self.weight(strong, shape))
        return projection

    def between_assemblies(self) -> Any:
        """They have no views, of which NEST's backend may connect other cells."""
        sim, random = self.sim, self.random
        is_conductance = random.choice(self.cells).conductance_based
        pre = sim.Assembly(*self.cells, self.cue)
        post = sim.Assembly(*(it for it in self.cells if it.conductance_based == is_conductance))
        pairs = sorted({(random.randrange(pre.size), random.randrange(post.size)) for _ in range(15)})
        listed = sim.FromListConnector([(*it, random.uniform(1, 9)) for it in pairs], ["delay"])
        kind = random.choice([sim.StaticSynapse, sim.TsodyksMarkramSynapse])
        synapse = kind(weight=self.strong(post) / 4, delay=random.uniform(1, 9))
        connector = random.choice([sim.AllToAllConnector(), listed])
        return sim.Projection(pre, post, connector, synapse, receptor_type="excitatory")

    def edit_synapses(self, projection: Any) -> None:
        projection._connections = None
        if not isinstance(projection.synapse_type, self.sim.STDPMechanism):
            strong = self.strong(projection.post, projection.receptor_type)
            weight = self.weight(strong, projection.shape)
            # PyNN's own assemblies have wrong distances.
            is_by_distance = callable(weight) and isinstance(projection.post, self.sim.Assembly)
            projection.set(weight=0.0 if is_by_distance else weight)
        elif projection.receptor_type == "inhibitory" and projection.post.conductance_based:
            # NEST's backend can raise an error about the sign of `w_max` here.
            return
        elif len(set(projection.get("delay", "list", with_address=False))) == 1:
            projection.set(A_plus=self.random.uniform(0.01, 0.1), A_minus=0.03)

    def edit(self, kind: int) -> None:
        random = self.random
        cells, source = random.choice(self.cells), random.choice(self.currents)
        match kind:
            case -1:
                name, (low, high) = random.choice(list(LATER.items()))
                (view := self.view(cells)).set(**{name: self.value(low, high, view.size)})
            case 0:
                (view := self.view(cells)).set(**self.parameters(view.size))
            case 1:
                cells.initialize(v=random.uniform(-70, -56))
            case 2:
                self.cue.set(spike_times=self.trains())
            case 3 | 4 if isinstance(source, self.sim.StepCurrentSource):
                source.set_parameters(**self.schedule())
            case 3:
                name = "mean" if isinstance(source, self.sim.NoisyCurrentSource) else "amplitude"
                setattr(source, name, random.random())
            case 4:
                source.stop = self.ms(self.steps(45, 90))
            case 5 if not isinstance(source, self.sim.StepCurrentSource):
                source.start = self.span()["start"]
            case 5 | 6 | 7:
                self.view(random.choice(self.backgrounds).pre).set(rate=random.choice([0.0, 50.0, 99.0]))
            case 8:
                name = random.choice(["start", "duration"])
                self.view(random.choice(self.backgrounds).pre).set(**{name: self.span()["start"]})
            case 9:
                background = random.choice(self.backgrounds)
                background.set(weight=self.weight(self.strong(background.post), background.shape))
