# A machine with little memory halted the run

**How it showed.** With one machine of 2 GiB and one of 40 MiB, a run that the first could hold alone waited "for machines with more memory": at the start, or after any failure,
also if the small one was a spare. In the simulation, seed 3004722 and six others never finished, although their machines had the memory that the model needed.

**Found by.** The audit of e943d4d.

**Cause.** Neurons were shared by speed alone. The search asked the memory only whether more machines were needed, and a plan on all of them was taken as it came. In those seeds
it left a machine without neurons.

**Fix.** If no layout by speed fits, the lines of all groups are laid end to end, and each machine in turn takes the longest stretch that it can both hold and compute in a given
time. The shortest time that leaves no neuron over gives the layout. The usual search is also run without the machines that overflowed, and the quicker of the two is taken. A machine without
neurons no longer counts as too small. The search asks the same function as the check of a plan, so it has no model of memory of its own.

Fresh schedules showed a sibling. After a lasting partition, the side that was left at work could be too small. The large machine on the other side was then only ever added to it, and
each epoch broke again. Now that side is also tried by itself (`a_large_machine_goes_on_alone_if_it_is_cut_off_from_small_ones_for_good`).

**Test.** `memory.rs` in `crates/plan`, `a_small_machine_holds_up_neither_the_start_nor_a_recovery`, `schedules_with_small_machines_keep_the_promises_and_finish`, and
`schedules_that_need_the_memory_of_all_their_machines_finish` with the seven seeds.

**Cost.** A plan on all of several machines is checked once more. One that does not fit takes some dozens of checks of each machine, unless all of them overflow. A layout by memory
heeds neither areas nor where the neurons were. Its cuts are found to within 1/256 of a machine's share, so a model that needs more than 99% of all memory may still be refused.
