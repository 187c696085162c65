//! When a leader has the delays between its machines [measured](crate::pings), and how they get into its plans.

use std::task::Poll;

use ranvier_model::Step;
use ranvier_plan::{Carrier, Delays, Machine};

use crate::epoch::names;
use crate::heartbeat::Heartbeat;
use crate::pings::{MeasuredDelays, Measurement, Peer, Pings, Stakes};
use crate::{Epoch, OPEN_END, Process, Settings};

/// A launch without an end is taken to have so many steps.
const STEPS_OF_AN_OPEN_END: Step = 100_000;

pub(crate) struct DelaysForPlans<'a> {
    settings: &'a Settings,
    state: State,
}

enum State {
    Unmeasured,
    /// With the measurement, until the driver has taken it.
    Measuring(Option<Measurement>),
    Measured(MeasuredDelays),
}

impl<'a> DelaysForPlans<'a> {
    pub(super) fn new(settings: &'a Settings) -> Self {
        Self { settings, state: State::Unmeasured }
    }

    /// Gives the `pings` a measurement that is to begin, and takes the result of one that has ended.
    pub fn exchange_with(&mut self, pings: &mut Pings) {
        if let State::Measuring(measurement @ Some(_)) = &mut self.state {
            pings.measurement = measurement.take();
        }
        if let Some(delays) = pings.result.take() {
            self.state = State::Measured(delays);
        }
    }

    /// What a plan may use of the `members`, with their delays. Those are measured first if the plan will be made afresh.
    /// Otherwise the plan of the `last` epoch has them.
    pub(super) fn capacities(
        &mut self,
        members: &[&Heartbeat],
        last: Option<&Epoch>,
        committed: Step,
    ) -> Poll<Vec<Machine>> {
        let inherited = |member: &Heartbeat| last.and_then(|last| delays_in(last, member));
        let is_known = |it: &&Heartbeat| last.is_some_and(|last| last.place_of(it.id()).is_some());
        if matches!(self.state, State::Unmeasured)
            && !members.iter().any(|it| is_known(it) || inherited(it).is_some())
            && let Some(measurement) = self.measurement(members, committed)
        {
            self.state = State::Measuring(Some(measurement));
        }
        let delays = |member: &Heartbeat| match &self.state {
            State::Measured(delays) => delays.get(&member.id()).copied(),
            _ => inherited(member),
        };
        match self.state {
            State::Measuring(_) => Poll::Pending,
            _ => {
                Poll::Ready(members.iter().map(|it| Machine { delays: delays(it), ..it.capacity }).collect())
            }
        }
    }

    /// `None` if there is nothing to measure, or the run is too short to gain by it.
    fn measurement(&self, members: &[&Heartbeat], committed: Step) -> Option<Measurement> {
        let &Settings { until, carrier, window, least_steps_to_measure, .. } = self.settings;
        let steps = if until == OPEN_END { STEPS_OF_AN_OPEN_END } else { until.saturating_sub(committed) };
        let first_network = &members.first()?.process.network.id;
        let is_one_host =
            !first_network.is_empty() && members.iter().all(|it| it.process.network.id == *first_network);
        let machines = Vec::from_iter(members.iter().filter_map(|it| Peer::of(&it.process)));
        // Under MPI the spikes travel on another network than the datagrams.
        (carrier == Carrier::Tcp && !is_one_host && machines.len() > 1 && steps >= least_steps_to_measure)
            .then(|| Measurement::new(machines, Stakes { steps, save: window.time_of_a_save() }))
    }
}

/// Tells the user what a measurement has found and what follows from it, if the plan of this `epoch` has chosen by one.
pub(super) fn notice_of(epoch: &Epoch) -> Option<String> {
    let plan = epoch.metadata.plan.as_ref()?;
    let (gain, usual) = (plan.gain_over_all_machines()?, Delays::usual(plan.machines())?);
    let tail_ms = |delays: Delays| 1e3 * delays.exceeded_by_s(0.01);
    let worst_ms = plan.machines().iter().filter_map(|it| it.delays).map(tail_ms).fold(0.0, f64::max);
    let found = format!(
        "a message between the machines takes {:.1} ms, and one in a hundred {:.1} ms, or {worst_ms:.1} ms on the worst machine",
        1e3 * usual.exceeded_by_s(0.5),
        tail_ms(usual),
    );
    let (working, all) = (epoch.workers().count(), epoch.members.len());
    if working == all {
        return Some(format!(
            "{found}; all {all} machines work, since fewer would be no quicker or lack the memory"
        ));
    }
    let why = match gain {
        1.05.. => format!("since all would take about {gain:.1} times as long"),
        _ => "since more would be no quicker".to_owned(),
    };
    let idle = names(epoch.members.iter().filter(|it| it.stands_by).map(|it| &it.process));
    Some(format!(
        "{found}; {working} of {all} machines work, {why}; the others replace any that fail, and may be stopped: {idle}"
    ))
}

/// The delays that the plan of an `epoch` has for the process of a `member`. A process that serves a script is a new member in
/// each launch, and keeps its engines if it gets the same plan.
fn delays_in(epoch: &Epoch, member: &Heartbeat) -> Option<Delays> {
    let process = |it: &Process| (it.pid, it.start_ticks);
    let place = epoch.members.iter().position(|it| {
        process(&it.process) == process(&member.process) && it.process.pid_space == member.process.pid_space
    })?;
    epoch.metadata.plan.as_ref()?.machines().get(place)?.delays
}
