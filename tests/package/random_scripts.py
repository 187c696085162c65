"""Seeded random scripts of a simulation. A script is lines of Python, so one that fails can be read."""

from __future__ import annotations

import random

SIZE = 24
# The current that drives each model, the scale of its weights, and what may be set.
CELLS: dict[str, tuple[float, float, dict[str, tuple[float, float]]]] = {
    "iaf_psc_exp": (380, 40, {"I_e": (300, 700), "tau_m": (8, 20), "V_th": (-57, -53), "E_L": (-72, -66)}),
    "iaf_psc_delta": (380, 0.5, {"I_e": (300, 700), "V_th": (-57, -53)}),
    "aeif_cond_exp": (800, 3, {"I_e": (600, 1500), "b": (0, 90)}),
    "izhikevich": (12, 0.5, {"I_e": (8, 30), "d": (2, 8)}),
}
READS = [
    "s.get(A + B, 'V_m')",
    "s.get(B[3:9], 'I_e')",
    "s.get(X, 'v')",
    "s.get(P, 'rate')",
    "s.weights()",
    "s.weights(projection=1)",
]
# Each is refused at any point. Some would be half made by then.
MISTAKES = [
    "(A[:2] + B[:2]).set(I_e=5, V_m=[1, 2, 3, np.nan])",
    "(A[:2] + X[:2]).set(I_e=5)",
    "X.set(tau=-1, v=3)",
    "s.fire(C[:2] + A[:2])",
    "s.fire(C, s.time)",
    "s.set_weights([1, 2, 3])",
    "s.scale_weights(-1, projection=1)",
    "s.set_weights(0, source=B)",
    "s.get(A, 'Vm')",
    "m.set('projections.1.weight', 'heavy')",
    "light.set(amplitude=[1, 2])",
    "s.advance(0)",
    "s.reset(trail=1)",
    "s.reset(start_from='absent')",
]


