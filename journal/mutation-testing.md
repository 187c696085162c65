# Mutation testing: can the tests fail?

## The handshake and the comparison of models

**The problem.** The tests still passed with a constant nonce, with a secret of zeros, with a fork that may change `E_L`, and
with no limit on running ahead. Each part had tests, but of its arithmetic: the handshake's were handed their nonces, and the
transport's their secret. Nothing looked at where those come from.

**Faults planted by hand.** cargo-mutants replaces a function's body or an operator. It never swaps `circuit` for `experiment`,
nor drops a call to the random generator in the middle of a function, so these needed tests of their own. Each fault was
planted once, and the tests named here failed.

| fault | caught by |
|---|---|
| a constant nonce | `an_overheard_hello_does_not_let_a_stranger_in`, `an_overheard_welcome_does_not_draw_frames_out` |
| a launch makes a secret of zeros | `each_run_has_a_random_secret_of_its_own` |
| ranks use a constant, not the store's secret | `a_rank_talks_to_whoever_has_the_secret_in_the_store` |
| `E_L` counts as stimulus | `a_continuation_keeps_every_parameter_of_a_neuron_but_its_current` |
| no limit on running ahead | `ranks_that_do_not_depend_on_a_stopped_one_run_16_windows_ahead_and_no_further` |

Showing that a wrong secret is refused by a real run would mean waiting for nothing to happen. So the test takes the place of
a stopped rank, with the secret from the store, and waits for a frame.

**What cargo-mutants 27.1 found,** with those tests in place:

| | mutants that compile | survived | after new tests |
|---|--:|--:|--:|
| `crates/model/src/compare.rs` | 33 | 2 | 2 |
| `crates/exchange/src/tcp` | 167 | 41 | 18 |

None survived in `handshake.rs`. The gaps were around it:

- A probe that was answered could be opened as a link, with no proof from the other end.
- A read that exactly filled the buffer could break the link, and an error on a stream could pass for a full one.
- A peer without a route could be given up at once, or never.
- A full lobby could drop any caller, and each new caller could take the seat of the last.
- Nothing held probes to their limit of 64.

The two survivors in the comparison change a digest's text but not which models are equal. Of the transport's 18, 17 change
only when it spins, sleeps, calls again or gives a buffer back. The last leaves out `shows_life`, so that a peer is probed
too often and a short loss of its route may end an epoch. None of them can change a spike.

```sh
cargo mutants -p ranvier-model -f crates/model/src/compare.rs
cargo mutants -p ranvier-exchange -f 'crates/exchange/src/tcp/**' -j 6 --timeout 70 -- --lib --test tcp
```

A broken transport mostly hangs, so about half of its mutants end as timeouts, which count as caught. That makes the second
command take over 20 minutes.
