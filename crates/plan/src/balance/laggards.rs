//! The rule for a machine that holds the others up, whether it is slow, stalls, or has late messages.
//!
//! Machines are [charged](super::charges) the time that they cost. They are relieved once that would have paid for the move, or has
//! gone on for too long to be a spell, and only if the rest of the run repays the move. They then get a smaller share, or hand
//! all their neurons over and go on [probation](super::probation). The heirs are machines that stand by, if there are any. See
//! `journal/machines-that-hold-the-others-up.md`.

use std::collections::BTreeSet;
use std::iter::zip;

use super::backoff::{Cause, LEAST_MOVE_S};
use super::charges::{Charges, FORECAST_ERROR, Ledger, Saving, lower_quartile};
use super::history::PlanHistory;
use super::probation::{self, LEAST_PROBATION_S};
use super::{Balancer, LEAST_GAIN, Measured, ProposedPlan, REPAYMENT};
use crate::forecast::greatest;
use crate::lasting::Outlook;
use crate::placement::{Layout, Segment};
use crate::{Delays, Machine, Memory, Placement, Plan};

/// A machine that is slow often stalls too, and a smaller share does not shorten a stall. So where moves are dear, that
/// is tried only with one that still has this share of all the power.
const WORTH_KEEPING: f64 = 0.04;
/// A machine goes with the worst one only if it has this share of that one's charge. A remedy counts only if it has earned this
/// share of the lowest price.
const SUSPICIOUS: f64 = 0.3;
/// Remedies are weighed again once the waiting has gone on for this share longer.
const WEIGHING_INTERVAL: f64 = 0.1;
/// A fault is more than a spell if it has lasted this long, and cost this share of the time.
const STEADY: (f64, f64) = (20.0, 0.05);
/// So many sets of machines are weighed at once, at most. Each costs a plan.
const MOST_SETS: usize = 4;

/// By [`Grounds`]: a machine that computes for up to this many times as long as a sound one would may only have dearer neurons.
/// The forecast is often far off for a while, and rarely for long under one plan.
const DOUBT: [f64; 2] = [FORECAST_ERROR, 1.1];

/// Why it is time to relieve some machines.
#[derive(Clone, Copy)]
pub(super) enum Grounds {
    /// They have cost as much as the move. That also holds if another move `is_paid_for`, which would only give them a smaller share.
    Cost { is_paid_for: bool },
    /// Their fault is [`STEADY`].
    Duration,
}

impl Grounds {
    fn index(self) -> usize {
        usize::from(matches!(self, Self::Duration))
    }

    /// Whether they hold for a remedy with this `saving` and a move of `move_s`, if the balancer has so much `patience`.
    fn hold(self, saving: Saving, move_s: f64, patience: f64) -> bool {
        match self {
            Self::Cost { is_paid_for } => {
                let share = if is_paid_for { SUSPICIOUS } else { 1.0 };
                saving.total_s >= share * patience * move_s.max(LEAST_MOVE_S)
            }
            Self::Duration => {
                saving.since_s >= patience * STEADY.0 && saving.total_s >= STEADY.1 * saving.since_s
            }
        }
    }
}

/// A plan that relieves some machines.
struct Remedy {
    plan: Plan,
    /// Those that it leaves without neurons.
    laggards: Vec<usize>,
    saving: Saving,
    move_s: f64,
}

/// All that a remedy is judged by.
struct Case<'a> {
    history: &'a PlanHistory,
    ledger: &'a Ledger,
    /// The plan as the recent windows show it to be.
    present: &'a Plan,
    window: &'a Measured,
    memory: &'a dyn Memory,
}

