# A finished loop of numerics 8 missed its stored readings

**How it showed.** Run again, a loop that scaled weights and then read them was refused. With a rule of equations it was "given other inputs", and after 150 factors on a list its weights "would be distorted".

**Found by.** An independent test of upgrades.

**Cause.** An answer is saved under a digest of the edits before it, and numerics 9 spells one factor as another edit. The reading was then computed again. That gave other last bits for the rule, and for the list the engine refused the coarse sums with which the old run had really been computed.

**Fix.** If the script's own spelling finds no answer, each beginning of the stored edits is tried, and counts if it leads to the script's model. A replay of a run of numerics 8 or earlier is no longer refused for its sums, since the log confirms it or not.

**The second cause.** That release dropped a step's answers whenever an edit changed the scale of the sums, so a reading *before* such an edit has to be computed again. The replay took every factor to meet the heaviest weight, whereas the old
release followed each group of sources for each target. In round 91 of 150 the two scales were coarse enough to differ by a spike, and the log refused the replay.

| option | why not |
|---|---|
| apply the stored edits to the list, without a replay | it serves only lists. A voltage that is read before the factor is dropped too |
| try scales until the log agrees | a guess, with a replay for each population and scale |
| **keep the old bound, for old runs only** | chosen: `old_weight_bound.rs`, 120 lines. It also serves repairs, replays and reads at earlier times |

**Tests.** `tests/package/test_old_readings.py`.
