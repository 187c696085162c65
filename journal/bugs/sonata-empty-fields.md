# An empty field in a SONATA table of types shifted the columns

**How it showed.** A delay of 5 ms was read as the weight, and the delay became 1 ms. BMTK itself writes such fields. Of two types with one id, the last
won.

**Found by.** The audit of e943d4d.

**Cause.** Any run of spaces was one separator, and short rows were accepted. The rows went into a dictionary unchecked.

**Fix.** If all rows have as many words as the header, any spaces separate them. Otherwise each space does, as in PointNet, unless the header is aligned:
then the table is refused. So are two types with one id, and a row of spikes that lacks a field.

**Test.** The first two tests of `tests/package/test_sonata_files.py`.

**Cost.** None.
