//! The summary of a log, and the rules that its next record must obey. Writers and readers apply the same rules, so a
//! record that breaks them is never written, and a reader that finds one reports damage.

use std::sync::Arc;

use ranvier_model::{Digest, Step};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::links::Links;
use super::{Activity, Commit, EpochRecord, Handover, ModelChange, Parts, Record, Repair, RunHeader, Share};
use crate::{Author, EditSummary, LogViolation, RunId};

macro_rules! require {
    ($rule:expr, $($otherwise:tt)+) => {
        if !$rule {
            return Err(LogViolation(format!($($otherwise)+)));
        }
    };
}

/// A value that is built up by applying the log's records in order: a [`LogSummary`], or something that contains one.
pub trait LogFold {
    /// Where the log stands after the records so far.
    fn summary(&self) -> &LogSummary;

    /// The same, for the store to note which record it has applied.
    fn summary_mut(&mut self) -> &mut LogSummary;

    /// Whether a record may come next.
    fn check(&self, record: &Record) -> Result<(), LogViolation> {
        self.summary().check_next(record)
    }

    /// Applies the next record. If that breaks a rule, nothing changes.
    fn apply(&mut self, record: Record) -> Result<(), LogViolation>;
}

/// Where a run stands after a durable prefix of its log. It is all that a launch needs, its size does not grow
/// with the windows or the epochs, and it is cheap to clone. A [`History`](super::History) also has all the rest.
#[derive(Clone, Debug, PartialEq)]
pub struct LogSummary {
    pub(super) header: Arc<RunHeader>,
    pub(super) epoch: Option<Numbered<EpochRecord>>,
    pub(super) epoch_with_members: Option<Numbered<EpochRecord>>,
    /// With any repairs applied.
    pub(super) commit: Option<Numbered<Commit>>,
    pub(super) change: Option<Numbered<ModelChange>>,
    pub(super) totals: Activity,
    /// In the order of the log.
    pub(super) repairs: Arc<Vec<RepairEntry>>,
    pub(super) records: u64,
    /// What the next record has to name.
    pub(super) links: Links,
    pub(super) lacks_a_launch: bool,
    pub(super) goes_on_in_copies: bool,
}

/// The content of a record, and its number in the log.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Numbered<T> {
    pub record: u64,
    pub content: Arc<T>,
}

/// Says that a record repairs the window whose last step is `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RepairEntry {
    pub record: u64,
    pub end: Step,
    /// See [`Repair::state_numerics`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_numerics: Option<u32>,
}

impl LogSummary {
    /// The numerics version that has computed the stored state of this `step`.
    pub fn numerics_of_state(&self, step: Step) -> u32 {
        let mut repairs = self.repairs.iter().rev().filter(|repair| repair.end == step);
        repairs.find_map(|repair| repair.state_numerics).unwrap_or(self.header().numerics)
    }

    /// The log of a run that has just been created.
    pub fn new(header: impl Into<Arc<RunHeader>>) -> Self {
        let header = header.into();
        Self {
            totals: Activity::silence(header.populations.len()),
            header,
            epoch: None,
            epoch_with_members: None,
            commit: None,
            change: None,
            repairs: Arc::default(),
            records: 1,
            links: Links::new(),
            lacks_a_launch: false,
            goes_on_in_copies: false,
        }
    }

    /// What is simulated.
    pub fn header(&self) -> &RunHeader {
        &self.header
    }

    /// The run whose log this is. A call that is given this log concerns that run, whatever is in the store by then.
    pub fn run(&self) -> RunId {
        self.header.id
    }

    /// The latest change of the model.
    pub fn change(&self) -> Option<&ModelChange> {
        self.change.as_ref().map(|change| &*change.content)
    }

    /// The number of its record, which each later epoch has to name.
    pub fn change_record(&self) -> Option<u64> {
        self.change.as_ref().map(|change| change.record)
    }

    /// Its fingerprint, which each later epoch and commit repeats.
    pub fn change_fingerprint(&self) -> Option<Digest> {
        self.change().map(|change| change.fingerprint)
    }

    /// Whether a record with this fingerprint, or with none, can have been written after the latest change.
    pub(super) fn fits_change(&self, fingerprint: Option<Digest>) -> bool {
        fingerprint.is_none() || fingerprint == self.change_fingerprint()
    }

