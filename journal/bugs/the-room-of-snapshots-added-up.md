# The room of earlier snapshots added up

**How it showed.** A million quiet sources with 8 sets of short-term parameters took 530 MiB in a run of one window. Over several windows they took 791 MiB with two threads, and 943 with six. The plan said 576.

**Found by.** The author of another fix.

**Cause.** A snapshot is thousands of columns, each too small for the allocator to map it by itself. Several threads make them, and another copies the short ones as it encodes them.
What was freed stayed in the pool of the thread that had made it, between blocks that were still in use, while the next copy was made in another.

**Fix.** A rank has the allocator give back its free pages before it copies 16 MiB of state or more, and after each 16 MiB that it has encoded of that. The two runs now take 557 and 597 MiB.

**Test.** `the_room_of_earlier_snapshots_does_not_add_up`, in `crates/cli/tests/processes/memory.rs`.

**Cost.** A large save takes fresh pages. Ten saves of 8 million neurons, with hardly any steps between them, took 11.2 s of processor time in place of 9.7, and 455 MiB in place of 545.

**Tried in vain.** Giving the pages back only before each save left a peak of 653 MiB, since the encoded copies piled up beside the holes of the columns.
