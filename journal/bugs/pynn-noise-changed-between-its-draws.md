# PyNN's noise changed between two of its draws

**How it showed.** With `dt=10`, a `mean` that was set at 5 ms acted at once, and with NEST at 11 ms. A `stdev` that was on only at the draws gave voltages that spread by
0.7 mV, for NEST's 9.7.

**Found by.** Probes against NEST's backend, written while fixing other bugs.

**Cause.** The model's entry took the new values, and scaled the present draw with them.

**Fix.** The source tells when its next draw is due. A run stops there, and only then the model changes.

**Test.** `test_noise_takes_a_new_mean_at_its_next_draw` in `tests/pynn/test_beside_nest.py`.

**Cost.** Such a run takes one more stage.
