//! The search for the shortest step in which something can be done.

/// The shortest time up to `longest_s` for which an `attempt` succeeds, to within the factor `precision`, and what
/// that gave. None below `least_s` is tried, and most often the answer is not far above it.
pub(crate) fn shortest<T>(
    least_s: f64,
    longest_s: f64,
    precision: f64,
    attempt: impl Fn(f64) -> Option<T>,
) -> Option<(f64, T)> {
    let (mut too_short_s, mut stride) = (least_s.max(f64::MIN_POSITIVE), precision);
    let (mut enough_s, mut found) = loop {
        let time_s = (too_short_s * stride).min(longest_s);
        match attempt(time_s) {
            Some(found) => break (time_s, found),
            None if time_s == longest_s => return None,
            None => (too_short_s, stride) = (time_s, stride.powi(8).min(2.0)),
        }
    };
    while enough_s > precision * too_short_s {
        let middle_s = too_short_s.midpoint(enough_s);
        match attempt(middle_s) {
            Some(better) => (enough_s, found) = (middle_s, better),
            None => too_short_s = middle_s,
        }
    }
    Some((enough_s, found))
}
