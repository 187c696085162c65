//! Keeps the ranks of an epoch together, whether or not spikes pass between them.
//!
//! A window cannot end before the step of the fastest rank, and that rank's spikes wait in the slower ones. So there
//! is one rule: **no rank gets further ahead of the slowest than the shortest [`Lead`] of any.** The ranks form a
//! tree, and each tells each of its neighbours the least step and the shortest lead on its own side of their link.
//!
//! This cannot deadlock. A rank tells of its step whenever it has taken an eighth of the lead, and of a change of the
//! lead at once. So when all reports have arrived, what any rank knows of the slowest is less than a lead behind the
//! truth, and the slowest itself may go on. No spike holds that one up either: see [`Routes`](ranvier_plan::Routes).

mod lead;
mod tree;

use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::Rank;

use self::lead::Lead;
pub use self::lead::{LONGEST_LEAD, SHORTEST_LEAD};
pub use self::tree::pace_neighbours;
use crate::outlet::multiple_after;
use crate::wire::Violation;

/// The rest of the lead is for the way of the reports through the tree.
const REPORTS_A_LEAD: Step = 8;

/// What is known of some ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaceReport {
    /// All of them have taken this step.
    pub step: Step,
    /// The shortest of their leads.
    pub lead: Step,
}

impl PaceReport {
    fn with(self, other: Self) -> Self {
        Self { step: self.step.min(other.step), lead: self.lead.min(other.lead) }
    }
}

/// One rank's part in that, for one epoch.
pub struct Pace {
    /// The last step that the rank has taken, and the last that it tells of.
    step: Step,
    reported_step: Step,
    lead: Lead,
    /// Ascending by rank.
    neighbours: Vec<Neighbour>,
    /// Of all other ranks, if there are any.
    others: Option<PaceReport>,
    /// Whether a neighbour may have to be told something.
    has_news: bool,
}

struct Neighbour {
    rank: Rank,
    /// Of the ranks on its side of the link.
    heard: PaceReport,
    /// Of those on this side.
    told: PaceReport,
}

impl Pace {
    /// For a rank that stands at `start` as all others do, and may have `most_bytes` of spikes waiting in a slower one.
    pub fn new(neighbours: &[Rank], start: Step, most_bytes: usize) -> Self {
        let first = PaceReport { step: start, lead: SHORTEST_LEAD };
        Self {
            step: start,
            reported_step: start,
            lead: Lead::new(most_bytes),
            neighbours: neighbours
                .iter()
                .map(|&rank| Neighbour { rank, heard: first, told: first })
                .collect(),
            others: neighbours.first().map(|_| first),
            has_news: false,
        }
    }

    /// The last step that the rank may take for now. This can go back, when a lead shrinks.
    pub fn limit(&self) -> Step {
        self.others.map_or(Step::MAX, |others| others.step.saturating_add(self.shortest_lead()))
    }

    /// The step at which its next report is due. Even a rank that is alone should come back by then, since it cannot
    /// know that its next steps are as cheap as the last.
    pub fn next_report(&self) -> Step {
        multiple_after(self.step, self.period())
    }

    /// What has been heard of all other ranks.
    pub fn others(&self) -> Option<PaceReport> {
        self.others
    }

    /// The steps that the rank will reach next have taken this `time`, and made so many `bytes` for other ranks.
    pub(crate) fn spend(&mut self, time: Duration, bytes: usize) {
        self.lead.spend(time, bytes);
    }

    pub(crate) fn reach(&mut self, step: Step) {
        self.has_news |= self.lead.advance(step - self.step);
        self.step = step;
        self.round_step();
    }

    /// Takes in a neighbour's report.
    pub(crate) fn hear(&mut self, from: Rank, report: PaceReport) -> Result<(), Violation> {
        let neighbour = self.neighbours.iter_mut().find(|it| it.rank == from);
        let is_lead = report.lead.is_power_of_two() && (SHORTEST_LEAD..=LONGEST_LEAD).contains(&report.lead);
        neighbour.filter(|it| is_lead && it.heard.step <= report.step).ok_or(Violation::FalseReport)?.heard =
            report;
        self.others = self.neighbours.iter().map(|it| it.heard).reduce(PaceReport::with);
        self.has_news = true;
        self.round_step();
        Ok(())
    }

    /// The next report to send, and to whom.
    pub(crate) fn poll_report(&mut self) -> Option<(Rank, PaceReport)> {
        if !self.has_news {
            return None;
        }
        let own = PaceReport { step: self.reported_step, lead: self.lead.steps() };
        let news = self.neighbours.iter().enumerate().find_map(|(place, to)| {
            let behind = self.neighbours.iter().filter(|it| it.rank != to.rank);
            let report = behind.map(|it| it.heard).fold(own, PaceReport::with);
            (report != to.told).then_some((place, report))
        });
        self.has_news = news.is_some();
        let (place, report) = news?;
        self.neighbours[place].told = report;
        Some((self.neighbours[place].rank, report))
    }

    /// The neighbour on whose side the slowest rank is, if this one has reached its limit.
    pub(crate) fn waiting_for(&self) -> Option<Rank> {
        let slowest = self.neighbours.iter().min_by_key(|it| it.heard.step)?;
        (self.step >= self.limit()).then_some(slowest.rank)
    }

    /// How much the rank may send within a lead.
    pub(crate) fn most_bytes(&self) -> usize {
        self.lead.most_bytes()
    }

    pub(crate) fn has_neighbour(&self, rank: Rank) -> bool {
        self.neighbours.iter().any(|it| it.rank == rank)
    }

    pub(crate) fn shortest_lead(&self) -> Step {
        self.others.map_or(Step::MAX, |others| others.lead).min(self.lead.steps())
    }

    fn period(&self) -> Step {
        self.shortest_lead() / REPORTS_A_LEAD
    }

    /// All ranks tell of the same multiples, so that the least of them changes only once in a period.
    fn round_step(&mut self) {
        let step = self.step - self.step % self.period();
        self.has_news |= step > self.reported_step;
        self.reported_step = self.reported_step.max(step);
    }
}
