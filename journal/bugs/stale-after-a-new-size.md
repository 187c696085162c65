# Recordings and parts did not follow a new size

**How it showed.** After a population had grown from 3 to 6, only 3 of "all" its neurons were recorded. After an earlier population had grown,
`part.neurons` named that one's neurons.

**Found by.** Earlier work, which only wrote it down. The audit of e943d4d listed it as a bug.

**Cause.** "All" was spelt as the present size, and a part kept the numbers that it was made with.

**Fix.** "All" is spelt as a slice without an end. A part keeps its indices, and works out its numbers from where its population lies now. If the
population has shrunk below them, that is an error.

**Test.** `test_recording_all_neurons_holds_for_a_new_size` and `test_a_part_follows_its_model_when_a_size_is_changed` in
`tests/package/test_parts.py`. `test_true_records_the_voltage_of_all_neurons` pinned the old spelling. It now pins the new one, and also checks who is
recorded.

**Cost.** None.
