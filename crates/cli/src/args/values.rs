//! Options' values. An error says what to give.

use std::ops::RangeInclusive;
use std::time::Duration;

pub fn not_negative(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|x: &f64| x.is_finite() && *x >= 0.0).ok_or("give a number, 0 or greater")
}

pub fn positive(text: &str) -> Result<f64, &'static str> {
    not_negative(text).ok().filter(|x| *x > 0.0).ok_or("give a number greater than 0")
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = positive(text).ok().filter(|seconds| (0.1..=1e6).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("give between 0.1 and 1000000 seconds")
}

pub fn bytes(text: &str) -> Result<u64, &'static str> {
    text.parse().map(|bytesize::ByteSize(bytes)| bytes).map_err(|_| "give a size such as 500MiB or 48GiB")
}

pub fn ports(text: &str) -> Result<RangeInclusive<u16>, &'static str> {
    let range = text.split_once('-').and_then(|(low, high)| Some(low.parse().ok()?..=high.parse().ok()?));
    range.filter(|range| !range.is_empty() && *range.start() > 0).ok_or("give a range such as 40000-40999")
}
