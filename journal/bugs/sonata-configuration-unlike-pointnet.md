# A SONATA configuration meant something else than in PointNet

**How it showed.** The network's file overrode the simulation's. A linked configuration read the input beside its original. `run.precise_times` was
ignored.

**Found by.** The audit of e943d4d.

**Cause.** Whatever was read first won, links were resolved before `${configdir}` was taken, and the key was unknown.

**Fix.** The simulation's file replaces the sections of the network's, and both those of the including file. Links are resolved only to find cycles.
Without precise times, a spike is first taken to the nearest microsecond.

**Test.** The tests of the simulation's file, of a linked configuration and of `precise_times`, in `tests/package/test_sonata_files.py`.

**Cost.** A section of the including file no longer overrides an included one.
