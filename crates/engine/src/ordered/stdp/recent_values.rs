//! The values that one variable of a block's neurons had in the last steps, for synapses that see their targets a delay late.
//!
//! A copy of the variable in each step would fill far more memory than any cache holds. But most variables that rules read are
//! traces, which [only decay](StepDecay) between their neuron's spikes. Such a variable is copied only once in a few steps, and
//! a later value is computed from the copy when a synapse asks for it:
//!
//! ```text
//! step     96  97  98  …  111 112 113
//! copy      A   A   A  …    A   B   B
//! age       0   1   2  …   15   0   1
//! ```
//!
//! A neuron that fires meanwhile gets a [`Jump`]. The bits are those that the neuron had: see `journal/replaying-traces.md`.

use std::ops::Range;

use fearless_simd::f64x8;
use fearless_simd::prelude::*;
use ranvier_equations::StepDecay;
use ranvier_model::Step;
use ranvier_simd::{LANES, hints, unrolled};

use super::pairing::place_and_slot;
use super::rows::Column;
use crate::delivery::STEPS_A_COPY;

/// The high half of a number in a copy whose low half is the index of a [`Jump`]. That is a NaN, so all that is computed from it is one too.
const HAS_JUMPED: u64 = 0x7ffc_a11e;
/// So many neurons' last steps are saved side by side.
const NEURONS_TOGETHER: usize = 32;

/// A ring buffer with a slot for each step. The step `s` has the slot `s % steps`.
pub struct RecentValues {
    neurons: usize,
    slots: Vec<StepSlot>,
    /// The numbers of all copies, one copy after the other.
    values: Vec<f64>,
    copies: Vec<CopyUse>,
    /// The copies that no slot uses. The last to be freed is the first to be used again, while it may still be in a cache.
    free: Vec<u32>,
    /// What leads from a copy to the values of later steps.
    decay: Option<StepDecay>,
    /// The last step that was added, unless a state has been loaded since.
    last_step: Option<Step>,
}

/// A step's values are those of a `copy`, after `age` steps of decay.
#[derive(Clone, Copy, Default)]
struct StepSlot {
    copy: u32,
    age: u32,
}

#[derive(Default)]
struct CopyUse {
    /// How many slots use it.
    slots: usize,
    jumps: Vec<Jump>,
}

/// The `value` with which a spike has left a neuron, at an `age` of a copy. It keeps what the copy held for that neuron `before`.
#[derive(Clone, Copy)]
struct Jump {
    age: u32,
    value: f64,
    before: f64,
}

/// A thread's working space for [`RecentValues::look_up`].
pub type Ages = Column<u32>;

impl RecentValues {
    /// For so many `steps` of so many `neurons`. All values are 0 at first.
    pub fn new(neurons: usize, steps: Step) -> Self {
        // Room that stays unused takes no memory.
        let mut values = hints::with_huge_pages(neurons * steps as usize);
        values.resize(neurons, 0.0);
        Self {
            neurons,
            slots: vec![StepSlot::default(); steps as usize],
            values,
            copies: vec![CopyUse { slots: steps as usize, jumps: Vec::new() }],
            free: Vec::new(),
            decay: None,
            last_step: None,
        }
    }

    pub fn steps(&self) -> Step {
        self.slots.len() as Step
    }

    /// Adds a `step` with a copy of its own, which the caller has to fill.
    pub fn add_copy(&mut self, step: Step) -> &mut [f64] {
        self.last_step = Some(step);
        let numbers = self.give_copy(self.slot_of(step));
        &mut self.values[numbers]
    }

    /// Adds a `step` with a copy of the step before, which must have one of its own.
    pub fn add_repeat(&mut self, step: Step) {
        let before = self.numbers_of(self.slots[self.slot_of(step.saturating_sub(1))].copy);
        let own = self.give_copy(self.slot_of(step));
        self.values.copy_within(before, own.start);
    }

