//! From order by time to order by neuron, through the disk: a counting sort in two levels.
//!
//! Once each neuron's spikes are counted, a spike's place in the result is known as soon as it is seen.
//! Writing it there would cost a seek for each. So the result is cut into slabs that fit in memory, a spike is
//! appended to its slab in a scratch file, and each slab is then read back and put in order. Slabs are cut
//! by place and not by neuron, so no distribution of rates can overfill one.

use std::fs::File;
use std::os::unix::fs::FileExt;

use bytemuck::{cast_slice, cast_slice_mut};
use ranvier_model::Step;
use ranvier_store::Workers;

use crate::Result;
use crate::array_writer::ArrayWriter;

/// A spike's place within its slab, and its step.
type SlabEntry = [u32; 2];

/// One slab is put in order at a time for so many threads. More would take memory, and the disk is the limit.
const THREADS_A_SLAB: usize = 4;

pub struct Transpose {
    /// For each row, the place of its next spike.
    places: Vec<u64>,
    writer: ArrayWriter<SlabEntry>,
    slabs: Slabs,
    workers: Workers,
}

struct Slabs {
    file: File,
    spikes: u64,
    slab_spikes: u64,
}

impl Transpose {
    /// Expects exactly `counts[row]` spikes for each row.
    pub fn new(mut counts: Vec<u64>, slab_spikes: u32, scratch: File, workers: Workers) -> Self {
        let mut spikes = 0;
        for count in &mut counts {
            spikes += std::mem::replace(count, spikes);
        }
        let slabs = Slabs { file: scratch, spikes, slab_spikes: slab_spikes.into() };
        Self { places: counts, writer: ArrayWriter::new(slabs.lengths(), workers.clone()), slabs, workers }
    }

    pub fn len(&self) -> u64 {
        self.slabs.spikes
    }

    /// `row_of` gives the row and the step of each of the `spikes`.
    pub fn extend<S: Sync>(
        &mut self,
        spikes: &[Vec<S>],
        row_of: impl Fn(&S) -> (usize, Step) + Send + Sync,
    ) -> Result<()> {
        let (workers, slab_spikes) = (&self.workers, self.slabs.slab_spikes);
        let take_place = |next: &mut u64, step| (std::mem::replace(next, *next + 1), step);
        let placed = workers.update_rows(&mut self.places, spikes, row_of, take_place);
        self.writer.extend(&placed, |&(place, step)| {
            ((place / slab_spikes) as usize, [(place % slab_spikes) as u32, step])
        });
        self.writer.flush_if_full(|slab, offset, entries| self.slabs.write(slab, offset, entries))
    }

    /// Calls `write(offset, steps)` for each slab in turn, and gives the place where each row ends.
    pub async fn finish(self, mut write: impl FnMut(u64, &[Step]) -> Result<()>) -> Result<Vec<u64>> {
        let Self { places, writer, slabs, workers } = self;
        writer.finish(|slab, offset, entries| slabs.write(slab, offset, entries))?;
        for some in
            Vec::from_iter(slabs.lengths().enumerate()).chunks(workers.count().div_ceil(THREADS_A_SLAB))
        {
            for (&(slab, _), steps) in
                some.iter().zip(workers.map(some, |&(slab, length)| slabs.sorted(slab, length)))
            {
                write(slab as u64 * slabs.slab_spikes, &steps?)?;
            }
            // Nothing else here yields, and the user may want to interrupt.
            tokio::task::yield_now().await;
        }
        Ok(places)
    }
}

impl Slabs {
    fn lengths(&self) -> impl Iterator<Item = u64> {
        (0..self.spikes)
            .step_by(self.slab_spikes as usize)
            .map(|first| self.slab_spikes.min(self.spikes - first))
    }

    /// The steps of a `slab`'s spikes, by their places.
    fn sorted(&self, slab: usize, length: u64) -> std::io::Result<Vec<Step>> {
        let (mut entries, mut steps) =
            (vec![SlabEntry::default(); length as usize], vec![0; length as usize]);
        self.file.read_exact_at(cast_slice_mut(&mut entries), self.byte(slab, 0))?;
        entries.iter().for_each(|&[place, step]| steps[place as usize] = step);
        Ok(steps)
    }

    fn byte(&self, slab: usize, offset: u64) -> u64 {
        (slab as u64 * self.slab_spikes + offset) * size_of::<SlabEntry>() as u64
    }

    fn write(&self, slab: usize, offset: u64, entries: &[SlabEntry]) -> Result<()> {
        Ok(self.file.write_all_at(cast_slice(entries), self.byte(slab, offset))?)
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::{Transpose, Workers};

    proptest! {
        #[test]
        fn equals_a_sort_for_any_size_of_slab(
            rows in prop::collection::vec(prop_oneof![Just(3), 0..20_usize], 0..300),
            slab_spikes in 1..50_u32,
            threads in 1..10_usize,
        ) {
            let mut spikes: Vec<_> = rows.iter().copied().zip(1..).collect();
            let count = |keep: &dyn Fn(usize) -> bool| rows.iter().filter(|&&row| keep(row)).count() as u64;
            let counts = (0..20).map(|wanted| count(&|row| row == wanted)).collect();
            let mut transpose = Transpose::new(counts, slab_spikes, tempfile::tempfile()?, Workers::new(threads));
            transpose.extend(&Vec::from_iter(spikes.chunks(40).map(<[_]>::to_vec)), |&spike| spike)?;
            let mut steps = Vec::new();
            let ends = block_on(transpose.finish(|offset, slab| {
                assert_eq!(offset, steps.len() as u64);
                steps.extend_from_slice(slab);
                Ok(())
            }))?;

            spikes.sort_unstable();
            prop_assert_eq!(steps, spikes.iter().map(|&(_, step)| step).collect::<Vec<_>>());
            prop_assert_eq!(ends, (0..20).map(|last| count(&|row| row <= last)).collect::<Vec<_>>());
        }
    }
}
