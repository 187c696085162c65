//! The results of a run, and the cost of a launch. Scripts rely on the names of these fields.

use indexmap::IndexMap;
use ranvier_epoch::{Ending, Epoch, Outcome, Timing};
use ranvier_model::Digest;
use ranvier_store::{Commit, LogSummary};
use serde::Serialize;

/// What is committed. Its counts, rates and digest depend only on the model, the seed, the trial, the time and the numerics.
#[derive(Clone, Debug, Serialize)]
pub struct Results {
    /// The time through which all is saved.
    pub committed_ms: f64,
    /// The number of spikes of all populations, recorded or not.
    pub spikes: u64,
    /// The digest of those spikes.
    pub spike_digest: Digest,
    /// The number of neurons in the network.
    pub neurons: u32,
    /// The number of synapses, as the ranks counted them. It is zero before the first commit.
    pub synapses: u64,
    /// Each population's mean rate over the committed time.
    pub rates_hz: IndexMap<String, f64>,
    /// The mean rate of all neurons.
    pub mean_rate_hz: f64,
    /// The seed from which all random numbers derive.
    pub seed: u64,
    /// Drives, sources and noise depend on this as well as on the seed.
    pub trial: u32,
    /// The length of a step.
    pub dt_ms: f64,
    /// How many times the run has been planned: at each launch, recovery and rebalancing.
    pub epochs: u64,
    /// The numerics version that has computed the run.
    pub numerics: u32,
    /// That of the run from which it was forked. `None` without a parent, and for a fork of a format before 6.
    pub parent_numerics: Option<u32>,
    /// That which has computed its last state, with its weights. It is another one if a trimmed run was restored.
    pub state_numerics: u32,
}

impl Results {
    /// Sums up a log.
    pub fn of(log: &LogSummary) -> Self {
        Self::through(log, log.last_commit())
    }

    /// Sums up a log as far as one of its commits.
    pub fn through(log: &LogSummary, commit: Option<&Commit>) -> Self {
        let header = log.header();
        let (end, totals) = commit.map_or((log.committed(), log.totals()), |it| (it.end(), &it.totals));
        let simulated_s = header.time_grid().seconds(end - header.start());
        let rate_hz = |spikes: u64, neurons: usize| ratio(spikes as f64, neurons as f64 * simulated_s);
        let rates = header.populations.iter().zip(&totals.counts);
        Self {
            committed_ms: header.time_grid().ms(end),
            spikes: totals.spikes(),
            spike_digest: totals.digest,
            neurons: header.neuron_count(),
            synapses: commit.map_or(0, |commit| Timing::of(commit).synapses),
            rates_hz: rates
                .map(|(it, &spikes)| (it.name.clone(), rate_hz(spikes, it.neurons.len())))
                .collect(),
            mean_rate_hz: rate_hz(totals.spikes(), header.neuron_count() as usize),
            seed: header.seed,
            trial: header.trial,
            dt_ms: header.dt_ms,
            epochs: log.epoch_count(),
            numerics: header.numerics,
            parent_numerics: header.parent.as_ref().and_then(|parent| parent.numerics),
            state_numerics: log.numerics_of_state(end),
        }
    }
}

/// The results, and the cost of the windows that were committed during one launch: zero if there were none.
#[derive(Clone, Debug, Serialize)]
pub struct RunSummary {
    /// What is committed.
    #[serde(flatten)]
    pub results: Results,
    /// Whether the end that was asked for is committed.
    pub finished: bool,
    /// How far this launch took the run.
    pub simulated_ms: f64,
    /// How many machines the run was launched for.
    pub machines_wanted: usize,
    /// How many computed the last window.
    pub machines_used: usize,
    /// The fewest that computed any window.
    pub fewest_machines_used: usize,
    /// The wall time from the launch to the first step.
    pub build_s: f64,
    /// The wall time from the first step to the last commit.
    pub wall_s: f64,
    /// That time, for each simulated second.
    pub wall_s_per_bio_s: f64,
    /// How often a spike reached a synapse.
    pub synaptic_events: u64,
    /// The peak resident memory of the largest process.
    pub peak_rss_mib: f64,
    /// The messages that all ranks together sent in a step.
    pub messages_per_step: f64,
    /// The share of the ranks' time that went on waiting for each other.
    pub wait_share: f64,
    /// Updating neurons: the mean over ranks, like the next four.
    pub update_s: f64,
    /// Delivering spikes to synapses.
    pub deliver_s: f64,
    /// Encoding, sending and receiving spikes.
    pub exchange_s: f64,
    /// Waiting for other ranks.
    pub wait_s: f64,
    /// Handing over windows, and waiting for commits.
    pub commit_s: f64,
    /// The machines that computed in the last epoch. The others stood by, and are not worth asking for.
    pub working_machines: usize,
    /// The ranks of those machines.
    pub working_ranks: u32,
    /// The computing time of the busiest rank under the last plan, divided by the mean.
    pub busiest_over_mean: f64,
}

impl RunSummary {
    /// Sums up a launch of this process.
    pub fn of(Outcome { ending, log, cost }: &Outcome) -> Self {
        let simulated_ms = log.header().time_grid().ms(cost.steps);
        let all_s = cost.update_s + cost.deliver_s + cost.exchange_s + cost.wait_s + cost.commit_s;
        let epoch = log.epoch_with_members().and_then(|epoch| Epoch::of(epoch).ok());
        let workers = || epoch.iter().flat_map(Epoch::workers);
        Self {
            working_machines: workers().count(),
            working_ranks: workers().map(|member| member.capacity.ranks).sum(),
            results: Results::of(log),
            finished: *ending == Ending::Finished,
            simulated_ms,
            machines_wanted: cost.machines_wanted,
            machines_used: cost.machines,
            fewest_machines_used: cost.fewest_machines,
            build_s: cost.build_s,
            wall_s: cost.wall_s,
            wall_s_per_bio_s: ratio(cost.wall_s, simulated_ms / 1e3),
            synaptic_events: cost.synaptic_events,
            peak_rss_mib: mib(cost.peak_rss_bytes.max(crate::host::peak_rss_bytes())),
            messages_per_step: ratio(cost.messages as f64, cost.steps.into()),
            wait_share: ratio(cost.wait_s, all_s),
            update_s: cost.update_s,
            deliver_s: cost.deliver_s,
            exchange_s: cost.exchange_s,
            wait_s: cost.wait_s,
            commit_s: cost.commit_s,
            busiest_over_mean: cost.busiest_over_mean,
        }
    }
}

pub fn mib(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 20)
}

/// Gives 0 for a division by zero, since JSON has neither NaN nor infinity.
fn ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}
