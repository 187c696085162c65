"""Scripts for Brian 2 that are drawn from a seed. They draw no random numbers during a run."""

from random import Random
from typing import Any

METHODS = ["exact", "euler", "rk2", "rk4", "heun", "exponential_euler"]
REFRACTORY = ["False", "2*ms", "1.25*ms", "'pause'", "'(1 + u)*ms'", "'v > 0.05*mV and t - lastspike < 3*ms'"]
WHEN = ["before_start", "start", "after_groups", "before_synapses", "after_synapses", "after_resets", "end"]

# Each with its model and its on_pre.
STATIC = [
    ("", "g += 0.3*mV"),
    ("", "v_post -= 0.11*mV"),
    ("w : volt", "g += w"),
    ("w : volt", "v += w*gain_pre; g -= 0.5*w"),
    ("w : volt", "v += w*(1 + u_post)/2"),
    ("w : volt\nboth = 2*w + gain_post*mV/9 : volt", "g_post = g_post + both"),
    ("", "v += 0.1*(2*mV - v)"),
    ("", "half = v/2; v = half + 0.3*mV; count += 1"),
    ("w : volt", "g += w*drive(t)"),
    ("", "count_pre += 1; g_post += 0.1*mV*cos(t/ms)"),
    ("", "g += 0.2*mV; u += 0.02; v += 0.01*mV"),
    ("w : volt", "v += w*(2*mV - v)/mV"),
    ("w : volt", "g += w*(1 + delay/ms); count -= is_odd_post"),
]
TRACES = """w : volt
da/dt = -a/(9*ms) : volt (event-driven)
db/dt = -b/lasting : volt (event-driven)
lasting : second"""
# Each with its model, its on_pre and its on_post.
PLASTIC = [
    (TRACES, "g += w; a += 0.02*mV; w = clip(w + b, 0*mV, mV)", "b -= 0.03*mV; w = clip(w + a, 0*mV, mV)"),
    (TRACES, "a += 0.02*mV; w += b; v += w; g -= w/3", "b -= 0.01*mV*gain_post; w += a"),
    (TRACES, "g += w*(1 + u_post); a += 0.02*mV; w -= 0.01*mV*u_post", "w += a*(1 - u_post) + wave_post/50"),
    (TRACES, "a = 0.05*mV; w += b", "old = a; a = b; b = old + 0.01*mV; w += a"),
    ("w : volt\ndx/dt = (1 - x)/(20*ms) : 1 (event-driven)", "sent = 0.4*x; x -= sent; g += 4*w*sent", None),
    ("w : volt\nlast : second", "g += w*(t - last)/(t - last + 2*ms); last = t", "last = t - ms"),
    (TRACES + "\nroom = 1 - w/mV : 1", "g += w; a += 0.02*mV; w -= b*w/mV", "b += 0.03*mV; w += a*room"),
    (TRACES + "\ngrowth = a*(1 - w/mV) : volt", "g += w; a += 0.02*mV", "b += mV; w *= 0.99; w += growth"),
    ("w : volt\nx : 1\nsent = w*x : volt", "x += 0.3*(1 - x); g += 2*sent", "x *= 0.5"),
    (
        "w : volt\nx : 1\nlast : second",
        "x = 1 + (x - 1)*exp((last - t)/(9*ms)); g += w*x; x /= 2; last = t",
        None,
    ),
    ("w : volt\nlast : second", "last = t; w *= 0.99; g += w", "w += 0.1*mV*exp((last - t)/(9*ms))"),
    ("w : volt", "w += 0.01*mV*exp(20*(u_post - 1)); g += w", None),
    ("w : volt", "w += 0.01*mV*field(t, j); g += w", None),
]
CONNECTIONS = [
    "",
    "'i != j', p=0.4",
    "p=0.3",
    "'i < 3 and gain_post > 0.9'",
    "'abs(i - j) < 2', n=2",
    "j='k for k in sample(N_post, size=2)'",
    "i='k for k in sample(N_pre, size=2)'",
    "i='k for k in sample(N_pre, p=0.5)'",
    "j='i', skip_if_invalid=True",
    "i=[0, 1, 1, 1, 2], j=[2, 0, 0, 1, 2]",
]


class Writer:
    """Writes a script, which `str` gives."""

    def __init__(self, seed: int) -> None:
        self.random, self.lines = Random(seed), ["seen = []"]

    def __str__(self) -> str:
        return "\n".join(self.lines)

    def add(self, *lines: str) -> None:
        self.lines += lines

    def pick(self, *choices: object) -> Any:
        return self.random.choice(choices)

    def maybe(self, chance: float) -> bool:
        return self.random.random() < chance


