//! The log, folded. Writers and readers apply the same rules, so a record that breaks them is never
//! written, and never believed.

use ranvier_model::Step;
use serde_json::Value;

use super::{Activity, Commit, Epoch, Genesis, Parts, Record, Repair, Share};
use crate::Author;

/// A rule of the log that a record breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Violation(String);

macro_rules! require {
    ($rule:expr, $($otherwise:tt)+) => {
        if !$rule {
            return Err(Violation(format!($($otherwise)+)));
        }
    };
}

/// All that a durable prefix of the log says.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    genesis: Genesis,
    epochs: Vec<Epoch>,
    commits: Vec<Commit>,
    totals: Activity,
    records: u64,
}

impl History {
    /// The history of a run that has just been founded.
    pub fn new(genesis: Genesis) -> Self {
        let totals = Activity::silence(genesis.populations.len());
        Self { genesis, epochs: Vec::new(), commits: Vec::new(), totals, records: 1 }
    }

    /// What is simulated.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// All epochs, oldest first.
    pub fn epochs(&self) -> &[Epoch] {
        &self.epochs
    }

    /// The only epoch that may commit.
    pub fn epoch(&self) -> Option<&Epoch> {
        self.epochs.last()
    }

    /// All windows, in order and without gaps, with any repairs applied.
    pub fn commits(&self) -> &[Commit] {
        &self.commits
    }

    /// The window whose last step is `end`.
    pub fn commit_ending(&self, end: Step) -> Option<&Commit> {
        self.position(end).map(|position| &self.commits[position])
    }

    /// The step through which all is saved.
    pub fn committed(&self) -> Step {
        self.commits.last().map_or(self.genesis.start(), Commit::end)
    }

    /// Whether the latest epoch has reached its end. A longer run may still extend it.
    pub fn is_finished(&self) -> bool {
        self.epoch().is_some_and(|epoch| self.committed() >= epoch.until)
    }

    /// All committed activity. That of a parent is not included.
    pub fn totals(&self) -> &Activity {
        &self.totals
    }

    /// The state at the committed step. There is none at time 0.
    pub fn state(&self) -> Option<&Parts> {
        self.commits.last().map(|commit| &commit.state).or(self.first_state())
    }

    /// The state from which a forked run began.
    pub fn first_state(&self) -> Option<&Parts> {
        self.genesis.parent.as_ref().map(|parent| &parent.state)
    }

    /// How many records there are, and so the number of the next.
    pub fn records(&self) -> u64 {
        self.records
    }

    /// The commit of the next window, from the share of each member, in their order.
    pub fn next_commit(&self, shares: &[Share], timing: Value) -> Result<Commit, Violation> {
        let (spikes, state, activity) = gather(shares)?;
        let mut totals = self.totals.clone();
        totals += &activity;
        let epoch = self.epochs.len() as u64;
        let commit = Commit { epoch, start: self.committed(), spikes, state, activity, totals, timing };
        self.check_commit(&commit)?;
        Ok(commit)
    }

    /// Takes in the next record, or changes nothing.
    pub fn apply(&mut self, record: Record) -> Result<(), Violation> {
        self.check(&record)?;
        self.records += 1;
        match record {
            Record::Genesis(_) => unreachable!("refused above"),
            Record::Epoch(epoch) => self.epochs.push(epoch),
            Record::Commit(commit) => {
                self.totals.clone_from(&commit.totals);
                self.commits.push(commit);
            }
            Record::Repair(Repair { spikes, state, .. }) => {
                let position = self.position(spikes.end).expect("checked above");
                let commit = &mut self.commits[position];
                commit.spikes = spikes;
                if let Some(state) = state {
                    commit.state = state;
                }
            }
        }
        Ok(())
    }

