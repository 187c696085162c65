# Neurons moved after a recovery in spite of `--no-replan`

**How it showed.** `synapses_that_act_on_a_clock_outlive_a_join_and_losses` failed once in CI, whose message was not kept. With six copies on ten cores of a busy host it failed in 3 of 13 runs, each time
with "all went back after the heirs of the lost neurons have caught up". Nobody had gone back, and no result was wrong. The test had taken a handover for the epoch that answers a loss.

**Cause.** [A recovery has two plans](../what-a-loss-costs.md), and the leader asked for the second whatever the options said. Whether that move pays depends on the machines' measured speed,
and when it comes depends on the clock. So any run with `--no-replan` could change its plan some time after a loss, although no machine had come or gone.

**Fix.** With `--no-replan` the leader asks for no second plan. The heirs are then chosen for the replay and the rest of the run together, since no later move will undo a choice that is only good for the replay.

**Not chosen.** The test could have looked for the right epoch. But the option would still have moved neurons, and the other tests that count epochs rely on it too.

**Test.** `heirs_keep_their_neurons_in_a_run_that_may_not_replan` plays 400 simulated schedules, of which at least ten had such a move before. The test of the move itself had inherited `replan: false`
and so rested on the bug. It now plays the same schedules with the default. `heirs_that_have_to_keep_their_neurons_are_chosen_for_the_rest_of_the_run` checks the choice of heirs.

**Cost.** None without the option. With it, the replay may have fewer heirs.

**Checked again.** The test that had failed passed 20 times in a row, with its 16 models each time, on 32 cores with a load of 60 to 120. At the earlier rate of 3 in 13, that has a chance of under 1%.
CI's own message is lost, so it remains an inference that CI met this cause and no other.
