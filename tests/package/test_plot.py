from itertools import pairwise

import numpy as np
import pytest
from matplotlib.axes import Axes

import ranvier as rv


def dots(ax: Axes) -> list[tuple[float, float]]:
    return sorted((x, y) for line in ax.lines for x, y in np.asarray(line.get_xydata()))


def names(ax: Axes) -> list[str]:
    return [label.get_text() for label in ax.get_yticklabels()]


def test_a_raster_has_a_dot_for_each_spike_in_its_populations_band(finished: rv.Run) -> None:
    ax = rv.plot.raster(finished, ["V1/I", "V2/E"], 20, 150)
    spikes = finished.spikes(["V1/I", "V2/E"], 20, 150)
    assert dots(ax) == list(zip(spikes.times, spikes.neurons - 159.5, strict=True))
    assert (names(ax), ax.get_yticks().tolist()) == (["V1/I", "V2/E"], [20, 90])
    sampled = rv.plot.raster(finished, "V*", neurons=30)
    assert sampled.get_ylabel() == "30 of 300 neurons"
    assert max(row for _, row in dots(sampled)) < 30


def test_the_wiring_matrix_has_a_row_for_each_target(model: rv.Model) -> None:
    red, blue = np.ma.array([image.get_array() for image in rv.plot.wiring(model).images]).filled(0)
    assert (blue - red)[:3].tolist() == [[20, -5, 0, 5, 0], [20, -5, 0, 0, 0], [20, -5, 0, 0, 0]]


def test_the_wiring_of_a_matrix_of_weights_is_drawn() -> None:
    model = rv.Model()
    cells = model.add_population("E", 10)
    model.connect(cells, cells, weight=2 * np.eye(10), delay=1)
    for whose in model, rv.run(model, 1, threads=1, progress=False):
        assert np.ma.array([image.get_array() for image in rv.plot.wiring(whose).images]).sum() == 1


def test_traces_are_the_recorded_voltages(finished: rv.Run) -> None:
    trace, ticks, *_ = rv.plot.voltages(finished, "V2/E").lines
    np.testing.assert_array_equal(trace.get_data(), finished.voltages().traces()[201])
    np.testing.assert_array_equal(ticks.get_xdata(), finished.spikes("V2/E").trains()[1])


def test_the_voltage_is_found_under_the_name_that_the_equations_give_it() -> None:
    model = rv.Model()
    leaky = rv.NeuronModel("leaky", "dv/dt = (5 - v)/10 : mV\ndu/dt = 1 : mV")
    model.add_population("own", 1, leaky, record=["u", "v"])
    run = rv.run(model, 10, threads=1, progress=False)
    trace, *_ = rv.plot.voltages(run).lines
    np.testing.assert_array_equal(trace.get_ydata(), run.samples("v").values)
    assert (run.voltages().variable, run.traced) == ("v", [0])


def test_each_launch_is_marked_and_each_rank_has_its_bar(model: rv.Model) -> None:
    for duration, ranks in (100, 1), (300, 3):
        run = rv.run(model, "store", duration, window=100, ranks=ranks, threads=1, no_replan=True)
    progress, marks, *_ = rv.plot.recoveries(run).lines
    assert np.unique(progress.get_ydata()).tolist() == [0, 100, 200, 300]
    assert np.unique(marks.get_ydata()).tolist() == [0, 100]
    update, *_ = rv.plot.timing(run).containers
    assert [bar.get_height() for bar in update] == pytest.approx(run.timing().update)
    assert len(update) == 3


@pytest.mark.parametrize("separator", ["/", "-"])
def test_labels_stay_apart_for_254_populations(separator: str) -> None:
    model = rv.Model()
    for index in range(254):
        name = f"area{index // 8}{separator}{index % 8}"
        model.add_population(name, 2 + index % 5, poisson=rv.Poisson(8000, 30))
        model.connect(name, name, rv.FixedIndegree(1), weight=1, delay=1)
    run = rv.run(model, "store", 100, threads=1)
    for ax in rv.plot.raster(run), rv.plot.rates(run), rv.plot.wiring(run):
        ax.figure.canvas.draw()
        heights = [label.get_window_extent().intervaly for label in ax.get_yticklabels()]
        assert len(heights) >= 32
        assert all(upper[0] >= lower[1] for upper, lower in pairwise(heights))


def test_an_empty_range_is_explained(finished: rv.Run) -> None:
    for draw in rv.plot.raster, rv.plot.rates, rv.plot.voltages:
        assert draw(finished, None, 500, 600).texts[0].get_text().startswith("no")
