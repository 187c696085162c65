# A steady fault was borne for up to a minute

**Found by** a second reader of the tests, who objected when three deadlines of an earlier balancer were loosened.

**How it showed.** Two stalling machines of 32 were relieved within 60 s and not 25, and one of four at half speed within 60 s and not 30. A machine that shared its cores took two moves and not one.

**Cause.** The only grounds for a move were that the waiting had cost as much as the move. A fault that costs a fifth of the time needs five times the move's length for that, however plain it is.
And the balancer no longer knew of the kernel's queue for a core, so it first tried a smaller share, which does not shorten a stall.

**Fix.** A fault that has lasted 20 s is grounds enough, if the rest of the run repays the move. The time in the queue reaches the balancer again, and a machine that queues is not offered a smaller share first.

**Cost.** A dear move can follow a spell of just over 20 s. A fault that wanders among 16 simulated machines every 20 to 40 s costs 3% more than never moving, where it cost 2%.

**Tests.** In `crates/plan`, with their first deadlines: `lasting::machines_that_keep_stalling_give_up_their_neurons_and_inherit_none`, `it_does_move_away_from_a_slow_machine_if_the_rest_of_the_run_repays_that`,
and `balancing::does_without_one_of_four_machines_if_another_program_has_half_of_each_of_its_cores`.
