# Trials share a list by a hard link

**Decision.** In a directory, a run's copy of a list of 100,000 synapses or more is a hard link to another run's, if one is found nearby with the same owner and rights.

**The problem.** Thirty trials of a connectome of 15 million edges took 2.6 GB, nearly all of it the same list.

| option | |
|---|---|
| one copy in the sweep's folder, which the stores name | A store would no longer be whole when it is moved, and nobody would know when to delete the copy |
| a link to the user's own file | Writing that file again would change the store |
| a clone of the file's blocks | `io::copy` does that already where it can, but ext4, NFS 3 and Lustre cannot |
| a link to another store's copy | **Chosen.** No copy is ever written again: a repair replaces its name |

Launches that begin together each find nothing, and copy. Afterwards each looks again, and takes a copy that is older than its own. The rows are checked before any link is made.
The price is that damage to the file reaches all those stores, and so does a `chmod`.
