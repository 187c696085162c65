//! `ranvier._native`: the command, the model's checks and the store's readers, for the package in `python/`.
//!
//! Nothing here simulates. Python starts the command for that, so both fronts take one path.
//! `python/ranvier/_native.pyi` gives the types of all that is exported.

mod controller;
mod edits;
mod error;
mod lists;
mod log;
mod model;
mod portable;
mod proxies;
mod ranges;
mod records;
mod replay;
mod request;
mod scripts;
mod space;
mod statistics;
mod text;
mod time_grid;
mod waiting;
mod weights;

use pyo3::prelude::*;

#[pymodule(name = "_native")]
mod native {
    use std::ffi::OsString;
    use std::path::PathBuf;

    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::controller::Controller;
    #[pymodule_export]
    use crate::edits::{Answer, Edit, Query, SynapseCounts, values_at_start};
    #[pymodule_export]
    use crate::error::LaunchFailed;
    #[pymodule_export]
    use crate::lists::{check_list, fetch_list, write_list};
    #[pymodule_export]
    use crate::log::Log;
    #[pymodule_export]
    use crate::model::{
        check, check_launch, delay_steps, held_unit, ignored_keys, load, neuron_definition, neuron_models,
        neuron_values, overridden, projections, recordables, scaled, suggest, synapse_models, synapses, text,
    };
    #[pymodule_export]
    use crate::portable::portable;
    #[pymodule_export]
    use crate::proxies::bold;
    #[pymodule_export]
    use crate::replay::Replay;
    #[pymodule_export]
    use crate::request::{parse_name, retire, start_ms};
    #[pymodule_export]
    use crate::scripts::AwaitedScripts;
    #[pymodule_export]
    use crate::space::{curve_order, positions, region};
    #[pymodule_export]
    use crate::text::event_lines;
    #[pymodule_export]
    use crate::time_grid::{first_steps_from, last_step_by, nearest_steps, time_ms, times_ms, whole_steps};
    #[pymodule_export]
    use crate::weights::ChosenWeights;

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    /// Has SIGTERM sent when the process with this `pid` ends, and says whether that is still the parent.
    #[pyfunction]
    fn stop_with_parent(pid: i32) -> PyResult<bool> {
        Ok(ranvier_run::stop_with_parent(pid)?)
    }

    /// Whether `srun` or `mpirun` has started this process as one of several.
    #[pyfunction]
    fn is_one_of_copies() -> bool {
        ranvier_run::Launcher::detect().is_some()
    }

    /// The place of a `name` in a folder, without links. It is an error if another user's link leads to a folder that
    /// they may not write.
    #[pyfunction]
    fn follow_links_to(folder: PathBuf, name: OsString) -> PyResult<PathBuf> {
        ranvier_store::backend::follow_links_to(&folder, &name).map_err(crate::error::os_error)
    }

    /// Carries out the command line `args`, where `command` starts this same command again.
    #[pyfunction]
    fn main(py: Python, command: Vec<OsString>, args: Vec<OsString>) -> u8 {
        py.detach(|| ranvier_cli::main_as(command, args))
    }
}
