//! Where windows end, and how far past the last commit a rank may go. That bounds every queue in a run.

use std::collections::VecDeque;
use std::ops::Range;

use ranvier_epoch::WINDOWS_AHEAD;
use ranvier_model::Step;
use ranvier_plan::Machine;

/// Small windows pass in less time than a sync or a poll of the store takes, so more of them may be uncommitted.
const SMALL_WINDOWS_AHEAD: usize = 16;
/// Windows count as small while the uncommitted ones of a machine's ranks stay below this.
const SMALL_BACKLOG_BYTES: u64 = 64 << 20;
/// On a machine with little memory they must also stay below this share of it.
const SMALL_BACKLOG_SHARE: f64 = 0.1;

pub struct RunAheadLimit {
    window: Step,
    until: Step,
    /// Where the last finished window ended.
    finished: Step,
    /// The end and the size of each finished window that is not known to be committed.
    backlog: VecDeque<(Step, usize)>,
    small_backlog_bytes: usize,
    limit: Step,
}

impl RunAheadLimit {
    /// For a rank of `machine` that is at step `start` and ends at step `until`.
    pub fn new(Range { start, end: until }: Range<Step>, window: Step, machine: &Machine) -> Self {
        let machine_bytes =
            SMALL_BACKLOG_BYTES.min((machine.memory_bytes as f64 * SMALL_BACKLOG_SHARE) as u64);
        let small_backlog_bytes = (machine_bytes / u64::from(machine.ranks)) as usize;
        let mut run_ahead = Self {
            window,
            until,
            finished: start,
            backlog: VecDeque::new(),
            small_backlog_bytes,
            limit: start,
        };
        run_ahead.extend();
        run_ahead
    }

    /// The end of the window in progress or, while no new one may begin, of the last.
    pub fn limit(&self) -> Step {
        self.limit
    }

    /// The window in progress is done, and came to so many bytes.
    pub fn finish(&mut self, bytes: usize) {
        self.finished = self.limit;
        self.backlog.push_back((self.finished, bytes));
        self.extend();
    }

    pub fn commit(&mut self, step: Step) {
        self.backlog.retain(|&(end, _)| end > step);
        self.extend();
    }

    fn extend(&mut self) {
        let bytes: usize = self.backlog.iter().map(|(_, bytes)| bytes).sum();
        let allowed =
            if bytes < self.small_backlog_bytes { SMALL_WINDOWS_AHEAD } else { WINDOWS_AHEAD as usize };
        if self.backlog.len() < allowed {
            self.limit =
                (self.finished - self.finished % self.window).saturating_add(self.window).min(self.until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn machine(ranks: u32, memory_mib: u64) -> Machine {
        Machine::new(ranks, 1, 1, memory_mib << 20)
    }

    /// Finishes windows of this size for as long as the limit moves on, and gives their ends.
    fn run_to_the_limit(run_ahead: &mut RunAheadLimit, bytes: usize) -> Vec<Step> {
        let mut ends = Vec::new();
        while run_ahead.limit() > run_ahead.finished {
            ends.push(run_ahead.limit());
            run_ahead.finish(bytes);
        }
        ends
    }

    #[test]
    fn without_commits_a_rank_finishes_3_large_windows_or_up_to_16_small_ones() {
        let windows =
            |machine, bytes| run_to_the_limit(&mut RunAheadLimit::new(0..1000, 10, &machine), bytes).len();
        assert_eq!(windows(machine(1, 4096), 100 * MIB), 3);
        assert_eq!(windows(machine(1, 4096), 8 * MIB), 8);
        assert_eq!(windows(machine(1, 4096), MIB), 16);
        assert_eq!(windows(machine(16, 4096), MIB), 4);
        assert_eq!(windows(machine(1, 100), MIB), 10);
    }

    #[test]
    fn each_commit_allows_one_more_window_up_to_the_end() {
        let mut run_ahead = RunAheadLimit::new(25..67, 10, &machine(1, 4096));
        assert_eq!(run_to_the_limit(&mut run_ahead, 100 * MIB), [30, 40, 50]);
        for (committed, ends) in [(25, &[][..]), (30, &[60]), (60, &[67]), (67, &[])] {
            run_ahead.commit(committed);
            assert_eq!(run_to_the_limit(&mut run_ahead, 100 * MIB), ends);
        }
    }
}
