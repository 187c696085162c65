//! What a step of neurons that follow equations takes from outside, as a column of numbers for each slot and strip.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f64x8, u8x64};
use ranvier_equations::{LANES, Routine, Slot, Stream, Ticks};
use ranvier_random::{Key, Purpose};
use ranvier_simd::{Aligned, dispatch, set_bits};

use super::EquationNeurons;
use crate::neurons::equation_scratch::InputColumns;
use crate::neurons::iaf_kernel::{WIDTH, take};
use crate::neurons::keys::PopulationKeys;
use crate::neurons::model::StripInput;
use crate::neurons::state::{STRIP, StripColumn};

/// With more events than one for so many neurons, it is quicker to go through all sums than to pick those out.
const NEURONS_FOR_AN_EVENT: usize = 24;

/// Where the numbers of one [`Slot`] come from.
#[derive(Clone, Copy)]
pub enum Input {
    /// It is no input, but a part of the state or something that the step works out.
    None,
    Derived(usize),
    Weight(usize),
    Constant(f64),
    Current,
    Time,
    Uniform(Key, Ticks),
    SharedUniform(Key, Ticks),
}

impl Input {
    /// One for each slot of a `routine`. A receptor that takes its spikes one by one has one of the `spike_weights`.
    pub fn all_of(routine: &Routine, spike_weights: &[Option<f64>], keys: PopulationKeys) -> Vec<Self> {
        let key = |stream: Stream| keys.noise.child(Purpose::EquationNoise, stream.number);
        let input = |&slot: &Slot| match slot {
            Slot::Derived(nth) => Self::Derived(nth),
            Slot::Weight(receptor) => Self::Weight(receptor),
            Slot::SpikeWeight(receptor) => Self::Constant(spike_weights[receptor].unwrap_or(1.0)),
            Slot::Current => Self::Current,
            Slot::Time | Slot::StepStart => Self::Time,
            Slot::Uniform(stream) => Self::Uniform(key(stream), stream.ticks),
            Slot::SharedUniform(stream) => Self::SharedUniform(key(stream), stream.ticks),
            _ => Self::None,
        };
        routine.slots.iter().map(input).collect()
    }

    /// Its number in the step of this `input`, if that is the same for all `neurons`. It then has no column.
    #[inline(always)]
    pub fn shared_value(self, neurons: &EquationNeurons, input: &StripInput) -> Option<f64> {
        match self {
            Self::Constant(value) => Some(value),
            Self::Current if input.own_currents_pa.is_none() => Some(input.current_pa),
            Self::Time => Some(f64::from(input.step - 1) * neurons.dt_ms),
            Self::SharedUniform(key, ticks) => Some(uniform(key.words([0, ticks.count(input.step)])[0])),
            _ => None,
        }
    }
}

/// Some neurons, and where they get the numbers for each slot of a routine.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    pub neurons: &'a EquationNeurons,
    pub of_slots: &'a [Input],
}

impl InputColumns {
    /// Moves the sums of a `strip` to the columns of its drive, which then have all its weights. The strips of a step have to
    /// come in order.
    pub fn add_sums(&mut self, neurons: &EquationNeurons, strip: &Range<usize>, input: &mut StripInput) {
        let StripInput { sums, quantum, drive, .. } = input;
        let (receptors, quantum) = (neurons.programs.compiled.receptors.len(), *quantum);
        let vectors = strip.start / WIDTH..strip.end.div_ceil(WIDTH);
        self.vectors_with_sums.resize_with(receptors.max(self.vectors_with_sums.len()), Vec::new);
        for (receptor, flags) in self.vectors_with_sums[..receptors].iter_mut().enumerate() {
            let (sums, sparse_targets) = sums.with_sparse_targets(receptor);
            let sums = &mut sums.as_chunks_mut().0[vectors.clone()];
            let Some(targets) = sparse_targets.filter(|it| it.len() * NEURONS_FOR_AN_EVENT <= neurons.len)
            else {
                let (weights, has_drive) = drive.claim(receptor);
                dispatch!(neurons.level, simd => for (sums, weights) in sums.iter_mut().zip(weights.as_chunks_mut().0) {
                    let driven = if has_drive { f64x8::load_array(simd, *weights) } else { f64x8::splat(simd, 0.0) };
                    *weights = take(simd, sums).mul_add_precise(quantum, driven).to_array();
                });
                continue;
            };
            if targets.len() == 0 {
                continue;
            }
            if strip.start == 0 {
                flags.clear();
                flags.resize(neurons.len.div_ceil(64 * WIDTH), [0; _]);
                let flags = flags.as_flattened_mut();
                targets.for_each(|target| flags[target / WIDTH] = 1);
            }
            dispatch!(neurons.level, simd => {
                for (nth, &flags) in flags[vectors.start / 64..vectors.end.div_ceil(64)].iter().enumerate() {
                    let bits = u8x64::load_array(simd, flags).simd_eq(1).to_bitmask();
                    if bits != 0 {
                        let weights = drive.of_mut(receptor).as_chunks_mut().0;
                        for at in set_bits(bits).map(|bit| 64 * nth + bit) {
                            let driven = f64x8::load_array(simd, weights[at]);
                            weights[at] = take(simd, &mut sums[at]).mul_add_precise(quantum, driven).to_array();
                        }
                    }
                }
            });
        }
    }

