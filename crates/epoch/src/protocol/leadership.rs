//! Turning the leader's decisions into records, and taking over from a leader that is gone.

use std::collections::BTreeSet;
use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::{Placement, Plan, Rank};
use ranvier_store::{
    Commit, EncodedPart, Handover, LogSummary, LogViolation, Outline, Record, Share, StoreError,
    gather_enclosed_output,
};
use serde_json::json;
use tokio::time::Instant;

use super::knowledge::Knowledge;
use super::planner::Planner;
use super::stepping_down::SteppingDown;
use crate::cost::WindowCost;
use crate::detector::Liveness;
use crate::heartbeat::{Heartbeat, MachineRole, Saved};
use crate::intervals::Intervals;
use crate::leader::{Decision, Leader, Succession, check_for_lost_messages};
use crate::planning::Answer;
use crate::{DeadEnd, Epoch, EpochMetadata, Error, Event, Member, OPEN_END, Recovery, Timing, recovery};

/// Output that is refused this often without a commit will be no better next time.
const MOST_REFUSALS: u32 = 3;

pub(crate) struct Leadership<'a> {
    /// Set while this machine leads the latest epoch.
    leader: Option<Leader>,
    pub planner: Planner<'a>,
    /// Whom the run waits for, as far as this machine can tell.
    pub(super) held_up: Option<String>,
    /// How often this machine has refused the members' output since the last commit.
    pub(super) refusals: u32,
    /// The machines of another release that it has warned of.
    left_out: BTreeSet<u64>,
    /// See [`EpochMetadata::has_short_jobs`].
    has_short_jobs: bool,
    /// Whether it has led an epoch with members.
    has_led: bool,
    /// The keys of the parts with enclosed output that it has last written.
    pub gathered: Vec<String>,
    pub(super) stepping_down: SteppingDown,
    /// Since when it has had a reason to take over.
    candidate_since: Option<Instant>,
}

/// What a leader does next.
pub(crate) enum NextWrite {
    Record(NextRecord),
    /// The parts with the output that the members have enclosed. The record that names them has to wait until they are durable.
    Gathered(Vec<EncodedPart>),
}

/// What is next offered to the log.
pub(crate) enum NextRecord {
    Epoch(Box<Epoch>),
    Commit(Box<NextCommit>),
}

pub(crate) struct NextCommit {
    /// Of each working member.
    shares: Vec<Share>,
    timing: Timing,
    /// In a large run, what its outline says of the cost, and whether that has the counts by population.
    outline: Option<(WindowCost, bool)>,
}

impl NextRecord {
    /// The record that follows `log`, stamped with the wall clock's time, and its outline if it is to have one.
    pub fn after(self, log: &LogSummary, unix_ms: u64) -> Result<(Record, Option<Outline>), StoreError> {
        match self {
            Self::Epoch(mut epoch) => {
                epoch.metadata.unix_ms = unix_ms;
                Ok((epoch.record(log), None))
            }
            Self::Commit(next) => {
                let NextCommit { shares, timing, outline } = *next;
                let commit = log.next_commit(&shares, json!(Timing { unix_ms, ..timing }))?;
                let outline = outline.map(|(cost, has_counts)| Outline::of(&commit, json!(cost), has_counts));
                Ok((Record::Commit(commit), outline))
            }
        }
    }
}

impl<'a> Leadership<'a> {
    pub(super) fn new(known: &Knowledge<'a>) -> Self {
        let log = &known.log.summary;
        Self {
            leader: None,
            planner: Planner::new(known.settings),
            held_up: None,
            refusals: 0,
            left_out: BTreeSet::new(),
            has_short_jobs: log.epoch_with_members().is_some_and(|last| {
                let had_them = || Epoch::of(last).is_ok_and(|last| last.metadata.has_short_jobs);
                log.committed() <= last.start || log.committed() < last.until && had_them()
            }),
            has_led: false,
            gathered: Vec::new(),
            stepping_down: SteppingDown::default(),
            candidate_since: None,
        }
    }

