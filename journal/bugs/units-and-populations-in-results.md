# The report and the exports described results wrongly

**How it showed.** A parameter of 40 Hz was reported as 0.04 under a caption that said Hz. In NWB a variable in pA/ms had a `conversion` of 1. A table
of samples did not describe a population whose spikes were not recorded.

**Found by.** The audit of e943d4d.

**Cause.** The report printed values as equations hold them, without their unit. NWB knew the factors of seven units. The metadata listed populations
by their spikes alone.

**Fix.** The report names the unit of a value that was written with one, unless the caption does. The factor to SI follows from the dimension. The
metadata also lists each population that has samples in the file, with `spikes_recorded: false`.

**Test.** `test_the_report_names_a_unit_that_is_not_the_usual_one` and `test_exports_describe_the_unit_and_the_population_of_any_variable` in
`tests/package/test_variables.py`.

**Cost.** None.
