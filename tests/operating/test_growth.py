"""Work that grows no faster than the job. It is counted, and not timed."""

from known_issues.counting import instructions
from known_issues.lab import python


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