    /// The model of the steps that are still to come.
    pub fn model(&self) -> &Value {
        self.change().map_or(&self.header.model, |change| &change.model)
    }

    /// The latest epoch, which is the only one that may commit.
    pub fn epoch(&self) -> Option<&EpochRecord> {
        self.epoch.as_ref().map(|epoch| &*epoch.content)
    }

    /// The latest epoch that did more than name a new leader.
    pub fn epoch_with_members(&self) -> Option<&EpochRecord> {
        self.epoch_with_members.as_ref().map(|epoch| &*epoch.content)
    }

    /// How many epochs there have been, and so the number of the latest.
    pub fn epoch_count(&self) -> u64 {
        self.epoch().map_or(0, |epoch| epoch.number)
    }

    /// The last window, with any repairs applied.
    pub fn last_commit(&self) -> Option<&Commit> {
        self.commit.as_ref().map(|commit| &*commit.content)
    }

    /// The step through which all is saved.
    pub fn committed(&self) -> Step {
        self.last_commit().map_or(self.header.start(), Commit::end)
    }

    /// Whether the latest epoch has reached its end. A longer run may still extend it.
    pub fn is_finished(&self) -> bool {
        let is_at_end =
            |epoch: &EpochRecord| self.committed() >= epoch.until && epoch.change == self.change_record();
        !self.lacks_a_launch && self.epoch().is_some_and(is_at_end)
    }

    /// Whether the records end with a finished launch, but their reader has found the state of a later one in the store. Such a run
    /// is not finished.
    pub fn lacks_a_launch(&self) -> bool {
        self.lacks_a_launch
    }

    /// Whether its reader has stopped at a commit of which only the copy is there, since spikes of that are missing too. A repair
    /// has to put that commit back before anything is added.
    pub fn goes_on_in_copies(&self) -> bool {
        self.goes_on_in_copies
    }

    /// All committed activity. That of a parent is not included.
    pub fn totals(&self) -> &Activity {
        &self.totals
    }

    /// The state at the committed step. There is none at time 0.
    pub fn state(&self) -> Option<&Parts> {
        self.last_commit().map(|commit| &commit.state).or(self.first_state())
    }

    /// The state from which a forked run began.
    pub fn first_state(&self) -> Option<&Parts> {
        self.header.parent.as_ref().map(|parent| &parent.state)
    }

    /// How many records there are, and so the number of the next.
    pub fn records(&self) -> u64 {
        self.records
    }

    /// The commit of the next window, from the share of each member, in their order.
    pub fn next_commit(&self, shares: &[Share], timing: Value) -> Result<Commit, LogViolation> {
        let mut shares = shares.to_vec();
        if let Some((carried, first)) = self.carried().zip(shares.first_mut()) {
            *first = carried.ahead_of(first);
        }
        let (spikes, state, activity) = gather(&shares, self.committed())?;
        let mut totals = self.totals.clone();
        totals += &activity;
        let (epoch, start, is_handed_over) =
            (self.epoch_count(), self.committed(), self.handover().is_some());
        let change_fingerprint = self.change_fingerprint();
        let inputs = shares
            .iter()
            .any(|share| !share.inputs.is_empty())
            .then(|| Parts { shares: shares.iter().map(|share| share.inputs.clone()).collect(), ..spikes });
        let mut stretches = crate::StretchCounts::default();
        if self.epoch().is_some_and(|epoch| epoch.window_steps.is_none()) {
            shares.iter().for_each(|share| stretches += &share.stretches);
        }
        let commit = Commit {
            stretches,
            inputs,
            edits: EditSummary::of_all(shares.iter().map(|share| share.edits).chain([self.edits()])),
            epoch,
            is_handed_over,
            oldest_epoch: state.shares.iter().flatten().filter_map(|part| part.epoch).min(),
            change_fingerprint,
            kept_states: self.kept_states_with(&state),
            start,
            spikes,
            state,
            activity,
            totals,
            timing,
        };
        self.check_commit(&commit)?;
        Ok(commit)
    }

    /// The latest epoch's handover, while the epoch before still has windows to commit. That ended with format 3.
    pub fn handover(&self) -> Option<Handover> {
        let epoch = self.epoch().filter(|epoch| epoch.carried.is_none())?;
        epoch.handover.filter(|handover| handover.step > self.committed())
    }

