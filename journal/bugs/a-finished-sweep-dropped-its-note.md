# A finished sweep dropped its note

**How it showed.** `sweep --note` left finished runs without the note, so `prune` would delete what it was to protect.

**Found by.** The audit of e943d4d.

**Cause.** Only a launch wrote the note, and a finished run is not launched.

**Fix.** The sweep writes it into each finished run that it recognises, and warns if it cannot.

**Test.** `a_finished_sweep_takes_a_note` in `sweeps.rs`.

**Cost.** One write for each such run.
