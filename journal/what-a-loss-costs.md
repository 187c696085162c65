# What a loss costs

**Decision.** A recovery has two plans. The first is made for catching up, and may use every machine that stands by. The second is made while they replay, and follows by an ordinary handover if the rest of the run repays it.
No window lasts longer than D10 says, whatever was measured and however near the end is.

**The problem.** `plan` foretold 400 to 1,300 s for a loss in a run of 600 s, since the lost regions were cut among their heirs, whose short delays then tied them together for the rest of the run.
On real machines one heir replayed while 92% of all cores were idle. And a calm run with 0.6 GB a machine went 74 s without a commit, where D10 allows 60.

## How far heirs divide a replay

An engine pays for each spike that it hears, however few targets it has. These are parts of one area of the large target on 4 threads, once each, in s a biological second.

| neurons | 1 | 5,000 | 20,000 | 40,000 | 125,000 |
|---|--:|--:|--:|--:|--:|
| the replay | 0.16 | 0.37 | 0.75 | 1.38 | 2.32 |
| building them, s | 0.04 | 0.19 | 0.40 | 1.01 | 1.96 |
| starting their engine again with the same neurons, s | 0.00 | 0.07 | 0.07 | 0.09 | 0.10 |
