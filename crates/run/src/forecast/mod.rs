//! What a run would need: estimated for all ranks, or measured for one.

mod calibration;
mod dry_run;
mod interconnect;

use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

use ranvier_epoch::WindowLength;
use ranvier_model::{Network, Step};
use ranvier_plan::{Options, Plan, Rank};
use ranvier_store::KeepSchedule;
use serde::Serialize;

use self::calibration::measure_work_factor;
use self::dry_run::DryRunTask;
pub use self::dry_run::{DRY_RUN_COMMAND, DryRun, serve_dry_run};
pub use self::interconnect::Interconnect;
use crate::resources::{
    LayoutRequest, Need, Resources, cost_of_saving_s, end_step, s3_bytes_per_s, state_bytes_each,
    window_for_state, window_length,
};
use crate::results::mib;
use crate::{Error, host};

/// Opening a store on S3 and appending the first epoch take some dozens of requests, one after another.
const LAUNCH_ON_S3_S: f64 = 2.0;

/// The plan that a run would begin with, if all its machines were like this one.
pub struct RunEstimate {
    network: Arc<Network>,
    resources: Resources,
    plan: Plan,
    steps: Step,
    window: WindowLength,
    /// `None` for an ordinary file system.
    store_bytes_per_s: Option<f64>,
    /// Until the ranks begin to build.
    launch_s: f64,
    kept_states: usize,
}

/// What to expect of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Forecast {
    /// The number of neurons in the network.
    pub neurons: u32,
    /// The expected number of synapses.
    pub synapses: u64,
    /// The mean firing rate, as mean-field theory predicts it.
    pub mean_rate_hz: f64,
    /// The number of machines that were asked for.
    pub machines: usize,
    /// How many of them would own neurons. More are not worth asking for.
    pub working_machines: usize,
    /// The number of ranks on all machines.
    pub ranks: u32,
    /// How many of them would own neurons.
    pub working_ranks: u32,
    /// The number of threads in each rank.
    pub threads: u32,
    /// `stored`, `drawn` or `mixed`.
    pub synapse_mode: &'static str,
    /// The share of the synapses that are stored.
    pub stored_share: f64,
    /// The share that is stored whatever is asked for, because it cannot be drawn again.
    pub always_stored_share: f64,
    /// The simulated time between commits. Unless it was given, that is a forecast, for an ordinary store.
    pub window_ms: f64,
    /// The same on the clock. A failure of all machines loses up to this and `saving_s`, or near the end twice this.
    pub window_s: f64,
    /// How many commits the run would make.
    pub commits: u64,
    /// The state that each window saves, of all ranks. Plastic weights are most of it, if there are any.
    pub state_mib: f64,
    /// How many states the run would keep for forks and replays.
    pub kept_states: usize,
    /// What those would take in the store.
    pub kept_states_mib: f64,
    /// Roughly how long the slowest rank takes to build the synapses that are always stored.
    pub build_s: f64,
    /// Roughly how long the store takes for all the state.
    pub saving_s: f64,
    /// Roughly how long it is from the launch to the last commit.
    pub run_s: f64,
    /// Roughly how much longer the run takes if its busiest machine is lost for good halfway through. A run on one
    /// machine has to be launched again for that.
    pub recovery_s: f64,
    /// The most memory that the largest rank may take.
    pub memory_per_rank_mib: f64,
    /// What that rank is likely to take. It is less if the run is forecast to save only at its end, which needs no copy
    /// of the state.
    pub likely_memory_per_rank_mib: f64,
    /// The mean memory of a rank.
    pub mean_memory_per_rank_mib: f64,
    /// The rank that needs the most.
    pub largest_rank: Rank,
    /// Why the run would be refused, if it would.
    pub lack: Option<String>,
    /// The exchange, placement and pattern.
    #[serde(flatten)]
    pub choices: Options,
    /// The number of groups of ranks that exchange spikes among themselves.
    pub groups: usize,
    /// An upper bound on the messages that all ranks send in a step.
    pub messages_per_step: f64,
    /// About how much all ranks together receive in a step of the variables that synapses read from their sources.
    pub value_bytes_per_step: f64,
    /// The computing time of the busiest rank, divided by the mean.
    pub busiest_over_mean: f64,
    /// A rough wall time for each simulated second, on cores like this machine's. Only the times and what follows
    /// from them vary from one call to the next.
    pub wall_s_per_bio_s: f64,
}

