# A removed run still chose the model of the next launch

**Found by** an independent test of the operator's tools.

**The fault.** `ranvier run base --out b --overwrite` takes the latest model of `base`, unless `b` has a run that was made of an earlier one. After `remove b` it still took the earlier model, with a warning that suits a run which exists. In a sweep one pruned run did that to all rows.

**The cause.** `existing_runs` listed all retired runs, where `retired_run_beyond` lists only those that were replaced. So a run that no launch could bring back still decided what the launch meant. Forks and sweeps ask the same function.

**The fix.** It lists `replaced()`. That costs nothing.

**The test.** `a_removed_run_does_not_choose_the_model_of_the_next`.
