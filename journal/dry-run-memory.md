# What a dry run measures

**The problem.** With areas and drawn synapses, a dry run said that a rank takes 13 MiB on 1,024 ranks and 67 MiB on 16,384. Most
of that was the model file as a tree: 14,336 projections of six small tables each. The command pays for that once on each
machine. A rank that it starts never sees the tree, since it is handed the checked network.

**A process of its own** (0618c0c). The dry run now hands the network and the plan to a child, which builds the rank. Dropping the tree and
resetting the kernel's peak would not do: the allocator keeps freed pages that lie below live ones.

**Smaller for real.** Tables are fitted to their size as they are parsed (5cb6040), which took the command from 68 to 54 MiB.
A projection no longer has room for a connection list inside it (882d607).

| MiB, mean of 16 ranks | 1,024 ranks | 16,384 |
|---|--:|--:|
| in the command's process | 13 | 67 |
| **in its own** | 10.0 | 15.1 |

That is a growth of 51%, and **misses the aim of 25%**. The 5 MiB are what every rank holds of the whole run, above all
each projection of the model. A rank could keep only those that end on its neurons, but a new plan gives it others.
