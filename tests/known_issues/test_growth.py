"""Work that grows faster than the job. It is counted, and not timed."""

import cProfile
from pathlib import Path

import ranvier as rv

from .counting import instructions, system_calls
from .expecting import fails_with, require
from .lab import RANVIER, Lab, output, python
from .models import fast, firing, network


@fails_with("is_union", True, control=False)
def test_a_projection_between_large_unions_is_checked_in_proportion(lab: Lab, is_union: bool) -> None:
    """For each pair of populations, `check_partners` goes through all pairs, also without space."""

    def work(count: int) -> int:
        names = [f"P{number}" for number in range(count)]
        pairs = [(names, names)] if is_union else [([a], [b]) for a in names for b in names]
        rule = fast("", "", 0, rule={"pairwise_bernoulli": 0.01})
        populations = [firing(name, 1) for name in names]
        model = network(populations, [rule | {"source": a, "target": b} for a, b in pairs])
        return instructions(RANVIER, "synapses", lab.file_of(model), "--digest")

    growth = work(100) / work(25)
    require(growth < 19, f"16 times the pairs take {growth} times the instructions")


@fails_with("reading", "weights", control="spikes")
def test_a_script_that_reads_each_stage_is_run_again_in_proportion(reading: str) -> None:
    """The state of each stored stage is computed from time 0, and not from that of the stage before."""

    def work(reads: int) -> int:
        script = python(f"""
            import ranvier as rv
            model = rv.Model()
            E = model.add_population("E", 20, params={{"I_e": 400}})
            model.connect(E, E, rv.FixedIndegree(5), weight=1, delay=1, synapse_model="stdp_synapse")
            simulation = rv.Simulation(model, "store{reads}", threads=1, window=10, progress=False)
            simulation.advance(5)
            E.set(V_m=-60)
            simulation.advance(5)
            for stage in range(12):
                run = simulation.run(10)
                if stage < {reads}:
                    run.{reading}()
            simulation.close()
        """)
        output(*script)
        # Whatever computes the first window has to open its inputs.
        first = min(Path(f"store{reads}/inputs").rglob("*.part"))
        return sum(first.name in it for it in system_calls("openat", "-f", *script))

    more = work(11) - work(1)
    require(more < 10, f"ten more stages that are read open the first window {more} times")


@fails_with("rule", "one_to_one", control="all_to_all")
def test_a_voltmeter_for_each_neuron_is_read_in_proportion(rule: str) -> None:
    """`Recorders._samples` reads the store once for each meter, and each time the samples of all."""
    script = f"""
        import ranvier.nest as nest
        nest.setup(threads=1, window=1000)
        meters = nest.Create("voltmeter", 300 if "{rule}" == "one_to_one" else 1)
        cells = nest.Create("iaf_psc_alpha", 300, {{"I_e": nest.random.uniform(0, 300)}})
        nest.Connect(meters, cells, "{rule}")
        nest.Simulate(100)
        nest.get_run()
        so_far = lambda: int(open("/proc/self/io").read().split()[1])
        before = so_far()
        meters.get("events")
        print(so_far() - before)
    """
    each = int(output(*python(script))) / 30_000
    require(each < 200, f"{each} bytes were read for each sample")


@fails_with("defaults", '{"weight_recorder": recorder}', control="{}")
def test_a_weight_recorder_does_not_stop_the_run_in_every_step(defaults: str) -> None:
    """`WeightTap.next_stop` stops after each `min_delay` if the sources are neurons, here for six spikes."""
    script = f"""
        import ranvier.nest as nest
        nest.local_num_threads = 1
        cells, recorder = nest.Create("iaf_psc_alpha", 2, {{"I_e": 400.0}}), nest.Create("weight_recorder")
        nest.CopyModel("stdp_synapse", "rule", {defaults})
        nest.Connect(cells[0], cells[1], syn_spec={{"synapse_model": "rule", "delay": 0.1}})
        nest.Simulate(200)
    """
    messages = len(system_calls("sendto,writev", *python(script)))
    require(messages < 200, f"2,000 steps took {messages} messages")


@fails_with("neurons", 33_000, control=1000)
def test_a_loop_is_run_again_without_a_save_for_each_read(neurons: int) -> None:
    """A large answer is not stored, and `Replay::read_with` saves and loads the whole state twice for it."""

    def work(reads: int) -> int:
        script = python(f"""
            import ranvier as rv
            model = rv.Model()
            E = model.add_population("E", 33_000, params={{"I_e": 400}}, V_m=rv.Uniform(-70, -55))
            model.connect(E, E, rv.FixedIndegree(1), weight=1, delay=1, synapse_model="stdp_synapse")
            simulation = rv.Simulation(model, "store{reads}", threads=1, window=1000, progress=False)
            for turn in range(10, 0, -1):
                simulation.advance(1)
                if turn <= {reads}:
                    simulation.get(E[:{neurons}], "V_m")
            simulation.close()
        """)
        output(*script)
        return instructions(*script)

    each = (work(10) - work(1)) / 9 / 33_000
    require(each < 1500, f"a read takes {each} instructions for each neuron of the model")


@fails_with("is_drawn", True, control=False)
def test_setting_each_neuron_in_turn_takes_work_in_proportion(is_drawn: bool) -> None:
    """Each distribution is an exception to the population's value, which all later checks see."""

    def work(size: int) -> int:
        cells = rv.Model().add_population("E", size)
        with cProfile.Profile() as profile:
            for index in range(size):
                cells[[index]].set(I_e=rv.Uniform(index, index + 1) if is_drawn else index)
        return sum(entry.callcount for entry in profile.getstats())

    growth = work(800) / work(200)
    require(growth < 8, f"4 times the neurons take {growth} times the calls")
