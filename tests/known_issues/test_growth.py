"""Work that grows faster than the job. It is counted, and not timed."""

import json
from pathlib import Path

from .counting import bytes_read, instructions, system_calls
from .expecting import fails_with, require
from .lab import RANVIER, Lab, output, python, ranvier
from .models import assemblies, fast, firing, network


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


@fails_with("has_whole_model", False, control=True)
def test_a_script_that_is_run_again_reads_its_edits_once(has_whole_model: bool) -> None:
    """A change of `record` stores the whole model, and the edits before that are then not needed.

    The control shows that each stage's state is computed from that of the stage before, and not from time 0.
    """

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
            if {has_whole_model}:
                model.set("populations.E.record.spikes", False)
            for stage in range(12):
                run = simulation.run(10)
                if stage < {reads}:
                    run.weights()
            simulation.close()
        """)
        output(*script)
        first = min(Path(f"store{reads}/inputs").rglob("*.part"))
        return sum(first.name in it for it in system_calls("openat", "-f", *script))

    more = work(11) - work(1)
    require(more < 10, f"ten more stages that are read open the first window {more} times")


@fails_with("duration_ms", 1100, control=900)
def test_a_long_simulate_does_not_commit_all_weights(duration_ms: int) -> None:
    """A call of over 10⁸ steps times neurons is a launch of its own, and so is the first."""
    script = f"""
        import ranvier.nest as nest
        nest.setup("stores", threads=1, window=1e6)
        cells = nest.Create("iaf_psc_delta", 10_000)
        nest.Connect(cells, cells, "one_to_one", {{"synapse_model": "stdp_synapse"}})
        nest.Simulate(1)
        for _ in range(3):
            nest.Simulate({duration_ms})
        print(len(nest.get_run().windows()))
    """
    commits = int(output(*python(script)))
    require(commits <= 2, f"four calls have made {commits} commits")


@fails_with("others", 18_000_000, control=1)
def test_the_weights_of_many_projections_are_read_in_proportion_from_a_large_state(
    lab: Lab, others: int
) -> None:
    """A state of over 256 MiB is read in place, and not copied. Here other neurons make it that large."""
    model = assemblies(10, are_parts=True)
    model["populations"].append(firing("others", others))
    lab.run(model, "--window=1", duration_ms=0.1)
    assert (sum(it.stat().st_size for it in lab.store.glob("state/*/*")) > 256 << 20) == (others > 1)
    each = bytes_read(lambda: ranvier("weights", lab.store)) / 40_000
    require(each < 200, f"{each} bytes were read for each synapse")


@fails_with("machines", 8, control=2)
def test_the_record_of_a_commit_does_not_grow_with_the_machines(lab: Lab, machines: int) -> None:
    """It lists each machine's part of the state, and each rank's times."""
    model = network([firing(f"E{nth}", 100) for nth in range(8)], [])
    options = "--machines", machines, "--min-machines", machines, "--placement=area", "--window=5"
    for machine in [lab.launch(model, *options, duration_ms=10) for _ in range(machines)]:
        assert machine.wait() == 0
    listed = len(json.dumps(lab.records("commit")[-1]["state"]))
    require(listed < 800, f"the list of the state takes {listed} bytes")
