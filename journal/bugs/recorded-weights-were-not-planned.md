# The plan left out recorded weights, and the numbers in a model

**How it showed.** Ten million recorded weights took 600 MiB for 230 planned. A million spike times took 217 MiB for 15.

**Found by.** An independent search with stress and bad input. Random models then showed the programs of many small projections, and the probes of scattered targets.

**Cause.** The plan counted the mean samples of a step, but all samples of one time travel in one piece. It spread a record over the whole population, also where the projection ends on a part. Of the model it counted only the rules.

**Fix.** It counts the samples of one time, by the projection's own ends, and the listed numbers, the programs, the probes and the weights of a list that has assignments. A probe gives its memory up with its samples.

**Test.** `tests/operating/test_memory.py` runs random models in the least `--memory` that is accepted.

**Cost.** A recorded weight counts 48 bytes. On a quick store it takes about 40, so some models are refused that would just have fitted.

**Tried in vain.** On paper: cutting the samples of one step into pieces. The engine would still hold them all.

**What is left.** The plan cannot know that a script will read a list, nor a rate that it has guessed wrongly: with `iaf_cond_exp` at a high current, one random model took 118 MiB for 31. Small ranks with sparse stored rules take up to 9 MiB more each.

**Found later,** by a tester of this fix. The numbers were counted in the checked network, where one `except` gives each neuron a number, so models that fitted were refused. They are now counted in the model. A reader of the tests asked for a run in the least accepted memory, which showed that one takes 300 bytes and not 220.
