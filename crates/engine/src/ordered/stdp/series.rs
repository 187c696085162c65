//! Lossless packing of the values that a variable has had in consecutive steps.
//!
//! A trace decays by the same factor in each step, so two values predict the next but for its last bits. A value then takes one byte
//! for that error, and any other takes nine. See `journal/saving-traces.md`.

/// In the place of an error: the value itself follows.
const ESCAPE: i8 = i8::MIN;
const WORD: usize = size_of::<u64>();

/// The two values before the next, the later one last.
#[derive(Default)]
struct Predictor([f64; 2]);

impl Predictor {
    /// The bits that the next value is expected to have. Only normal numbers count, so all processors agree on them.
    fn expected(&self) -> u64 {
        let [earlier, last] = self.0;
        let ratio = last / earlier;
        let is_normal = [earlier, last, ratio, last * ratio].iter().all(|it| it.is_normal());
        if is_normal { last * ratio } else { last }.to_bits()
    }

    fn note(&mut self, value: f64) {
        self.0 = [self.0[1], value];
    }
}

/// Appends the `values` to `out`, and says how many words of 8 bytes they take. If packing would save none, they stay as they are.
pub fn pack(values: &[f64], out: &mut Vec<u8>) -> usize {
    let (start, mut predictor) = (out.len(), Predictor::default());
    for &value in values {
        match i8::try_from(value.to_bits().wrapping_sub(predictor.expected()).cast_signed()) {
            Ok(error) if error != ESCAPE => out.push(error.cast_unsigned()),
            _ => out.extend([ESCAPE.cast_unsigned()].into_iter().chain(value.to_le_bytes())),
        }
        predictor.note(value);
    }
    let words = (out.len() - start).div_ceil(WORD);
    if words < values.len() {
        out.resize(start + words * WORD, 0);
        return words;
    }
    out.truncate(start);
    out.extend(values.iter().flat_map(|it| it.to_le_bytes()));
    values.len()
}

/// The `count` values that take just these `words`, or else `None`.
pub fn unpack(words: &[[u8; WORD]], count: usize) -> Option<Vec<f64>> {
    if words.len() >= count {
        return (words.len() == count).then(|| words.iter().copied().map(f64::from_le_bytes).collect());
    }
    let (mut rest, mut predictor, mut values) = (words.as_flattened(), Predictor::default(), Vec::new());
    while values.len() < count {
        let value = match rest.split_off_first()?.cast_signed() {
            ESCAPE => f64::from_le_bytes(rest.split_off(..WORD)?.try_into().ok()?),
            error => f64::from_bits(predictor.expected().wrapping_add_signed(error.into())),
        };
        predictor.note(value);
        values.push(value);
    }
    (rest.len() < WORD).then_some(values)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// A trace that begins at `start`, and takes Euler steps towards 0.
    fn trace(start: f64, steps: usize) -> impl Iterator<Item = f64> {
        std::iter::successors(Some(start), |it| Some(it + 0.1 * (-it / 33.7))).take(steps)
    }

    fn packed(values: impl Iterator<Item = f64>) -> Vec<u8> {
        let mut out = vec![7];
        let words = pack(&Vec::from_iter(values), &mut out);
        assert_eq!(out.len(), 1 + words * WORD);
        out.split_off(1)
    }

    proptest! {
        #[test]
        fn any_bits_come_back(stretches in vec((prop::num::f64::ANY | prop::num::f64::SIGNALING_NAN, 1..30usize), 1..9)) {
            let values = Vec::from_iter(stretches.iter().flat_map(|&(start, steps)| trace(start, steps)));
            let bytes = packed(values.iter().copied());
            let bits = |values: &[f64]| Vec::from_iter(values.iter().map(|it| it.to_bits()));
            prop_assert!(bytes.len() <= values.len() * WORD);
            prop_assert_eq!(bits(&unpack(bytes.as_chunks().0, values.len()).unwrap()), bits(&values));
        }
    }

    #[test]
    fn a_trace_takes_a_byte_a_step_after_its_first_two() {
        let bytes = packed(trace(1.5, 200));
        assert_eq!(bytes.len(), 2 * 9 + 198);
        assert_eq!(unpack(bytes.as_chunks().0, 201), None);
        assert_eq!(unpack(bytes.as_chunks().0, 190), None);
    }

    #[test]
    fn the_layout_is_that_of_the_format_description() {
        let below_an_eighth = 0.125f64.next_down();
        let expected =
            [&[128][..], &1f64.to_le_bytes(), &[128], &0.5f64.to_le_bytes(), &[0, 255, 0, 0, 0, 0]];
        assert_eq!(packed([1.0, 0.5, 0.25, below_an_eighth].into_iter()), expected.concat());
    }
}