impl RunEstimate {
    /// Allocates nothing that grows with the network's neurons or synapses.
    pub fn new(
        network: Arc<Network>,
        layout: &LayoutRequest,
        duration_ms: f64,
        window_ms: Option<f64>,
        interconnect: Option<&Interconnect>,
    ) -> Result<Self, Error> {
        let steps = end_step(&network, duration_ms)?;
        let window = window_length(&network, window_ms, false);
        let resources =
            Resources::new(&network, layout, window.steps.unwrap_or(Step::MAX).min(steps), steps)?;
        let plan = resources.first_plan(&network, layout, interconnect);
        Ok(Self {
            network,
            resources,
            plan,
            steps,
            window,
            store_bytes_per_s: None,
            launch_s: 0.0,
            kept_states: 0,
        })
    }

    /// The same for a run that keeps its state at these steps.
    pub fn keeping(self, keep: &KeepSchedule) -> Self {
        Self { kept_states: keep.within(0..self.steps).count(), ..self }
    }

    /// The same for a store that `is_on_s3`, or that is known to take so many `bytes_per_s` from all machines together.
    pub fn saving_to(self, is_on_s3: bool, bytes_per_s: Option<u64>) -> Self {
        let usual = is_on_s3.then(|| s3_bytes_per_s(self.plan.machines().len() as u32));
        Self {
            store_bytes_per_s: bytes_per_s.map(|rate| rate.max(1) as f64).or(usual),
            launch_s: if is_on_s3 { LAUNCH_ON_S3_S } else { 0.0 },
            ..self
        }
    }

    /// Whether the run would have enough memory.
    pub fn fits(&self) -> bool {
        self.resources.check_fit(&self.network, &self.plan).is_ok()
    }

    /// How many threads each rank would have.
    pub fn threads(&self) -> u32 {
        self.resources.machine.threads
    }

    /// Estimates the needs of all ranks, and times this machine's cores for a tenth of a second.
    pub fn forecast(&self) -> Result<Forecast, Error> {
        let Self { network, resources, plan, steps, window, store_bytes_per_s, launch_s, kept_states } = self;
        let summary = plan.summary(network);
        let needs = resources.needs(network, plan, *steps);
        let (largest_rank, largest) = (0..).zip(&needs).max_by_key(|(_, need)| need.expected_bytes).unzip();
        let total = |part: fn(&Need) -> f64| needs.iter().map(part).sum::<f64>();
        let share = |part| if total(part) > 0.0 { total(part) / total(|need| need.synapses) } else { 0.0 };
        let stored_share = share(|need| need.stored_synapses);
        let rates = network.populations.iter().zip(plan.rates_hz());
        let spikes_hz: f64 =
            rates.map(|(population, rate_hz)| population.neurons.len() as f64 * rate_hz).sum();
        let synapses: f64 = network.projections.iter().map(|it| network.expected_synapses(it)).sum();
        let work_factor =
            measure_work_factor(resources.machine.ranks.saturating_mul(resources.machine.threads))?;
        let times = plan.times(network, *steps, work_factor);
        let step_s = times.stepping_s / f64::from(*steps);
        let state_mib = total(|need| mib(need.state_bytes));
        let saving_s =
            store_bytes_per_s.map_or(times.saving_s, |rate| total(|need| need.state_bytes as f64) / rate);
        let window = window_for_state(
            *window,
            network,
            &resources.machine,
            plan.machines().len() as u32,
            *store_bytes_per_s,
        );
        // Ranks stand still for the part of their state that they have no room to copy.
        let uncopied = total(|need| need.state_bytes.saturating_sub(need.snapshot_bytes) as f64)
            / total(|need| need.state_bytes as f64).max(1.0);
        let machine_bytes = plan.largest_share(network, &state_bytes_each(network));
        let save_cost_s = cost_of_saving_s(&resources.machine, machine_bytes).max(uncopied * saving_s);
        let time = |seconds| Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX / 8);
        let times_by_clock = window.expected_times(time(saving_s), time(uncopied * saving_s), machine_bytes);
        let steps_in = |time: Duration| ((time.as_secs_f64() / step_s) as Step).max(1);
        let by_clock = times_by_clock.map(|times| [times.start, times.end].map(steps_in));
        let [window_steps, last_steps] = by_clock
            .unwrap_or([Step::MAX; 2])
            .map(|it| it.min(window.steps.unwrap_or(Step::MAX)).min(*steps));
        let earlier_windows = (steps - last_steps).div_ceil(window_steps);
        let window_steps = if earlier_windows == 0 { *steps } else { window_steps };
        let earlier_saves = f64::from(earlier_windows).max(kept_states.saturating_sub(1) as f64);
        let until_last_save_s =
            (times.stepping_s + earlier_saves * save_cost_s).max(earlier_saves * saving_s);

