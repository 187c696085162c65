# A generator's spikes depended on its targets and its neighbours

**How it showed.** The targets of a `mip_generator` with `p_copy=1` shared under 1% of their spikes if they were of different kinds. A
`pulsepacket_generator` sent its old packet after a `set`. With `shift_now_spikes`, setting one generator made its neighbour fire again. The `mip_`
and `sinusoidal_poisson_generator` started and stopped at other steps than NEST's. A `gamma_sup_generator` had a CV of 0.14 for 0.10.
`ignore_and_fire` kept counting from 0 after a `set`.

**Found by.** An independent search of the connectors, with NEST 3.10 as the oracle, and two others. Reading NEST's source added the span of the
`pulsepacket_generator` and the steps of the `sinusoidal_gamma_generator`.

**Cause.** Each call of `Feeds.add` made new trains, and each change worked out a whole block again. The gamma processes ran in continuous time, where
NEST makes one trial in a step.

**Fix.** A generator with one process has one `Trains` from its first `Simulate` on, which draws from numbers of its own until it has a target. Times
are put on the grid when they are set (`nest/_devices.py`). `nest/_renewal.py` makes trials by step. NEST draws a packet once more in each `Simulate`
that begins within 10 `sdev` of it. That looks unintended, but it is NEST's answer, so we give it and the manual says so. Only spikes that NEST stamps
in the past are left out.

**Test.** `tests/pynest/test_generators.py`.

**Cost.** The two gamma generators give other trains for the same seed, and take a draw for each stage and not for each spike.
