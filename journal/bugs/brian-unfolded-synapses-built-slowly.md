# Unfolded synapses in a random order took minutes to build

**How it showed.** 500 sources onto 4 neurons, with STDP and a delayed `on_post`, took 15 s for 100 ms if `connect` listed the pairs in a random order, and 0.8 s if they were sorted. With 3,000 onto a neuron it was over a minute.

**Found by.** The second independent test of the Brian device.

**Cause.** Such synapses are neurons, and a receptor took their amounts by their numbers. To get the order of Brian's queue, the device began another receptor and projection wherever the numbers descended: up to half the in-degree.

**Fix.** Each synapse's place in the queue is a variable, which its spike carries as [`ordered_by`](brian-a-generators-order.md). One projection does for any order and any delays.

**Test.** `test_unfolded_synapses_in_a_random_order_need_no_more_projections_than_sorted_ones` in `tests/brian/test_values.py`.

**Cost.** One more variable for each synapse, only where the numbers are not in that order.
