//! Threefry-2x32 with 13 rounds (Salmon et al. 2011). It needs only 32-bit adds, rotations and
//! exclusive ors, so a loop over counters vectorises on any CPU.

/// Names one independent sequence of random words.
#[derive(Clone, Copy, Debug)]
pub struct Key([u32; 2]);

/// What a key is derived for. The numbers are part of the numerics.
#[derive(Clone, Copy)]
pub enum Purpose {
    Population = 1,
    Projection = 2,
    Parameter = 3,
    Drive = 4,
    Firing = 5,
    Tile = 6,
    Strip = 7,
    Source = 8,
    Target = 9,
    Counts = 10,
    Attempt = 11,
    Synapses = 12,
    Shuffle = 13,
    Half = 14,
}

impl Key {
    /// The key from which all of a run's others descend.
    pub fn root(seed: u64) -> Self {
        Self([seed as u32, (seed >> 32) as u32])
    }

    /// The key of the `index`th thing of a kind.
    #[inline]
    pub fn child(self, purpose: Purpose, index: u32) -> Self {
        // No counter of `words` gets this close to the top.
        Self(self.words([!(purpose as u32), index]))
    }

    /// Two random words.
    #[inline(always)]
    pub fn words(self, counter: [u32; 2]) -> [u32; 2] {
        let [k0, k1] = self.0;
        let k2 = k0 ^ k1 ^ 0x1bd1_1bda;
        let inject = |[a, b]: [u32; 2], ka: u32, kb: u32| [a.wrapping_add(ka), b.wrapping_add(kb)];
        let mix = |[a, b]: [u32; 2], turn: u32| [a.wrapping_add(b), b.rotate_left(turn) ^ a.wrapping_add(b)];
        let x = inject(counter, k0, k1);
        let x = inject(mix(mix(mix(mix(x, 13), 15), 26), 6), k1, k2.wrapping_add(1));
        let x = inject(mix(mix(mix(mix(x, 17), 29), 16), 24), k2, k0.wrapping_add(2));
        let x = inject(mix(mix(mix(mix(x, 13), 15), 26), 6), k0, k1.wrapping_add(3));
        mix(x, 17)
    }

    /// The words of the items from `first` on at one `time`, two items to a counter.
    /// `room` is longer than the result by at least two.
    #[inline(always)]
    pub fn fill(self, first: u32, time: u32, room: &mut [u32]) -> &mut [u32] {
        for (index, pair) in room.as_chunks_mut().0.iter_mut().enumerate() {
            *pair = self.words([(first / 2).wrapping_add(index as u32), time]);
        }
        &mut room[first as usize % 2..]
    }

    /// A number strictly between 0 and 1.
    pub fn uniform(self, index: u32) -> f64 {
        let [high, low] = self.words([index >> 16, index & 0xffff]);
        (((u64::from(high) << 32 | u64::from(low)) >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }

    /// This key's uniform numbers, one after another.
    pub fn stream(self) -> Stream {
        Stream { key: self, drawn: 0 }
    }
}

/// For draws that take a varying count of random numbers.
pub struct Stream {
    key: Key,
    drawn: u32,
}

impl Stream {
    /// A number strictly between 0 and 1.
    pub fn uniform(&mut self) -> f64 {
        self.drawn += 1;
        self.key.uniform(self.drawn)
    }
}

/// Maps a random word to `0..bound`.
#[inline(always)]
pub fn below(word: u32, bound: u32) -> u32 {
    ((u64::from(word) * u64::from(bound)) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_published_vectors() {
        assert_eq!(Key([0, 0]).words([0, 0]), [0x9d1c_5ec6, 0x8bd5_0731]);
        assert_eq!(Key([!0, !0]).words([!0, !0]), [0xfd36_d048, 0x2d17_272c]);
        let pi = Key([0x1319_8a2e, 0x0370_7344]).words([0x243f_6a88, 0x85a3_08d3]);
        assert_eq!(pi, [0xba3e_4725, 0xf27d_669e]);
    }
}
