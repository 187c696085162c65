# `GetConnections` gave the wrong synapses of a large rule

**How it showed.** In `all_to_all` from 2,100 neurons to 2,000, 17 sources had 280 synapses each. A lesion of 20 sources left 1,720 targets with all their input.

**Found by.** Running a published plastic network of 12,500 neurons, where 1,000 of them had 560,534 synapses among themselves, and 100,461 in NEST.

**Cause.** A rule of over 4 million synapses is listed in pieces, which come in no order. The code that chose sources from a piece used a binary search. Smaller rules are sorted first, and up to 16 sources are listed one by one, so no test met it.

**Fix.** `Drawn.between` needs no order. The binary search is now beside the one line that sorts. All other binary searches in `ranvier.nest` were read, and each has a sorted array.

**Test.** `tests/pynest/test_large_rules.py`, with rules of that size, and with small pieces for six rules. All 12 cases failed before.

**Cost.** Each piece is scanned once more.
