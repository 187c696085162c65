# A limit on threads gave a panic

**How it showed.** Under a tight `ulimit -u`, as on a login node, `ranvier run` ended with a panic and the exit code 101.

**Found by.** The audit of e943d4d.

**Cause.** Rayon's global pool wants a thread for each core, and panics without them. Tokio panics if it cannot start its first thread for blocking calls, and if a runtime is dropped with the closure of a thread that could not be started.

**Fix.** Work for all cores gets a pool of its own, and is done in turn if that cannot be had. A command starts four threads for blocking calls at once, and otherwise names the limit.
It keeps them, since others may use up the limit later. Large messages between ranks are encoded on the spot if no thread can be had.

**Test.** `a_limit_on_threads_gives_a_message_and_no_panic` and `so_does_one_that_is_reached_after_the_command_has_begun`.

**Cost.** A command's threads for blocking calls stay until it ends.
