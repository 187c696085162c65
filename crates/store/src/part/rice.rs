//! Rice coding: close to the entropy for the gaps between independent events, and never more than
//! `log2(mean gap) + 3` bits a gap however they bunch. Bits fill each byte from its lowest.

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
#[derive(Clone, Copy)]
pub struct Gaps<'a> {
    bytes: &'a [u8],
    shift: u32,
    /// Where the code of the next gap begins.
    pub bit: usize,
}

impl<'a> Gaps<'a> {
    /// Where the code of the first gap begins.
    pub const FIRST_BIT: usize = 8;

    /// Those whose codes lie at this `bit` or later.
    #[inline]
    pub fn new(bytes: &'a [u8], bit: usize) -> Option<Self> {
        let shift = u32::from(*bytes.first()?);
        (shift <= MAX_SHIFT).then_some(Self { bytes, shift, bit })
    }

    /// At least the next 57 bits, with zeros past the end.
    #[inline(always)]
    fn peek(&self) -> u64 {
        #[cold]
        fn last_word(bytes: &[u8], first: usize) -> u64 {
            bytes.get(first..).unwrap_or_default().iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))
        }
        let first = self.bit / 8;
        let word = match self.bytes.get(first..first + 8).and_then(<[u8]>::first_chunk) {
            Some(chunk) => u64::from_le_bytes(*chunk),
            None => last_word(self.bytes, first),
        };
        word >> (self.bit % 8)
    }

    /// The next gap, however long its code is, and the bit after that. It takes a copy, so that the caller's stays in registers.
    #[cold]
    fn next_long(mut self) -> Option<(u64, usize)> {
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
        quotient
            .checked_mul(1 << self.shift)
            .filter(|_| self.bit <= end)
            .map(|high| (high | remainder, self.bit))
    }
}

impl Iterator for Gaps<'_> {
    type Item = u64;

    #[inline(always)]
    fn next(&mut self) -> Option<u64> {
        let word = self.peek();
        let quotient = word.trailing_zeros();
        let length = quotient + 1 + self.shift;
        if length > MAX_SHIFT {
            let gap;
            (gap, self.bit) = self.next_long()?;
            return Some(gap);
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
