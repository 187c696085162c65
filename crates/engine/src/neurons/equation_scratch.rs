//! A thread's working space for neurons that follow equations.

use ranvier_equations::SilentScratch;

use super::state::{STRIP, StripColumn};
use super::words::Words;
use super::workspace::Workspace;

#[derive(Default)]
pub struct EquationScratch {
    pub workspace: Workspace,
    pub inputs: InputColumns,
    pub silent: SilentScratch,
    /// The neurons of a strip that the silent step has rejected, counted from its start.
    pub rejected: Vec<u32>,
    /// How many it has rejected in this step.
    pub rejections: usize,
    /// Those that wait in the lanes of the workspace for a full batch.
    pub gathered: Vec<u32>,
    /// Those of an [`Addition`](ranvier_equations::Addition), for all neurons of the block.
    pub factors: Vec<f64>,
}

/// Room for the columns of input that have to be worked out.
#[derive(Default)]
pub struct InputColumns {
    /// By register.
    pub columns: Vec<Option<Box<StripColumn<f64>>>>,
    pub words: Words<STRIP>,
    /// For each receptor whose sums are sparse, 1 for each vector of the block that has any, and 0 for the others.
    pub vectors_with_sums: Vec<Vec<[u8; 64]>>,
}
