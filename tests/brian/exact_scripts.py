"""Random circuits without leak, whose results hang on the last bit of each addition and on their order.

Their weights are of any size and unit, and their synapses lie on both sides of the number at which `connect`
becomes a rule.
"""

from .random_scripts import Writer

# Each with its model, its on_pre and its on_post. Q stands for the circuit's quantum, and U for its unit.
STATIC = [
    ("", "v += Q", None),
    ("", "v -= 3*Q; count += 1", None),
    ("w : U", "v += w", None),
    ("w : U", "v -= w; g += w", None),
    ("w : U", "v += w*gain_post", None),
    ("w : U", "v += w/gain_post", None),
    ("w : U\nis_on : boolean", "v += w*int(is_on); count -= is_on", None),
    ("w : U\nother : U", "v += w; g += other", None),
    ("w : U\ntwice = 2*w : U", "v += twice", None),
    ("w : U", "v = clip(v + w, -20*Q, 12*Q)", None),
    ("w : U", "g = w", None),
    ("w : U", "v += w; g += Q*delay/ms", None),
    ("w : U", None, "g_pre += w"),
]
LEARNING = [
    ("w : U", "v += w; w += Q", None),
    ("w : U", "w = clip(w + 3*Q, 0*Q, 1e9*Q); v += w", None),
    ("w : U\ntop : U (shared)", "v += w; w = clip(w + Q, -top, top)", "w -= 2*Q"),
    ("w : U", "g += w; w *= 4", None),
    ("w : U", "g += w; w /= 1024", None),
    ("w : U\nroom = 5*Q - w : U", "v += w", "w += room/2"),
    ("w : U\nx : 1\nrelease = w*x : U", "x += 0.5; v += release", "x = 0"),
    ("w : U\nlast : second", "v += w*int(t - last > 2*ms); last = t", None),
    ("w : U", "v += w; g -= w; w += Q*table(t, j % 4)", None),
    ("w : U", "g += w*delay/ms; w += Q", None),
    ("w : U", "w += Q", "v += w/8"),
    ("w : U", "w += Q; g_pre += w; count += 2", None),
    ("w : U", {"learn": "w += Q", "shunt": "g *= 0.5", "transmit": "g += w"}, None),
    ("w : U", {"a": "v += w", "b": "w = clip(w + Q, -9*Q, 9*Q)", "c": "g += w"}, None),
]
UNITS = [("1", 1), ("1", 1e-13), ("1", 1e-70), ("1", 6e23), ("volt", 1e-3), ("amp", 1e-9), ("mmolar", 1e-14)]
CONNECTIONS = ["", "", "'i != j'", "'i < 140'", "j='i'", "'abs(i - j) < 3', n=3"]


