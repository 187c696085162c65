# The ranks of two copies of a store had the same key

**How it showed.** By reading. With fixed `--ports`, a rank of one copy can listen where a rank of the other has just died. If both are in an epoch of the same number they take each other's spikes, although one may have a changed model.
No wrong commit was produced: that also takes a share from the machine whose rank has died.

**Found by.** A tester of the core.

**Cause.** The handshake's key came from the run's secret and the epoch's number, and a copy has both.

**Fix.** `Epoch::secret` adds the random ids of the epoch's members and its leader. No launch works in two stores.

Hints keep their key. Each names its receiver by that id, so only a machine whose heartbeat was copied gets one from the copy, and all that it does then is to read its own store once more.

**Test.** `secret::the_ranks_of_a_copy_are_strangers`. `secret::a_rank_talks_to_whoever_has_the_secret_in_the_store` shows that ranks use this key.

**Cost.** One hash in each epoch. Ranks of earlier builds are refused.

**Tried in vain.** Nothing.
