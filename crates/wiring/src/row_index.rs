//! Where each row's synapses lie, when they are numbered row after row. Its size follows the synapses.

use std::ops::Range;

use ranvier_simd::hints;

use crate::batch::RowBatch;

/// If this share of the sources have synapses, each gets an entry. That is far quicker to look up than a bitmap.
const WORTH_AN_ENTRY_EACH: f64 = 0.25;
/// With this share each gets a bit, which in turn is far quicker than a search.
const WORTH_A_BIT_EACH: f64 = 1.0 / 64.0;

/// A row is known by a number that is called its source here. It may also stand for a group of sources.
pub struct RowIndex {
    sources: IndexedSources,
    /// Where each indexed row starts, and where the last ends.
    starts: Vec<u32>,
}

enum IndexedSources {
    /// Many sources have synapses here, so each has a row.
    All,
    /// A bit for each source, with the number of rows before each word.
    Bitmap(Vec<RankedBits>),
    /// Ascending.
    Sorted(Vec<u32>),
}

#[derive(Clone, Copy)]
struct RankedBits {
    present: u32,
    rows_before: u32,
}

impl RankedBits {
    /// The number of rows through that of `source`, and whether it has one.
    #[inline(always)]
    fn rank(self, source: u32) -> (usize, bool) {
        let through = self.present << (31 - source % 32);
        ((self.rows_before + through.count_ones()) as usize, through >> 31 == 1)
    }
}

impl RowIndex {
    /// No rows yet, in the form that is smallest for about this many synapses.
    pub fn new(sources: u32, synapses: f64) -> Self {
        let (sources, rows) = match Self::occupied(sources, synapses) {
            rows if rows > f64::from(sources) * WORTH_AN_ENTRY_EACH => {
                (IndexedSources::All, sources as usize)
            }
            rows if rows > f64::from(sources) * WORTH_A_BIT_EACH => (
                IndexedSources::Bitmap(Vec::with_capacity(sources.div_ceil(32) as usize)),
                (rows * 1.02) as usize,
            ),
            rows => (IndexedSources::Sorted(Vec::new()), rows as usize),
        };
        let mut starts = hints::with_huge_pages(rows + 1);
        starts.push(0);
        Self { sources, starts }
    }

    /// What [`Self::new`] grows to.
    pub fn expected_bytes(sources: u32, synapses: f64) -> f64 {
        match (Self::occupied(sources, synapses), f64::from(sources)) {
            (rows, sources) if rows > sources * WORTH_AN_ENTRY_EACH => 4.0 * sources,
            (rows, sources) if rows > sources * WORTH_A_BIT_EACH => 4.0 * rows + sources / 4.0,
            (rows, _) => 8.0 * rows,
        }
    }

    fn occupied(sources: u32, synapses: f64) -> f64 {
        -f64::from(sources) * libm::expm1(-synapses / f64::from(sources))
    }

    /// The synapses of all rows together.
    pub fn synapses(&self) -> u32 {
        self.starts[self.starts.len() - 1]
    }

    /// Adds the rows of the sources from `first` on, which come after all that are here.
    #[inline]
    pub fn extend(&mut self, first: u32, lengths: &[u32]) {
        let mut end = self.synapses();
        if let IndexedSources::All = self.sources {
            self.starts.resize(first as usize + 1, end);
            return self.starts.extend(lengths.iter().map(|length| {
                end += length;
                end
            }));
        }
        for (source, length) in (first..).zip(lengths).filter(|(_, length)| **length > 0) {
            if let IndexedSources::Sorted(sources) = &mut self.sources {
                sources.push(source);
            } else if let IndexedSources::Bitmap(words) = &mut self.sources {
                words.resize(
                    source as usize / 32 + 1,
                    RankedBits { present: 0, rows_before: self.starts.len() as u32 - 1 },
                );
                words[source as usize / 32].present |= 1 << (source % 32);
            }
            end += length;
            self.starts.push(end);
        }
    }

    /// Asks for the memory that [`Self::of`] will read first.
    #[inline(always)]
    pub fn prefetch(&self, source: u32) {
        match &self.sources {
            IndexedSources::All => hints::prefetch(&self.starts, source as usize),
            IndexedSources::Bitmap(words) => hints::prefetch(words, source as usize / 32),
            IndexedSources::Sorted(_) => {}
        }
    }

