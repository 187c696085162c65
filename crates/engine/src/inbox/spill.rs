//! Sums for later steps, made of overfull buckets and of listed synapses. Only steps that have any take room.

use ranvier_model::Step;

pub struct Spill {
    /// A power of two of slots, each empty or `len` sums long.
    slots: Vec<Box<[i64]>>,
    len: usize,
}

impl Spill {
    pub fn new(reach: Step, len: usize) -> Self {
        Self { slots: vec![Box::default(); (reach as usize).next_power_of_two()], len }
    }

    #[inline(always)]
    pub fn sums(&mut self, step: Step) -> &mut [i64] {
        let (len, slot) = (self.len, self.slot(step));
        if slot.is_empty() {
            *slot = vec![0; len].into();
        }
        slot
    }

    /// Adds a step's sums to `total`, and frees them.
    #[inline(always)]
    pub fn move_into(&mut self, step: Step, total: &mut [i64]) {
        for (sum, amount) in total.iter_mut().zip(&std::mem::take(self.slot(step))) {
            *sum += amount;
        }
    }

    #[inline(always)]
    fn slot(&mut self, step: Step) -> &mut Box<[i64]> {
        let mask = self.slots.len() - 1;
        &mut self.slots[step as usize & mask]
    }
}