    /// Adds a `step` in which all neurons have only taken this `decay`, but for those that the caller then lets [`jump`](Self::jump).
    /// It refuses if the step is due for a copy.
    pub fn try_add_decay(&mut self, step: Step, decay: StepDecay) -> bool {
        if self.decay != Some(decay) {
            self.give_own_copies(|slot, _| slot.age > 0);
            self.decay = Some(decay);
        }
        let Some(last) = self.last_step.filter(|&last| last + 1 == step && self.steps() > 1) else {
            return false;
        };
        let (before, slot) = (self.slots[self.slot_of(last)], self.slot_of(step));
        if step.is_multiple_of(STEPS_A_COPY) {
            return false;
        }
        self.copies[before.copy as usize].slots += 1;
        self.release(slot);
        (self.slots[slot], self.last_step) = (StepSlot { age: before.age + 1, ..before }, Some(step));
        true
    }

    /// Gives the neuron at a `place` another `value` in the `step` that has just been added.
    pub fn jump(&mut self, step: Step, place: usize, value: f64) {
        let StepSlot { copy, age } = self.slots[self.slot_of(step)];
        let jumps = &mut self.copies[copy as usize].jumps;
        let mark = f64::from_bits(HAS_JUMPED << 32 | jumps.len() as u64);
        let before = std::mem::replace(&mut self.values[copy as usize * self.neurons + place], mark);
        jumps.push(Jump { age, value, before });
    }

    /// The values after a `step` that has a copy of its own, and shares it with no later one.
    pub fn column(&self, step: Step) -> &[f64] {
        &self.values[self.numbers_of(self.slots[self.slot_of(step)].copy)]
    }

    /// The same, to change them.
    pub fn column_mut(&mut self, step: Step) -> &mut [f64] {
        let numbers = self.numbers_of(self.slots[self.slot_of(step)].copy);
        &mut self.values[numbers]
    }

    /// The value of the neuron at a `place` after a `step`.
    pub fn value(&self, step: Step, place: usize) -> f64 {
        self.value_in(self.slots[self.slot_of(step)], place)
    }

    /// Gives the `values` of all neurons after a `step`.
    pub fn read(&self, step: Step, values: &mut [f64]) {
        match self.decay {
            None => values.copy_from_slice(self.column(step)),
            Some(_) => {
                let slot = self.slots[self.slot_of(step)];
                values.iter_mut().enumerate().for_each(|(place, value)| *value = self.value_in(slot, place));
            }
        }
    }

    /// Fills `values` with those of the targets of some synapses' `words`, each `delay_steps` before one of some `steps`, but no
    /// earlier than time 0. The last step that has been added is `now`.
    #[inline(always)]
    pub fn look_up<S: Simd>(
        &self,
        simd: S,
        [now, delay_steps]: [Step; 2],
        (steps, words): (&[Step], &[u32]),
        (values, ages): (&mut Column<f64>, &mut Ages),
    ) {
        // A division for each synapse would cost more than all else.
        let (len, lap) = (steps.len(), now - now % self.steps());
        let slot_of = |step: Step| {
            let since_lap = step.saturating_sub(delay_steps).wrapping_sub(lap);
            since_lap.min(since_lap.wrapping_add(self.steps()))
        };
        ages.iter_mut().zip(steps).for_each(|(slot, &step)| *slot = slot_of(step));
        self.read_copies(words, &mut ages[..len], &mut values[..len]);
        let Some(decay) = self.decay else { return };
        ages[len..][..LANES].fill(0);
        values[len..][..LANES].fill(0.0);
        let groups = values.as_chunks_mut::<LANES>().0.iter_mut().zip(ages.as_chunks::<LANES>().0);
        for (nth, (values, ages)) in groups.take(len.div_ceil(LANES)).enumerate() {
            let has_nan = match decay.is_fused {
                true => let_decay::<S, true>(simd, decay, values, ages),
                false => let_decay::<S, false>(simd, decay, values, ages),
            };
            if has_nan {
                std::hint::cold_path();
                for (at, value) in (nth * LANES..len).zip(values).filter(|it| it.1.is_nan()) {
                    *value =
                        self.value_in(self.slots[slot_of(steps[at]) as usize], place_and_slot(words[at]).0);
                }
            }
        }
    }