    /// Asks for all the memory that [`Self::of`] will read for `sources`. If that shows that some have no row, the
    /// others are moved to the front, each with its step. Says how many are left.
    ///
    /// A branch on the bitmap would often be mispredicted, and each time the core would give up the reads after it.
    #[inline(always)]
    pub fn prefetch_and_filter(&self, sources: &mut [u32], steps: &mut [u32]) -> usize {
        sources.iter().for_each(|&source| self.prefetch(source));
        let IndexedSources::Bitmap(words) = &self.sources else { return sources.len() };
        let mut kept = 0;
        for at in 0..sources.len() {
            let source = sources[at];
            let (rows, has_row) =
                words.get(source as usize / 32).map_or((0, false), |word| word.rank(source));
            hints::prefetch(&self.starts, rows * usize::from(has_row));
            (sources[kept], steps[kept]) = (source, steps[at]);
            kept += usize::from(has_row);
        }
        kept
    }

    /// The numbers of a source's synapses.
    #[inline(always)]
    pub fn of(&self, source: u32) -> Range<u32> {
        let row = match &self.sources {
            IndexedSources::All => Some(source as usize),
            IndexedSources::Bitmap(words) => words.get(source as usize / 32).and_then(|word| {
                let (rows, has_row) = word.rank(source);
                has_row.then(|| rows - 1)
            }),
            IndexedSources::Sorted(sources) => sources.binary_search(&source).ok(),
        };
        row.and_then(|row| self.starts.get(row..row + 2)).map_or(0..0, |ends| ends[0]..ends[1])
    }

    /// Sets the first number and the length of each of `rows`, if 2 to the power `group_bits` sources share an entry.
    pub fn find_each(&self, group_bits: u32, rows: &mut RowBatch) {
        let RowBatch { sources, firsts, lengths, len, .. } = rows;
        let columns = sources[..*len]
            .iter()
            .map(|source| source >> group_bits)
            .zip(firsts.iter_mut().zip(&mut **lengths));
        match &self.sources {
            IndexedSources::All => {
                columns.for_each(|(source, (first, length))| (*first, *length) = self.row(source as usize))
            }
            // A branch on the bitmap would often be mispredicted.
            IndexedSources::Bitmap(words) => columns.for_each(|(source, (first, length))| {
                let (rows, has_row) =
                    words.get(source as usize / 32).map_or((0, false), |word| word.rank(source));
                let row = self.row(rows.wrapping_sub(1) * usize::from(has_row));
                (*first, *length) = (row.0, row.1 * u32::from(has_row));
            }),
            IndexedSources::Sorted(present) => columns.for_each(|(source, (first, length))| {
                (*first, *length) = present.binary_search(&source).map_or((0, 0), |row| self.row(row))
            }),
        }
    }

    /// The first number and the length of the `nth` indexed row.
    #[inline(always)]
    fn row(&self, nth: usize) -> (u32, u32) {
        self.starts.get(nth..nth + 2).map_or((0, 0), |ends| (ends[0], ends[1] - ends[0]))
    }

    /// Each source that has synapses with their numbers, in order.
    pub fn rows(&self) -> impl Iterator<Item = (u32, Range<u32>)> {
        let (mut word, mut bits) = (0, 0u32);
        let rows = self.starts.windows(2).enumerate().map(move |(row, ends)| {
            let source = match &self.sources {
                IndexedSources::All => row as u32,
                IndexedSources::Sorted(sources) => sources[row],
                IndexedSources::Bitmap(words) => {
                    while bits == 0 {
                        (word, bits) = (word + 1, words[word as usize].present);
                    }
                    let lowest = bits.trailing_zeros();
                    bits &= bits - 1;
                    32 * (word - 1) + lowest
                }
            };
            (source, ends[0]..ends[1])
        });
        rows.filter(|(_, synapses)| !synapses.is_empty())
    }

    /// Those of `sources` that may have synapses, in order.
    pub fn keys_among(&self, sources: Range<u32>) -> Vec<u32> {
        let IndexedSources::Sorted(present) = &self.sources else { return sources.collect() };
        let [first, end] =
            [sources.start, sources.end].map(|end| present.partition_point(|&source| source < end));
        present[first..end].to_vec()
    }
}
