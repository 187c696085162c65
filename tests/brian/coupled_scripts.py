"""Random scripts with clock-driven synapses, `(summed)` and linked variables, and synapses onto synapses."""

from .random_scripts import CONNECTIONS, TRACES, WHEN, Script

NMDA = """w : volt
ds/dt = -s/(9*ms) + x*(1 - s)/ms : 1 (clock-driven)
dx/dt = -x/(2*ms) : 1 (clock-driven)
"""
CALCIUM = """dc/dt = -c/(7*ms) : 1 (clock-driven)
dw/dt = (int(c > 0.93)*(0.5*mV - w) - int(c > 0.41)*w/3)/(20*ms) : volt (clock-driven)
"""
STDP = "g += w; a += 0.02*mV; w = clip(w + b, 0*mV, mV)", "b -= 0.03*mV; w = clip(w + a, 0*mV, mV)"

# Each with its model, its on_pre and its on_post. SUM stands for a variable of the neurons.
CLOCKED = [
    (NMDA + "SUM_post = w*s/3 : volt (summed)", "x += 1", None),
    (NMDA + "SUM_post = w*s/3 : volt (summed)", "g += w; x += 0.5", "x *= 0.5"),
    (NMDA + "SUM_post = w*s/(3 + exp(-v_post/mV)) : volt (summed)", "x += 1", None),
    (NMDA + "SUM_post = w*s*drive(t)/4 : volt (summed)", "x += 1; g += w*s", "w *= 0.99"),
    (NMDA, "x += u_post + 0.3; v += w*s", None),
    (CALCIUM, "g += w; c += 0.7", "c += 0.6"),
    (CALCIUM + "SUM_post = w*c/9 : volt (summed)", "c += 0.7", "c += 0.6*u_post"),
    ("dw/dt = (v_post/5 - w)/(9*ms) : volt (clock-driven)", "g += w", None),
    ("w : volt\nslow = w*cos(t/ms) : volt (constant over dt)", "g += slow", None),
    ("w : volt\nSUM_post = w/(1 + N_incoming) : volt (summed)", None, None),
    (TRACES + "\nSUM_post = w/20 : volt (summed)", *STDP),
    (TRACES, *STDP),
]
COUPLED = [
    ("w : volt\nSUM_post = w*(v_pre - v_post)/(3*mV) : volt (summed)", None, None),
    ("w : volt\nSUM_post = w*(g_pre + level_pre*mV)/(9*mV) : volt (summed)", "g += w", None),
    ("w : volt\nSUM_pre = w*u_post/5 : volt (summed)", None, None),
    (
        "w : volt\nds/dt = (tanh(v_pre/mV) - s)/ms : 1 (clock-driven)\nSUM_post = w*s/4 : volt (summed)",
        None,
        None,
    ),
    (NMDA + "SUM_post = w*s*(1 + u_pre)/4 : volt (summed)", "x += 1", None),
    (NMDA + "SUM_pre = w*s/4 : volt (summed)", "x += 1", "x += 0.2"),
    ("w : volt", "g += w*(1 + u_pre)", None),
    ("w : volt", "g += w*v_pre/mV; w *= 0.97", None),
    ("w : volt", "g += w", "w += 0.01*v_pre"),
    ("w : volt", "g += w; w += 0.02*v_post", "u_post += w/(9*mV); u_pre -= w/(19*mV)"),
    ("", "g += 0.1*mV*(1 + level_pre)", None),
]


