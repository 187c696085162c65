# Removing one current gave another one other amplitudes

**How it showed.** A population had a pulse and a bias with drawn amplitudes. After a change that removed the pulse, each neuron had another bias. The
same went for the rates and weights of drives, and for the state of Ornstein-Uhlenbeck noise.

**Found by.** The audit of e943d4d.

**Cause.** An entry's place in its list keys its random numbers, and the bias had moved up.

**Fix.** A change or a fork that moves such an entry is refused, and the message says how to end an entry in its place
(`crates/model/src/moved_input.rs`). An entry is recognised by being the same, or by having the same distributions. Entries that remember no draw may
still move. Keying by content was not chosen: a neuron would then lose its rank whenever a distribution's mean is changed, and two equal entries would
need their places after all.

**Test.** `an_input_that_has_drawn_numbers_keeps_its_place_in_its_list` in `crates/model/tests/model/continuing.rs`.

**Cost.** No bit changes. An entry that is moved and given other distributions in the same change counts as a new one.
