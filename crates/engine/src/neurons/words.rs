//! A random word for each neuron and step.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_random::Key;
use ranvier_simd::{self as simd, Aligned, LANES};

/// Room for the words of so many neurons.
#[derive(Default)]
pub struct Words<const ROOM: usize>(Aligned<[u32; ROOM]>);

impl<const ROOM: usize> Words<ROOM> {
    /// A word for each of `count` neurons from `first` on at one `time`, and more to fill the last vector.
    #[inline(always)]
    pub fn draw<S: Simd>(&mut self, simd: S, key: Key, first: u32, count: usize, time: u32) -> &[u32] {
        let words = &mut self.0[..count.next_multiple_of(LANES)];
        let mut neurons = simd::lane_numbers(simd) + first;
        for words in words.as_chunks_mut::<LANES>().0 {
            *words = key.mixed([u32x16::splat(simd, time), neurons])[0].to_array();
            neurons += LANES as u32;
        }
        words
    }

    /// The same words for the neurons at some `places`, which are counted from the neuron `first`.
    #[inline(always)]
    pub fn draw_scattered<S: Simd>(
        &mut self,
        simd: S,
        key: Key,
        first: u32,
        places: &[u32],
        time: u32,
    ) -> &[u32] {
        let words = &mut self.0[..places.len().next_multiple_of(LANES)];
        words[..places.len()].copy_from_slice(places);
        for words in words.as_chunks_mut::<LANES>().0 {
            let neurons = u32x16::load_array(simd, *words) + first;
            *words = key.mixed([u32x16::splat(simd, time), neurons])[0].to_array();
        }
        words
    }
}
