"""Scripts for PyNN and their stores."""

from pathlib import Path

import pytest

from .expecting import fails_with, require, require_success
from .lab import call, execute, output, python


@fails_with("function", "np.vectorize(math.exp)", control="np.exp")
def test_a_script_s_function_does_not_depend_on_the_cpu(function: str) -> None:
    """`math` takes plain numbers to the C library, which uses FMA if there is any."""

    def is_portable(script: str) -> bool:
        without_fma = ["env", "GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2"]
        return output(*python(script)) == output(*without_fma, *python(script))

    if is_portable("import math; print([math.exp(-i / 9000) for i in range(100_000)])"):
        pytest.skip("this machine cannot stand in for two kinds of CPU")
    script = f"""
        import math, numpy as np, ranvier.pynn as sim
        cells = sim.Population(100_000, sim.IF_curr_exp(i_offset=lambda i: {function}(-i / 9000)))
        print(cells.get("i_offset").tolist())
    """
    require(is_portable(script), "the values differ in their last bits")


@fails_with("is_recorded", True, control=False)
def test_the_last_run_of_a_script_with_noise_can_be_lengthened(is_recorded: bool) -> None:
    """Recorded noise is a schedule in the model, which ends with the `run`."""

    def script(duration_ms: float) -> list[str]:
        return python(f"""
            import ranvier.pynn as sim
            sim.setup(store="store", threads=1)
            sim.Population(1, sim.IF_curr_exp()).inject(noise := sim.NoisyCurrentSource(stdev=1))
            if {is_recorded}:
                noise.record()
            sim.run({duration_ms})
            sim.end()
        """)

    output(*script(5))
    require_success(execute(*script(10)), "a different run")


@fails_with("values", "counted", control="drawn")
def test_a_store_refuses_a_seed_that_would_repeat_what_its_script_has_worked_out(values: str) -> None:
    """Reading a rule's synapses does not set `drawn_with_seed`."""
    script = f"""
        import numpy as np, ranvier.pynn as sim
        sim.setup(store="store", threads=1, rng_seed=1)
        cells = sim.Population(20, sim.IF_curr_exp())
        connector = sim.FixedProbabilityConnector(0.5)
        inputs = sim.Projection(cells, cells, connector, sim.StaticSynapse(weight=0.1))
        counted = lambda: np.nansum(inputs.get("weight", "array"), axis=0)
        drawn = lambda: sim.RandomDistribution("uniform", (0, 1), rng=sim.NativeRNG())
        cells.set(i_offset={values}())
        sim.run(1)
        sim.end()
    """
    output(*python(script))
    other = call("run", "store/segment000", "--seed=2", "--duration=1", "--threads=1", "--out=other")
    require(other.returncode != 0, "the currents of seed 1 meet the synapses of seed 2")
    assert "would repeat" in other.stderr


@fails_with("longest_ms", 5.9, control=1)
def test_new_weights_take_no_more_room_for_many_delays(longest_ms: float) -> None:
    """All weights are sent and stored once for each delay, so that spikes on their way keep the old ones."""
    script = f"""
        import numpy as np, ranvier.pynn as sim
        sim.setup(store="store", threads=1, timestep=0.1)
        cells, ramp = sim.Population(50, sim.IF_cond_exp()), np.linspace(0, 1, 2500).reshape(50, 50)
        synapse = sim.StaticSynapse(weight=1 + ramp, delay=1 + {longest_ms - 1} * ramp)
        projection = sim.Projection(cells, cells, sim.AllToAllConnector(), synapse)
        sim.run(10)
        projection.set(weight=2 + ramp)
        sim.run(10)
        sim.end()
    """
    output(*python(script))
    each = sum(file.stat().st_size for file in Path("store").rglob("*") if file.is_file()) / 2500
    require(each < 200, f"the store has {each} bytes for each synapse")


@fails_with("law", "gamma", control="lognormal")
def test_a_generator_draws_many_values_at_once(law: str) -> None:
    """To have the same bits on any CPU, it draws these one by one in Python."""
    script = f"""
        import cProfile, ranvier.pynn as sim
        with cProfile.Profile() as profile:
            sim.RandomDistribution("{law}", (2.0, 0.1), rng=sim.NumpyRNG(1)).next(10_000)
        print(sum(entry.callcount for entry in profile.getstats()))
    """
    calls = int(output(*python(script)))
    require(calls < 10_000, f"10,000 values took {calls} calls")


@fails_with("count", 3, control=4)
def test_a_generator_begins_again_when_its_state_is_seeded(count: int) -> None:
    """A spare normal draw outlasts that."""
    script = f"""
        import numpy as np, ranvier.pynn as sim
        generator = sim.NumpyRNG(1)
        generator.rng = state = np.random.RandomState(5)
        first = generator.normal(size={count})
        state.seed(5)
        print(np.array_equal(first, generator.normal(size={count})))
    """
    require(output(*python(script)) == "True\n", "it draws other values")
