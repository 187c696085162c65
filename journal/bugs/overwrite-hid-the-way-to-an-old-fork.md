# With `--overwrite`, the refusal of a bare fork did not name the old fork's time

**How it showed.** After its warm-up was lengthened, `--from train --overwrite` advised only `train@60`, which retires the fork that began at 20 ms.

**Found by.** A check of changed tests. One had been loosened to accept this.

**Cause.** With `overwrite`, `fork_origin` dropped every refusal that came from an existing fork, and not only those which say that it is another run.

**Fix.** It keeps the refusal of the latest fork of that parent.

**Test.** `repeating::a_script_that_probes_each_stage_can_be_given_again_from_any_line` asks for `name train@20` again.

**Cost.** None.
