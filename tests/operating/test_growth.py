"""Work that grows no faster than the job. It is counted, and not timed."""

import cProfile
from pathlib import Path

import pytest
from known_issues.counting import instructions, system_calls
from known_issues.lab import RANVIER, Lab, output, python
from known_issues.models import cells, fast, network

import ranvier as rv


def test_scaling_other_sources_of_a_list_each_time_takes_work_in_proportion() -> None:
    def work(rounds: int) -> int:
        script = f"""
            import numpy as np, ranvier as rv
            model, random = rv.Model(), np.random.default_rng(0)
            cells = model.add_population("E", 100)
            model.connect(cells, cells, rv.FromArrays(range(100), range(100)), weight=0.1, delay=1)
            with rv.Simulation(model, progress=False, threads=1, timeout=600) as simulation:
                for _ in range({rounds}):
                    simulation.scale_weights(random.uniform(0.99, 1), source=cells[random.random(100) < 0.5])
        """
        return instructions(*python(script))

    few, more, most = map(work, [10, 60, 110])
    assert most - more < 1.5 * (more - few)


def test_a_voltmeter_for_each_neuron_is_read_in_proportion() -> None:
    script = """
        import ranvier.nest as nest
        nest.setup(threads=1, window=1000)
        meters = nest.Create("voltmeter", 300)
        cells = nest.Create("iaf_psc_alpha", 300, {"I_e": nest.random.uniform(0, 300)})
        nest.Connect(meters, cells, "one_to_one")
        nest.Simulate(100)
        nest.get_run()
        so_far = lambda: int(open("/proc/self/io").read().split()[1])
        before = so_far()
        meters.get("events")
        print(so_far() - before)
    """
    each = int(output(*python(script))) / 30_000
    assert each < 200, f"{each} bytes were read for each sample"


def test_a_weight_recorder_does_not_stop_the_run_in_every_step() -> None:
    script = """
        import ranvier.nest as nest
        nest.local_num_threads = 1
        cells, recorder = nest.Create("iaf_psc_alpha", 2, {"I_e": 400.0}), nest.Create("weight_recorder")
        nest.CopyModel("stdp_synapse", "rule", {"weight_recorder": recorder})
        nest.Connect(cells[0], cells[1], syn_spec={"synapse_model": "rule", "delay": 0.1})
        nest.Simulate(200)
    """
    messages = len(system_calls("sendto,writev", *python(script)))
    assert messages < 200, f"2,000 steps took {messages} messages"


@pytest.mark.parametrize("model", ["izhikevich", "iaf_psc_alpha"])
def test_a_weight_recorder_does_not_stop_the_run_for_sources_without_a_refractory_period(model: str) -> None:
    script = f"""
        import ranvier.nest as nest
        nest.local_num_threads = 1
        cells, recorder = nest.Create("{model}", 2), nest.Create("weight_recorder")
        nest.CopyModel("stdp_synapse", "rule", {{"weight_recorder": recorder}})
        nest.Connect(cells[0], cells[1], syn_spec={{"synapse_model": "rule", "delay": 0.1}})
        nest.Simulate(200)
    """
    messages = len(system_calls("sendto,writev", *python(script)))
    assert messages < 200, f"2,000 steps took {messages} messages"


@pytest.mark.parametrize("is_drawn", [True, False])
def test_setting_each_neuron_in_turn_takes_work_in_proportion(is_drawn: bool) -> None:
    def work(size: int) -> int:
        cells = rv.Model().add_population("E", size)
        with cProfile.Profile() as profile:
            for index in range(size):
                cells[[index]].set(I_e=rv.Uniform(index, index + 1) if is_drawn else index)
        return sum(entry.callcount for entry in profile.getstats())

    growth = work(800) / work(200)
    assert growth < 8, f"4 times the neurons take {growth} times the calls"


def test_new_weights_take_no_more_room_for_many_delays() -> None:
    script = """
        import numpy as np, ranvier.pynn as sim
        sim.setup(store="store", threads=1, timestep=0.1)
        cells, ramp = sim.Population(50, sim.IF_cond_exp()), np.linspace(0, 1, 2500).reshape(50, 50)
        synapse = sim.StaticSynapse(weight=1 + ramp, delay=1 + 4.9 * ramp)
        projection = sim.Projection(cells, cells, sim.AllToAllConnector(), synapse)
        sim.run(10)
        projection.set(weight=2 + ramp)
        sim.run(10)
        sim.end()
    """
    output(*python(script))
    each = sum(file.stat().st_size for file in Path("store").rglob("*") if file.is_file()) / 2500
    assert each < 200, f"the store has {each} bytes for each synapse"


def test_a_script_that_is_run_again_gives_the_weights_that_it_gave_the_first_time() -> None:
    def script(stages: list[int]) -> list[list[float]]:
        model = rv.Model()
        cells = model.add_population("E", 20, params={"I_e": rv.Uniform(500, 900)})
        model.connect(cells, cells, rv.FixedIndegree(5), weight=9, delay=1, synapse_model="stdp_synapse")
        with rv.Simulation(model, "store", threads=1, progress=False) as simulation:
            runs, weights = [], []
            for stage in range(5):
                simulation.scale_weights(1.1)
                cells.set(I_e=600 + 50 * stage)
                runs.append(simulation.run(20))
                weights += [] if stages else [runs[-1].weights().weight.tolist()]
            return weights or [runs[it].weights().weight.tolist() for it in stages]

    first, order = script([]), [0, 1, 3, 2, 3, 4]
    assert script(order) == [first[it] for it in order]


def test_weights_that_were_just_set_are_read_in_proportion() -> None:
    """A script that is run again computes the answer in its own process, where that can be counted."""

    def work(steps: int) -> int:
        script = python(f"""
            import ranvier as rv
            model = rv.Model()
            E = model.add_population("E", 1000)
            model.connect(E, E, rv.FixedIndegree(1000), weight=1, delay=1, synapse_model="stdp_synapse")
            with rv.Simulation(model, "store{steps}", threads=1, progress=False) as simulation:
                simulation.advance(1)
                simulation.set_weights(2)
                if {steps}:
                    simulation.advance(0.1)
                simulation.weights()
                simulation.advance(1)
        """)
        output(*script)
        return instructions(*script)

    ratio = work(steps=0) / work(steps=1)
    assert ratio < 1.1, f"a read before the next step takes {ratio} times the instructions of one after it"


def test_projections_onto_equations_are_checked_in_proportion(lab: Lab) -> None:
    """The sign of a weight chooses the receptor here, so no projection names one."""
    receptors = {"positive": "v += weight", "negative": "v += weight"}
    leaky = {"equations": "dv/dt = -v/10 : 1", "receptors": receptors, "threshold": "v > 1", "reset": "v = 0"}
    own = {"equations": "w : 1", "on_pre": "w += 1e-6", "weights": {"min": 0, "max": 1}}

    def work(count: int) -> int:
        """Of so many projections, in a model whose stimulus grows with them."""
        drive = {"rate": {"times": list(range(40 * count)), "values": [1, 0] * 20 * count}, "weight": 1}
        population = cells("P", 1, model="leaky", poisson=[drive])
        projections = [fast("P", "P", 0, synapse_model="own")] * count
        model = network(
            [population], projections, neuron_models={"leaky": leaky}, synapse_models={"own": own}
        )
        return instructions(RANVIER, "synapses", lab.file_of(model), "--digest")

    few, more, most = map(work, [10, 110, 210])
    assert most - more < 1.3 * (more - few)
