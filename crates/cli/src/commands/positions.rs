//! `ranvier positions`

use anyhow::{Result, ensure};

use crate::args::ModelArgs;
use crate::exit::Exit;
use crate::output::Csv;

/// Positions are worked out for this many neurons at a time.
const PIECE: u32 = 1 << 16;

pub async fn positions(args: ModelArgs) -> Result<Exit> {
    let network = args.load().await?.model.check_populations()?;
    let placed = || network.populations.iter().filter_map(|it| Some((&it.neurons, it.positions.as_ref()?)));
    ensure!(placed().next().is_some(), "no population has positions; give one some in the model");
    let mut csv = Csv::new(&["neuron", "index_in_population", "x", "y", "z"])?;
    for (neurons, positions) in placed() {
        for first in (0..neurons.len() as u32).step_by(PIECE as usize) {
            for (index, point) in (first..).zip(positions.of(first..first.saturating_add(PIECE))) {
                csv.row([neurons.start + index, index], &point)?;
            }
        }
    }
    csv.flush()?;
    Ok(Exit::Done)
}
