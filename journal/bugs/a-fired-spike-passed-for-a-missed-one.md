# A loop was refused for a spike that it had fired

**Seen.** `fire` for a later time, an `advance` short of it, a `run` past it, and the next `advance` said "that step is done".

**Cause.** `run` makes the edited model a whole one, where the spike is an ordinary one and stays. The store had it as an input, and forgets those once they are past.
So the next stage seemed to add a spike to the past.

**Fix.** A spike is not missed if the run's inputs have fired it. They are read only when a spike seems missed. Keeping the script's editor across the `run`
was the other way, but it would have had to guess whether the launch logged a change.
