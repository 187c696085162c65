# Soaking the random tests

**Decision.** The Rust tests draw their cases and faults from one fixed seed, and `make soak` tries fresh ones. Shrinking stops after 30 s.
At first we kept fresh cases in each run, as below. The failure that was left [has been fixed](bugs/plastic-input-was-rounded-twice.md).

**The problem.** Random tests had failed several CI runs, each in another way. The aim was that fewer than 1 run in 100 fails by chance. **That is not shown.**

| tests | randomness | repeated |
|---|---|---|
| 64 `proptest!` tests | fresh | at least 84 times each, with CI's number of cases. One round takes 13 processor minutes |
| 2 more in `crates/cli/tests/processes/recovery.rs` | fresh | not in this soak |
| the moments of faults in `faults.rs`, `hangs.rs`, `moving.rs` and `recovery.rs` there | fresh | not in this soak |
| the schedules of `epoch`, the balancer's noise, and the laws of rules and distributions | fixed seeds | no |
| Python | a search found no test that rests on an unseeded generator. PyNN's own scenarios were not searched | no |

Each repetition had its own `PROPTEST_RNG_SEED`, which gives a failure again, and `PROPTEST_MAX_SHRINK_ITERS=0`. The soak began after [the known failure](bugs/a-kept-state-met-another-kind-of-rule.md) was fixed.

## The one failure

In about 10,900 cases of edits in place, one ended with currents that differed in their last bits (`PROPTEST_RNG_SEED=32289767778746469`). Two changes between the same two steps had each made a population's sums coarser.
A kept engine rounded the plastic input that was on its way twice, and the reference once. Ranks do as the reference does, since each launch loads the last commit.

`Replay::read_with` does pass its state through another network and back. If that one has coarser sums, the replay's later answers may differ in their last bits. That was seen by reading, and was neither reproduced nor fixed.

## The reference's tolerance

The two propagators differ in their last bits, so the error grows with the voltage and with the steps in a membrane's time constant, of which there are up to 400.
A bound of 2·10⁻¹³ of the present voltage allowed only 2.3 ε a step there, and nothing for a voltage that had come back. The bound now grows by 16 ε of the voltage in each step, and leaks away with it.
In 11,434 networks the worst error was 27% of the old bound. That sample had 12% of a bound with 8 ε.

## Memory

`schedules_with_over_200_machines_keep_the_promises_and_finish` takes 2.8 GB on two threads, and used a thread for each core. That accounts for the 16 GB that were once seen. It now has three.
No property test passed 1.4 GB.
