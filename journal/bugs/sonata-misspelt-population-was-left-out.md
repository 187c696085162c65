# The input spikes of a misspelt SONATA population were left out

**How it showed.** Rows of `LGN` beside those of `lgn` gave only a warning. PointNet plays them.

**Found by.** A review of the documented limits.

**Cause.** All populations that no input played were treated alike.

**Fix.** One that the circuit lacks is an error that names its first row. One that it has keeps the warning, since its input may be switched off.

**Test.** The first three cases of `WRONG` in `tests/package/test_sonata_mistakes.py`.

**Cost.** An HDF5 file that also holds another circuit's spikes needs `population` in its input, and a CSV file must lose those rows.