class CoupledScript(Script):
    """Any group may read another's variables, and each `Synapses` object has a variable to sum into."""

    more_input = " + sum0 + sum1 + sum2 + sum3 + sum4 + remote/9"
    more_equations = "".join(f"\nsum{nth} : volt" for nth in range(5)) + "\nremote : volt"

    def __init__(self, seed: int) -> None:
        # Brian makes no subgroups of a group with an index for a linked variable.
        self.whole: set[str] = set()
        super().__init__(seed)

    def part(self, group: str) -> str:
        return group if group in self.whole else super().part(group)

    def group(self, name: str) -> None:
        if not self.maybe(0.3):
            super().group(name)
            return
        self.whole.add(name)
        self.more_equations += " (linked)"
        super().group(name)
        del self.more_equations
        # Brian mixes up whose refractoriness counts if a linked variable has that flag.
        voltages = [] if "unless refractory" in str(self) else ["v", "total"]
        other, variable = self.pick(*self.groups), self.pick("g", "wave", *voltages)
        index = self.pick(f"np.arange(len({name})) % 5", f"np.full(len({name}), 2)")
        link = f"{other}, {variable!r}" + ("" if other == name and self.maybe(0.5) else f", index={index}")
        self.add(f"{name}.remote = linked_var({link})")

    def connection(self, name: str) -> None:
        if self.maybe(0.2):
            super().connection(name)
            return
        if self.maybe(0.1):
            self.saturating(name)
            return
        source, target = self.pick(*self.sources), self.pick(*self.groups)
        model, on_pre, on_post = self.pick(*(CLOCKED if source == "given" or self.maybe(0.5) else COUPLED))
        ends = f"{source if source == 'given' else self.part(source)}, {self.part(target)}"
        # Brian orders the state updaters by their names.
        options = f"name={self.pick('A', 'S') + name!r}, method={self.pick('euler', 'rk2')!r}"
        options += self.pick("", "", "", ", dt=0.2*ms", ", order=-2")
        if on_pre and f"{source}_events" in str(self) and self.maybe(0.5):
            options += ", on_event={'pre': 'high', 'post': 'spike'}" if on_post else ", on_event='high'"
        self.add(
            f"{name} = Synapses({ends}, {model.replace('SUM', 'sum' + name[1])!r}, on_pre={on_pre!r}, "
            f"on_post={on_post!r}, {options})",
            f"{name}.connect({self.pick(*CONNECTIONS)})",
        )
        if on_pre:
            self.add(
                f"{name}.delay = " + self.pick("0*ms", "0*ms", "0.1*ms", "0.7*ms", "'(i + j) % 3*0.4*ms'")
            )
        if on_post and self.maybe(0.2):
            self.add(self.pick(f"{name}.post.delay = 0.3*ms", f"{name}.post.order = -2"))
        if "lasting" in model:
            self.add(f"{name}.lasting = 7*ms")
        if model:
            self.add(f"{name}.w = " + self.pick("0.23*mV", "'0.1*mV*(1 + sin(i + 2.0*j))'"))
            self.synapses.append(name)
            self.beside(name, "post" if source == "given" else self.pick("pre", "post"))

    def saturating(self, name: str) -> None:
        """Add static synapses whose values differ, and which do more than add."""
        code = self.pick("u += w*(1 - u)/mV", "u = w/mV + u/2", "u = clip(u + sin(w/mV), 0, 0.4)")
        ends = f"{self.pick(*self.sources)}, {self.part(self.pick(*self.groups))}"
        # It comes first, since synapses that are simulated as neurons act last.
        self.add(
            f"{name} = Synapses({ends}, 'w : volt', on_pre={code!r}, delay={self.pick(0, 0.6)}*ms)",
            f"{name}.connect({self.pick(*(it for it in CONNECTIONS if 'gain' not in it))})",
            f"{name}.w = '0.1*mV*(1 + sin(i + 2.0*j))'; {name}.pre.order = -{9 - int(name[1])}",
        )

    def runs(self) -> None:
        is_plain = not any(it in str(self) for it in ("network_operation", "dt=0.2*ms", "_seen"))
        if is_plain and self.maybe(0.4):
            self.add("magic_network.schedule = 'start groups synapses thresholds resets end'.split()")
        super().runs()

    def beside(self, name: str, end: str) -> None:
        """Perhaps add something else that acts on these synapses, and may read the neurons at an `end`."""
        if self.maybe(0.3):
            code = self.pick("w *= 0.98", "w += 0.01*mV*u_post*sin(t/ms)", f"w = 0.9*w + 0.02*v_{end}")
            self.add(f"{name}.run_regularly({code!r}, when={self.pick(*WHEN)!r}{self.clock()})")
        if self.maybe(0.1):
            code = f"on_pre='w_post *= 0.95', name='{name}_gate'"
            self.add(f"{name}_gate = Synapses({self.pick(*self.sources)}, {name}, {code})")
            self.add(f"{name}_gate.connect('(i + j) % 4 == 0'); {name}_gate.pre.order = -3")
        if self.maybe(0.1) and not any("sum4_post" in it for it in self.lines):
            code = f"'sum4_post = w_pre/9 : volt (summed)', name='{name}_sum'"
            self.add(f"{name}_sum = Synapses({name}, {self.pick(*self.groups)}, {code})")
            self.add(f"{name}_sum.connect('(i + j) % 5 == 0')")
        if self.maybe(0.2):
            recorded = ["w", self.pick("v_post", f"u_{end}", "gain")]
            options = f"np.arange(len({name}))[::2], when={self.pick(*WHEN)!r}{self.clock()}"
            self.add(f"{name}_seen = StateMonitor({name}, {recorded}, {options}, name='{name}_seen')")
