# A generator that was connected after `Simulate` changed the past

**How it showed.** A multimeter's last bits depended on whether it had been read before that `Connect`. A chaotic network of 900 neurons was refused
after 2 s, since "the past came out differently".

**Found by.** The random scripts that check that an idle `set` changes nothing.

**Cause.** The past is simulated again with the new synapses. Those of generators had their weights from time 0, which changed the unit of their
targets' sums although no spike came.

**Fix.** They begin with the weight 0, as late synapses of neurons do. The idle edits were suspected for long, wrongly: they only made the meter read
earlier. A first fix read all meters before the addition, which hid the symptom and left the refusal.

**Test.** `test_a_generator_that_is_connected_late_leaves_each_bit_of_the_past` in `tests/pynest/test_generators.py`.

**Cost.** Such a script cannot resume the store that its addition began.
