# A core for each thread

**The question,** written before the machines were borrowed. In the large target a rank's eight threads ran for less than half of the time that it spent in its engine, and stood in the kernel's queues for 0.6 of every 2.1 s in which they were awake.
What do the threads do within one batch of steps, and what makes all of them work? One host has neither the tunnels nor the hosts that are slow to wake a core. Six machines of 8 cores are enough to cut an area as the target does.
