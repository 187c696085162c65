# A live run could be removed while it joined again

**How it showed.** After `chmod -R a+rX` of a live store, `remove` without `--force` deleted the run, three times out of three, in the 0.2 s in which its launch took the new secret.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** A launch joins again as a new machine, for a new secret or with another address. It signed the old machine off first, and wrote the next heartbeat only once its new ranks had started.

**Fix.** The old heartbeat is set aside, like that of a machine that has long been silent. So the run does not wait for it, and a removal still finds it. The launch signs it off when it ends.

**Test.** `secret::a_run_is_not_removed_while_it_joins_again_with_a_new_secret`.

**Cost.** One more write and deletion for each such join.

**Found later.** `status` does not read what is set aside, so it [said `stopped` for that moment](a-lost-heartbeat-passed-for-a-farewell.md).