class Script:
    """`head` makes the model `m`, and `body` works on its simulation `s`.

    It takes its steps by `advance(ms)` and `stage(ms)`, which both give their spikes.
    """

    def __init__(self, seed: int) -> None:
        self.draw = draw = random.Random(seed)
        self._kinds = {name: draw.choice(list(CELLS)) for name in "AB"}
        self._listed_weight = 2 * self._scale("B")
        self.head, self.body = self._model(), list[str]()
        for _ in range(6):
            self.body += [
                draw.choice([self.edit(), self.edit(), draw.choice(READS)]) for _ in range(draw.randint(0, 5))
            ]
            self.body.append(
                f"{draw.choice(['advance', 'advance', 'stage'])}({draw.choice([0.5, 1, 3, 4.5, 8])})"
            )
        self.body += READS

    def edit(self) -> str:
        """Return a line that is valid at any point."""
        draw, number, name = self.draw, self._number, self.draw.choice("AB")
        (cells, size), (cue, cues), (source, sources) = self._part(name), self._part("C"), self._part("P")
        key, bounds = draw.choice(list(CELLS[self._kinds[name]][2].items()))
        projection, target = draw.choice([(0, "A"), (1, "B"), (1, "B")])
        (targets, count), scale = self._part(target), self._scale(target)
        chosen, later = f"target={targets}, projection={projection}", f"s.time + {draw.randint(1, 30) / 2}"
        weight = self._listed_weight * draw.choice([1, 1, 2])
        return draw.choice(
            [
                f"{cells}.set({key}={self._value(size, *bounds)})",
                f"{cells}.set(V_m={self._value(size, -70, -56)})",
                f"{cells}.set(V_m={self._value(size, -70, -56)}, {key}={number(*bounds)})",
                f"(B[:3] + A[[7, 2]]).set(V_m={self._value(5, -70, -56)})",
                f"X.set(gain={draw.choice([0, number(0, 2)])})",
                f"X.set(tiring={draw.choice([0, 1])})",
                f"{self._part('X')[0]}.set(v={number(0, 4)})",
                f"{source}.set(rate={draw.choice([80, [number(0, 200) for _ in range(sources)]])})",
                f"s.fire({cue})",
                f"s.fire({cue}, {later})",
                f"s.fire({cue}, [[{later}] * {draw.choice([2, 2, 70])}] * {cues})",
                f"{cue}.set(times=[[{later}]] * {cues})",
                f"s.scale_weights({draw.choice([0.5, [number(0.5, 1.5) for _ in range(count)]])}, {chosen})",
                f"s.set_weights({draw.choice([0, number(0, 20 * scale)])}, {chosen})",
                f"s.set_weights(s.weights({chosen}).weight[::-1], {chosen})",
                "[s.set_weights(s.weights(projection=1).weight[::-1], projection=1) for _ in range(45)]",
                f"m.set('projections.1.assignments', [{{'time': {later}, 'factor': {number(0.5, 3)}}}])",
                f"m.set('populations.{draw.choice('B1')}.poisson.0.rate', rv.Uniform(1500, 2500))",
                f"m.set('populations.B.poisson.0', rv.Poisson(rv.Uniform(1500, 2500), {self._scale('B')}))",
                f"light.set(amplitude={self._value(SIZE // 2, -9, 9)})",
                f"m.stimulate({cells}, rv.Current({number(-9, 9)}, start=s.time + 1, stop=s.time + 7))",
                f"m.stimulate({cells}, rv.Poisson({number(0, 900)}, {number(0, 3 * self._scale(name))}))",
                f"m.set('projections.1.weight', {draw.choice([int(weight), float(weight)])})",
                f"m.set('projections.2.weight', {number(0, 4 * self._scale('A'))})",
                f"m.set('projections.0.learning', {draw.random() < 0.5})",
                f"m.set('populations.X.params.tau', {draw.choice([10, 10.0, '0.01*second'])!r})",
                f"{self._part('A')[0]}.record('V_m')",
            ]
        )

    def _model(self) -> list[str]:
        draw, scale = self.draw, self._scale("A")
        delay = draw.choice(["1", "2.5", "rv.Uniform(1, 5)"])
        learning = f"synapse_model={draw.choice(['stdp_synapse', 'stdp_triplet_synapse'])!r}"
        return [
            f"m = rv.Model(dt={draw.choice([0.1, 0.25])})",
            *(
                f"{name} = m.add_population({name!r}, {SIZE}, {kind!r}, {{'I_e': {CELLS[kind][0]}}}, "
                f"V_m=rv.Uniform(-70, -56), poisson=rv.Poisson(2000, {CELLS[kind][1]}), record_V_m=[1, 20])"
                for name, kind in self._kinds.items()
            ),
            *(f"{name}.set(t_ref=1)" for name, kind in self._kinds.items() if kind == "aeif_cond_exp"),
            f"P = m.add_poisson_source('P', {SIZE}, 80, dead_time={draw.choice([None, 2])})",
            f"C = m.add_spike_source('C', [[1 + i, 20 + i] for i in range({SIZE})])",
            "own = rv.NeuronModel('own', 'dv/dt = (9 - v)/tau : 1; dx/dt = -x/tau : 1', threshold='v > 5', "
            "reset='v = 0; x += 1', refractory='(1 + tiring*x)*ms', receptors={'input': 'v += weight/9'}, "
            "params={'tau': 10, 'gain': 1, 'tiring': 0}, requires='tau > 0', initial='v = rand(); x = v/9')",
            f"X = m.add_population('X', {SIZE}, own)",
            "reading = rv.SynapseModel('reading', 'w : 1', on_pre='w += gain_post*v_post/9', "
            "weights={'min': 0, 'max': 50})",
            f"ends = np.random.default_rng({draw.randrange(99)}).integers(0, {SIZE}, (2, 90))",
            f"m.connect(P + B, A, rv.FixedIndegree(4), weight={scale}, delay={delay}, {learning}, "
            f"params={{'Wmax': {50 * scale}}})",
            f"m.connect(C, B, rv.FromArrays(*ends), weight={self._listed_weight}, delay={delay})",
            f"m.connect(B + X, A, rv.FixedIndegree(4), weight={scale}, delay={delay})",
            "m.connect(P + C, X, rv.FixedIndegree(6), weight=1, delay=1, synapse_model=reading)",
            "light = m.stimulate(A[::2], rv.Current(0))",
        ]

    def _scale(self, name: str) -> float:
        return CELLS[self._kinds[name]][1]

    def _number(self, least: float, most: float) -> float:
        return round(self.draw.uniform(least, most), 3)

    def _value(self, size: int, least: float, most: float) -> object:
        each = [self._number(least, most) for _ in range(size)]
        return self.draw.choice([each[0], each, f"rv.Uniform({least}, {most})"])

    def _part(self, name: str) -> tuple[str, int]:
        few = self.draw.sample(range(SIZE), self.draw.randint(1, 6))
        return self.draw.choice(
            [(name, SIZE), (f"{name}[3::7]", 3), (f"{name}[:9]", 9), (f"{name}[{few}]", len(few))]
        )
