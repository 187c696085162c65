//! Selects the arrival of a given rank among any number, in bounded memory.
//!
//! A few are listed. More are only counted between some of the first, and are then drawn again to look at one such bin alone.

use std::ops::Range;

const MOST_LISTED: usize = 1024;
/// A bin begins at one in so many of those.
const LISTED_A_BIN: usize = 8;

/// What is known of the arrivals of one neuron.
#[derive(Clone)]
pub struct Arrivals {
    /// The one that is wanted lies here.
    sought: Range<u64>,
    count: usize,
    /// How many lie before the `sought`.
    earlier: usize,
    listed: Vec<u64>,
    /// Where each begins, and how many it has. There are none while the arrivals are listed.
    bins: Vec<(u64, usize)>,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self { sought: 0..u64::MAX, count: 0, earlier: 0, listed: Vec::new(), bins: Vec::new() }
    }
}

impl Arrivals {
    /// The most memory that those of a neuron with this `degree` are expected to take.
    pub fn bytes(degree: u32) -> usize {
        size_of::<Self>() + MOST_LISTED.min(2 * degree as usize + 16) * size_of::<u64>()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn push(&mut self, arrival: u64) {
        self.count += 1;
        if !self.sought.contains(&arrival) {
            self.earlier += usize::from(arrival < self.sought.start);
        } else if !self.bins.is_empty() {
            self.count_in_bin(arrival);
        } else {
            self.listed.push(arrival);
            if self.listed.len() == MOST_LISTED {
                self.make_bins();
            }
        }
    }

    fn count_in_bin(&mut self, arrival: u64) {
        let bin = self.bins.partition_point(|bin| bin.0 <= arrival) - 1;
        self.bins[bin].1 += 1;
    }

    #[cold]
    fn make_bins(&mut self) {
        let mut listed = std::mem::take(&mut self.listed);
        listed.sort_unstable();
        // The least has a bin to itself, so that even equal arrivals are narrowed down.
        let starts = [self.sought.start, listed[0] + 1].into_iter();
        self.bins = starts.chain(listed.iter().copied().step_by(LISTED_A_BIN)).map(|it| (it, 0)).collect();
        self.bins.sort_unstable();
        listed.into_iter().for_each(|arrival| self.count_in_bin(arrival));
    }

    /// The arrival with this `rank`, counted from 0, or `None` if the same arrivals have to be pushed again.
    pub fn select(&mut self, rank: usize) -> Option<u64> {
        let Self { sought, mut earlier, mut listed, bins, .. } = std::mem::take(self);
        if bins.is_empty() {
            return Some(*listed.select_nth_unstable(rank - earlier).1);
        }
        let has_it = |bin: &(u64, usize)| {
            earlier += bin.1;
            earlier > rank
        };
        let bin = bins.iter().position(has_it).expect("so many have arrived");
        let sought = bins[bin].0..bins.get(bin + 1).map_or(sought.end, |next| next.0);
        if sought.end - sought.start == 1 {
            return Some(sought.start);
        }
        self.sought = sought;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_selects_what_sorting_finds_in_any_order_and_with_ties() {
        let mixed = |modulus: u64| Vec::from_iter((0..20_000u64).map(|it| it * 7_919 % modulus));
        for all in
            [mixed(1), mixed(3), mixed(10_007), mixed(u64::MAX), vec![5, 2, 9], (0..5000).rev().collect()]
        {
            let mut sorted = all.clone();
            sorted.sort_unstable();
            for rank in [0, 1, all.len() / 3, all.len() - 1] {
                let mut arrivals = Arrivals::default();
                let pass = || {
                    all.iter().for_each(|&arrival| arrivals.push(arrival));
                    assert!(arrivals.listed.capacity() <= MOST_LISTED);
                    arrivals.select(rank)
                };
                assert_eq!(std::iter::repeat_with(pass).take(30).flatten().next(), Some(sorted[rank]));
            }
        }
    }
}
