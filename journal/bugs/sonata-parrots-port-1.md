# A SONATA parrot repeated what arrived at its port 1

**How it showed.** In NEST that port is for spikes that are not to be repeated.

**Found by.** The audit of e943d4d.

**Cause.** The 1 was passed on as the number of the parrot's only receptor.

**Fix.** Such edges are left out, since a static synapse does nothing there.

**Test.** `test_a_parrot_repeats_only_what_arrives_at_its_port_0` in `tests/package/test_sonata_files.py`.

**Cost.** None.