        let halfway = steps / 2;
        let usually_behind = (window_steps / 2).saturating_add((saving_s / step_s) as Step);
        let behind = if earlier_saves > 0.0 { usually_behind.min(halfway) } else { halfway };
        let loading_s = if behind < halfway { saving_s } else { 0.0 };
        let relaunch_s = launch_s + times.building_s + loading_s + step_s * f64::from(behind);
        Ok(Forecast {
            neurons: network.neuron_count(),
            synapses: synapses.round() as u64,
            mean_rate_hz: spikes_hz / f64::from(network.neuron_count()),
            machines: plan.machines().len(),
            working_machines: summary.working_machines,
            ranks: plan.ranks(),
            working_ranks: summary.working_ranks,
            threads: resources.machine.threads,
            synapse_mode: match stored_share {
                0.0 => "drawn",
                0.999_999.. => "stored",
                _ => "mixed",
            },
            stored_share,
            always_stored_share: share(|need| need.always_stored_synapses),
            window_ms: network.time_ms(window_steps),
            window_s: (until_last_save_s / f64::from(*steps) * f64::from(window_steps)),
            commits: earlier_saves as u64 + 1,
            state_mib,
            kept_states: *kept_states,
            kept_states_mib: state_mib * *kept_states as f64,
            build_s: times.building_s,
            saving_s,
            run_s: launch_s + times.building_s + until_last_save_s + saving_s,
            recovery_s: plan.loss_s(network, halfway..*steps, behind, work_factor).unwrap_or(relaunch_s),
            memory_per_rank_mib: largest.map_or(0.0, |need| mib(need.expected_bytes)),
            likely_memory_per_rank_mib: largest.map_or(0.0, |need| {
                mib(need.expected_bytes - if earlier_saves > 0.0 { 0 } else { need.copy_bytes })
            }),
            mean_memory_per_rank_mib: needs.iter().map(|need| mib(need.expected_bytes)).sum::<f64>()
                / needs.len() as f64,
            largest_rank: largest_rank.unwrap_or(0),
            lack: resources.check_fit(network, plan).err(),
            choices: summary.choices,
            groups: summary.groups,
            messages_per_step: summary.messages_per_step,
            value_bytes_per_step: (summary.values_per_step * size_of::<f64>() as f64).round(),
            busiest_over_mean: summary.imbalance,
            wall_s_per_bio_s: step_s * 1e3 / network.dt_ms,
        })
    }

    /// Builds one rank as a run would, in a process that `command` starts. No other rank is needed for that.
    pub fn dry_run(&self, command: &[OsString], seed: u64, rank: Rank) -> Result<DryRun, Error> {
        let Self { network, resources, plan, steps, .. } = self;
        if rank >= plan.ranks() {
            return Err(Error::Refused(format!(
                "--dry-run {rank}: give a rank from 0 to {}",
                plan.ranks() - 1
            )));
        }
        let expected_bytes = resources.need(network, plan, *steps, rank).expected_bytes;
        if expected_bytes > host::memory_bytes() {
            return Err(Error::Refused(format!(
                "rank {rank} alone does not fit in memory here; give more --ranks"
            )));
        }
        let config = resources.engine_config(network, plan, rank, *steps);
        DryRunTask { network: Arc::clone(network), plan: plan.clone(), seed, rank, config, expected_bytes }
            .run_in_child(command)
    }
}
