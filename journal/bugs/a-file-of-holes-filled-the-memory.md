# A file of holes filled the memory of `list` and `status`

**How it showed.** With a record of 512 MiB that was nearly all holes, `status` took that much memory. Such a file costs a colleague nothing, and can be as long as the kernel grants.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** Records, heartbeats, notes and the secret were read whole. A record holds a model, so no limit on its length would be right.

**Fix.** All of them but the secret are text, and a hole reads as zeros. So the read ends with the first piece of 64 KiB that holds a zero, and the checksum then fails as for any damage. Of a secret, 33 bytes are read.

**Test.** `links::a_text_is_read_whole_but_not_far_into_a_hole`.

**Cost.** None. Whoever may write a store can still forge a sound record that names a huge part, and so fill the memory of those who read its spikes.
