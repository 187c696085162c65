# Setting one weight of a list took time in proportion to the whole list

**How it showed.** One `set_weights` of one synapse, with one step, took 150 ms in a list of 4 million, where 3e61681d took 49. The docs promise time in proportion to what changes.

**Found by.** An independent test of the clients.

**Cause.** Each edit copied all weights of the block, since the saved ones have to stay until the next step. It then checked them all, and made all their lines anew. A factor copied them once more, to find their range.

**Fix.** An assignment notes the positions that it writes. Only those are checked, get a new line, and are copied to the saved weights at the next step. Once more than one in 16 has been written, all are gone through.
The range after a factor is found from a copy of only the chosen targets' weights.

| ms for an edit and a step, in a list of 4 million | 3e61681d | before | now |
|---|--:|--:|--:|
| set one synapse | 49 | 153 | 0.7 |
| set one source's | 51 | 132 | 2.3 |
| scale one target's down | 66 | 156 | 0.7 |
| scale one target's up | 68 | 170 | 4.7 |

**Test.** `editing_one_weight_copies_no_list` in `crates/engine/tests/engine/living.rs` counts page faults. The test before it holds what is read, delivered and saved to a plain array, on both sides of the threshold.

**Cost.** A list that is set takes 4 more bytes for each synapse, to find a weight's line. After a small edit it keeps both copies of its weights. The plan counts all of that.

**What is left.** A factor that may widen the list's range still reads all its weights once, at 1 ns each. The range decides the quantum of the sums, so it has to be exact.
Scaling all 4 million takes 120 to 160 ms, against 130 to 170 before and 75 to 115 at 3e61681d. It has to copy the weights, which [have since become part of the state](../weights-of-lists-are-state.md).

**Not built.** Weights that are shared target by target, and copied when one is written. That is less code, but takes 32 bytes for each target of each list, and one source's edit would copy all its targets.
