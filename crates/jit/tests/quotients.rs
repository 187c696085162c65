//! The short cut for a division by a constant gives the bits of the division, also where rounding is hardest.

use proptest::prelude::*;
use ranvier_jit::{Assumptions, ColumnLoop, LANES, LoopScratch, Trace};
use ranvier_simd::Instructions;

const SIGNIFICANDS: std::ops::Range<u64> = 1 << 52..1 << 53;

/// Dividends whose quotients by an odd `divisor` are as near to the middle between two numbers as any can be.
///
/// They solve `dividend * 2^bits = middle * divisor + miss` for small misses, where the middle is odd and has 54 bits.
fn hardest_dividends(divisor: u64) -> impl Iterator<Item = f64> {
    // Newton's method for the inverse modulo a power of two.
    let inverse = (0..6).fold(divisor, |it, _| it.wrapping_mul(2u64.wrapping_sub(divisor.wrapping_mul(it))));
    [-5i64, -3, -1, 1, 3, 5].into_iter().flat_map(move |miss| {
        let middle = (inverse.wrapping_mul(-miss as u64) % (1 << 54)) | (1 << 53);
        [53, 54].map(|bits| ((i128::from(middle) * i128::from(divisor) + i128::from(miss)) >> bits) as f64)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_quotient_is_exact_or_its_lane_is_rejected(
        significand in prop_oneof![SIGNIFICANDS, (0..99u64).prop_map(|it| SIGNIFICANDS.end - 1 - it)],
        scale in prop_oneof![Just(1.0), Just(-1.0), (-200..100).prop_map(|power| 2f64.powi(power))],
        any_numbers in proptest::collection::vec(proptest::num::f64::ANY, LANES),
    ) {
        let divisor = (significand | 1) as f64 * scale;
        let ordinary = Vec::from_iter(hardest_dividends(significand | 1).chain([0.0, -0.0, divisor]));
        let dividends = &[&ordinary[..], &any_numbers].concat()[..LANES];

        let trace = Trace::default();
        trace.output(0, trace.input(0) / trace.constant(divisor));
        for level in [Instructions::Best, Instructions::Avx2].map(Instructions::level) {
            let Some(code) = ColumnLoop::new(&trace.finish().with_shortcuts(&Assumptions::default()), level) else { continue };
            let (mut quotients, mut rejected) = (dividends.to_vec(), Vec::new());
            code.run([&mut quotients[..]].into_iter(), |_| &[], LANES, &mut LoopScratch::default(), &mut rejected);
            for (lane, (dividend, quotient)) in dividends.iter().zip(quotients).enumerate() {
                let is_rejected = rejected.contains(&(lane as u32));
                let is_exact = (dividend / divisor).to_bits() == quotient.to_bits() || dividend.is_nan() && quotient.is_nan();
                prop_assert!(if is_rejected { lane >= ordinary.len() } else { is_exact }, "{dividend:e} / {divisor:e}");
                // This also shows that the short cut was taken.
                prop_assert!(is_rejected || !dividend.is_subnormal());
            }
        }
    }
}
