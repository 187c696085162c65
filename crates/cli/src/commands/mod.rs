//! One file for each command. They translate arguments and print; the work is done below.

mod events;
mod files;
mod plan;
mod query;
mod run;
mod status;
mod synapses;
mod verify;

use ranvier_model::{Model, ModelError};
use ranvier_plan::Options;

pub use self::events::{spikes, voltages};
pub use self::files::{export, report};
pub use self::plan::plan;
pub use self::run::run;
pub use self::status::status;
pub use self::synapses::synapses;
pub use self::verify::verify;
use crate::args::{Layout, ModelArgs};
use crate::output::note;

impl ModelArgs {
    /// Overrides speak of the model as it is written, so scaling comes last.
    fn load(&self) -> Result<Model, ModelError> {
        let mut model = Model::load(&self.path)?;
        self.set.iter().try_for_each(|assignment| model.set(assignment))?;
        model.ignored_keys().iter().for_each(|warning| note(format_args!("warning: {warning}")));
        match self.scale {
            Some(factor) => model.scaled(factor),
            None => Ok(model),
        }
    }
}

impl From<Layout> for ranvier_run::Layout {
    fn from(
        Layout { ranks, threads, machines, memory, synapses, exchange, placement, pattern }: Layout,
    ) -> Self {
        let plan = Options { exchange, placement, pattern };
        Self { ranks, threads, machines, cores: None, memory_bytes: memory, synapses, plan }
    }
}
