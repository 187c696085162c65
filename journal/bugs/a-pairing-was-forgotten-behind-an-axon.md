# A pairing was forgotten behind a long axonal delay

**How it showed.** With `tau_plus` 1 and an `axonal_delay` of 20 ms, a pairing gained nothing if its source stayed silent over a sweep.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** The sweep of the targets' spikes ended a trace's life in the source's time, two axonal delays early.

**Fix.** It adds the same advance as the search for pairings.

**What else we considered.** Any axonal delay lost the far tail of the trace. Up to one `tau_plus` that is under 4·10⁻¹⁷ of a pairing, so such runs of numerics 7 still go on. A weight next to 0 may then differ in its last bits.

**Test.** `test_a_pairing_behind_a_long_axonal_delay_outlasts_the_silence_of_its_source`.

**Cost.** None that we expect.
