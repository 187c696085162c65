# What a loss costs

**Decision.** A recovery has two plans. The first is made for catching up, and may use every machine that stands by. The second is made while they replay, and follows by an ordinary handover if the rest of the run repays it.
No window lasts longer than D10 says, whatever was measured and however near the end is.

**The problem.** `plan` foretold 400 to 1,300 s for a loss in a run of 600 s, since the lost regions were cut among their heirs, whose short delays then tied them together for the rest of the run.
On real machines one heir replayed while 92% of all cores were idle. And a calm run with 0.6 GB a machine went 74 s without a commit, where D10 allows 60.
