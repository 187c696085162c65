//! The options of `ranvier replay`.

use clap::Args;

use super::SelectionArgs;
use super::values::positive;

#[derive(Debug, Args)]
#[command(mut_arg("population", |arg| {
    arg.required(true).help("The neurons: a population or a part, such as E[10:50] or E[3,17]. Can be repeated")
}))]
pub struct ReplayArgs {
    #[command(flatten)]
    pub selection: SelectionArgs,
    /// A variable such as V_m, or `weights` for the synapses onto these neurons that learn or are listed, or
    /// `weights.NAME` for another variable of theirs
    pub variable: String,
    /// The time between two samples [default: every step, and for weights only the last]
    #[arg(long, value_name = "MS", value_parser = positive)]
    pub interval: Option<f64>,
    /// Only the weights from this population or part. Can be repeated
    #[arg(long, value_name = "NAME")]
    pub source: Vec<String>,
    /// Only the weights of the projection at this place in the model, from 0
    #[arg(long, value_name = "N")]
    pub projection: Option<usize>,
}
