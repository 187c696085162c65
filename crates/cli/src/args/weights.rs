//! The options of `ranvier weights`.

use std::path::PathBuf;

use clap::{ArgGroup, Args};
use ranvier_store::ExpectedRun;

use super::values::not_negative;

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("form").args(["out", "digest", "traces", "histogram"]))]
#[command(group = ArgGroup::new("over_time").args(["traces", "histogram"]))]
pub struct WeightsArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// Only synapses from this population, or from a part: E[10:50], E[::2], E[3,17]. Can be repeated
    #[arg(long, value_name = "NAME")]
    pub source: Vec<String>,
    /// Only synapses onto this population or part. Can be repeated
    #[arg(long, value_name = "NAME")]
    pub target: Vec<String>,
    /// Only those of the projection at this place in the model, from 0
    #[arg(long, value_name = "N")]
    pub projection: Option<usize>,
    /// A variable of the synapses' equations, in the place of the weight
    #[arg(long, value_name = "NAME")]
    pub variable: Option<String>,
    /// Write them to a Parquet file instead
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
    /// Print only their digest, which is the same however the run was computed
    // Compares learnt weights without printing them; the time saved was not measured. It is off because it
    // hides the weights. Turn it on to check that two runs learnt the same
    // (journal/checking-clock-windows.md).
    #[arg(long)]
    pub digest: bool,
    /// Print the weights that the projection's record.weights kept over time
    // This and `histogram` show how learning went, so there is no gain to measure. They are off because only
    // a model that recorded them has them, while the last weights are always there. Turn one on for such a
    // model (journal/plastic-synapses.md).
    #[arg(long)]
    pub traces: bool,
    /// Print the counts that its record.histogram kept over time
    // Off, and when to turn it on, as for `traces`.
    #[arg(long)]
    pub histogram: bool,
    /// With --traces or --histogram, only the samples after this time
    #[arg(long, value_name = "MS", value_parser = not_negative, requires = "over_time")]
    pub from: Option<f64>,
    /// Only those at or before this time
    #[arg(long, value_name = "MS", value_parser = not_negative, requires = "over_time")]
    pub to: Option<f64>,
    /// The identity that the run has to have. Only a script gives this
    #[arg(long, hide = true)]
    pub run_id: Option<ExpectedRun>,
    /// Write no file if the run has gone past this time. Only a script gives this
    #[arg(long, hide = true, requires = "out")]
    pub no_later_than: Option<f64>,
    /// A file with what the script has given the run at that time
    #[arg(long, hide = true, requires = "no_later_than")]
    pub inputs: Option<PathBuf>,
}
