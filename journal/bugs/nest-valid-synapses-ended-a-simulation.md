# Many values of `tau_x`, or a read of `x`, ended a NEST script

**Found by.** An independent test of the clients.

**How it showed.** A `clopath_synapse` with 17 values of `tau_x` was refused at the first `Simulate`, and with 16 it ran. Reading the `x` of a short-term synapse onto a parrot raised an `IndexError`.

**Cause.** Over 16 sets of parameters become columns of one list. A parameter that the target's statements read cannot be a column, and the front looked for those only in installed models.
The read took its projection before it had checked that there is one.

**Fix.** The library's rules are searched in the same way as installed ones. The read is refused. Like the other refusals of such reads, that used to mark the simulation as failed, and now the script can go on.

**Test.** `test_clopath_synapses_may_each_have_their_own_value` and `test_the_state_of_a_synapse_onto_a_parrot_is_refused` in `tests/pynest/test_values_by_synapse.py`.
