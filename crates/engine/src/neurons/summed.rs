//! What neurons get from the sums over their synapses: a variable, or a current.

use std::ops::Range;

use ranvier_simd::Aligned;

use super::Neurons;
use super::state::STRIP;

/// What a sum is for.
#[derive(Clone, Copy)]
pub enum SummedInto {
    /// The variable with this number is the total of all such sums.
    Variable(usize),
    /// It adds to the injected current.
    Current,
}

/// One projection's sums for a block.
pub struct SummedInput<'a> {
    pub into: SummedInto,
    /// Those of the projection's targets.
    pub places: &'a [Range<usize>],
    /// One for each place of the block.
    pub sums: &'a [f64],
}

impl Neurons {
    /// Takes the sums for the coming step. `each` shows them to its argument, in the order of their projections.
    pub fn take_summed(&mut self, each: impl Fn(&mut dyn FnMut(SummedInput))) {
        self.summed_pa.clear();
        each(&mut |SummedInput { into, places, .. }| match into {
            SummedInto::Variable(nth) => {
                places.iter().for_each(|it| self.state.column_mut(nth)[it.clone()].fill(0.0))
            }
            SummedInto::Current => {
                self.summed_pa.resize(self.ids.len().div_ceil(STRIP), Aligned([0.0; STRIP]))
            }
        });
        let add = |totals: &mut [f64], sums: &[f64]| {
            totals.iter_mut().zip(sums).for_each(|(total, sum)| *total += sum)
        };
        each(&mut |SummedInput { into, places, sums }| match into {
            SummedInto::Variable(nth) => {
                places
                    .iter()
                    .for_each(|it| add(&mut self.state.column_mut(nth)[it.clone()], &sums[it.clone()]));
            }
            SummedInto::Current => {
                self.summed_pa
                    .iter_mut()
                    .zip(sums.chunks(STRIP))
                    .for_each(|(totals, sums)| add(&mut totals[..], sums));
            }
        });
    }
}
