//! `ranvier synapses`

use std::io::{self, Write};

use anyhow::Result;
use ranvier_model::Synapse;
use ranvier_run::{Connectivity, Error};

use crate::args::SynapsesArgs;
use crate::exit::Exit;
use crate::output::Csv;

pub async fn synapses(args: SynapsesArgs) -> Result<Exit> {
    let source = args.model.load().await?;
    if let Some(difference) = &source.other_wiring {
        return Err(
            Error::Refused(format!("{difference}; list its synapses with the release that made it")).into()
        );
    }
    // A run had its synapses, even if its model would now be refused.
    let was_run = source.seeds.is_some();
    let (network, _downloads) =
        if was_run { source.network_for_reading().await? } else { source.network().await? };
    Connectivity::check(&network, was_run).map_err(Error::from)?;
    let wiring = Connectivity::new(&network, args.model.seed(&source), args.ranks);
    if args.digest {
        writeln!(io::stdout(), "{}", wiring.digest()?)?;
        return Ok(Exit::Done);
    }
    let delays_ms = network.delays_ms();
    let mut csv = Csv::new(&["source", "target", "weight", "delay"])?;
    wiring.try_for_each(|Synapse { source, target, weight, delay_steps }| -> Result<()> {
        Ok(csv.row([source, target], &[weight, delays_ms[delay_steps as usize]])?)
    })?;
    csv.flush()?;
    Ok(Exit::Done)
}
