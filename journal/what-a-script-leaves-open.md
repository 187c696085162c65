# What the rules for scripts do not reach

**Decision.** Of eight open entries on a script's last inputs, its stops and its machines, two are fixed, and six stay. None of those six gives a script a step that is not its own, or lets its store change the outcome of a call.
They were judged by [the three rules](a-script-and-its-run.md).

| entry | verdict |
|---|---|
| A script trusted a machine after a `reset` to another store | [fixed](bugs/a-script-trusted-the-path-of-an-earlier-store.md) |
| A machine that had joined by hand outlived a killed script with a forked child | [fixed](bugs/a-guest-outlived-a-script-with-a-forked-child.md) |
| What a script sets after its last step is lost if it is killed before it leaves its store | It stays. No call has said that those inputs are saved, just as for the steps since the last commit, and running the script again stores them. Writing each `set` at once would turn its 50 µs into a write to the store, in every round of a loop. Writing them after an idle moment would only move the border, and make an extension depend on timing |
| Extending a run by its store takes a last `set` that was meant for the next trial | It stays. [The two intentions look the same](after-the-last-step.md), so each rule is wrong for one of them. The present one gives what the script would have got by going on, lists what it takes, and is undone by naming a model. A fork of the store begins before those inputs, and has to name its time if there are weights or spikes among them |
| `--follow` waits for a script that has died on another host | It stays. A script may be silent between two stages for hours, so only a lease could tell, and a follower would then end early beside a paused script or a slow store. The follower names the script, and `--to` ends it |
| A stop is raised twice, late, or as a `RunError` | It stays. In each case the script ends or is told, and no committed step is lost. The script and its machine get a scheduler's signal apart, and nothing tells one signal that came twice from two. A launcher that hides the exit code leaves nothing to read |
| A launcher cannot start a machine again once the first store's folder is deleted | It stays. That machine has only a path that is gone. It could be given the script's address on its command line, but the script would then have to talk to callers who have proved nothing, and tell them where to sign in. A launcher that gives up is started anew, with the present folder |
| A script cannot begin again at a fork by `--from warm`, once it has extended that warm-up | It stays. The same words then mean either time, and a guess would give one of two users the wrong fork in silence. The refusal names both |

**The stalls without a known cause.** Two of the four were closed loops that had been signalled. `tests/disturbing.py` now stops, interrupts and kills loops at drawn records of their logs, in CI, and fails with the script's report of what it waits for. None of the scripts in [its first campaign](a-script-and-its-run.md#the-test) stalled. That does not explain the four.