    /// Whether a record may come next.
    pub fn check(&self, record: &Record) -> Result<(), Violation> {
        match record {
            Record::Genesis(_) => Err(Violation("a run has only one genesis".into())),
            Record::Epoch(epoch) => self.check_epoch(epoch),
            Record::Commit(commit) => self.check_commit(commit),
            Record::Repair(repair) => self.check_repair(repair),
        }
    }

    fn check_epoch(&self, epoch: &Epoch) -> Result<(), Violation> {
        let (&Epoch { number, start, until, .. }, committed) = (epoch, self.committed());
        let latest = self.epochs.len() as u64;
        require!(number == latest + 1, "epoch {number} cannot follow epoch {latest}");
        require!(start == committed, "epoch {number} starts at step {start}, but {committed} is committed");
        require!(until >= start, "epoch {number} ends before it starts");
        require!(epoch.window_steps > 0, "epoch {number} has empty windows");
        Ok(())
    }

    fn check_commit(&self, commit: &Commit) -> Result<(), Violation> {
        let Some(epoch) = self.epoch().filter(|epoch| epoch.number == commit.epoch) else {
            return Err(Violation(format!("epoch {} is not the latest, and cannot commit", commit.epoch)));
        };
        require!(!epoch.members.is_empty(), "epoch {} has no members, and cannot commit", epoch.number);
        let (start, end, committed) = (commit.start, commit.end(), self.committed());
        require!(start == committed, "a window starts at step {start}, but {committed} is committed");
        let window_steps = u64::from(epoch.window_steps);
        let latest = ((u64::from(start) / window_steps + 1) * window_steps).min(epoch.until.into());
        require!(
            start < end && u64::from(end) <= latest,
            "the window after step {start} cannot end at {end}"
        );
        for Parts { author, end: saved, shares } in [&commit.spikes, &commit.state] {
            require!(*author == Author::Epoch(epoch.number), "{author} is not the latest epoch");
            require!(*saved == end, "the state at step {saved} does not end the window");
            require!(shares.len() == epoch.members.len(), "the window lacks a share for each member");
        }
        let mut totals = self.totals.clone();
        totals += &commit.activity;
        require!(totals == commit.totals, "the totals at step {end} do not add up");
        require!(totals.counts.len() == self.genesis.populations.len(), "unknown populations are counted");
        Ok(())
    }

    /// Whether a window that was computed again came out as it was committed.
    pub fn check_recomputed(&self, end: Step, activity: &Activity) -> Result<(), Violation> {
        require!(
            self.commit_ending(end).is_some_and(|commit| commit.activity == *activity),
            "what was recomputed for the window that ends at step {end} is not what was committed"
        );
        Ok(())
    }

    fn check_repair(&self, Repair { spikes, state, activity }: &Repair) -> Result<(), Violation> {
        let end = spikes.end;
        self.check_recomputed(end, activity)?;
        for parts in state.iter().chain([spikes]) {
            let its_own = matches!(parts.author, Author::Repair(_)) && parts.end == end;
            require!(its_own, "the repair at step {end} names parts of another");
        }
        Ok(())
    }

    fn position(&self, end: Step) -> Option<usize> {
        self.commits.binary_search_by_key(&end, Commit::end).ok()
    }
}

/// Joins the shares of one window into its spikes parts, its state parts and its activity.
fn gather(shares: &[Share]) -> Result<(Parts, Parts, Activity), Violation> {
    require!(!shares.is_empty(), "a window has no shares");
    let Share { author, end, .. } = shares[0];
    let mut activity = Activity::default();
    for (member, share) in shares.iter().enumerate() {
        let belongs = (share.author, share.end, share.member) == (author, end, member);
        require!(belongs, "share {member} of the window that ends at step {end} belongs elsewhere");
        activity += &share.activity;
    }
    let spikes = Parts { author, end, shares: shares.iter().map(|share| share.spikes.clone()).collect() };
    let state = Parts { author, end, shares: shares.iter().map(|share| share.state.clone()).collect() };
    Ok((spikes, state, activity))
}