class ExactScript(Writer):
    """Ten of its quanta make the threshold, or just fail to."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.unit, scale = self.pick(*UNITS)
        self.size, self.pathways = self.pick(9, 30, 141, 150), list[str]()
        self.add(
            "import gc, tempfile",
            f"Q = {self.pick(0.1, 0.1, 0.7, 1)}*{scale}*{self.unit}",
            "table = TimedArray(np.arange(20.0).reshape(5, 4)/10, dt=2*ms)",
        )
        self.neurons()
        for nth in range(self.pick(1, 2, 3)):
            self.connection(f"S{nth}")
        self.add("G.v = np.random.randint(0, 8, len(G))*Q", "M = SpikeMonitor(G, name='M')")
        if self.maybe(0.3):
            when = self.pick("start", "before_synapses", "after_synapses", "end")
            self.add(f"G.run_regularly('v -= Q; g += 7*Q', when={when!r}, name='G_drift')")
        if self.maybe(0.4):
            self.drawn()
        self.add("net = Network(collect())")
        self.runs(network=self.lines[2:])

    def runs(self, network: list[str]) -> None:
        """Run it, and do one thing that needs all of its state. `network` has the lines that make it."""
        switched = self.random.sample(self.pathways, min(len(self.pathways), self.pick(0, 1, 2)))
        self.add(*(f"{it}.active = False" for it in switched if self.maybe(0.7)), "net.run(3*ms)")
        for pathway in switched:
            self.add(f"{pathway}.active = not {pathway}.active", f"net.run({self.pick(0.1, 0.3, 2)}*ms)")
        endings = [
            [],
            ["net.run(2*ms)"],
            [
                "net.run(1*ms)",
                "kept = getattr(S0, 'w', G.v); del S0, net; gc.collect(); seen.append(np.asarray(kept[:]))",
            ],
        ]
        # A stored state does not say which pathways are active.
        if not switched:
            endings += [
                [
                    "file = tempfile.TemporaryDirectory(); net.store(filename=file.name + '/a')",
                    "del net; start_scope()",
                    *network,
                    "net.restore(filename=file.name + '/a'); file.cleanup(); net.run(2*ms)",
                ],
                [
                    "net.add(NetworkOperation(lambda: net.store(), dt=4*ms))",
                    "net.run(2*ms); net.restore(); net.run(0.7*ms)",
                ],
            ] * 2
        self.add(*self.pick(*endings))
        if "drawn_pairs" in str(self):
            self.add("seen.append(np.all(np.roll(drawn_cells.sent[:], 1) == drawn_cells.got[:]))")

    def drawn(self) -> None:
        """Add random synapses and noise. Brian draws others, so only what holds for any draws is compared."""
        equations = "dv/dt = (xi_e - xi_i/2)/sqrt(ms) : 1\nsent : 1\ngot : 1"
        code = "release = int(rand() < 0.5); sent_pre += release; got_post += release"
        self.add(
            f"drawn_cells = NeuronGroup({self.size}, {equations!r}, threshold='v > 0', reset='v = -1', "
            "method='euler', name='drawn_cells')",
            f"drawn_pairs = Synapses(drawn_cells, drawn_cells, on_pre={code!r}, name='drawn_pairs')",
            "drawn_pairs.connect(j='(i + 1) % N_post')",
            "drawn_inputs = Synapses(P, drawn_cells, 'w : 1', on_pre='v += w/1e5', delay=ms, "
            "name='drawn_inputs')",
            "drawn_inputs.connect(i='k for k in sample(N_pre, p=0.95)')",
            "drawn_inputs.w = np.repeat(np.arange(len(drawn_cells)), drawn_inputs.N_incoming_post)",
            "seen.append(np.all(drawn_inputs.w[:] == drawn_inputs.j[:])); seed(2)",
        )

    def neurons(self) -> None:
        equations = f"v : {self.unit}\ng : {self.unit}\ngain : 1 (constant)\ncount : integer"
        threshold = f"v {self.pick('>', '>=')} {self.pick(10, 10, 3)}*Q"
        every = f"(timestep(t, dt) + i // {self.pick(1, 10)}) % {self.pick(7, 19)} == 0"
        reset = self.pick("v = 0*Q", "v -= 10*Q; count = (count*4099 + i) % 65521")
        self.add(
            f"G = NeuronGroup({self.size}, {equations!r}, threshold={threshold!r}, reset={reset!r}, "
            f"refractory={self.pick('False', '0.5*ms')}, name='G')",
            "G.gain = '1 + i % 3'",
            f"P = NeuronGroup({self.size}, 'g : {self.unit}', threshold={every!r}, name='P')",
        )

    def connection(self, name: str) -> None:
        model, on_pre, on_post = self.pick(*self.pick(STATIC, LEARNING))
        model = model.replace(": U", f": {self.unit}")
        source = self.pick("P", "P", "G")
        if "_pre" not in f"{on_pre}{on_post}" and self.maybe(0.3):
            source, times = f"K{name}", f"2*np.random.rand({self.size})*ms"
            arguments = f"{self.size}, np.arange({self.size}), {times}, period=2*ms, name={source!r}"
            self.add(f"{source} = SpikeGeneratorGroup({arguments})")
        self.add(
            f"{name} = Synapses({source}, G, {model!r}, on_pre={on_pre!r}, "
            f"on_post={on_post!r}, name={name!r})",
            f"{name}.connect({self.pick(*CONNECTIONS)})",
        )
        own = list(on_pre) if isinstance(on_pre, dict) else ["pre"] * bool(on_pre) + ["post"] * bool(on_post)
        self.pathways += [f"{name}.{it}" for it in own]
        # Only synapses with one delay can be switched on while spikes are on their way.
        delay = self.pick("0*ms", "0.4*ms", "0.4*ms", "'(i + 2*j) % 3*0.2*ms'")
        self.add(*(f"{name}.{it}.delay = {delay}" for it in own if it != "post"))
        if "%" in delay:
            self.pathways = [it for it in self.pathways if not it.startswith(name)]
        weights = ["Q", "10*Q", "0*Q", "'Q*(1 + (i + j) % 10)'", f"np.random.randint(-2, 4, len({name}))*Q"]
        weights += [f"10.0**np.random.randint(-14, 2, len({name}))*Q"]
        values = {"w": self.pick(*weights), "other": "'Q*j'", "is_on": "'i % 3 != 0'", "top": "5000*Q"}
        values["last"] = self.pick("-10*second", "0*ms")
        self.add(*(f"{name}.{key} = {it}" for key, it in values.items() if f"{key} :" in model))
