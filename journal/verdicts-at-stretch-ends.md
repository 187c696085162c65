# A script's rate limit is judged only where a stretch ends

**Decision.** A launch of a `Simulation` is judged only at a multiple of the window and at its own end. The count of spikes begins anew where the fixed length of the windows changes,
and at a change of the model that follows a runaway. That change says so in the log. This replaces [the reading of spikes](bugs/a-new-rate-limit-missed-spikes.md),
and the launch without a limit in [the fix for scripts](bugs/a-script-could-not-get-past-a-runaway.md).

*Since then, [another window or a new limit no longer begins the count anew](a-new-rate-limit-and-earlier-spikes.md).*

**The problem.** Any commit could bring a verdict forward, and commits follow the clock. One script heard of its runaway at 100, 235 or 495 ms, depending on how long it slept between calls.
If it then calmed its network, it got other spikes each time, and was refused when it was run again.

**The options.**

1. *No early verdict for any launch.* It is the simplest. But a large network that has run away can take hours for the rest of 500 ms, and a command that fails has no use for the exact step.
2. *None for closed loops only.* A stage of a script fails in the same call either way. But what it leaves committed would follow the clock, and a script may keep those steps.
3. *None for any launch of a script.* Chosen. The error comes up to one stretch later than it did.

**A wrong guess.** Skipping the early verdicts looked like the whole fix. But the count also began anew at any change of the model at which the rate was too high, since that was taken as a sign that the run had been stopped.
Without early verdicts, a loop that gives a whole model in each round would never have failed. The same guess missed a network that passed its limit only within the failed call: it was calmed, and failed again.
Now the controller says whether a call has failed. For other launches the rate at the change still decides, and the result is stored in that change.

**Tests.** `tests/package/test_runaways.py`, and one of the ways in `test_random_scripts.py`.

## An independent test

A model that wrote none of this ran 110 random scripts, which ran away and calmed their networks. Each was run alone, then with random sleeps, reads, and killed or stopped machines or scripts, and then again on that store.
Thirty had two machines. All heard of their runaways in the same calls, and had the same spikes.

Aimed signals found one fault. Ctrl-C or a stop in the `advance` that ended a stretch took the place of the `RunawayError`, in 21 of 24 tries. Repeating a failed call keeps its steps, so the repeated call passed, and the error came a call later.
The controller now knows whether the script was given the error. Until then it fails the repeated call, and takes no change for a calming.
