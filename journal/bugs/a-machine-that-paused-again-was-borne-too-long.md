# A machine that paused again was borne too long

**Found by** the simulated cluster, in the first full run of the tests after [the rule for slow machines](../machines-that-hold-the-others-up.md) was revised. It was never released.

**How it showed.** A machine that had been relieved for its pauses came back, and paused again. It kept its neurons for over 20 s.

**Cause.** Two changes met. A move now costs at least 1 s, where it was 0.25, so that calm runs keep their plan. And the backoff after a relief now also holds for a machine that relapses.
The simulated clock does not count a machine's pauses as its work, so its charge grows by only about 0.1 s a second. Taking the backoff away was not enough: the higher price alone missed the deadline.

**Fix.** A machine on record that pauses again is relieved at three tenths of the price, which is about what it was. Its own clock shows the relapse, so less evidence of the cost is needed. The rest of the run must still repay the move.

**Test.** `a_machine_that_keeps_pausing_hands_its_neurons_over_and_gets_none_until_it_has_been_quiet_for_ever_longer`, unchanged.
