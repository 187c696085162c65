//! One file for each command. They translate arguments and print; the work is done below.

mod catalog;
mod confirmation;
mod diff;
mod events;
mod files;
mod interrupts;
mod new_store;
mod plan;
mod positions;
mod prune;
mod query;
mod remove;
mod replay;
mod restore;
mod run;
mod schema;
mod serve;
mod signal;
mod statistics;
mod status;
mod sweep;
mod synapses;
mod verify;
mod weights;

use anyhow::Result;
use ranvier_plan::Options;
use ranvier_run::ModelSource;

pub use self::catalog::{list, set_note};
pub use self::diff::diff;
pub use self::events::{samples, spikes, voltages};
pub use self::files::{export, report};
pub use self::plan::plan;
pub use self::positions::positions;
pub use self::prune::prune;
pub use self::remove::remove;
pub use self::run::run;
pub use self::schema::schema;
pub use self::serve::{join, serve};
pub use self::signal::signal;
pub use self::statistics::statistics;
pub use self::status::status;
pub use self::sweep::sweep;
pub use self::synapses::synapses;
pub use self::verify::verify;
pub use self::weights::weights;
use crate::args::{LayoutArgs, ModelArgs};
use crate::output::note;
pub use replay::replay;
pub use restore::restore;

impl ModelArgs {
    /// Loads the model, with its overrides.
    async fn load(&self) -> Result<ModelSource> {
        let source = ModelSource::open(&self.path, &[]).await?.edited(&self.set, self.scale)?;
        source.model.ignored_keys().iter().for_each(|warning| note(format_args!("warning: {warning}")));
        Ok(source)
    }

    fn seed(&self, source: &ModelSource) -> u64 {
        self.seed.or(source.seeds.map(|seeds| seeds.seed)).unwrap_or(1)
    }
}

impl From<LayoutArgs> for ranvier_run::LayoutRequest {
    fn from(
        LayoutArgs { ranks, threads, machines, memory, synapses, exchange, placement, pattern }: LayoutArgs,
    ) -> Self {
        let plan = Options { exchange, placement, pattern };
        Self { ranks, threads, machines, cores: None, memory_bytes: memory, synapses, plan }
    }
}
