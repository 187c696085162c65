# Many small processes on many machines

**Decision.** Where ranks take turns on the cores, none takes the core from another, and each lets the others take their steps before it prepares its next ones.
The machines of a group exchange as a mesh, however many ranks they have.
