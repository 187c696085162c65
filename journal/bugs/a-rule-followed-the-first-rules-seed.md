# The `rng_seed` before a large rule did not decide its synapses alone

**How it showed.** A script built one part under a seed that it varied, and another after `rng_seed = 77`. In NEST that part is the same each time, and here it was not.

**Found by.** An independent check of the fixes of the front ends. The last release has it too.

**Cause.** All rules had the seed of the first, and a stream that counted all earlier ones.

**Fix.** Each rule has the seed under which it was made, and each seed counts its own streams. A script with one seed has the same bits as before.

**Test.** `test_the_seed_before_a_rule_alone_decides_its_synapses` in `tests/pynest/test_seeds.py`.

**Cost.** A store of numerics 7 whose rules have different seeds resumes only if `setup` comes before them, and without `overwrite`. Changing the rules afterwards was rejected: the script may have read their synapses.
