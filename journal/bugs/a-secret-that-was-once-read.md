# A secret that had once been read stayed in use

**Replaced** by [encrypted connections](../encrypted-connections.md): the secret now signs only hints, and is not renewed for its rights.

**How it showed.** After `chmod 644` and `chmod 600` of the secret, the next launch went on with it. A live run kept its secret however open that was.

**Found by.** A reviewer or a developer of other fixes, after the audit of e943d4d. Which of them was not recorded.

**Cause.** A launch only saw who could read the secret at that moment. And a machine had no way to change its secret but to end.

**Fix.** A secret is stamped once it has its name, which makes its `mtime` and its `ctime` equal. Any change of its rights moves only the second, which nobody can set back, and the next launch then renews it.
Each live machine looks at the rights every 2 s, and renews a secret that is open. A machine that finds another secret than its own ends its ranks, and joins the run again as a new one.

**Test.** `secret::a_secret_is_renewed_if_mere_readers_may_have_it_and_else_kept`, whose cases with a harmless `chmod` now have none, and `a_live_run_renews_a_secret_that_is_opened_to_readers`.
The test of a machine that slept through a renewal now expects it to compute again, where it expected it to leave.

**Cost.** A few system calls every 2 s. A renewal costs a live run one recovery. A harmless `chmod`, or a copy of the store, has the secret renewed at the next launch.

**Found later.** On CephFS the stamp never held, since its client reads a clock for each of the two dates. Every secret seemed changed there, and so did its successor, which was then not used:
a secret that `chmod -R a+r` had opened stayed in force. Now a stamp that does not come out exact is dated up to 2 s ahead, within which a change of rights goes unnoticed if it is undone.
And an open secret is replaced whatever the dates of its successor are. The tests are `secret::an_open_secret_is_renewed_where_its_stamp_does_not_hold`, and `test_a_secret_is_renewed_only_if_its_rights_were_changed` on CephFS.

A live run [still committed for some seconds](an-opened-secret-stayed-valid.md) under a secret that was open.
