//! Where windows end, and how far past the last commit a rank may go. That bounds every queue in a run.

use std::collections::VecDeque;

use ranvier_epoch::{Assignment, WINDOWS_AHEAD};
use ranvier_model::Step;

/// Small windows pass in less time than a sync or a poll of the store takes, so more of them may be uncommitted.
const SMALL_WINDOWS_AHEAD: usize = 16;
/// Windows count as small while the uncommitted ones of a machine's ranks stay below this.
const SMALL_BACKLOG_BYTES: usize = 64 << 20;

pub struct Leash {
    window: Step,
    until: Step,
    /// Where the last finished window ended.
    finished: Step,
    /// The end and the size of each finished window that is not known to be committed.
    backlog: VecDeque<(Step, usize)>,
    small_backlog_bytes: usize,
    limit: Step,
}

impl Leash {
    pub fn new(&Assignment { start, until, window, .. }: &Assignment, machine_ranks: u32) -> Self {
        let small_backlog_bytes = SMALL_BACKLOG_BYTES / machine_ranks as usize;
        let mut leash = Self {
            window,
            until,
            finished: start,
            backlog: VecDeque::new(),
            small_backlog_bytes,
            limit: start,
        };
        leash.pay_out();
        leash
    }

    /// The end of the window in progress or, while no new one may begin, of the last.
    pub fn limit(&self) -> Step {
        self.limit
    }

    /// The window in progress is done, and came to so many bytes.
    pub fn finish(&mut self, bytes: usize) {
        self.finished = self.limit;
        self.backlog.push_back((self.finished, bytes));
        self.pay_out();
    }

    pub fn commit(&mut self, step: Step) {
        self.backlog.retain(|&(end, _)| end > step);
        self.pay_out();
    }

    fn pay_out(&mut self) {
        let bytes: usize = self.backlog.iter().map(|(_, bytes)| bytes).sum();
        let allowed =
            if bytes < self.small_backlog_bytes { SMALL_WINDOWS_AHEAD } else { WINDOWS_AHEAD as usize };
        if self.backlog.len() < allowed {
            self.limit =
                (self.finished - self.finished % self.window).saturating_add(self.window).min(self.until);
        }
    }
}
