# A NaN ended only the machine that met it

**How it showed.** That machine exited with the message. If the others needed it, by `--min-machines` or for its memory, they waited for ever, and said only that it was missing.

**Found by.** The audit of e943d4d.

**Cause.** To the protocol, a step without a valid result was a failure of one machine's ranks. But it is a property of the model, which any machine would meet.

**Fix.** Before it leaves, the machine appends an epoch without members that names the step and the reason. Any machine may append such a record, so no leader is needed, and the log
also reaches one that is paused or cut off. Each machine that reads it exits with that reason, unless its run ends before that step. So does a later launch on several machines, if
that is still the latest epoch and the model is unchanged, since a latecomer would otherwise wait for those that have left.

**Test.** `a_dead_end_ends_every_machine_but_neither_a_shorter_launch_nor_another_model`, `schedules_with_a_dead_end_keep_the_promises_and_end_every_machine`, and with real processes
`a_nan_ends_every_machine_of_a_run_that_needs_them_all`.

**Cost.** A field in an epoch's `plan`. If the store is away, the machine tries for up to 32 timeouts before it gives its message, and after that the others wait as they do for any lost machine.
At first it did so even after SIGTERM, far beyond the 25 s of a stop. Now that limit holds here too: `a_stopped_machine_leaves_in_time_if_it_meets_a_dead_end_that_it_cannot_tell_of`.
