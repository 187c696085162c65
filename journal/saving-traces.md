# The last steps of a trace are saved as the errors of a prediction

**Decision.** A neuron's last steps of a variable are packed when the engine copies its state. Each value is predicted from the two before it as an exponential, and one byte holds the error in its last bits. No bit is lost.

**The problem.** On real machines the long target's last save took 7 s of 40, at the store's rate. Its state was 2.8 GB, or 18 bytes for each plastic synapse, whose weight has 8.
The rest was the rings from which its rule reads two of the target's traces a delay ago: up to 200 steps of each, for every neuron.

| option | |
|---|---|
| Differences of the bits, of the first to the third order | By count they leave 43, 35 and 27 of 64 bits for a time constant of 34 ms |
| The prediction `b * (b / a)`, in the store's encoding of any list of doubles | Built, and taken out. A reader bounds its memory by twice a part's length, and this widens eightfold. Equal first weights would have been packed too |
| **The same, by the engine** | The copy of the state, a handover's messages and the store all shrink, and the store's format does not change |

A list that packing would not shorten stays as it is, as that of a noisy `V_m` does. A spike costs three values of nine bytes.

**By itself** it takes the state of four such regions from 84.6 MB to 40.9, or 8.6 bytes for each plastic synapse. A run that resumed from it on other threads had the spikes and weights of the build before.
`plan` still counts the rings in full, since it cannot know how smooth a variable is.