    pub(super) fn enter(&mut self, known: &mut Knowledge, epoch: &Epoch, predecessor: Option<u64>) {
        self.stepping_down.enter(known, epoch, predecessor);
        self.candidate_since = None;
        // The reason for a takeover names the last leader only if the run has been going on under that one.
        let replaced = predecessor.filter(|_| epoch.metadata.reason.contains("the leader"));
        let first = || Leader::new(epoch.number, epoch.metadata.reason.clone(), replaced, &known.view());
        if known.leads() && self.leader.is_none() {
            // What it waited for as a follower is not what the run waits for.
            self.held_up = None;
        }
        self.leader = known.leads().then(|| self.leader.take().unwrap_or_else(first));
        if let Some(leader) = self.leader.as_mut().filter(|_| !epoch.members.is_empty()) {
            leader.epoch_began(&known.view(), epoch, known.log.uncommitted_since);
            if !std::mem::replace(&mut self.has_led, true)
                && self.has_short_jobs
                && epoch.metadata.recovery.is_none()
            {
                leader.begin_with_short_windows();
            }
        }
    }

    pub(super) fn handle_commit(&mut self, known: &Knowledge, commit: &Commit, timing: &Timing) {
        let (Some(leader), Some(epoch)) = (&mut self.leader, &known.log.epoch) else { return };
        leader.committed(commit.end(), Duration::from_micros(timing.checkpoint_us), Instant::now());
        leader.look_for_better_epoch(None);
        if known.settings.replan {
            self.planner.observe(epoch, commit, timing);
        }
    }

    pub fn handle_answer(&mut self, known: &Knowledge, answer: Answer) {
        match (&mut self.leader, self.planner.handle_answer(answer, known.log.epoch.as_ref())) {
            (
                Some(leader),
                Some(Answer::Proposal(Some(proposal)) | Answer::AfterRecovery(Some(proposal))),
            ) => leader.look_for_better_epoch(Some(proposal)),
            (Some(leader), Some(Answer::Room(has_room))) => leader.note_room(has_room),
            _ => {}
        }
    }

    /// Whether the run needs a new epoch or, if this machine does not lead, a new leader.
    pub(super) fn is_epoch_over(&self, known: &Knowledge) -> bool {
        self.leader.as_ref().map_or_else(|| vacancy(known).is_some(), Leader::needs_new_epoch)
    }

    /// The same, unless work of that epoch can still be recovered.
    pub(super) fn has_nothing_to_save(&self, known: &Knowledge) -> bool {
        let view = known.view();
        let Some(leader) = &self.leader else {
            return vacancy(known).is_some() && !view.has_unsaved_steps(view.me);
        };
        // Such a machine would take over and try again, unless it reads first that it is dismissed.
        let would_take_over = |&id: &u64| {
            view.detector.liveness(id) == Liveness::Alive
                && view.heartbeat(id).is_some_and(|it| view.has_unsaved_steps(it))
        };
        // A later launch need not wait to learn that the heartbeats which it has found are those of dead machines.
        let is_deserted = |last: &Epoch| {
            !last.involves(known.id()) && !last.ids().any(|id| view.detector.has_shown_life(id))
        };
        leader.has_nothing_to_save() && !view.me.dismissed.iter().any(would_take_over)
            || leader.needs_new_epoch() && view.epoch.is_some_and(is_deserted)
    }

    /// Puts the leader's latest schedule into its heartbeat, and whom it lets go.
    pub(super) fn publish_schedule(&mut self, known: &mut Knowledge) {
        let schedule = self.leader.as_mut().and_then(|leader| leader.schedule(&known.view()));
        if schedule != known.heartbeat.schedule.as_ref() {
            known.news.is_unwritten |= known.log.workers().any(|member| member.process.id != known.id());
            known.heartbeat.schedule = schedule.cloned();
        }
        known.heartbeat.closing_progress =
            self.leader.as_ref().and_then(|leader| leader.closing_progress(&known.view()));
        let dismissed =
            self.leader.as_ref().map(|leader| leader.dismissed(&known.view())).unwrap_or_default();
        if dismissed != known.heartbeat.dismissed {
            (known.heartbeat.dismissed, known.news.is_unwritten) = (dismissed, true);
        }
    }

