# A random refractory period was drawn in each step

**How it showed.** `20*ms*rand()*x`, with x = 1, gave intervals of 1.85 ms for 10.2.

**Found by.** An independent search of the engine, the wiring and the equations at dba2d284.

**Cause.** A period that reads a changing variable is worked out in each step, and so were its random numbers.

**Fix.** Each of those is a hidden variable, which the reset draws.

**Test.** `test_a_refractory_period_that_reads_a_variable_still_draws_once_for_each_spike`.

**Cost.** Such a neuron has 8 bytes more for each number.