    /// Works out the columns of a `strip`. Random numbers are drawn only for the registers for which it `is_needed`.
    #[inline]
    pub fn fill(
        &mut self,
        Sources { neurons, of_slots }: Sources,
        strip: &Range<usize>,
        input: &StripInput,
        is_needed: impl Fn(usize) -> bool,
    ) {
        let (len, Self { columns, words, .. }) = (strip.len().next_multiple_of(LANES), self);
        for (register, &source) in of_slots.iter().enumerate() {
            match (source, input.own_currents_pa) {
                (Input::Current, Some(own_pa)) => {
                    let (values, common_pa) = (column_mut(columns, register), input.current_pa);
                    dispatch!(neurons.level, _simd => for (value, own_pa) in values[..len].iter_mut().zip(&own_pa[..len]) {
                        *value = common_pa + own_pa;
                    });
                }
                (Input::Uniform(key, ticks), _) if is_needed(register) => {
                    let (values, first) = (column_mut(columns, register), neurons.first + strip.start as u32);
                    let tick = ticks.count(input.step);
                    dispatch!(neurons.level, simd => {
                        for (value, &word) in values.iter_mut().zip(words.draw(simd, key, first, len, tick)) {
                            *value = uniform(word);
                        }
                    });
                }
                _ => {}
            }
        }
    }

    /// The numbers of a `strip` for the slot in a `register`, with room for whole batches. They must have been filled.
    #[inline(always)]
    pub fn column<'a>(
        &'a self,
        Sources { neurons, of_slots }: Sources<'a>,
        register: usize,
        strip: &Range<usize>,
        input: &'a StripInput,
    ) -> &'a [f64] {
        match of_slots[register] {
            Input::Derived(nth) => &neurons.derived.column(nth)[strip.start..],
            Input::Weight(receptor) => &input.drive.of(receptor)[..],
            _ => &self.columns[register].as_ref().expect("an input has been filled")[..],
        }
    }

    /// Copies those at some `places` of the strip to `lanes`. This also has the random numbers that were not drawn.
    #[inline]
    pub fn gather(
        &self,
        sources @ Sources { neurons, of_slots }: Sources,
        register: usize,
        (strip, input): (&Range<usize>, &StripInput),
        places: &[u32],
        lanes: &mut [f64],
    ) {
        let lanes = lanes.iter_mut().zip(places);
        match of_slots[register] {
            Input::None => {}
            source if let Some(value) = source.shared_value(neurons, input) => {
                lanes.for_each(|(lane, _)| *lane = value);
            }
            Input::Uniform(key, ticks) => {
                let (first, tick) = (neurons.first + strip.start as u32, ticks.count(input.step));
                lanes.for_each(|(lane, place)| *lane = uniform(key.mixed([tick, first + place])[0]));
            }
            _ => {
                let column = self.column(sources, register, strip, input);
                lanes.for_each(|(lane, &place)| *lane = column[place as usize]);
            }
        }
    }
}

fn column_mut(columns: &mut Vec<Option<Box<StripColumn<f64>>>>, register: usize) -> &mut StripColumn<f64> {
    columns.resize_with(columns.len().max(register + 1), || None);
    columns[register].get_or_insert_with(|| Box::new(Aligned([0.0; STRIP])))
}

/// A number strictly between 0 and 1.
#[inline(always)]
pub fn uniform(word: u32) -> f64 {
    (f64::from(word) + 0.5) / (1u64 << 32) as f64
}