    /// What this machine should append to the log now, if anything, or write ahead of that.
    pub fn next_write(&mut self, known: &mut Knowledge, is_member: bool) -> Result<Option<NextWrite>, Error> {
        self.check_releases(known)?;
        let mut candidate = None;
        if self.leader.is_none() {
            let stays = !known.heartbeat.leaving || known.view().has_unsaved_steps(&known.heartbeat);
            // Others take a leader without a heartbeat for one that has left.
            let relief = || self.stepping_down.reason_to_relieve(known, known.log.leader()?);
            let reason = vacancy(known).or_else(relief).filter(|_| known.news.written > 0 && stays);
            self.candidate_since = reason.as_ref().map(|_| self.candidate_since.unwrap_or_else(Instant::now));
            let is_its_turn = self.candidate_since.is_some_and(|it| it.elapsed() >= wait_for_turn(known));
            let Some(reason) = reason.filter(|_| is_its_turn) else {
                self.held_up = what_a_follower_waits_for(known, is_member);
                return Ok(None);
            };
            if !known.is_standalone() {
                return Ok(Some(NextWrite::Record(self.epoch(
                    known,
                    &[],
                    None,
                    reason,
                    Succession::Rollback,
                    &[],
                ))));
            }
            // With nobody to gather, one record both claims the lead and begins the work.
            candidate = Some(Leader::new(0, reason, None, &known.view()));
        }
        let knows_everyone =
            || known.is_standalone() || (known.has_listed_machines && known.detector.has_read_everyone());
        let leader = self.leader.as_mut().or(candidate.as_mut());
        let Some(leader) = leader.filter(|leader| !leader.needs_new_epoch() || knows_everyone()) else {
            return Ok(None);
        };
        let (was_sound, view) = (!leader.needs_new_epoch(), known.view());
        if was_sound {
            check_for_lost_messages(&view)?;
        }
        let decision = leader.decide(&view, &mut |members, kept| {
            self.planner.plan_for(members, view.epoch, view.committed, kept)
        });
        if let Err(fault) = check_coverage(&decision, known) {
            leader.roll_back(&view, fault.to_string());
            return self.note_refusal(known, &fault).map(|()| None);
        }
        self.planner.ask(view.epoch, || leader.question(&view));
        if let Some(epoch) = view.epoch.filter(|_| known.settings.replan && !leader.needs_new_epoch()) {
            self.planner.follow_recovery(epoch);
            self.planner.observe_efforts(&view);
            self.planner.weigh(&view, || leader.spares(&view).iter().map(|it| it.capacity).collect());
        }
        let has_failed = was_sound && leader.needs_new_epoch();
        let record;
        (record, self.held_up) = match decision {
            Decision::Commit(saved) => {
                (Some(self.after_gathering(known, saved, |saved| self.commit(known, saved))), None)
            }
            Decision::NewEpoch { members, plan, reason, succession } => {
                let so_far = match &succession {
                    Succession::Handover { so_far, .. } => {
                        so_far.iter().map(|&(id, it)| (id, it.clone())).collect()
                    }
                    _ => Vec::new(),
                };
                let epoch =
                    |so_far: Vec<_>| self.epoch(known, &members, Some(plan), reason, succession, &so_far);
                (Some(self.after_gathering(known, so_far, epoch)), None)
            }
            Decision::Wait(why) => (None, why),
            Decision::AwaitPlan => {
                let is_noticeable = self.planner.waiting_time() >= known.intervals().timeouts.store;
                (
                    None,
                    is_noticeable
                        .then(|| format!("for {}, the leader, to make a plan", known.heartbeat.process)),
                )
            }
            Decision::TooSmall(lack) => return Err(Error::TooLarge(lack)),
        };
        if has_failed {
            known.detector.note_failed_epoch();
        }
        Ok(record)
    }

    /// The `record` of what the members have `saved`, once all that they have enclosed is in durable parts.
    fn after_gathering<K>(
        &self,
        known: &Knowledge,
        mut saved: Vec<(K, Saved)>,
        record: impl FnOnce(Vec<(K, Saved)>) -> NextRecord,
    ) -> NextWrite {
        let parts =
            gather_enclosed_output(known.log.summary.run(), saved.iter_mut().map(|(_, it)| &mut it.share));
        if parts.is_empty() || parts.iter().map(EncodedPart::key).eq(&self.gathered) {
            NextWrite::Record(record(saved))
        } else {
            NextWrite::Gathered(parts)
        }
    }

