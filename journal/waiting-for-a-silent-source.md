# Waiting for a silent source

A built-in rule learns from its target's spikes only when its source next fires, as in NEST. With an array as a parameter it follows lazy equations, and those caught up every 2 s so that the targets could forget.
What a synapse had gained by then rested on the old weight and rate. So a lesioned `stdp_pl_synapse_hom` came back to 0.35, and a script for NEST gave 14.5 for 25.8.

| way | verdict |
|---|---|
| Refuse a change after a long silence | It would refuse valid lesions |
| Never catch up, and forget only what all synapses have seen | One silent source makes its targets keep every spike of the run |
| Keep only the spikes that a synapse awaits, as the built-in kernels do | Chosen |

Equations do not say for how long a trace matters, so a model names its time constants as `pairing_times`. A target keeps its events within 40 times the longest of the present, or after any source's last spike.
It also keeps the event before each such stretch, from which its own variables go on.

Each event rounds what a synapse has gained, even at a trace of 0. So which events are dropped shows in the last bits, and may depend only on the model and on the target's own synapses. A test compares one rank with three that resume every 5 s.

The nearest-neighbour rules have no `pairing_times`, since that would change the bits of their earlier runs. `ranvier.nest` refuses such a change for them.
