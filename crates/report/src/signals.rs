//! The signals of a few populations, over the end of the selection, with the LFP and the BOLD signal that follow from them.

use std::collections::BTreeMap;

use ranvier_export::Selection;
use ranvier_model::Step;
use ranvier_statistics::SignalSeries;
use ranvier_store::StoreError;

use crate::traces::{BINS, MOST_LINES, MOST_VARIABLES, TraceFigure, TraceLine, envelope};

/// That is 100 s in bins of 1 ms.
const MOST_BINS_SHOWN: Step = 100_000;

pub async fn figures(selection: &Selection) -> Result<Vec<TraceFigure>, StoreError> {
    let (store, log) = (selection.store(), selection.log());
    let (all, mut shown, mut recorded) = (selection.signals().await?, Vec::new(), BTreeMap::new());
    for named in all.chunk_by(|a, b| a.signal.name == b.signal.name).take(MOST_VARIABLES) {
        // Of a signal that has been defined anew it shows the last stretch. One axis has one unit.
        let mut latest =
            Vec::from_iter(named.chunk_by(|a, b| a.population == b.population).flat_map(<[_]>::last));
        let (name, unit) = (latest[0].signal.name.clone(), latest[0].signal.unit.clone());
        latest.retain(|series| series.signal.unit == unit);
        let count = latest.len().min(MOST_LINES);
        shown.extend((0..count).map(|nth| latest[nth * (latest.len() - 1) / (count - 1).max(1)].clone()));
        recorded.insert(name, latest.len());
    }
    let derived = SignalSeries::read_with_derived(store, log, &mut shown, &selection.span()).await?;
    shown.extend(derived.into_iter().filter(|series| !recorded.contains_key(&series.signal.name)));
    for series in &mut shown {
        let end = series.steps.end;
        series.cut_to(&(end.saturating_sub(MOST_BINS_SHOWN.saturating_mul(series.signal.bin_steps))..end));
    }

    let mut figures = Vec::new();
    for shown in shown.chunk_by(|a, b| a.signal.name == b.signal.name) {
        let (name, unit) = (shown[0].signal.name.clone(), shown[0].signal.unit.clone());
        let recorded = recorded.get(&name).or(recorded.get(shown[0].source_name())).map_or(0, |&count| count);
        let start = shown.iter().map(|series| series.steps.start).fold(Step::MAX, Step::min);
        let end = shown.iter().map(|series| series.steps.end).fold(start, Step::max);
        let line = |series: &SignalSeries| {
            let points = series.edges().skip(1).map(|edge| edge - start).zip(series.values.iter().copied());
            let points = Vec::from_iter(points.filter(|(_, value)| value.is_finite()));
            let population = log.header().populations[series.population].name.clone();
            TraceLine {
                population,
                neuron: None,
                points: envelope(&points, (end - start).div_ceil(BINS).max(1)),
            }
        };
        let (from_ms, to_ms) = (selection.ms(start), selection.ms(end));
        figures.push(TraceFigure {
            name,
            unit,
            from_ms,
            to_ms,
            recorded,
            lines: shown.iter().map(line).collect(),
        });
    }
    Ok(figures)
}
