# A bit that flipped between two ranks was committed

**How it showed.** Of 200 single bits that were flipped in messages between ranks, 63 gave a wrong result with exit code 0, and 7 hung the run. A damaged gap is another
neuron's spike, and the reader of a damaged length waits for bytes that never come.

**Found by.** The audit of e943d4d.

**Cause.** Frames had no checksum. TCP's has 16 bits, and does not cover a router's or a network card's memory.

**Fix.** Both transports check all that they carry, so moving neurons are covered too. Damage loses the link, and the run begins a new epoch from its last commit.

- Over TCP a message's header has a CRC-32 of its own, and one of the body. So a wrong length is found at once. The header's also covers the message's number in the stream.
- Under MPI each piece has its epoch, its number and a CRC-32. The job goes on. MPI's links outlive epochs, so a damaged piece may belong to one that its receiver has yet to begin.
  The numbers show that gap, and an echo to each epoch's first frame makes sure that there is a next piece to show it.

The rings in shared memory have no checksum. They are the machine's own memory, like the neurons. Hints were signed already, and parts had checksums.

**Test.** `a_bit_that_flips_in_a_socket_costs_only_time` and `a_bit_that_flips_in_the_fabric_costs_only_time` with real processes. In `exchange`,
`a_flipped_bit_is_found_without_waiting_for_more_bytes` and `a_message_with_a_flipped_bit_or_without_its_end_is_no_piece` flip every bit in turn.
The tests that spelt out a header's bytes, or the size of a piece, follow the new format.
The experiment was repeated with 279 random bits: 80 between the ranks of a machine, 60 between machines, 30 in moving neurons over TCP, and 50 and 59 under MPI on one node and on two.
Each run ended with the right digest.

**Cost.** The wire format changed, so all ranks of a run need this release. A TCP message has 8 bytes more, an MPI message 9 to 17, and an MPI link two more messages in each epoch.
Between machines, a damaged frame counts as a broken link, so one of its ends may sit out for some seconds. No cost in speed showed in [noisy measurements](README.md#what-the-fixes-cost-together)
of two models with all their frames on sockets.
