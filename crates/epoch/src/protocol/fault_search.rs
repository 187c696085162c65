//! Looking for the fault that a machine's transfers meet and its small trials do not. There is no I/O here.
//!
//! While its trials pass, each moves twice as much as the last, and reads on where that has ended. They grow only while
//! they are quick. So on a store that is merely slow they stay small, and none fails for its size alone.

use std::time::Duration;

use ranvier_store::{Transfer, Trial};

const FIRST_BYTES: u64 = 32 << 10;

/// A trial that takes at most this fraction of its time limit is still prompt with twice as much to move.
const QUICK_DIVISOR: u32 = 4;

/// What a machine's own calls fail at.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct FailingTransfers {
    /// The places and the lengths of the parts that it cannot load.
    pub load: Vec<(usize, u64)>,
    /// The length of the largest part that it cannot write.
    pub write_bytes: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct FaultSearch {
    failing: FailingTransfers,
    /// What the next trial moves. It is 0 until a small one has passed.
    bytes: u64,
    /// Where it reads, in the parts of the load laid end to end.
    offset: u64,
}

impl FaultSearch {
    /// It begins anew whenever something else is `failing`.
    pub fn follow(&mut self, failing: FailingTransfers) {
        if failing.load != self.failing.load || failing == FailingTransfers::default() {
            (self.bytes, self.offset) = (0, 0);
        }
        self.failing = failing;
    }

    pub fn is_under_way(&self) -> bool {
        self.failing != FailingTransfers::default()
    }

    pub fn next_trial(&self) -> Trial {
        let Self { failing: FailingTransfers { load, write_bytes }, bytes, offset } = self;
        let transfer = match write_bytes {
            _ if *bytes == 0 => None,
            Some(write_bytes) if load.is_empty() => Some(Transfer::Write(*bytes.min(write_bytes))),
            _ => Some(Transfer::reading(load, *offset..offset + bytes)),
        };
        let reads = load.iter().map(|&(place, _)| place).collect();
        Trial { reads, writes_parts: write_bytes.is_some(), transfer }
    }

    pub fn note_passed_trial(&mut self, time_taken: Duration, time_limit: Duration) {
        let load_bytes = self.failing.load.iter().map(|(_, bytes)| bytes).sum();
        self.offset = Some(self.offset + self.bytes).filter(|&end| end < load_bytes).unwrap_or(0);
        let bytes = match time_taken {
            _ if time_taken <= time_limit / QUICK_DIVISOR => (2 * self.bytes).max(FIRST_BYTES),
            _ if time_taken <= time_limit / 2 => self.bytes.max(FIRST_BYTES),
            _ => self.bytes / 2,
        };
        self.bytes = bytes.min(load_bytes.max(self.failing.write_bytes.unwrap_or(0)));
    }
}
