# A part could not be set where the rest had a default

**How it showed.** `part.set(V_m=)` was refused for the models of the library, and `part.set(V_min=)` as "infinity".

**Found by.** The audit of e943d4d.

**Cause.** The others' value was needed for the array. That of `V_m` stood in the `initial` statements, and a missing floor is minus infinity.

**Fix.** A plain statement such as `V_m = -70` is read. The others' floor is written as -1e9 mV.

**Test.** `test_a_part_can_be_set_where_the_rest_has_a_default` in `tests/package/test_parts.py`.

**Cost.** `get("V_min")` then gives -1e9 for those.