    /// The commit of what each working member has `saved`, which comes after the first of its ranks.
    fn commit(&self, known: &Knowledge, saved: Vec<(Rank, Saved)>) -> NextRecord {
        let log = &known.log;
        let carrying = log.epoch.as_ref().filter(|_| log.summary.carried().is_some());
        let carried = carrying.map(Epoch::carried_timing).unwrap_or_default();
        let timing = saved.iter().fold(carried, |timing, (first, it)| timing.extended(*first, &it.timing));
        let shares = Vec::from_iter(saved.into_iter().map(|(_, saved)| saved.share));
        let outline =
            || (log.meter.summary_of(log.latest_epoch, &timing), known.settings.max_rate_hz.is_some());
        let outline = known.is_large_run().then(outline);
        NextRecord::Commit(Box::new(NextCommit { shares, timing, outline }))
    }

    /// Fails under a leader of another release. A leader says whom it leaves out for that.
    fn check_releases(&mut self, known: &mut Knowledge) -> Result<(), Error> {
        let others =
            known.detector.heartbeats().filter(|it| it.is_of_another_release() && !known.is_standalone());
        let living =
            others.filter(|it| known.detector.has_shown_life(it.id()) && it.role != MachineRole::Standalone);
        for other in Vec::from_iter(living.map(|it| it.process.clone())) {
            let fault = "runs another release of Ranvier, and all machines of a run need the same";
            if known.log.leader().is_some_and(|leader| leader.id == other.id) {
                return Err(Error::LocalRanks(format!(
                    "{other}, the leader, {fault}; stop the run, and launch it again"
                )));
            } else if known.leads() && self.left_out.insert(other.id) {
                known.report(Event::Warning(format!("{other} is left out: it {fault}")));
            }
        }
        Ok(())
    }

    fn note_refusal(&mut self, known: &mut Knowledge, fault: &LogViolation) -> Result<(), Error> {
        let advice = "if all machines run the same release, please report this bug";
        self.refusals += 1;
        if self.refusals == MOST_REFUSALS {
            return Err(Error::LocalRanks(format!("{fault}, after {MOST_REFUSALS} tries; {advice}")));
        }
        known.report(Event::Warning(format!("{fault}, so the run goes back to the last commit; {advice}")));
        Ok(())
    }

    /// The epoch that tells the other machines of a `dead_end`. Like any claim to lead, it needs nobody's consent.
    pub fn last_word(&self, known: &Knowledge, dead_end: &DeadEnd) -> NextRecord {
        let mut record = self.epoch(known, &[], None, dead_end.to_string(), Succession::Rollback, &[]);
        if let NextRecord::Epoch(epoch) = &mut record {
            epoch.metadata.dead_end = Some(dead_end.clone());
        }
        record
    }

