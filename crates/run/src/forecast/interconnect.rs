//! What a forecast takes the network between the machines to be like.

use ranvier_epoch::Epoch;
use ranvier_plan::Delays;
use ranvier_store::Store;

use crate::Error;

/// The delays of messages between machines.
#[derive(Clone, Debug)]
pub struct Interconnect {
    /// One way, of a usual message.
    pub(crate) latency_s: f64,
    /// Of each machine that was measured. If there are more machines, these repeat.
    pub(crate) delays: Vec<Delays>,
}

impl Interconnect {
    /// One of which only the usual round trip is known.
    pub fn with_round_trip(round_trip_ms: f64) -> Self {
        Self { latency_s: round_trip_ms / 2000.0, delays: Vec::new() }
    }

    /// As the run in a `store` has found it.
    pub async fn of_run(store: &Store) -> Result<Self, Error> {
        let log = store.summary().await?;
        let epoch = log.as_ref().and_then(|log| log.epoch_with_members()).map(Epoch::of).transpose()?;
        let plan = epoch.and_then(|epoch| epoch.metadata.plan).filter(|plan| plan.machines().len() > 1);
        let plan = plan.ok_or_else(|| {
            Error::Refused(format!(
                "--delays-from {store}: no run on several machines is there; name the store of one, or give --round-trip"
            ))
        })?;
        Ok(Self {
            latency_s: plan.latency_s(),
            delays: plan.machines().iter().filter_map(|it| it.delays).collect(),
        })
    }
}
