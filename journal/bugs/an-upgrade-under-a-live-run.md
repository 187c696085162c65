# After an upgrade, the loss of one rank ended its machine

**How it showed.** The program was deleted or replaced by another release under a live run. When a rank died, the machine ended with "No such file or directory", or blamed a lack of memory after six tries.

**Found by.** A tester of the core.

**Cause.** Ranks were started by the program's path.

**Fix.** `host::own_command` starts `/proc/self/exe` if the path no longer leads to the program that is running.

**Test.** `a_rank_is_replaced_after_an_upgrade_has_replaced_or_deleted_the_program` in `crates/cli/tests/processes/hangs.rs`.

**Cost.** `top` shows such a rank as `exe`.

**What is left.** A rank of `python -m ranvier` imports whatever package is installed by then, as any Python program would. One with other numerics refuses to start, so no wrong bit comes of that.

**Found later.** A tester of that fix found that a sweep still started its runs by the path. It uses `own_command` too, and so does a dry run (`a_sweep_goes_on_with_its_own_program_after_an_upgrade`).
