//! `ranvier statistics`

use std::io::{self, BufWriter, Write};

use anyhow::{Result, ensure};
use ranvier_export::Selection;
use ranvier_statistics::{Binning, Means, NeuronGroup, Statistics};
use ranvier_store::{Alike, Store};
use serde_json::{Map, json};

use crate::output::{print_columns, print_json};
use crate::{Exit, args};

pub async fn statistics(args: args::StatisticsArgs) -> Result<Exit> {
    let args::StatisticsArgs { selection, fano_bin, correlation_bin, by_neuron, json } = args;
    let store = Store::open(&selection.store)?.expecting(selection.run_id);
    let log = selection.as_recorded(&store, &store.existing_summary().await?, Alike::Spikes).await?;
    let query = selection.whole_query(log.header(), true)?;
    selection.tell_shortfall(&log);
    let selection = Selection::without_commits(store, log, &query);
    let (span, committed_ms) = (selection.span(), selection.ms(selection.log().committed()));
    ensure!(
        !span.is_empty(),
        "nothing is committed in that span of time; the run has come to {committed_ms} ms"
    );

    let (names, groups): (Vec<_>, Vec<_>) = selection
        .recorded()
        .map(|(_, population)| (&population.name, NeuronGroup::recorded([population])))
        .unzip();
    ensure!(!groups.is_empty(), "the model recorded no spikes; `ranvier status` has the mean rates");
    let binning =
        Binning { fano_bin_ms: fano_bin, correlation_bin_ms: correlation_bin, ..Binning::default() };
    let statistics =
        Statistics::of(selection.store(), selection.log(), span.clone(), &groups, binning).await?;

    let means = names.into_iter().enumerate().map(|(group, name)| (name.clone(), statistics.means(group)));
    if by_neuron {
        print_by_neuron(&groups, &statistics)?;
    } else if json {
        print_json(&json!({
            "from_ms": selection.ms(span.start),
            "to_ms": selection.ms(span.end),
            "binning": statistics.binning,
            "populations": means.map(|(name, means)| (name, json!(means))).collect::<Map<_, _>>(),
        }))?;
    } else {
        let header = ["population", "neurons", "rate_hz", "cv", "fano", "correlation", "peak_hz"];
        print_columns(&header, means.map(|(name, means)| row(name, means)))?;
    }
    Ok(Exit::Done)
}

fn row(name: String, Means { neurons, rate_hz, cv, fano, correlation, peak_hz }: Means) -> Vec<String> {
    let numbers = [(rate_hz, 3), (cv, 3), (fano, 3), (correlation, 5), (peak_hz, 1)];
    let text = |(number, digits): (f64, usize)| {
        if number.is_nan() { "-".into() } else { format!("{number:.digits$}") }
    };
    [name, neurons.to_string()].into_iter().chain(numbers.map(text)).collect()
}

fn print_by_neuron(groups: &[NeuronGroup], Statistics { neurons, .. }: &Statistics) -> io::Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    writeln!(out, "neuron,rate_hz,cv,fano")?;
    for (at, neuron) in groups.iter().flat_map(NeuronGroup::iter).enumerate() {
        writeln!(out, "{neuron},{},{},{}", neurons.rate_hz[at], neurons.cv[at], neurons.fano[at])?;
    }
    out.flush()
}