    /// Fills `values` with what the copies of some `slots` hold for the targets of some `words`, and replaces each slot by its age.
    #[inline(never)]
    fn read_copies(&self, words: &[u32], slots: &mut [u32], values: &mut [f64]) {
        let (all_slots, all_values, neurons) = (&self.slots[..], &self.values[..], self.neurons);
        let index_of = |copy: u32, word: u32| copy as usize * neurons + place_and_slot(word).0;
        // Many of the reads miss the cache, and a core has far more requests under way at once than reads.
        for (&slot, &word) in slots.iter().zip(words) {
            hints::prefetch(all_values, index_of(all_slots[slot as usize].copy, word));
        }
        let mut read = 0;
        // The synapses of a projection with one delay come in long runs with the same slot.
        while let Some(&first) = slots.get(read)
            && slots.get(read + LANES) == Some(&first)
        {
            let run = read..read + run_length(&slots[read..]);
            let StepSlot { copy, age } = all_slots[first as usize];
            let copied = &all_values[self.numbers_of(copy)];
            for (value, &word) in values[run.clone()].iter_mut().zip(&words[run.clone()]) {
                *value = copied[place_and_slot(word).0];
            }
            slots[run.clone()].fill(age);
            read = run.end;
        }
        for ((value, slot), &word) in values[read..].iter_mut().zip(&mut slots[read..]).zip(&words[read..]) {
            let StepSlot { copy, age } = all_slots[*slot as usize];
            (*value, *slot) = (all_values[index_of(copy, word)], age);
        }
    }

    /// Shows `visit` a list for each of some `places`, with that neuron's value in each slot.
    pub fn visit_lists(&self, places: Range<usize>, mut visit: impl FnMut(&[f64])) {
        let steps = self.slots.len();
        let mut lists = vec![0.0; NEURONS_TOGETHER * steps];
        // A few neurons at a time, so that each cache line of a copy is fetched once.
        for first in places.clone().step_by(NEURONS_TOGETHER) {
            let (mut values, len) = ([0.0; NEURONS_TOGETHER], NEURONS_TOGETHER.min(places.end - first));
            for (nth, &slot) in self.slots.iter().enumerate() {
                let copied = &self.values[self.numbers_of(slot.copy)][first..][..len];
                let follows = nth > 0
                    && (self.slots[nth - 1].copy, self.slots[nth - 1].age + 1) == (slot.copy, slot.age);
                for (at, (value, &copied)) in values.iter_mut().zip(copied).enumerate() {
                    *value = match self.decay {
                        Some(decay) if follows && !copied.is_nan() => decay.after_step(*value),
                        _ if slot.age == 0 && !copied.is_nan() => copied,
                        _ => self.value_in(slot, first + at),
                    };
                    lists[at * steps + nth] = *value;
                }
            }
            lists.chunks(steps).take(len).for_each(&mut visit);
        }
    }

    /// What gives the neuron at a place such a list.
    pub fn loader(&mut self) -> impl FnMut(usize, &[f64]) {
        self.give_own_copies(|slot, used| slot.age > 0 || used.slots > 1 || !used.jumps.is_empty());
        self.last_step = None;
        |place, list| {
            for (slot, &value) in self.slots.iter().zip(list) {
                self.values[slot.copy as usize * self.neurons + place] = value;
            }
        }
    }

    fn slot_of(&self, step: Step) -> usize {
        (step % self.steps()) as usize
    }

    #[inline(always)]
    fn numbers_of(&self, copy: u32) -> Range<usize> {
        copy as usize * self.neurons..(copy as usize + 1) * self.neurons
    }

