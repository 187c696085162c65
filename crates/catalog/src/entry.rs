//! One run's line in `ranvier list`. Scripts rely on the names of these fields.

use ranvier_epoch::{Epoch, Silence, Timing};
use ranvier_model::Digest;
use ranvier_run::{Error, StatusReport};
use ranvier_store::{LogSummary, RunId, Store, StoreError};
use serde::Serialize;

/// The state of a store that has only retired runs.
pub const RETIRED: &str = "retired";

/// The name that is shown if a store does not say who made its run.
const UNKNOWN_USER: &str = "unknown";

/// What tells a run from the others in a folder.
#[derive(Clone, Debug, Serialize)]
pub struct CatalogEntry {
    /// Which run this is about, should another take its place.
    #[serde(rename = "run_id")]
    pub run: RunId,
    /// Its directory or URL.
    pub store: String,
    /// `running`, `waiting`, `finished` or `stopped`. It is [`RETIRED`] for the latest retired run of a store without a current one.
    pub state: &'static str,
    /// The model's name.
    pub model: String,
    /// The seed from which all random numbers derive.
    pub seed: u64,
    /// Drives, sources and noise depend on this as well as on the seed.
    pub trial: u32,
    /// The number of neurons in the network.
    pub neurons: u32,
    /// The time through which all is saved.
    pub committed_ms: f64,
    /// The mean rate of all neurons over the committed time.
    pub mean_rate_hz: f64,
    /// The digest of all spikes.
    pub spike_digest: Digest,
    /// The store of the run that it began from.
    pub parent: Option<String>,
    /// The release that began it.
    pub version: String,
    /// When it was last launched or committed to.
    pub written_unix_ms: Option<u64>,
    /// Who made it. This and the next three are those of its first launch.
    pub user: String,
    /// The command line.
    pub command: Option<String>,
    /// What the repository of the script or the model had checked out.
    pub git_commit: Option<String>,
    /// Whether a tracked file differed from that commit.
    pub git_modified: Option<bool>,
    /// What a person has written about it.
    pub note: Option<String>,
}

impl CatalogEntry {
    /// Reads the end of a store's log, its heartbeats and its provenance. It does not wait for a sign of life from machines
    /// that seem silent.
    pub async fn at(store: &Store) -> Result<Self, Error> {
        Ok(Self::at_a_glance(store).await?.0)
    }

    /// The entry of a store's current run, or else of its latest retired one.
    pub(crate) async fn of_store(store: &Store) -> Result<(Self, Option<Silence>), Error> {
        match Self::at_a_glance(store).await {
            Err(Error::Store(StoreError::OnlyRetiredRuns(_)))
                if let Some(run) = store.runs().await?.retired.first() =>
            {
                Ok((Self { state: RETIRED, ..Self::at(&store.of_run(run.id)).await? }, None))
            }
            outcome => outcome,
        }
    }

    async fn at_a_glance(store: &Store) -> Result<(Self, Option<Silence>), Error> {
        let log = store.existing_summary().await?;
        let (StatusReport { results, state, provenance, .. }, silence) =
            StatusReport::at_a_glance(&store.of_run(log.run())).await?;
        // The record that cannot be read may be that of the first launch.
        let (header, first) =
            (log.header(), provenance.launches.first().filter(|_| !provenance.lacks_a_launch));
        let git = first.and_then(|launch| launch.git.as_ref());
        let entry = Self {
            run: log.run(),
            store: store.to_string(),
            state,
            model: header.model["name"].as_str().unwrap_or("model").to_owned(),
            seed: results.seed,
            trial: results.trial,
            neurons: results.neurons,
            committed_ms: results.committed_ms,
            mean_rate_hz: results.mean_rate_hz,
            spike_digest: results.spike_digest,
            parent: header.parent.as_ref().map(|parent| parent.location.clone()),
            version: header.version.clone(),
            written_unix_ms: written_unix_ms(&log),
            user: first.map_or(UNKNOWN_USER, |launch| &launch.user).to_owned(),
            command: first.map(|launch| launch.command.clone()),
            git_commit: git.map(|git| git.commit.clone()),
            git_modified: git.and_then(|git| git.modified),
            note: provenance.note,
        };
        Ok((entry, silence))
    }

    /// Corrects its state if one of the machines that seemed silent shows that it lives.
    pub(crate) async fn confirmed(mut self, silence: Option<Silence>) -> Result<Self, Error> {
        if let Some(silence) = silence {
            let store = Store::open(&self.store)?;
            if !StatusReport::is_confirmed_by(silence, &store).await? {
                self.state = StatusReport::of(&store).await?.state;
            }
        }
        Ok(self)
    }
}

fn written_unix_ms(log: &LogSummary) -> Option<u64> {
    let planned = log.epoch().and_then(|epoch| Epoch::of(epoch).ok()).map(|epoch| epoch.metadata.unix_ms);
    planned.max(log.last_commit().map(|commit| Timing::of(commit).unix_ms)).filter(|&unix_ms| unix_ms > 0)
}