    /// The next epoch. It ends where the first of its machines does, so that each leaves at its own last step. A handover
    /// carries what the machines with these ids have saved `so_far`.
    fn epoch(
        &self,
        known: &Knowledge,
        members: &[&Heartbeat],
        plan: Option<Plan>,
        reason: String,
        succession: Succession,
        so_far: &[(u64, Saved)],
    ) -> NextRecord {
        let handover = if let Succession::Handover { step, .. } = succession { Some(step) } else { None };
        let Knowledge { settings, log, .. } = known;
        // A leader whose own end the ranks have passed leaves with their next commit.
        let is_passed = matches!(&succession, Succession::Recovery(it) if it.reached >= settings.until)
            || handover >= Some(settings.until);
        let ends =
            members.iter().map(|heartbeat| heartbeat.until).chain((!is_passed).then_some(settings.until));
        let until = ends.min().unwrap_or(settings.until);
        let longest = longest_until(known, members);
        let earlier = log.metadata.as_ref().and_then(|it| it.furthest_until);
        let furthest = earlier.into_iter().chain([longest]).filter(|&end| end != OPEN_END).max();
        let mut members: Vec<_> = members.iter().filter_map(|heartbeat| Member::of(heartbeat)).collect();
        let givers: Vec<_> = log.workers().map(|member| member.process.id).collect();
        // A user who chooses the placement wants every machine to take part, even one that gets no neurons.
        let is_working = plan.as_ref().map(Plan::working_machines).unwrap_or_default();
        if settings.plan.placement == Placement::Auto && is_working.contains(&true) {
            for (member, _) in members.iter_mut().zip(is_working).filter(|(_, is_working)| !is_working) {
                member.stands_by = true;
                member.hands_over = handover.is_some() && givers.contains(&member.process.id);
            }
        }
        let is_relieved = |worker: &&Member| {
            handover.is_some() && members.iter().all(|it| it.process.id != worker.process.id)
        };
        let relieved: Vec<_> =
            log.workers().filter(is_relieved).map(|it| Member { hands_over: true, ..it.clone() }).collect();
        let public_key = |member: &Member| known.view().heartbeat(member.process.id)?.public_key;
        let keys = Some(known.keys.seal(members.iter().chain(&relieved).map(public_key)));
        let start = handover.unwrap_or(log.committed);
        let mut epoch = Epoch {
            number: log.latest_epoch + 1,
            start,
            handover: handover.map(|step| Handover { step, members: givers.len() }),
            carried: None,
            until,
            window: settings.window.steps,
            keep: settings.keep.clone(),
            members,
            places: Default::default(),
            metadata: EpochMetadata {
                leader: known.heartbeat.process.clone(),
                reason,
                unix_ms: 0,
                timeout: settings.timeouts.store,
                direct_timeout: Some(settings.timeouts.direct),
                machines_wanted: settings.machines,
                plan,
                relieved,
                recovery: None,
                repeats_through: None,
                has_short_jobs: self.has_short_jobs && until != OPEN_END,
                carried_costs: Vec::new(),
                dead_end: None,
                runaway_end: None,
                keys,
                longest_until: (longest > until).then_some(longest),
                furthest_until: Some(furthest.unwrap_or(0)),
                controller: settings.controller,
            },
        };
        match (succession, &log.epoch) {
            (Succession::Handover { .. }, Some(last)) => {
                epoch.metadata.repeats_through = last.metadata.repeats_through.filter(|&step| step > start);
                epoch.carry(last, log.committed, so_far)
            }
            (Succession::Repetition(step), _) => epoch.metadata.repeats_through = Some(step.min(until)),
            (Succession::Recovery(recovery), Some(last)) => {
                let earlier = log
                    .earlier_epoch
                    .as_ref()
                    .filter(|it| it.number + 1 == last.number && log.committed < last.start);
                let copies = recovery::copies(known.network, earlier, last, &epoch);
                epoch.metadata.recovery = Some(Recovery { copies, ..recovery });
                epoch.carry(last, log.committed, &[]);
            }
            (Succession::Rollback, _) => {
                let end = self.leader.as_ref().and_then(Leader::runaway_end);
                epoch.metadata.runaway_end = end.filter(|&end| start < end && end < until);
            }
            _ => {}
        }
        let goes_on =
            epoch.reached() > log.committed && (handover.is_some() || epoch.metadata.recovery.is_some());
        // The ranks cannot go back to end a window where they have not, whatever this machine was launched with.
        if let Some(last) = log.epoch.as_ref().filter(|_| goes_on) {
            (epoch.window, epoch.keep) = (last.window, last.keep.clone());
        }
        NextRecord::Epoch(Box::new(epoch))
    }
}

/// Output enters the log by a commit, or by a handover that carries it. Neither may have a gap or an overlap.
fn check_coverage(decision: &Decision, known: &Knowledge) -> Result<(), LogViolation> {
    let (log, is_steering) =
        (&known.log.summary, known.log.epoch.as_ref().is_some_and(|it| it.until == OPEN_END));
    match decision {
        Decision::Commit(saved) => {
            log.check_coverage(saved.iter().map(|(_, it)| &it.share), saved[0].1.share.end, is_steering)
        }
        Decision::NewEpoch { succession: Succession::Handover { step, so_far }, .. } => {
            log.check_coverage(so_far.iter().map(|(_, it)| &it.share), *step, is_steering)
        }
        _ => Ok(()),
    }
}

