# The command that continued an old run gave another experiment

**Found by** an independent test of upgrades.

**The fault.** A run of an earlier release is never extended, so the refusal prints a command that forks it. That command named the *store* as the model. A stored model leaves out a run's own inputs, so the fork lacked any later assignment with `this_run_only`. It also lacked whatever only the refused launch had: a raised `rate_limit`, `--set`, `--keep-state-at`. It ended with 0.
If a script had set weights after its last step, the launch became a change of the model, and took another path to another refusal: "start a new store from old@100", with no word of the weights.

**The cause.** The advice was built from the store, and nothing checked what it would give.

**The options.**

| | |
|---|---|
| add a caveat for each thing that a stored model lacks | that is how the one for last inputs came about, and a second path missed it |
| rebuild the command from the request | the request has no kept states, machines or memory |
| **take the user's own words, and try them** | chosen |

**The fix.** `going_on.rs` is the one place that advises. It takes the typed command, and replaces `--out`, `--from` and `--change-at`. A launch from Python or a sweep has no lasting file, so there the store stays the model. Either way it then *resolves* that fork, and compares its model and rate limit with the launch's. If they differ it prints no command, but the differences.

**The cost.** A refusal reads the model a second time.

**The tests.** `the_printed_fork_has_the_model_and_the_options_of_the_refused_launch` carries the command out. Two tests in `test_earlier_numerics.py` have the cases without a command.