class Script(Writer):
    """Leaky neurons, with all that can act on them or watch them."""

    # What a subclass adds to the input of each group, and to its equations.
    more_input, more_equations = "", ""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.add("tau = 6*ms")
        self.groups: list[str] = []
        self.sources: list[str] = []
        self.synapses: list[str] = []
        self.add(f"drive = TimedArray([1, 0.5, 2, 0.1, 1.2], dt={self.pick(3, 0.7, 5)}*ms)")
        self.add("field = TimedArray(np.random.rand(5, 12), dt=4*ms)")
        for nth in range(self.pick(1, 1, 2, 3)):
            self.group(f"G{nth}")
        if self.maybe(0.5):
            self.generator()
        for nth in range(self.pick(0, 1, 2, 3, 4)):
            self.connection(f"S{nth}")
        for nth in range(self.pick(1, 2, 4)):
            self.monitor(f"M{nth}")
        for nth in range(self.pick(0, 0, 0, 1, 2)):
            self.operation(f"operation{nth}")
        self.runs()

    def part(self, group: str) -> str:
        return group + str(self.pick("", "", "", "[:4]", "[2:]", "[1:5]"))

    def clock(self) -> str:
        return str(self.pick("", "", "", ", dt=0.5*ms", ", dt=0.2*ms", ", dt=1.3*ms"))

    def group(self, name: str) -> None:
        refractory, method = self.pick(*REFRACTORY), self.pick(*METHODS)
        held = self.pick("", " (unless refractory)") if refractory != "False" else ""
        inputs = ["", " + drive(t)*0.2*mV", " + field(t, i)*mV", " + level*mV", " + wave"]
        inputs += (
            []
            if method == "exact"
            else [" + 0.3*mV*sin(t/ms)", " + 0.2*mV*int(t > 0.7*ms)*int(t % ms < 0.3*ms)"]
        )
        extra = self.pick(*inputs[:1], *inputs[3:]) if method == "exact" else self.pick(*inputs)
        equations = [
            f"dv/dt = (1.6*gain*mV - v + g{extra}{self.more_input})/tau : volt{held}",
            "dg/dt = -g/(2*ms) : volt",
            "du/dt = -u/(11*ms) : 1",
            "wave = 0.2*mV*cos(t/(2*ms)) : volt (constant over dt)",
            "total = v + g : volt",
            "gain : 1 (constant)\npause : second\nlevel : 1 (shared)\ncount : integer\nis_odd : boolean"
            + self.more_equations,
        ]
        reset = self.pick(
            "v = 0*mV", "v = 0.1*u*mV; u += 0.2", "over = v - mV; v = over; is_odd = not is_odd"
        )
        events = self.pick("", "", ", events={'high': 'g > 0.4*mV'}")
        clock = self.pick("", "", "", "", ", dt=0.2*ms")
        self.add(
            f"{name} = NeuronGroup({self.pick(6, 9, 12)}, {chr(10).join(equations)!r}, threshold='v > mV', "
            f"reset={reset!r}, refractory={refractory}, method={method!r}, name={name!r}{events}{clock})",
            f"{name}.gain = '0.8 + rand()'; {name}.v = 'rand()*mV'; {name}.pause = 'rand()*3*ms'",
        )
        if events:
            self.add(f"{name}.run_on_event('high', 'g *= 0.7; count += 2')")
            self.add(f"{name}_events = EventMonitor({name}, 'high', variables='g')")
        if self.maybe(0.4):
            code = self.pick("u += 0.01*t/ms", "v = 0.98*v; count += i", "last = u; u = g/mV; g = last*mV/4")
            self.add(f"{name}_part = {self.part(name)}")
            self.add(f"{name}_part.run_regularly({code!r}, when={self.pick(*WHEN)!r}{self.clock()})")
        if self.maybe(0.2):
            self.add(f"{name}.run_regularly('level = 0.9*level + 0.02'{self.clock()})")
        self.groups.append(name)
        self.sources.append(name)

    def generator(self) -> None:
        times = sorted(self.random.sample(range(60), 12))
        neurons = [self.random.randrange(6) for _ in times]
        period = self.pick("", ", period=6*ms")
        self.add(f"given = SpikeGeneratorGroup(6, {neurons}, np.array({times})*0.1*ms{period}, name='given')")
        self.sources.append("given")

    def connection(self, name: str) -> None:
        source, target = self.pick(*self.sources), self.pick(*self.groups)
        model, on_pre, on_post = self.pick(*(PLASTIC if self.maybe(0.4) else [(*it, None) for it in STATIC]))
        if source == "given":
            on_pre = on_pre.replace("*gain_pre", "").replace("count_pre += 1; ", "")
        delay = self.pick("", "", ", delay=0.1*ms", ", delay=1.34*ms", None)
        ends = f"{source if source == 'given' else self.part(source)}, {self.part(target)}"
        self.add(
            f"{name} = Synapses({ends}, {model!r}, on_pre={on_pre!r}, on_post={on_post!r}{delay or ''}, "
            f"name={name!r})",
            f"{name}.connect({self.pick(*CONNECTIONS)})",
        )
        if delay is None:
            self.add(f"{name}.delay = " + self.pick("0.7*ms", "'(i + j) % 3*0.4*ms'"))
        if "w :" in model:
            self.add(f"{name}.w = " + self.pick("0.23*mV", "'0.31*mV'", "'0.1*mV*(1 + sin(i + 2.0*j))'"))
            self.synapses.append(name)
        if "last :" in model:
            self.add(f"{name}.last = {self.pick(0, -1, -10)}*second" * ("t - last" not in on_pre))
        if "lasting" in model:
            self.add(f"{name}.lasting = " + self.pick("7*ms", "'(5 + j)*ms'"))

    def monitor(self, name: str) -> None:
        group, source = self.part(self.pick(*self.groups)), self.pick(*self.sources)
        when = self.pick("", "", f", when={self.pick(*WHEN)!r}")
        choices = [
            f"SpikeMonitor({source})",
            f"SpikeMonitor({group}, variables=['v', 'total'])",
            f"PopulationRateMonitor({group})",
            f"StateMonitor({group}, ['v', 'total', 'count'], record=[2, 0]{when}{self.clock()})",
            f"StateMonitor({group}, ['g', 'is_odd', 'level'], record=True{when}{self.clock()})",
        ]
        if self.synapses:
            synapses = self.pick(*self.synapses)
            record = f"np.arange(len({synapses}))[::-3]"
            choices += 3 * [f"StateMonitor({synapses}, 'w', record={record}{when}{self.clock()})"]
        self.add(f"{name} = {self.pick(*choices)}")

    def operation(self, name: str) -> None:
        group = self.pick(*self.groups)
        actions = [
            f"seen.append([t/ms, {group}.v_[:].sum(), len({group}.spikes)])",
            f"{group}.v[1] *= 0.5; {group}.level = 0.01*len({group}.spikes)",
            f"{group}.u = 'u + 0.01*i'",
            "seen.append([len(M0.t), defaultclock.t/ms])",
            "t > 14*ms and stop()",
            "isinstance(M0, StateMonitor) and M0.record_single_timestep()",
        ]
        slow_actions = [f"{group}.gain[2] += 0.1", f"{group}.pause *= 0.9"]
        for it in self.synapses:
            actions.append(f"seen.append({it}.w_[:].copy())")
            slow_actions.append(f"{it}.w = 'w*0.9 + 0.01*mV'")
        is_slow = self.maybe(0.3)
        clock = ", dt=4.3*ms" if is_slow else self.clock()
        # That is refused beside synapses that learn from their target's variables.
        when = self.pick(*(it for it in WHEN if it != "before_synapses" or "wave_post" not in str(self)))
        self.add(
            f"@network_operation(when={when!r}{clock}, name={name!r})",
            f"def {name}(t):",
            "    " + self.pick(*(slow_actions if is_slow else actions)),
        )

    def runs(self) -> None:
        self.add("store()" if self.maybe(0.2) else "", f"run({self.pick(12, 20, 7.03)}*ms)")
        for _ in range(self.pick(0, 1, 1, 3)):
            group = self.pick(*self.groups)
            changes = ["", f"{group}.v[:3] = 0.9*mV", f"{group}.gain = 'gain*1.1'", "tau = 5*ms"]
            changes += [f"{it}.w = 'w/2'" for it in self.synapses]
            changes += [
                "M0.active = not M0.active",
                f"store('a'); run(3*ms); seen.append({group}.v_[:].copy()); restore('a')",
            ]
            changes += ["restore()"] if "store()" in self.lines else []
            self.add(self.pick(*changes), f"run({self.pick(0.1, 0.6, 9)}*ms)")
