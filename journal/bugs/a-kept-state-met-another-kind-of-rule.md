# A kept state met another kind of rule

**How it showed.** The random test of edits in place panicked in CI with "a state is good for one circuit only", and then shrank its case for 21 minutes.

**Cause.** A weight by distance makes `all_to_all` a rule in space, and a fork may replace that weight by a number. The engine can then use none of its blocks, and
`restart` took that to mean that the state was of no use either. CI's own case was lost. This one was found by reading, and gives the same panic.
No user could meet it: ranks keep a state only within one launch, and a new launch loads it from the store.

**Fix.** If the blocks do not suit the new network, for whatever reason, the engine saves its state, builds anew and loads it.
`a_state_outlasts_a_change_between_weights_by_distance_and_plain_ones` tests that. `.cargo/config.toml` stops all shrinking after 30 s.