/// Where the run ends with these `members`. The end of a longer launch that is down still holds, unless they all come
/// with other durations than the last epoch had, or with another model. The user has then asked for something else.
fn longest_until(known: &Knowledge, members: &[&Heartbeat]) -> Step {
    let Knowledge { log, heartbeat, .. } = known;
    let launches = || members.iter().copied().chain([heartbeat]);
    let has_same_model =
        log.summary.epoch_with_members().is_some_and(|it| it.change == log.summary.change_record());
    let goes_on = |last: &&Epoch| {
        let ends = || last.members.iter().map(|member| member.until).chain([last.until]);
        has_same_model && launches().any(|it| last.involves(it.id()) || ends().any(|end| end == it.until))
    };
    let inherited = log.epoch.as_ref().filter(goes_on).map(Epoch::run_until).filter(|&end| end != OPEN_END);
    launches().map(|it| it.until).chain(inherited).fold(known.settings.until, Ord::max)
}

/// How long this machine leaves a takeover to others. A claim begins with a test of the store, and a thousand of those would only
/// slow the one that wins. So the first few machines go first, then twice as many, and so on.
fn wait_for_turn(known: &Knowledge) -> Duration {
    const FIRST_CANDIDATES: usize = 16;
    let Intervals { hint, timeouts, .. } = known.intervals();
    if !known.view().takes_part(known.id()) {
        return known.opening_wave * timeouts.direct / 2;
    }
    // After a silence, the members' timeouts have had that effect already.
    let leader =
        known.log.leader().map(|it| it.id).filter(|&id| known.detector.liveness(id) != Liveness::Silent);
    (1 + leader.map_or(0, |id| known.members_ahead(id)) / FIRST_CANDIDATES).ilog2() * hint
}

/// Why the run needs a new leader, if it does.
fn vacancy(known: &Knowledge) -> Option<String> {
    let Knowledge { log, detector, heartbeat, .. } = known;
    let Some(leader) = log.leader() else { return Some("the run began".into()) };
    if known.access.is_at_fault(leader.id) && !heartbeat.cannot_use_store {
        return Some(format!("{leader}, the leader, cannot use the store"));
    }
    let epoch = log.epoch.as_ref();
    let unreachable = || heartbeat.unreachable.iter().filter_map(|&rank| epoch?.member_with(rank));
    let is_gone = |id| detector.liveness(id).is_lost(unreachable().any(|member| member.process.id == id));
    // A machine that can only run alone leaves the first chance to the others that were running.
    let is_at_hand = |id| id != known.id() && !is_gone(id);
    let defers = known.is_standalone() && epoch.is_some_and(|epoch| epoch.ids().any(is_at_hand));
    if !is_gone(leader.id) || defers {
        return None;
    }
    Some(match epoch {
        None => "the run began".into(),
        Some(epoch) if log.committed >= epoch.until => "the run was extended".into(),
        Some(epoch) if !epoch.involves(known.id()) && !detector.relies_on_link(leader.id) => {
            "the run was resumed".into()
        }
        _ if detector.heartbeat(leader.id).is_some() => format!("{leader}, the leader, fell silent"),
        _ => format!("{leader}, the leader, left or died"),
    })
}

fn what_a_follower_waits_for(known: &Knowledge, is_member: bool) -> Option<String> {
    let leader = known.log.leader()?;
    let heartbeat = known.detector.heartbeat(leader.id)?;
    if known.detector.liveness(leader.id) >= Liveness::Suspect {
        return Some(format!("for a sign of life from {leader}, the leader"));
    }
    let idle = match known.heartbeat.role {
        _ if is_member || known.log.epoch.is_none() => None,
        MachineRole::Spare => Some("to be needed, as a spare".into()),
        _ if known.stands_by() => {
            Some("to be needed, as a spare: the run is faster without this machine".into())
        }
        MachineRole::Regular
            if heartbeat.role != MachineRole::Standalone && heartbeat.mpi_job == known.heartbeat.mpi_job =>
        {
            Some("to join the next epoch".into())
        }
        _ => Some(format!("for {leader}, which also runs in this store, to finish or fail")),
    };
    // An MPI job would take the lack of another's machines for its own, and end.
    heartbeat.waiting.clone().filter(|_| heartbeat.mpi_job == known.heartbeat.mpi_job).or(idle)
}
