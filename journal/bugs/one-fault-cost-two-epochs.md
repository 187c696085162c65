# One fault of two machines cost two epochs

**How it showed.** `one_machine_goes_on_if_two_others_cannot_use_the_store` passed at 7a0b10e0, and failed after changes to the store that only shifted the simulation's timing.
Two machines lost the store in the same instant. The leader left one out at 69.0 s and the other at 70.0 s, and all built their networks twice.

**Cause.** Each complaint had its own clock, which began with the first trial that passed after it was read. Two heartbeats that straddle a trial are a trial apart for good.
The test had passed by luck of that phase.

**Fix.** A verdict waits for the complaints that began within an eighth of the patience after it. Settling the later ones early was the other option, but would
have shortened the patience that protects a machine on a slow store. The test is unchanged.

**Cost.** At most an eighth more patience, and only if a second machine complains.
