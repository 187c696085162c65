//! Taking in the log's new records.

use ranvier_model::Step;
use ranvier_store::{Commit, History};
use tokio::time::Instant;

use super::Machine;
use crate::leader::Leader;
use crate::timing::mean_s;
use crate::{Charter, Cost, Crew, Error, Event, Term, Timing, rate_limit};

/// What a machine keeps at hand while an errand holds the history.
pub(super) struct Ledger {
    /// The latest epoch's number.
    pub epoch: u64,
    /// The latest epoch's.
    pub charter: Option<Charter>,
    /// The last epoch that had members.
    pub term: Option<Term>,
    /// When its ranks were told to begin, or else when it was seen.
    pub term_began: Instant,
    pub terms_since_commit: u32,
    pub committed: Step,
    commits: usize,
    /// How much of the log all this reflects.
    pub records: u64,
    pub cost: Cost,
}

impl Ledger {
    /// Commits from before the launch count as seen, and epochs do not.
    pub fn new(history: &History) -> Self {
        let synapses = history.commits().last().map_or(0, |commit| Timing::of(commit).synapses);
        Self {
            epoch: 0,
            charter: None,
            term: None,
            term_began: Instant::now(),
            terms_since_commit: 0,
            committed: history.committed(),
            commits: history.commits().len(),
            records: 0,
            cost: Cost { synapses, ..Cost::default() },
        }
    }

    fn account(&mut self, commit: &Commit, timing: &Timing, launched: Instant) {
        let (cost, since_launch_s) = (&mut self.cost, launched.elapsed().as_secs_f64());
        if cost.steps == 0 {
            cost.build_s =
                ((self.term_began - launched).as_secs_f64() + timing.build_s()).min(since_launch_s);
        }
        cost.steps += commit.end() - commit.start;
        cost.wall_s = since_launch_s - cost.build_s;
        cost.synapses = timing.synapses;
        cost.synaptic_events += timing.synaptic_events;
        cost.messages += timing.messages;
        cost.peak_rss_bytes = cost.peak_rss_bytes.max(timing.peak_rss_bytes);
        cost.update_s += mean_s(&timing.update_us);
        cost.deliver_s += mean_s(&timing.deliver_us);
        cost.exchange_s += mean_s(&timing.exchange_us);
        cost.wait_s += mean_s(&timing.wait_us);
        cost.commit_s += mean_s(&timing.commit_us);
        (self.committed, self.terms_since_commit) = (commit.end(), 0);
        self.commits += 1;
    }
}

impl<C: Crew> Machine<'_, C> {
    pub(super) fn follow_log(&mut self) -> Result<(), Error> {
        let history = self.log.try_lock().expect("no errand is in the log's lane");
        self.ledger.records = history.records();
        for index in self.ledger.commits..history.commits().len() {
            self.follow_commit(&history, index)?;
        }
        let new_epochs = &history.epochs()[self.ledger.epoch as usize..];
        let Some(latest) = new_epochs.last().map(Term::of).transpose()? else { return Ok(()) };
        if let Some(staffed) = new_epochs.iter().rfind(|epoch| !epoch.members.is_empty()) {
            self.ledger.term = Some(Term::of(staffed)?);
            self.ledger.term_began = Instant::now();
            self.ledger.terms_since_commit += 1;
        }
        // What was there at the launch is most often the end of an earlier one, and no news.
        let is_news = self.is_posted && !latest.members.is_empty();
        self.enter(&latest, &history);
        if is_news {
            (self.on_event)(Event::Epoch {
                number: latest.number,
                start: latest.start,
                machines: latest.members.len(),
                ranks: latest.ranks(),
                member: self.duty.is_some(),
                reason: latest.charter.reason.clone(),
            });
        }
        self.follow_leader(latest);
        Ok(())
    }

    fn follow_leader(&mut self, latest: Term) {
        if latest.charter.leader.id == self.notice.id() {
            let now = self.watch.now();
            let predecessor = self.ledger.charter.as_ref().map(|charter| charter.leader.id);
            let first = || Leader::new(latest.number, predecessor, latest.charter.reason.clone(), now);
            let leader = self.leader.get_or_insert_with(first);
            if !latest.members.is_empty() {
                leader.epoch_began(now);
                self.chores.epoch_began();
            }
        } else {
            self.leader = None;
        }
        (self.ledger.epoch, self.ledger.charter) = (latest.number, Some(latest.charter));
    }

    fn follow_commit(&mut self, history: &History, index: usize) -> Result<(), Error> {
        let commit = &history.commits()[index];
        let timing = Timing::of(commit);
        self.ledger.account(commit, &timing, self.host.launched);
        (self.on_event)(Event::Committed { step: commit.end(), spikes: commit.totals.spikes() });
        if let Some(limit_hz) = self.settings.max_rate_hz {
            let window = history.epochs()[commit.epoch as usize - 1].window_steps;
            rate_limit::check(&self.experiment.network, limit_hz, window, &history.commits()[..=index])?;
        }
        self.release();
        if let (Some(leader), Some(term)) = (&mut self.leader, &self.ledger.term) {
            let proposal =
                self.settings.replan.then(|| self.planner.observe(term, commit, &timing)).flatten();
            leader.committed(proposal.filter(|plan| self.crew.fits(plan, &term.machines()).is_ok()));
            self.chores.committed();
        }
        Ok(())
    }
}
