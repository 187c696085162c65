# One machine creates the run

**Decision.** In a launch of eight machines or more, the first to create a mark in the store creates the run. The others wait until the mark is gone, for 2 s at most. The run log still decides, so nothing rests on the mark.

**The problem.** On 32 real machines the leader was known only after 2.2 to 3.8 s. We had put that down to some 50 calls one after the other. A log of all calls showed a race instead.
The first wave had 16 machines, and the second began 0.2 s later, long before the first was done. Each wrote a header of its own, 1.7 MB for the long target, and each reading of the runs looks for two records behind every header that it finds.
So the calls grew with the square of the machines. With a Ceph on a busy host, 32 machines made 15,000 calls and needed 16 s.

| option | |
|---|---|
| Waves that begin with one machine | Its place is drawn, so a third of all launches would have no first wave, and every small launch would wait for the later ones |
| Fewer reads behind each header | Those reads find a run that a lost record of the run log had named. They stay |
| **A mark** | It costs the creator a listing and two writes |

32 machines on one host, against an S3 in memory that takes 8 to 28 ms a call and saturates as a small Ceph does. Two runs of each, in turn:

| | calls until the first plan | the leader is known, s | the first plan, s |
|---|--:|--:|--:|
| all may create | 3,460; 4,560 | 2.48; 2.52 | 2.74; 2.77 |
| with the mark | 2,540; 2,610 | 2.01; 1.98 | 2.42; 2.43 |

**What was left,** until [the others stopped listing](a-quicker-launch.md). A machine still made about 80 calls to open a store, since it read the runs three times or more, and the 16 of the first wave all tested it. The creator's own path had about 45 rounds, which took 0.9 s at those latencies.

**On real machines it shows no gain.** The leader was known after 2.8 and 3.1 s, against 2.2 to 3.8 before. A launch of 200 machines had its leader after 2.3 s, and we have no figure for that without the mark.
