# A refractory source missed its rate after a change between runs

**How it showed.** Its rate swung between 47 and 123 Hz for 90, if the old rate had changed within the last dead time. A new `dead_time` had the same
effect.

**Found by.** The audit of e943d4d.

**Cause.** A neuron makes up for the chance that it is dead. Its state held that chance, but not when it had come about. The engine took it to have been
spread evenly over the last dead time.

**Fix.** The chance follows from the rates alone, and the log has those of all earlier models. `Store::source_stages` gives the ones that still act, each
epoch's `Assignment` brings them to the ranks, and a repair reads them too. A fork keeps its parent's in its header (`past_rates`), and each change says
how long earlier spikes act, so that only a few records are read. The chance and its fading have left the state. A change is refused only if the rate cannot
be reached at all, because a longer dead time has left too few neurons alive.

**Test.** `test_a_refractory_source_fires_after_changes_as_with_one_schedule` in `tests/package/test_changes.py` demands the very spikes of one schedule,
through changes and through forks. The two tests after it have another dead time, a repair and the refusal. They replace two that demanded a refusal where
there is now the right answer, and `a_refractory_source_goes_on_only_where_it_keeps_its_rate` has other cases for the same reason.

**Cost.** The saved state of such a source has one column for three, under numerics 6. A launch reads the changes of the last dead time.

**Tried in vain.** The first fix kept the even fading, and refused a change that would be off by more than 2%. That left smaller errors, and refused
scripts that change a rate often. The PyNN backend had to write schedules of past rates to get round it.
