# A limit on threads gave a panic

**How it showed.** Under a tight `ulimit -u`, as on a login node, `ranvier run` ended with a panic and the exit code 101.

**Cause.** Rayon's global pool wants a thread for each core, and panics without them. Tokio panics if it cannot start its first thread for blocking calls.

**Fix.** Work for all cores gets a pool of its own, and is done in turn if that cannot be had. A command first sees that it can start four threads, and otherwise names the limit.

**Test.** `a_limit_on_threads_gives_a_message_and_no_panic`.

**Cost.** Four threads that end at once, for each command.

**What is left.** If others use up the limit later, while a process has no thread for blocking calls, tokio still panics.
