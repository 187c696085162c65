//! Options' values. An error says what to give.

use std::ops::RangeInclusive;
use std::time::Duration;

use ranvier_request::RunRequest;
use serde_json::Value;

pub fn request(json: &str) -> serde_json::Result<RunRequest> {
    serde_json::from_str(json)
}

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

pub fn age(text: &str) -> Result<Duration, &'static str> {
    const UNITS: [(&str, f64); 5] =
        [("s", 1.0), ("min", 60.0), ("h", 3600.0), ("d", 86_400.0), ("w", 604_800.0)];
    let seconds =
        UNITS.iter().find_map(|(unit, seconds)| Some(not_negative(text.strip_suffix(unit)?).ok()? * seconds));
    seconds
        .and_then(|it| Duration::try_from_secs_f64(it).ok())
        .ok_or("give a number with s, min, h, d or w, such as 90d")
}

/// A limit that keeps a mistyped range from filling the memory.
const MOST_VALUES: usize = 1_000_000;

/// Parses a list of numbers and ranges, such as `1-10,15`.
pub fn whole_numbers<N: TryFrom<u64>>(text: &str) -> Result<Vec<N>, &'static str> {
    let range = |part: &str| {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        let (first, last): (u64, u64) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
        (last.checked_sub(first)? < MOST_VALUES as u64).then_some(first..=last)
    };
    let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
    let numbers =
        ranges.and_then(|ranges| ranges.into_iter().flatten().map(|it| it.try_into().ok()).collect());
    numbers.ok_or("give whole numbers and ranges, such as 1-10 or 1,4,9")
}

/// `PATH=1,2,5`, `PATH=FIRST:LAST:STEP` or `PATH=[JSON, ...]`.
pub fn axis(text: &str) -> Result<(String, Vec<Value>), &'static str> {
    let (path, values) =
        text.split_once('=').ok_or("write PATH=VALUES, as in populations.E.params.I_e=0,100,200")?;
    let values = match serde_json::from_str(values).or_else(|_| serde_json::from_str(&format!("[{values}]")))
    {
        Ok(values) => values,
        Err(_) if values.contains(['{', '[', '"']) => return Err("give values that are valid JSON"),
        Err(_) if values.contains(':') => {
            evenly_spaced(values).ok_or("give FIRST:LAST:STEP, such as 0:1:0.25")?
        }
        Err(_) => values.split(',').map(|word| number_or_word(word.trim())).collect::<Result<_, _>>()?,
    };
    Some((path.trim().to_owned(), values))
        .filter(|(_, values)| !values.is_empty())
        .ok_or("give at least one value")
}

fn number_or_word(word: &str) -> Result<Value, &'static str> {
    match word.parse::<f64>() {
        // JSON would make `null` of it, which stands for the default.
        Ok(number) if !number.is_finite() => Err("give finite numbers"),
        Ok(number) => Ok(number.into()),
        Err(_) => Ok(word.into()),
    }
}

/// Parses `FIRST:LAST:STEP`. The values include `LAST` if a step lands on it, and are the numbers that one would type:
/// 0.3, and not 0.30000000000000004.
fn evenly_spaced(text: &str) -> Option<Vec<Value>> {
    let numbers: Option<Vec<f64>> = text.split(':').map(|number| number.trim().parse().ok()).collect();
    let [first, last, step] = numbers?.try_into().ok()?;
    let steps =
        Some((last - first) / step + 1e-9).filter(|steps| (0.0..MOST_VALUES as f64).contains(steps))?;
    let decimals = (9.0 - step.abs().log10()).max(0.0) as usize;
    let typed = |exact: f64| format!("{exact:.decimals$}").parse().map(|number: f64| number + 0.0);
    (0..=steps as u32)
        .map(|index| serde_json::from_str(&typed(first + f64::from(index) * step).ok()?.to_string()).ok())
        .collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn values_to_vary_are_those_that_one_would_type() {
        let values = |text: &str| axis(&format!("a={text}")).map(|(_, values)| json!(values));
        assert_eq!(values("-0.3:0.3:0.1"), Ok(json!([-0.3, -0.2, -0.1, 0, 0.1, 0.2, 0.3])));
        assert_eq!(values("10:0:-4"), Ok(json!([10, 6, 2])));
        assert_eq!(values("1,2.5,true"), Ok(json!([1, 2.5, true])));
        assert_eq!(values("iaf_psc_exp,.5"), Ok(json!(["iaf_psc_exp", 0.5])));
        assert_eq!(
            values(r#"{"fixed_indegree":1},"all_to_all""#),
            Ok(json!([{"fixed_indegree": 1}, "all_to_all"]))
        );
        assert_eq!(values("[[1,2],[3,4]]"), Ok(json!([[1, 2], [3, 4]])));
        assert!(["", "0:1", "0:1:0", "1:0:1", "{a}"].iter().all(|text| values(text).is_err()));
        assert!(["-50,inf", "nan", "1e999", "[1e999]", "0:inf:1"].iter().all(|text| values(text).is_err()));
    }
}