    fn value_in(&self, StepSlot { copy, age }: StepSlot, place: usize) -> f64 {
        let (mut value, mut since) = (self.values[copy as usize * self.neurons + place], 0);
        while value.to_bits() >> 32 == HAS_JUMPED
            && let Some(jump) = self.copies[copy as usize].jumps.get(value.to_bits() as u32 as usize)
        {
            if jump.age <= age {
                (value, since) = (jump.value, jump.age);
                break;
            }
            value = jump.before;
        }
        self.decay.map_or(value, |decay| (since..age).fold(value, |value, _| decay.after_step(value)))
    }

    /// Gives each slot that `needs` one a copy of its own, without jumps.
    fn give_own_copies(&mut self, needs: fn(StepSlot, &CopyUse) -> bool) {
        for nth in 0..self.slots.len() {
            let (slot, used) = (self.slots[nth], &self.copies[self.slots[nth].copy as usize]);
            if needs(slot, used) {
                let values = Vec::from_iter((0..self.neurons).map(|place| self.value_in(slot, place)));
                let numbers = self.give_copy(nth);
                self.values[numbers].copy_from_slice(&values);
            }
        }
    }

    /// Gives a `slot` a copy that no other uses, and says where its numbers are. If the slot had such a one, it keeps that.
    fn give_copy(&mut self, slot: usize) -> Range<usize> {
        self.release(slot);
        let copy = self.free.pop().unwrap_or_else(|| {
            self.copies.push(CopyUse::default());
            self.values.resize(self.copies.len() * self.neurons, 0.0);
            self.copies.len() as u32 - 1
        });
        self.copies[copy as usize].slots = 1;
        self.slots[slot] = StepSlot { copy, age: 0 };
        self.numbers_of(copy)
    }

    fn release(&mut self, slot: usize) {
        let copy = self.slots[slot].copy;
        let used = &mut self.copies[copy as usize];
        used.slots -= 1;
        if used.slots == 0 {
            used.jumps.clear();
            self.free.push(copy);
        }
    }
}

/// How many of some `slots` are equal to the first, before any differs.
#[inline(always)]
fn run_length(slots: &[u32]) -> usize {
    let is_same = |slots: &&[u32; LANES]| slots.iter().fold(0, |differs, &it| differs | it ^ slots[0]) == 0;
    let groups = slots.as_chunks().0.iter().take_while(|it| it[0] == slots[0] && is_same(it)).count();
    groups * LANES + slots[groups * LANES..].iter().take_while(|&&it| it == slots[0]).count()
}

/// Takes each of some `values` through as many steps of a `decay` as its age says. Says whether any is NaN.
#[inline(always)]
fn let_decay<S: Simd, const FUSED: bool>(
    simd: S,
    decay: StepDecay,
    values: &mut [f64; LANES],
    ages: &[u32; LANES],
) -> bool {
    let (least, most) = ages.iter().fold((u32::MAX, 0), |(least, most), &it| (least.min(it), most.max(it)));
    let mut own = unrolled!(for half in [0, 1] f64x8::from_slice(simd, &values[8 * half..][..8]));
    for _ in 0..least {
        own = unrolled!(for half in [0, 1] after_step::<S, FUSED>(decay, own[half]));
    }
    if least < most {
        let ages = unrolled!(for half in [0, 1] f64x8::from_fn(simd, |lane| f64::from(ages[8 * half + lane] as i32)));
        for age in least..most {
            own = unrolled!(for half in [0, 1] ages[half].simd_gt(f64::from(age)).select(after_step::<S, FUSED>(decay, own[half]), own[half]));
        }
    }
    unrolled!(for half in [0, 1] own[half].store_slice(&mut values[8 * half..][..8]));
    !(own[0].simd_eq(own[0]) & own[1].simd_eq(own[1])).all_true()
}

/// [`StepDecay::after_step`] for a vector of `values`.
#[inline(always)]
fn after_step<S: Simd, const FUSED: bool>(
    StepDecay { rate, span, .. }: StepDecay,
    values: f64x8<S>,
) -> f64x8<S> {
    if FUSED { (values * rate).mul_add_precise(span, values) } else { values * rate * span + values }
}
