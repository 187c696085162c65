# A SONATA circuit could take its weights from any file of the user

**How it showed.** The bytes of a private file became weights, and so a part of a store that others read.

**Found by.** The audit of e943d4d.

**Cause.** HDF5 follows external storage, external links and virtual datasets without being asked.

**Fix.** Each file is searched for all three before anything is read from it, and refused if it has one.

**Test.** `test_an_hdf5_file_cannot_take_data_from_another_file` in `tests/package/test_sonata_files.py`.

**Cost.** A circuit that uses them in good faith must be copied into whole files.
