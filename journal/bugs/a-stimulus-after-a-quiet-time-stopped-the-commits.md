# A stimulus after a quiet time stopped the commits

**How it showed.** In one process, a strong stimulus after 20 s of silence gave no commit for 100 s. The healthy rank was then killed as hung, each time anew.

**Found by.** The audit of e943d4d.

**Cause.** The stride doubled for as long as steps were cheap, up to 100,000 of them. The engine took them all in one call, also when they had become ten thousand times as dear.

**Fix.** A rank comes back for each report of [its pace](a-rank-ran-so-far-ahead-that-no-window-ended.md), even if it is alone. That is after 64 steps at most.

**Test.** `a_rank_comes_back_from_its_engine_every_64_steps_however_cheap_those_before_were`.

**Cost.** The engine's threads meet at least every 64 steps, where it was 128.