    /// Whether a record that an `earlier` prefix of this log lacks has repaired the window with this `end`.
    pub(crate) fn has_repaired_since(&self, earlier: &Self, end: Step) -> bool {
        self.repairs.iter().skip(earlier.repairs.len()).any(|repair| repair.end == end)
    }

    pub(super) fn is_repair(&self, record: u64) -> bool {
        self.repairs.binary_search_by_key(&record, |repair| repair.record).is_ok()
    }

    fn check_next(&self, record: &Record) -> Result<(), LogViolation> {
        match record {
            Record::Header(_) => Err(LogViolation("a run has only one header".into())),
            Record::Epoch(epoch) => self.check_epoch(epoch),
            Record::Commit(commit) => self.check_commit(commit),
            Record::Repair(repair) => self.check_repair(repair),
            Record::Change(ModelChange { step, .. }) => {
                require!(
                    *step == self.committed(),
                    "the model changes at step {step}, but {} is committed",
                    self.committed()
                );
                Ok(())
            }
        }
    }

    fn check_epoch(&self, epoch: &EpochRecord) -> Result<(), LogViolation> {
        let (&EpochRecord { number, start, until, .. }, committed) = (epoch, self.committed());
        let latest = self.epoch_count();
        require!(number == latest + 1, "epoch {number} cannot follow epoch {latest}");
        require!(start == committed, "epoch {number} starts at step {start}, but {committed} is committed");
        require!(until >= start, "epoch {number} ends before it starts");
        require!(epoch.window_steps != Some(0), "epoch {number} has empty windows");
        require!(epoch.change == self.change_record(), "epoch {number} does not simulate the latest model");
        require!(
            self.fits_change(epoch.change_fingerprint),
            "epoch {number} follows another change of the model"
        );
        if let Some(carried) = &epoch.carried {
            let is_kept = |(author, name)| author == latest || self.may_inherit_part(author, name);
            require!(
                start < carried.end && carried.end <= until && carried.names().all(is_kept),
                "epoch {number} carries output that is garbage"
            );
        }
        let Some(Handover { step, members }) = epoch.handover else { return Ok(()) };
        let earlier = self.epoch().filter(|earlier| !earlier.members.is_empty() && self.handover().is_none());
        let earlier = earlier.filter(|earlier| earlier.change == epoch.change);
        require!(
            earlier.is_some_and(|earlier| earlier.members.len() == members && step <= earlier.until),
            "epoch {number} takes over from no epoch that is at work"
        );
        require!((start..=until).contains(&step), "epoch {number} cannot take over at step {step}");
        Ok(())
    }

    fn check_commit(&self, commit: &Commit) -> Result<(), LogViolation> {
        let Some(epoch) = self.epoch().filter(|epoch| epoch.number == commit.epoch) else {
            return Err(LogViolation(format!("epoch {} is not the latest, and cannot commit", commit.epoch)));
        };
        require!(!epoch.members.is_empty(), "epoch {} has no members, and cannot commit", epoch.number);
        require!(
            epoch.change == self.change_record(),
            "the model has changed since epoch {} began",
            epoch.number
        );
        let (start, end, committed) = (commit.start, commit.end(), self.committed());
        require!(start == committed, "a window starts at step {start}, but {committed} is committed");
        require!(
            self.fits_change(commit.change_fingerprint),
            "the window after step {start} follows another change of the model"
        );
        let (computing_epoch, members, until) = match self.handover() {
            Some(handover) => (epoch.number - 1, handover.members, handover.step),
            None => (epoch.number, epoch.members.len(), epoch.until),
        };
        let next_multiple = |steps: Step| (start / steps + 1).saturating_mul(steps);
        let latest = epoch.window_steps.map_or(until, next_multiple).min(until);
        let earliest = self.carried().map_or(start, |carried| carried.end);
        require!(
            start < end && (earliest..=latest).contains(&end),
            "the window after step {start} cannot end at {end}"
        );
        require!(
            commit.computing_epoch() == computing_epoch,
            "the window after step {start} names the wrong epoch"
        );
        for Parts { author, end: saved, shares } in
            [&commit.spikes, &commit.state].into_iter().chain(&commit.inputs)
        {
            require!(*author == Author::Epoch(computing_epoch), "{author} may not commit step {end}");
            require!(*saved == end, "the state at step {saved} does not end the window");
            require!(shares.len() == members, "the window lacks a share for each member");
        }
        require!(
            self.allows_inherited_parts(commit),
            "the window after step {start} names parts that are garbage"
        );
        let mut totals = self.totals.clone();
        totals += &commit.activity;
        require!(totals == commit.totals, "the totals at step {end} do not add up");
        let kept_states = self.kept_states_with(&commit.state);
        require!(kept_states == commit.kept_states, "the kept states at step {end} do not add up");
        require!(totals.counts.len() == self.header.populations.len(), "unknown populations are counted");
        Ok(())
    }

