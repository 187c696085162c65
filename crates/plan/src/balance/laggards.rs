//! The rule for a machine that holds the others up, whether it is slow, stalls, or has late messages.
//!
//! It is the rule of renting or buying. A machine is [charged](super::charges) the waiting that it causes, and is relieved once
//! that would have paid for the move. It then gets a smaller share, or hands all its neurons over and goes on
//! [probation](super::probation). The heirs are machines that stand by, if there are any. See
//! `journal/machines-that-hold-the-others-up.md`.

use std::iter::zip;

use super::backoff::{Cause, LEAST_MOVE_S};
use super::charges::{Charges, Saving};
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
/// A virtual machine's spells of slowness mostly last no longer than this.
const LONGEST_SPELL_S: f64 = 45.0;
/// So many machines are relieved at once, at most. Each number up to this costs a plan.
const MOST_AT_ONCE: usize = 4;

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
    /// The plan as the recent windows show it to be.
    present: &'a Plan,
    window: &'a Measured,
    memory: &'a dyn Memory,
}

impl Balancer<'_> {
    /// Charges the machines of the `present` plan for a `window`.
    pub(super) fn charges(&self, present: &Plan, window: &Measured, rates_hz: &[f64]) -> Charges {
        let mut usual = present.clone();
        usual.costs.rates_hz = rates_hz.to_vec();
        usual.machines.iter_mut().for_each(|it| *it = it.without_handicap());
        Charges::new(present, window, &self.computing_s(&usual))
    }

    /// A plan that relieves the machines which hold the others up, if the time has come for that.
    pub(super) fn propose_relief(
        &self,
        history: &mut PlanHistory,
        present: &Plan,
        window: &Measured,
        memory: &dyn Memory,
    ) -> Option<ProposedPlan> {
        let suspects = history.ledger.worst(MOST_AT_ONCE, SUSPICIOUS);
        let least_price_s = self.price_s(present, &suspects, window.move_s);
        // Plans take long to make, so it first looks whether any remedy could be due.
        let could_pay = |charged_s: &dyn Fn(&Charges) -> f64| {
            let Saving { total_s, since_s, .. } = history.ledger.charge(charged_s);
            total_s >= least_price_s && self.now_s - history.last_weighed_s >= WEIGHING_INTERVAL * since_s
        };
        let is_at_fault = could_pay(&|it| suspects.iter().map(|&suspect| it.fault_s[suspect]).sum());
        // Where neurons are cheap to move, the challengers give each machine the share that suits it.
        let is_dear = self.must_last(&present.machines);
        if !(is_at_fault || is_dear && could_pay(&|it| it.caused_s.iter().sum())) {
            return None;
        }
        history.last_weighed_s = self.now_s;
        let case = Case { history, present, window, memory };

        // A user who chooses the placement wants every machine to work.
        let most = if self.options.placement == Placement::Auto { suspects.len() } else { 0 };
        let without = (1..=most)
            .filter_map(|count| self.doing_without(&case, &suspects[..count]))
            .filter(|it| it.saving.total_s >= SUSPICIOUS * least_price_s)
            .max_by(|a, b| a.saving.each_step_s.total_cmp(&b.saving.each_step_s));
        let remedy = match without {
            Some(without) if !self.may_keep_a_share(&case, &without, is_dear) => without,
            _ if !is_dear => return None,
            _ => self.resharing(&case).or(without)?,
        };
        let Remedy { mut plan, laggards, saving, move_s } = remedy;
        // If the fault is only a spell, a dear move has to be taken back too. Spells do not stop a machine altogether.
        let has_paused = laggards.iter().any(|&it| window.quiet_s(it) < saving.since_s);
        let may_be_spell = is_dear && !has_paused && saving.since_s < LONGEST_SPELL_S;
        let moves = if may_be_spell { 2.0 } else { 1.0 };
        let is_due = saving.total_s >= self.price_s(present, &laggards, moves * move_s)
            && saving.each_step_s * self.rest.len() as f64 >= REPAYMENT / 2.0 * move_s;
        laggards.iter().for_each(|&it| probation::begin(&mut plan.machines[it], saving.total_s + move_s));
        is_due.then_some(ProposedPlan { plan, at: window.steps.end, laggards, follows_recovery: false })
    }

    /// What relieving the `laggards` must have saved, if the move takes `move_s`. Each such move raises the price of the next, so
    /// that a fault which wanders is not chased. A machine that relapses has a backoff of its own, in its probation.
    fn price_s(&self, present: &Plan, laggards: &[usize], move_s: f64) -> f64 {
        match laggards.iter().any(|&it| probation::is_remembered(&present.machines[it])) {
            true => move_s.max(LEAST_MOVE_S),
            false => self.backoff.threshold_s(Cause::Laggard, self.now_s, move_s),
        }
    }

    /// Whether to try a smaller share for some machines, rather than doing `without` them. That cures only plain slowness.
    fn may_keep_a_share(
        &self,
        &Case { history, present, window, .. }: &Case,
        without: &Remedy,
        is_dear: bool,
    ) -> bool {
        let power: f64 = working_machines(present).iter().map(Machine::power).sum();
        let is_only_slow = |&place: &usize| {
            let [slowness, fault] =
                [|it: &Charges, place| it.slowness_s[place], |it: &Charges, place| it.fault_s[place]]
                    .map(|of: fn(&Charges, usize) -> f64| history.ledger.charge(|it| of(it, place)));
            let (machine, has_paused) = (&present.machines[place], window.quiet_s(place) < fault.since_s);
            slowness.total_s > fault.total_s / 2.0
                && !has_paused
                && !probation::is_remembered(machine)
                && (!is_dear || machine.power() > WORTH_KEEPING * power)
        };
        // The challengers know the machines that stand by, but not the spares.
        let is_replaced = match is_dear {
            true => without.plan.working_machine_count() >= present.working_machine_count(),
            false => without.plan.machines.len() > present.machines.len(),
        };
        !is_replaced && without.laggards.iter().any(is_only_slow)
    }

    /// The remedy in which the `laggards` hand all their neurons over, and nothing else moves.
    fn doing_without(
        &self,
        &Case { history, present, window, memory }: &Case,
        laggards: &[usize],
    ) -> Option<Remedy> {
        // The forecast cannot know what they cost. It is asked only what doing without as many sound machines would.
        let mut sound = present.clone();
        let delays = Delays::usual(&working_machines(present));
        for &laggard in laggards {
            sound.machines[laggard] = Machine { delays, ..present.machines[laggard].without_handicap() };
        }
        sound.machines.extend(window.spares.iter().take(laggards.len()));
        let (leaving, held): (Vec<_>, Vec<Segment>) =
            present.layout.segments().partition(|it| laggards.contains(&present.machine_of(it.rank)));
        let outlook = self.outlook(history, present);
        let mut forecaster = outlook.forecaster(&self.graph, &present.layout.groups, &sound.machines, &held);
        // The senders are the limit, however many heirs there are.
        forecaster.is_loading_free = true;
        let works = sound.working_machines();
        let is_heir = |it: usize| {
            let is_trusted = !sound.machines[it].is_on_probation() && window.quiet_s(it) >= LEAST_PROBATION_S;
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
        let move_s = window.move_s.max(forecaster.emptying_s(&leaving, &plan.layout));

        // A spare that gets nothing stays outside the run.
        let last_worker = plan.working_machines().iter().rposition(|&works| works)?;
        plan.machines.truncate(present.machines.len().max(last_worker + 1));
        plan.costs.rates_hz.clone_from(&present.costs.rates_hz);
        let [before_s, after_s] = [&sound, &plan].map(|it| greatest(self.computing_s(it).into_iter()));
        laggards.iter().for_each(|&it| plan.machines[it] = present.machines[it]);
        let saving = history.ledger.saving(|it| {
            let fault_s = laggards.iter().map(|&laggard| it.fault_s[laggard]).sum::<f64>().min(it.wall_s);
            let sound_s = it.wall_s - fault_s;
            fault_s - (slowdown.max(LEAST_GAIN) * sound_s).max((after_s - before_s) * it.steps)
        });
        Some(Remedy { plan, laggards: laggards.to_vec(), saving, move_s })
    }

    /// The remedy in which all machines get shares that suit their speeds.
    fn resharing(&self, case @ &Case { history, present, .. }: &Case) -> Option<Remedy> {
        let (mut plan, move_s) = self.repaying_by_the_end(case, REPAYMENT / 2.0)?;
        plan.costs.rates_hz.clone_from(&present.costs.rates_hz);
        let (before_s, after_s) = (self.computing_s(present), greatest(self.computing_s(&plan).into_iter()));
        let gain_s = greatest(before_s.iter().copied()) - after_s;
        let saving = history.ledger.saving(|it| {
            let relief_s =
                |(caused_s, before_s): (&f64, &f64)| caused_s.min((before_s - after_s).max(0.0) * it.steps);
            zip(&it.caused_s, &before_s).map(relief_s).sum::<f64>().min(gain_s * it.steps)
                - LEAST_GAIN * it.wall_s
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
        let (plan, _) = self.repaying_by_the_end(&Case { history, present, window, memory }, REPAYMENT)?;
        let returns = plan.working_machine_count() > present.working_machine_count();
        returns.then_some(ProposedPlan::new(plan, window.steps.end))
    }

    /// The best plan for the rest of the run and the cost of moving to it, if it repays that so many `times`.
    fn repaying_by_the_end(
        &self,
        &Case { history, present, window, memory }: &Case,
        times: f64,
    ) -> Option<(Plan, f64)> {
        let (outlook, held) = (self.outlook(history, present), Vec::from_iter(present.layout.segments()));
        let groups = &present.layout.groups;
        let plan = self.among_trusted(&present.machines, &held, memory, |machines, held| {
            let forecaster = outlook.forecaster(&self.graph, groups, machines, held).fitted_to(present);
            forecaster.best_plan(&self.options, memory)
        });
        let forecaster = outlook.forecaster(&self.graph, groups, &present.machines, &held).fitted_to(present);
        let move_s = window.move_s.max(forecaster.taking_up_s(&forecaster.new_in(&plan.layout)));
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

fn working_machines(plan: &Plan) -> Vec<Machine> {
    zip(&plan.machines, plan.working_machines()).filter_map(|(&it, works)| works.then_some(it)).collect()
}
