# Whoever had read the secret unseen could pose as a rank

**How it showed.** In the simulation, every new secret was opened and closed again before a machine looked, and the run went on committing. On S3 without a policy every reader had the secret anyway.

**Found by.** A tester of [the renewal of secrets](an-opened-secret-stayed-valid.md).

**Cause.** Ranks knew each other by something that could be read from the store.

**Fix.** Each launch makes an X25519 key pair, and puts the public half into its heartbeat. The leader seals a key of its own for each member, in the epoch's record, and the ranks' handshake needs that key.
So to pose as a rank one has to write the store. The secret and its renewal stay, since they still guard hints and a script's invitation to guests.

**Rejected.** Going by the file's change time alone. A service that labels new files leaves the same dates as such a loop, so every run there would be refused.

**Test.** `a_rank_does_not_talk_to_one_who_has_only_read_the_store_and_its_secret`, which is the reverse of an earlier test, and `only_those_for_whom_a_key_is_sealed_can_open_it`.

**Cost.** 67 bytes for each member in an epoch's record, 80 in a heartbeat, and one key agreement for each pair of leader and member. The library was linked already, for S3.

**What is left.** Whoever has the secret can still call a script as a guest would, and give it false replies.