impl Balancer<'_> {
    /// Charges the machines of the `present` plan for a `window`.
    pub(super) fn charge(
        &self,
        history: &mut PlanHistory,
        present: &Plan,
        window: &Measured,
        rates_hz: &[f64],
    ) {
        let (mut sound, speed) = (present.clone(), sound_speed(present));
        sound.costs.rates_hz = rates_hz.to_vec();
        sound.machines.iter_mut().for_each(|it| it.speed = it.speed.max(speed));
        let sound_s = self.computing_s(&sound);
        for (ledger, doubt) in zip(&mut history.ledgers, DOUBT) {
            ledger.push(Charges::new(present, window, &sound_s, doubt));
        }
    }

    /// A plan that relieves the machines which hold the others up, if there are these `grounds` for that.
    pub(super) fn propose_relief(
        &self,
        history: &mut PlanHistory,
        present: &Plan,
        window: &Measured,
        grounds: Grounds,
        memory: &dyn Memory,
    ) -> Option<ProposedPlan> {
        let (ledger, is_dear) = (&mut history.ledgers[grounds.index()], self.must_last(&present.machines));
        let mut suspects = ledger.worst(SUSPICIOUS);
        let patience = self.patience(present, window, &suspects);
        if matches!(grounds, Grounds::Duration) {
            suspects.retain(|&it| ledger.is_steady(it, patience * STEADY.0));
        }
        // Plans take long to make, so it first looks whether any remedy could be due.
        let could_be_due = |charged_s: &dyn Fn(&Charges) -> f64| {
            let charge = ledger.charge(charged_s);
            let is_news = self.now_s - ledger.last_weighed_s >= WEIGHING_INTERVAL * charge.since_s;
            is_news && grounds.hold(charge, window.move_s, patience)
        };
        // Where neurons are cheap to move, the challengers give each machine the share that suits it.
        let may_reshare = is_dear && matches!(grounds, Grounds::Cost { .. });
        if !(could_be_due(&|it| it.fault_s(&suspects)) || may_reshare && could_be_due(&Charges::imbalance_s))
        {
            return None;
        }
        ledger.last_weighed_s = self.now_s;
        let case = Case { history, ledger: &history.ledgers[grounds.index()], present, window, memory };

        // A user who chooses the placement wants every machine to work.
        let most = if self.options.placement == Placement::Auto { suspects.len() } else { 0 };
        let counts = BTreeSet::from_iter((1..=MOST_SETS).map(|nth| (nth * most).div_ceil(MOST_SETS)));
        let without = (counts.into_iter().filter(|&count| count > 0))
            .filter_map(|count| self.doing_without(&case, &suspects[..count]))
            .filter(|it| grounds.hold(it.saving, SUSPICIOUS * window.move_s, patience))
            .max_by(|a, b| a.saving.each_step_s.total_cmp(&b.saving.each_step_s));
        let Remedy { mut plan, laggards, saving, move_s } = match without {
            Some(without) if !self.may_keep_a_share(&case, &without, is_dear, grounds) => without,
            _ if !is_dear => return None,
            _ => self.resharing(&case).or(without)?,
        };
        // New shares have passed this test by the forecast too, with its margin.
        let times = if laggards.is_empty() { 1.0 } else { REPAYMENT / 2.0 };
        let repays = saving.each_step_s * self.rest.len() as f64 >= times * move_s;
        let cost_s = saving.total_s + if is_dear { move_s } else { window.move_s };
        laggards.iter().for_each(|&it| probation::begin(&mut plan.machines[it], cost_s));
        let proposal = ProposedPlan { laggards, ..ProposedPlan::new(plan, window.steps.end) };
        // If the fault is only a spell, a dear move has to be taken back too. Spells do not stop a machine altogether.
        let has_paused = proposal.laggards.iter().any(|&it| window.quiet_s(it) < saving.since_s);
        let price_s = if is_dear && !has_paused { 2.0 * move_s } else { window.move_s };
        (repays && grounds.hold(saving, price_s, patience)).then_some(proposal)
    }

    /// How many times as long as at first it waits before it relieves the `suspects`. Each relief raises that, so that a fault
    /// which wanders is not chased. It is less for a machine that relapses, as far as its probation has grown instead.
    fn patience(&self, present: &Plan, window: &Measured, suspects: &[usize]) -> f64 {
        // Its own clock shows that it has relapsed, so a suspicion of what that costs is enough.
        let pauses_again =
            |&it: &usize| present.machines[it].is_remembered() && window.quiet_s(it) < LEAST_PROBATION_S;
        if suspects.first().is_some_and(pauses_again) {
            return SUSPICIOUS;
        }
        let relapsing = suspects.iter().map(|&it| present.machines[it]).filter(Machine::is_remembered);
        let growth = greatest(relapsing.map(|it| 2.0 * f64::from(it.probation_s) / LEAST_PROBATION_S));
        (self.backoff.patience(Cause::Laggard, self.now_s) / growth.max(1.0)).max(1.0)
    }

    /// Whether to try a smaller share for some machines, rather than doing `without` them. That cures only plain slowness.
    fn may_keep_a_share(
        &self,
        &Case { ledger, present, window, .. }: &Case,
        without: &Remedy,
        is_dear: bool,
        grounds: Grounds,
    ) -> bool {
        let power: f64 = working_machines(present).iter().map(Machine::power).sum();
        let is_only_slow = |&place: &usize| {
            let [slowness, fault] =
                [Charges::curable_s, Charges::own_fault_s].map(|of| ledger.charge(|it| of(it, place)));
            let (machine, has_paused) = (&present.machines[place], window.quiet_s(place) < fault.since_s);
            slowness.total_s > fault.total_s / 2.0
                && !has_paused
                && !machine.is_remembered()
                && (!is_dear || machine.power() > WORTH_KEEPING * power)
        };
        // The challengers know the machines that stand by, so they go first. They do not know the spares.
        let is_replaced = match grounds {
            Grounds::Cost { .. } if !is_dear => without.plan.machines.len() > present.machines.len(),
            _ => without.plan.working_machine_count() >= present.working_machine_count(),
        };
        !is_replaced && without.laggards.iter().any(is_only_slow)
    }

    /// The remedy in which the `laggards` hand all their neurons over, and nothing else moves.
    fn doing_without(
        &self,
        &Case { history, ledger, present, window, memory }: &Case,
        laggards: &[usize],
    ) -> Option<Remedy> {
        // The forecast cannot know what they cost. It is asked only what doing without as many sound machines would.
        let mut sound = present.clone();
        sound.machines.extend(window.spares.iter().take(laggards.len()));
        let (known, works) = (sound.machines.clone(), sound.working_machines());
        let (delays, speed) = (Delays::usual(&working_machines(present)), sound_speed(present));
        for (place, machine) in sound.machines.iter_mut().enumerate() {
            if laggards.contains(&place) {
                *machine =
                    Machine { delays, speed: machine.speed.max(speed), extra_latency_s: 0.0, ..*machine };
            } else if !works[place] {
                machine.speed *= speed;
            }
        }
        let stays = |it: &Segment| !laggards.contains(&present.machine_of(it.rank));
        let held = Vec::from_iter(present.layout.segments().filter(stays));
        let outlook = self.outlook(history, present);
        let mut forecaster = outlook.forecaster(&self.graph, &present.layout.groups, &sound.machines, &held);
        // The senders are the limit, however many heirs there are.
        forecaster.is_loading_free = true;
        let trusted = forecaster.trusted();
        let is_heir = |it: usize| {
            let is_trusted = trusted[it] && window.quiet_s(it) >= LEAST_PROBATION_S;
            !laggards.contains(&it) && (works[it] || is_trusted)
        };
        let dealt = |is_heir: &dyn Fn(usize) -> bool| {
            let plan = forecaster.dealt_among(is_heir, 0.0, &self.options, memory)?;
            Some((forecaster.stepping_s(&plan.layout) / forecaster.stepping_s(&present.layout) - 1.0, plan))
        };
        // Machines that stand by come first, unless they are too small or too late themselves.
        let replacement =
            dealt(&|it| is_heir(it) && !works[it]).filter(|&(slowdown, _)| slowdown < LEAST_GAIN);
        let (slowdown, mut plan) = replacement.or_else(|| dealt(&is_heir))?;
        let move_s = window.move_s.max(forecaster.handover_s(&present.layout, &plan.layout));

        // A spare that gets nothing stays outside the run.
        let last_worker = plan.working_machines().iter().rposition(|&works| works)?;
        plan.machines.truncate(present.machines.len().max(last_worker + 1));
        plan.costs.rates_hz.clone_from(&present.costs.rates_hz);
        let [before_s, after_s] = [&sound, &plan].map(|it| greatest(self.computing_s(it).into_iter()));
        zip(&mut plan.machines, known).for_each(|(machine, known)| *machine = known);
        let saving = ledger.saving(|it| {
            let fault_s = it.fault_s(laggards);
            let sound_s = it.wall_s - fault_s;
            fault_s - (slowdown.max(LEAST_GAIN) * sound_s).max((after_s - before_s) * it.steps)
        });
        Some(Remedy { plan, laggards: laggards.to_vec(), saving, move_s })
    }

    /// The remedy in which all machines get shares that suit their speeds.
    fn resharing(&self, case @ &Case { ledger, present, .. }: &Case) -> Option<Remedy> {
        let (mut plan, move_s) = self.repaying_by_the_end(case, REPAYMENT / 2.0)?;
        plan.costs.rates_hz.clone_from(&present.costs.rates_hz);
        let (before_s, after_s) = (self.computing_s(present), self.computing_s(&plan));
        let saving = ledger.saving(|it| {
            let then_s = zip(&it.busy_s, zip(&before_s, &after_s)).map(|(busy_s, (&before_s, after_s))| {
                after_s * if before_s > 0.0 { busy_s / before_s } else { it.steps }
            });
            it.longest_s() - greatest(then_s) - LEAST_GAIN * it.wall_s
        });
        Some(Remedy { plan, laggards: Vec::new(), saving, move_s })
    }

    /// A plan that uses the machines whose probation is over, where neurons are dear to move, if that pays.
    pub(super) fn propose_return(
        &self,
        history: &PlanHistory,
        present: &Plan,
        window: &Measured,
        memory: &dyn Memory,
    ) -> Option<ProposedPlan> {
        let (plan, _) = self.repaying_by_the_end(
            &Case { history, ledger: &history.ledgers[0], present, window, memory },
            REPAYMENT,
        )?;
        let returns = plan.working_machine_count() > present.working_machine_count();
        returns.then_some(ProposedPlan::new(plan, window.steps.end))
    }

    /// The best plan for the rest of the run and the cost of moving to it, if it repays that so many `times`.
    fn repaying_by_the_end(
        &self,
        &Case { history, present, window, memory, .. }: &Case,
        times: f64,
    ) -> Option<(Plan, f64)> {
        let (outlook, held) = (self.outlook(history, present), Vec::from_iter(present.layout.segments()));
        let groups = &present.layout.groups;
        let plan = self.among_trusted(&present.machines, &held, memory, |machines, held| {
            let forecaster = outlook.forecaster(&self.graph, groups, machines, held).fitted_to(present);
            forecaster.best_plan(&self.options, memory)
        });
        let forecaster = outlook.forecaster(&self.graph, groups, &present.machines, &held).fitted_to(present);
        let move_s = window.move_s.max(forecaster.handover_s(&present.layout, &plan.layout));
        let stepping_s = |layout: &Layout| forecaster.stepping_s(layout);
        let saving_s = (1.0 - LEAST_GAIN) * stepping_s(&present.layout) - stepping_s(&plan.layout);
        (saving_s > times * move_s && memory.fits(&plan)).then_some((plan, move_s))
    }

    /// The rest of the run, at the costs of the `present` plan.
    fn outlook(&self, history: &PlanHistory, present: &Plan) -> Outlook {
        let phases = self.phases.outlook(self.rest.clone(), Some((&history.steps(), present.rates_hz())));
        Outlook::new(&present.costs, phases)
    }

    /// By machine: how long it computes in a step.
    fn computing_s(&self, plan: &Plan) -> Vec<f64> {
        let forecaster = plan.forecaster(&self.graph);
        forecaster.machines_s(&forecaster.ranks_s(&plan.layout))
    }
}

/// The speed of a sound machine. That is more than 1 if most of those that work are slow.
fn sound_speed(plan: &Plan) -> f64 {
    1.0 / lower_quartile(working_machines(plan).iter().map(|it| 1.0 / it.speed)).min(1.0)
}

fn working_machines(plan: &Plan) -> Vec<Machine> {
    zip(&plan.machines, plan.working_machines()).filter_map(|(&it, works)| works.then_some(it)).collect()
}
