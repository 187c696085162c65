# A quarter of the learning target, on real machines

**The question,** written before the machines were borrowed. On one host a save goes to the local disk at its rate, and a loss is a killed process.
Neither says what a store across a network takes, nor what a machine that vanishes costs. If the store is the limit of the target, faster kernels are
the wrong work. So: how long do a save, and the recovery from a destroyed machine, take when each machine has the target's share?

The smallest cluster with the target's proportions and two copies on several servers is a quarter of it: 8 machines of 8 cores with 125,000 neurons each, and 4 Ceph servers of 4 cores.
