# Where the time of the main job goes

## Before the work on speed

**The question,** written before the machines were borrowed. At full size, with default options and a machine destroyed: how long does each phase of the two targets take on half of the
machines, on nine tenths and on the last, and do the machines compute, send, save or wait meanwhile? One host has neither the memory for the large target nor 32 hosts that are late
independently of each other, so it takes the targets' own 32 machines of 8 cores, and a store of 16 small ones. The seeds were drawn first: 574592 for `learning.py`, and 488271 for `memory.py`.
