"""A run that records other things in a later stage. No reader may take the time before for silence."""

import pytest

import ranvier as rv

from .test_living import living


def test_readers_give_what_a_later_stage_records_and_count_nothing_before() -> None:
    model = rv.Model()
    always, later = (model.add_population(it, 4, params={"I_e": 600}, record_spikes=it == "E") for it in "EI")
    with living(model, "store") as simulation:
        simulation.advance(50)
        follower = rv.open(simulation.results.store).follow()
        first = next(follower)
        model.set("populations.I.record.spikes", True)
        later.record("V_m")
        run = simulation.run(50)
    windows, spikes = [first, *follower], run.spikes()
    assert [neuron for it in windows for neuron in it.neurons] == spikes.neurons.tolist()
    assert first.rate == run.spikes(always, stop=50).rate == 80
    assert spikes.of(always).counts().tolist() == [8] * 4

    for gappy in spikes, next(run.follow(later)):
        for count in rv.Spikes.counts, rv.Spikes.trains, rv.Spikes.to_neo, lambda it: it.rate:
            with pytest.raises(rv.UsageError, match="not recorded all the time"):
                count(gappy)
    with pytest.raises(rv.UsageError, match="in that time"):
        run.voltages(later, stop=50)
