# `verify` missed a list that a script gave after its last step

**Found by** an independent test that deleted or damaged each file of a store.

**The fault.** A script can give a projection another list after its last step. The store keeps a copy, which an extension needs. If that copy was lost, `verify` ended with 0.

**The cause.** `verify` and `--repair` took their lists from the models in the log, and last inputs lie beside the log.

**The fix.** Both also take those of `last_network`. That costs one more read.

**The test.** `test_verify_checks_a_list_that_a_script_has_given_after_its_last_step`.
