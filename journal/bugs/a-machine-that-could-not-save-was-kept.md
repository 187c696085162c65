# A machine that could not save its windows was kept, though a spare waited

**How it showed.** On one of three machines, creating files in `spikes/` and `state/` failed. With `--min-machines 3` the run waited for as long as that lasted, beside a spare.
Without that option the machine was left out after 34 s, and not after the promised 16.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** The leader counted only the members when it asked whether the run could do without the machine. And it forgave the first such failure as it does a silence, so the next epoch had that machine again.

**Fix.** Spares and machines that wait to join are counted too, and the machine is kept out from the first time. Those that have already been late with the same window do not count, or two slow machines
would push each other out for ever. For the same reason one that had to be taken again for its memory is waited for, until another machine comes.

**Test.** `a_machine_that_can_write_all_but_its_parts_is_left_out_at_the_first_time_or_replaced_by_a_spare`, and `it_is_waited_for_if_its_memory_is_needed_or_the_spare_is_no_better`.

**Cost.** A machine whose uploads stall once for two timeouts sits out for two more, and then joins again. One that computes alone is [found by a trial](most-machines-could-not-use-the-store.md).
