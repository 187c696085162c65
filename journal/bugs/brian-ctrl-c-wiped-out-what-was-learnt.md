# Ctrl-C while a rule was listed wiped out what its synapses had learnt

**How it showed.** Synapses that learn and follow a rule are listed at the second `run`, or when the script reads them. That takes seconds for millions. After a Ctrl-C in that time the weights were back at their initial values, without a word: a mean of 1.75 for 2.25.
A little earlier, each later `run` ended with an `IndexError`, or was refused for spikes on their way.

**Found by.** A further independent test of the Brian device.

**Cause.** `Rule.fill` marked the rule as listed first, since each array that it sets would otherwise begin the listing again. It wrote the learnt values last, and nothing retried it.

**Fix.** After any exception the rule counts as not listed, its queues have their old fingerprints, and it still has what reads the learnt values. The next use overwrites every array. The device also gets its hook for a pause back.
Working out all arrays before writing any would only have shortened the window, and needs more memory.

**Test.** `test_ctrl_c_while_a_rule_is_listed_keeps_what_it_has_learnt` in `tests/brian/test_rules.py` interrupts at three moments.

**Cost.** None.