    /// Only a repair of the last window can be compared with its commit here. Whoever reads an earlier commit compares
    /// that one.
    fn check_repair(&self, Repair { spikes, state, activity, .. }: &Repair) -> Result<(), LogViolation> {
        let end = spikes.end;
        if self.last_commit().is_none_or(|last| end > last.start) {
            check_recomputed(self.last_commit(), end, activity)?;
        }
        for parts in state.iter().chain([spikes]) {
            let its_own = matches!(parts.author, Author::Repair(_)) && parts.end == end;
            require!(its_own, "the repair at step {end} names parts of another");
        }
        Ok(())
    }
}

impl LogFold for LogSummary {
    fn summary(&self) -> &Self {
        self
    }

    fn summary_mut(&mut self) -> &mut Self {
        self
    }

    fn apply(&mut self, next: Record) -> Result<(), LogViolation> {
        self.check_next(&next)?;
        let record = self.records;
        self.records += 1;
        (self.lacks_a_launch, self.goes_on_in_copies) = (false, false);
        match next {
            Record::Header(_) => unreachable!("refused above"),
            Record::Epoch(epoch) => {
                let epoch = Numbered { record, content: Arc::new(epoch) };
                if !epoch.content.members.is_empty() {
                    self.epoch_with_members = Some(epoch.clone());
                }
                self.epoch = Some(epoch);
            }
            Record::Commit(commit) => {
                self.totals.clone_from(&commit.totals);
                self.commit = Some(Numbered { record, content: Arc::new(commit) });
            }
            Record::Change(change) => self.change = Some(Numbered { record, content: Arc::new(change) }),
            Record::Repair(repair) => {
                let end = repair.spikes.end;
                Arc::make_mut(&mut self.repairs).push(RepairEntry {
                    record,
                    end,
                    state_numerics: repair.state_numerics,
                });
                if let Some(last) = self.commit.as_mut().filter(|last| last.content.end() == end) {
                    Arc::make_mut(&mut last.content).replace_parts(repair);
                }
            }
        }
        Ok(())
    }
}

impl Commit {
    pub(super) fn replace_parts(&mut self, Repair { spikes, state, .. }: Repair) {
        self.spikes = spikes;
        if let Some(state) = state {
            self.state = state;
        }
    }
}

/// Whether the window that ends at `end` came out as `commit` says, when it was computed again.
pub(super) fn check_recomputed(
    commit: Option<&Commit>,
    end: Step,
    activity: &Activity,
) -> Result<(), LogViolation> {
    require!(
        commit.is_some_and(|commit| commit.end() == end && commit.activity == *activity),
        "what was recomputed for the window that ends at step {end} is not what was committed"
    );
    Ok(())
}

/// Joins the shares of the window after `start` into its spikes parts, its state parts and its activity.
fn gather(shares: &[Share], start: Step) -> Result<(Parts, Parts, Activity), LogViolation> {
    require!(!shares.is_empty(), "a window has no shares");
    let Share { author, end, .. } = shares[0];
    require!(shares.iter().all(|share| !share.lacks_state), "the state at step {end} was not saved whole");
    require!(shares.iter().all(|it| it.enclosed.is_empty()), "some output through step {end} is in no part");
    let mut activity = Activity::default();
    for (member, share) in shares.iter().enumerate() {
        let belongs = (share.author, share.start, share.end, share.member) == (author, start, end, member);
        require!(belongs, "share {member} of the window that ends at step {end} belongs elsewhere");
        activity += &share.activity;
    }
    let spikes = Parts { author, end, shares: shares.iter().map(|share| share.spikes.clone()).collect() };
    let state = Parts { author, end, shares: shares.iter().map(|share| share.state.clone()).collect() };
    Ok((spikes, state, activity))
}
