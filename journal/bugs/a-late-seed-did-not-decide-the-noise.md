# An `rng_seed` just before `Simulate` did not decide the noise alone

**How it showed.** Networks that were wired with different seeds, and simulated with the same, had different noise. In NEST it is the same. The other
way round, a later seed drew the `U` of listed `tsodyks` synapses anew.

**Found by.** An independent search of the connectors. The second half came from reading the code for this fix.

**Cause.** The run kept the seed of its first rule, since the script may have read those synapses, and the later seed became its trial. Noise is keyed
by both. Lists got their streams only at `Simulate`.

**Fix.** The last `rng_seed` is the seed of the run. Rules, and lists with drawn parameters, name the earlier one in their `stream`. A model with such
streams, or with anything that the script has drawn, is marked `drawn_with_seed`, so that a sweep of its store cannot repeat those draws under other seeds.
Failures of a large rule still depend on the seed of its pairs too.

**Test.** The last two of `tests/pynest/test_seeds.py`.

**Cost.** Such scripts get other noise than before, with the same statistics. Their stores of numerics 7 resume with the old.
