# Three neurons of the library mishandled a delay of 0

**Found by.** An independent search of the engine, which sent one spike to each neuron with and without a delay.

**How it showed.** `iaf_bw_2001` and `izhikevich` took such a spike a step late. In `gif_psc_exp` it was too weak by the decay of one step, which is 18% at a `tau_syn_ex` of 0.5 ms.

**Cause.** Early input runs a receptor's statements before the step, and these files relied on `update` coming right after them. Two parked the weight in a variable. The third moves its voltage by the current at the step's end.

| option | why not |
|---|---|
| Add the weight at once, and subtract it again for the recorded `I_AMPA` | `(s + w) - w` is not `s`, so every run that records those currents would get other bits |
| Give the parked weights equations of their own | Seven equations in the place of four, for all runs |
| Run `update` after early input too | It counts steps, draws noise and moves the voltage |
| Compare `t` with a `(constant over dt)` copy | It needs no new name, but the compiler cannot fold it, so all runs would pay |

**Fix.** A receptor can read the condition `undelayed`. Its statements are lowered once for each value, so the step's program is the one that it was. A statement that does nothing there is dropped, since the adaptive solver treats a variable otherwise if input can reach it.
A model that has its own `undelayed` keeps it.

The rule for all neurons is that a delay only shifts a response. NEST's `gif_psc_exp` lets a spike move the voltage in the very step in which it arrives, so early input makes up for that step. Only scaling the current would have made a delay of 0 the same as one of a step.
An `izhikevich` without `consistent_integration` takes a weight as a current during one step, and the earliest such step is the next. A jump of the same charge would be about 18% stronger than any other spike at a step of 1 ms, so that stays.

**Copies.** A model with a copy of an old file has the equations that it says, and keeps its results, also in forks. The changelog tells their owners to copy the file again. A run that names the library's neuron gets the new one in a fork, and its variables are the same.
If it had such a delay, computing it again gives other spikes or samples than its log has, and is refused.

**Test.** `tests/package/test_neurons_by_hand.py` solves each neuron's equations with SciPy, for each receptor and four delays. It fails if a neuron with a receptor is added to the library and not to the test. `golden_library.txt` shows that no other bit has changed.
