//! Rice coding: close to the entropy for the gaps between independent events, and never more than
//! `log2(mean gap) + 3` bits a gap however they bunch. Bits fill each byte from its lowest.

use bytes::Bytes;

/// Keeps a remainder within one unaligned 64-bit load.
const MAX_SHIFT: u32 = 56;

/// Appends one byte, the shift `k`, then for each gap `gap >> k` zeros, a one, and its low `k` bits.
pub fn encode(gaps: impl Iterator<Item = u64>, mean_gap: u64, out: &mut Vec<u8>) {
    let shift = mean_gap.max(1).ilog2().min(MAX_SHIFT);
    out.push(shift as u8);
    let (mut pending, mut filled) = (0u128, 0u64);
    for gap in gaps {
        filled += gap >> shift;
        while filled >= 64 {
            out.extend((pending as u64).to_le_bytes());
            pending >>= 64;
            filled -= 64;
        }
        pending |= u128::from((gap & mask(shift)) << 1 | 1) << filled;
        filled += u64::from(shift) + 1;
    }
    out.extend(&pending.to_le_bytes()[..filled.div_ceil(8) as usize]);
}

/// The gaps in what [`encode`] wrote. Any bytes are safe to read.
pub struct Gaps {
    bytes: Bytes,
    shift: u32,
    bit: usize,
}

impl Gaps {
    pub fn new(bytes: Bytes) -> Option<Self> {
        let shift = u32::from(*bytes.first()?);
        (shift <= MAX_SHIFT).then_some(Self { bytes, shift, bit: 8 })
    }

    /// At least the next 57 bits, with zeros past the end.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.bit / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(chunk) => u64::from_le_bytes(*chunk),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.bit % 8)
    }

    /// The next gap, however long its code is.
    #[cold]
    fn next_long(&mut self) -> Option<u64> {
        let (start, end) = (self.bit, self.bytes.len() * 8);
        while self.peek() == 0 {
            if self.bit >= end {
                return None;
            }
            self.bit += MAX_SHIFT as usize;
        }
        self.bit += self.peek().trailing_zeros() as usize + 1;
        let quotient = (self.bit - start - 1) as u64;
        let remainder = self.peek() & mask(self.shift);
        self.bit += self.shift as usize;
        quotient.checked_mul(1 << self.shift).filter(|_| self.bit <= end).map(|high| high | remainder)
    }
}

impl Iterator for Gaps {
    type Item = u64;

    #[inline]
    fn next(&mut self) -> Option<u64> {
        let word = self.peek();
        let quotient = word.trailing_zeros();
        let length = quotient + 1 + self.shift;
        if length > MAX_SHIFT {
            return self.next_long();
        }
        self.bit += length as usize;
        let gap = (u64::from(quotient) << self.shift) | ((word >> (quotient + 1)) & mask(self.shift));
        (self.bit <= self.bytes.len() * 8).then_some(gap)
    }
}

#[inline]
fn mask(bits: u32) -> u64 {
    (1 << bits) - 1
}
