//! `ranvier diff`

use std::io::{self, Write};

use anyhow::Result;
use ranvier_catalog::{Comparison, SpikeComparison};
use ranvier_store::Store;
use serde_json::Value;

use crate::args::DiffArgs;
use crate::exit::Exit;
use crate::output::{note, print_columns, print_json, print_table, printable};

/// Wider values, such as command lines, are printed one below the other and not side by side.
const WIDEST_CELL: usize = 48;

pub async fn diff(DiffArgs { first, second, json, run_id, other_run_id }: DiffArgs) -> Result<Exit> {
    let stores = [Store::open(&first)?.expecting(run_id), Store::open(&second)?.expecting(other_run_id)];
    for store in &stores {
        if let Some(shortfall) = ranvier_epoch::shortfall(&store.existing_summary().await?) {
            note(format_args!("warning: {store}: {shortfall}"));
        }
    }
    let comparison = Comparison::of(stores).await?;
    if json {
        print_json(&comparison)?;
        return Ok(Exit::Done);
    }
    let Comparison { fields, mut model, rates_hz, spikes } = comparison;
    if model.is_empty() {
        model.push("the same".to_owned());
    }
    let spikes = match spikes {
        SpikeComparison::Identical => "the same".to_owned(),
        SpikeComparison::SameAsRecorded { from_ms, to_ms } => {
            format!("the recorded ones are the same from {from_ms} to {to_ms} ms")
        }
        SpikeComparison::Different { first_at_ms } => format!("they differ, first at {first_at_ms} ms"),
        SpikeComparison::NotComparable => {
            "not comparable: the runs have other neurons, steps, recordings or times".to_owned()
        }
    };
    print_table(model.into_iter().map(|line| ("model", line)).chain([("spikes", spikes)]))?;

    let rates = rates_hz.into_iter().map(|(population, pair)| (format!("rate_hz.{population}"), pair));
    let mut rows = Vec::new();
    for (name, pair) in fields.into_iter().chain(rates) {
        let cell = |value: &Value| match value {
            Value::Null => "-".to_owned(),
            Value::String(text) => text.replace('\n', " "),
            _ if name.contains("rate_hz") => format!("{:.4}", value.as_f64().unwrap_or_default()),
            _ => value.to_string(),
        };
        rows.push(vec![name.clone(), cell(&pair[0]), cell(&pair[1])]);
    }
    let (narrow, wide): (Vec<_>, Vec<_>) =
        rows.into_iter().partition(|row| row.iter().all(|it| it.len() <= WIDEST_CELL));
    if !narrow.is_empty() {
        writeln!(io::stdout())?;
        print_columns(&["", &first, &second], narrow)?;
    }
    wide.iter().try_for_each(|row| {
        writeln!(io::stdout(), "{}", printable(format_args!("\n{}\n< {}\n> {}", row[0], row[1], row[2])))
    })?;
    Ok(Exit::Done)
}
