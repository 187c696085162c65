# Input that could never act was dropped in silence

**How it showed.** A fork from 100 ms was given a pulse from 10 to 60 ms, and ran as if it had none. A schedule with times at half steps lost every other value, and a pulse of half a step could vanish.

**Found by.** Trials of research projects, and a public report about PyNN.

**Cause.** Only new spikes and assignments were held against the present time. And a span without steps was filtered out with those that are 0.

**Fix.** One rule for drives, currents, noise, the rates of sources and sampled functions: a stimulus is missed if it does something in the past that its predecessor did not,
and afterwards either nothing or the same. So to end, remove or change one from now on is allowed. A pulse or a value that gets no step is refused, unless a neighbour has the same value.

**Test.** `crates/model/tests/model/missed_input.rs`.

**Cost.** None in a run. The generator of random models made such pulses, and now makes them at least a step long.
