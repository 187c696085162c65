# An opened secret stayed valid for some seconds

**Replaced** by [encrypted connections](../encrypted-connections.md): the secret now signs only hints, and is not renewed for its rights.

**How it showed.** After `chmod a+r` of its secret, a live run went on committing for up to 10 s, in which a reader could pose as a rank. If the secret was closed again between two looks, it stayed in use until the next launch.

**Found by.** The author of [the earlier fix](a-secret-that-was-once-read.md).

**Cause.** Machines looked at the secret by the clock, and commits did not wait for that.

**Fix.** `chmod` tells nobody, so no machine can have a new secret at once, and the expected failure that asked for this could never pass. But forged spikes only matter once they are committed. A poser reads the secret before it sends,
and a part is written after its spikes have arrived. So each write of a part looks at the secret's rights and stamp, and the part counts only if they are untouched. Otherwise the machine renews the secret and joins again.
A look by the leader before each commit would be cheaper, but a leader that has the new secret can plan an epoch for machines that still have the old one.

**Test.** `secret::nothing_is_committed_that_was_computed_after_the_secret_could_be_read`, which replaces that expected failure.

**Cost.** In a directory, about 20 system calls for each part, beside its write. A harmless `chmod` of a live store now costs one recovery too.

**Found later,** by a tester of that fix. Each renewal leaves a twin of the secret, by which the machines agreed on it, and nobody looked at that. Now a twin's rights count as the secret's own.
That costs a listing of the store's top folder and a look at each twin, for each part: `a_secret_is_open_if_the_file_is_by_which_it_was_agreed`.

And a second `chmod` could open the successor while it was written. That was taken for a file system without rights, and the open secret stayed for the rest of the launch. Now it takes eight such successors over 0.6 s,
and an open secret is tried again every 30 s. On a file system without rights, each of those tries holds up the commits for that 0.6 s: `a_successor_that_is_opened_too_is_not_the_last_unless_all_are`.

**Three gaps** that this left have been closed since.

- A `chmod` in a loop that hit all eight successors passed for a file system without rights. Now the store is asked: it makes up to 16 files and looks at each at once. If one begins closed, the renewal fails for the moment, and nothing is committed until the loop has ended.
  So a run also waits, and says why, where some service opens every new file: `nothing_is_committed_while_a_loop_opens_each_new_secret`, and `a_file_system_without_rights_is_used_and_tried_again_twice_a_minute` for the other side.
- A secret that seemed changed when a machine joined was kept, so that no machine would join again for ever. Now it is renewed, and kept only at the fourth such join in a row:
  `a_secret_that_was_opened_and_closed_during_a_join_is_renewed_before_any_commit`. Where no secret keeps its dates, that holds up a launch's first commit for 0.6 s.
- On CephFS the stamp was dated up to 2 s ahead. Now it is as little as will do, from 10 ms, and its writer waits for twice that and looks for a change itself: `a_stamp_that_is_dated_ahead_shows_a_change_within_its_leeway_and_just_after`.

`a_stop_is_not_forgotten_over_a_new_secret` shows that a stop outlasts the new join.

**What is left.** If every new secret is opened and closed again before anybody has looked, only its dates tell. A service that labels each new file leaves the same dates, and to commit nothing there would refuse every run. An opening and closing within the milliseconds before a new secret is stamped leaves none.
So ranks [no longer rest on the secret alone](a-reader-of-the-secret-could-pose-as-a-rank.md).
