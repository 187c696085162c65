//! Looking for the fault that a machine's transfers meet and its small self-tests do not. There is no I/O here.
//!
//! While its self-tests pass, each moves twice as much as the last, and reads on where that has ended. They grow only while
//! they are quick. So on a store that is merely slow they stay small, and none fails for its size alone.
//! The same goes for a transfer that the leader adopts from another machine, whose link may be much wider.
//! A self-test that [seeks room](SelfTest::seeks_room) is given the time that it needs, so it has its full size at once.

use std::time::Duration;

use ranvier_store::{SelfTest, Transfer};

const FIRST_BYTES: u64 = 32 << 10;

/// A self-test that takes at most this fraction of its time limit is still prompt with twice as much to move.
const QUICK_DIVISOR: u32 = 4;

/// What a machine's own calls fail at.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct FailingTransfers {
    /// The places and the lengths of the parts that it cannot load.
    pub load: Vec<(usize, u64)>,
    /// The length of the largest part that it cannot write.
    pub write_bytes: Option<u64>,
    /// Whether the store is full for some part.
    pub finds_no_room: bool,
}

#[derive(Debug, Default)]
pub(crate) struct FaultSearch {
    failing: FailingTransfers,
    /// What the next self-test moves. It is 0 until a small one has passed, unless it seeks room.
    bytes: u64,
    /// Where it reads, in the parts of the load laid end to end.
    offset: u64,
    /// How much the latest self-test may move of another machine's transfer, or 0 if it has none.
    adopted_bytes: u64,
    /// Whether that is not all of it.
    is_adopted_in_part: bool,
}

impl FaultSearch {
    /// It begins anew whenever something else is `failing`.
    pub fn follow(&mut self, failing: FailingTransfers) {
        let has_found_room = self.failing.finds_no_room && !failing.finds_no_room;
        if failing.load != self.failing.load || has_found_room || failing == FailingTransfers::default() {
            (self.bytes, self.offset) = (0, 0);
        }
        // A slow store may fail even the smallest ordinary self-test, so the first seeks room already.
        if failing.finds_no_room {
            self.bytes = failing.write_bytes.unwrap_or(FIRST_BYTES);
        }
        self.failing = failing;
    }

    pub fn is_under_way(&self) -> bool {
        self.failing != FailingTransfers::default()
    }

    pub fn next_self_test(&self) -> SelfTest {
        let Self { failing: FailingTransfers { load, write_bytes, finds_no_room }, bytes, offset, .. } = self;
        let transfer = match write_bytes {
            _ if *bytes == 0 => None,
            Some(write_bytes) if load.is_empty() => Some(Transfer::Write(*bytes.min(write_bytes))),
            _ => Some(Transfer::reading(load, *offset..offset + bytes)),
        };
        let reads = load.iter().map(|&(place, _)| place).collect();
        let seeks_room = *finds_no_room && matches!(transfer, Some(Transfer::Write(_)));
        SelfTest { reads, writes_parts: write_bytes.is_some(), transfer, seeks_room }
    }

    /// As much of another machine's `transfer` as this one can expect to move promptly, or all of one that `seeks_room`.
    pub fn adopt(&mut self, transfer: Option<&Transfer>, seeks_room: bool) -> Option<Transfer> {
        self.adopted_bytes = transfer
            .map_or(0, |_| if seeks_room { FIRST_BYTES } else { self.adopted_bytes.max(FIRST_BYTES) });
        let adopted = transfer.map(|it| if seeks_room { it.clone() } else { it.cut_to(self.adopted_bytes) });
        self.is_adopted_in_part = adopted.as_ref() != transfer;
        adopted
    }

    /// Gives whether the next self-test will move more of another machine's transfer.
    pub fn note_passed_self_test(&mut self, time_taken: Duration, time_limit: Duration) -> bool {
        let load_bytes = self.failing.load.iter().map(|(_, bytes)| bytes).sum();
        self.offset = Some(self.offset + self.bytes).filter(|&end| end < load_bytes).unwrap_or(0);
        let most_bytes = load_bytes.max(self.failing.write_bytes.unwrap_or(0));
        self.bytes = next_bytes(self.bytes, time_taken, time_limit).min(most_bytes);

        let adopted_bytes = next_bytes(self.adopted_bytes, time_taken, time_limit);
        let grows = adopted_bytes > self.adopted_bytes;
        if self.is_adopted_in_part || !grows {
            self.adopted_bytes = adopted_bytes;
        }
        self.is_adopted_in_part && grows
    }
}

/// What a self-test may move after one that has moved so many `bytes`.
fn next_bytes(bytes: u64, time_taken: Duration, time_limit: Duration) -> u64 {
    match time_taken {
        _ if time_taken <= time_limit / QUICK_DIVISOR => (2 * bytes).max(FIRST_BYTES),
        _ if time_taken <= time_limit / 2 => bytes.max(FIRST_BYTES),
        _ => bytes / 2,
    }
}
