# The run waited for machines that could not use the store, if they were most or passed their trials

**How it showed.** If two of three machines could not write, the third waited for as long as that lasted. So did seven that stood by, for one that computed alone and could write all but its parts. And so did all, for one
that could read only the start of a part.

**Found by.** The author of [another fix](a-machine-that-cannot-use-the-store.md), who left these cases open.

**Cause.** A fault of most machines was taken for the store's, although the leader's own trials passed. And a trial wrote only in `probes`, and read only the first byte of a part.

**Fix.** Most machines are left out too, but only after the leader's trials have passed for eight timeouts in place of two. A machine whose parts fail also writes and deletes an object in the two folders of the epoch's parts, and its
heartbeat asks the others to do the same. So folders that nobody can write fail the trials of all, and evict nobody. A trial reads the last byte of a part as well as the first.
A later state may have fewer parts, and a machine then passed since the places that it had named were gone. Those now wrap around.

**Test.** `one_machine_goes_on_if_two_others_cannot_use_the_store`, `it_does_so_even_if_one_of_them_leads`, `a_machine_that_computes_alone_is_replaced_if_it_can_write_all_but_its_parts` and
`a_machine_that_can_read_only_the_start_of_a_part_is_left_out`. `so_do_those_with_several_that_cannot_use_the_store_each_in_its_own_way` plays such faults among all others, and
`a_store_that_takes_only_heartbeats_from_all_evicts_and_deposes_nobody` now has a store that takes no parts. An older test demanded that three of four machines are waited for. It now demands that they are left out, and that four of four are not.

**Cost.** Four more calls in a trial while parts fail, and twice the reads while a load does. A machine that is killed in such a trial can leave 16 KiB in each folder, until its epoch is collected. If the store fails most machines for
over a minute and serves the leader all the while, the run goes on without them until they pass a trial.

**Tried in vain.** On paper: trials that move whole parts, which would also find a fault in the middle of a part, or one that strikes only large writes. They would double the load on a store that is already too slow, and a machine
whose link is full of its own parts would fail where an idle leader passes. Those two faults are now found by [trials that grow](a-trial-was-smaller-than-the-fault.md).
