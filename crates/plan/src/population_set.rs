//! Sets of populations, which filter the spikes on a channel.

use std::fmt;

/// Indices into a network's populations.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct PopulationSet {
    /// Never ends in a zero, so that equal sets are equal vectors.
    words: Vec<u64>,
}

impl PopulationSet {
    /// Adds one.
    pub fn insert(&mut self, population: usize) {
        self.words.resize(self.words.len().max(population / 64 + 1), 0);
        self.words[population / 64] |= 1 << (population % 64);
    }

    /// Adds all of `other`.
    pub fn insert_all(&mut self, other: &Self) {
        self.words.resize(self.words.len().max(other.words.len()), 0);
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
    }

    /// Whether it is a member.
    pub fn contains(&self, population: usize) -> bool {
        self.words.get(population / 64).is_some_and(|word| word >> (population % 64) & 1 == 1)
    }

    /// Whether there is no member.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// The members, ascending.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.words.iter().enumerate().flat_map(|(index, &word)| {
            let without_lowest = |&rest: &u64| Some(rest & rest.wrapping_sub(1));
            let rests = std::iter::successors(Some(word), without_lowest).take_while(|&rest| rest != 0);
            rests.map(move |rest| index * 64 + rest.trailing_zeros() as usize)
        })
    }
}

impl Extend<usize> for PopulationSet {
    fn extend<I: IntoIterator<Item = usize>>(&mut self, populations: I) {
        populations.into_iter().for_each(|population| self.insert(population));
    }
}

impl FromIterator<usize> for PopulationSet {
    fn from_iter<I: IntoIterator<Item = usize>>(populations: I) -> Self {
        let mut set = Self::default();
        set.extend(populations);
        set
    }
}

impl fmt::Debug for PopulationSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
