//! Telling a machine that cannot use the store from a store that nobody can use.
//!
//! A machine whose calls fail makes a [self-test](ranvier_store::Store::self_test) on the store, and says in its heartbeat if it
//! fails that too, or cannot keep up with the log. Whoever watches it then makes the same self-test, again and again. Only if
//! all of those pass, and promptly, does the fault lie with the machine.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Complaints that come within this fraction of the patience are settled together.
const TOGETHER_DIVISOR: u32 = 8;

#[derive(Debug, Default)]
pub(crate) struct StoreAccess {
    /// By the ids of the machines that say that they cannot use the store.
    complaints: BTreeMap<u64, Complaint>,
    /// When the last self-test passed, on the store clock.
    last_pass: Duration,
    /// What that clock has missed of the time with room, since it runs slowly on a slow store.
    missed: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Complaint {
    /// The store may fail for this machine too.
    Untested,
    /// It has worked for this machine since that moment, on the store clock with what that has missed.
    Tested(Duration),
    /// It has done so for long enough.
    OwnFault,
}

impl StoreAccess {
    /// These machines complain now, and no others.
    pub fn note_complaints(&mut self, ids: BTreeSet<u64>) {
        self.complaints.retain(|id, _| ids.contains(id));
        ids.into_iter().for_each(|id| _ = self.complaints.entry(id).or_insert(Complaint::Untested));
    }

    pub fn needs_self_tests(&self) -> bool {
        self.complaints.values().any(|&complaint| complaint != Complaint::OwnFault)
    }

    /// A complaint is settled once self-tests have passed for the time of the `patience`. One fault reaches several machines a
    /// moment apart, and each verdict costs an epoch. So it waits for the complaints that came just after it.
    pub fn note_passed_self_test(&mut self, now: Duration, with_room: Duration, patience: Duration) {
        self.missed += with_room.saturating_sub(now - std::mem::replace(&mut self.last_pass, now));
        let now = now + self.missed;
        let open = Vec::from_iter(self.complaints.values().filter_map(|complaint| match *complaint {
            Complaint::Tested(since) if now - since < patience => Some(since),
            _ => None,
        }));
        let waits =
            |since| open.iter().any(|other| other.saturating_sub(since) <= patience / TOGETHER_DIVISOR);
        for complaint in self.complaints.values_mut() {
            *complaint = match *complaint {
                Complaint::Untested => Complaint::Tested(now - with_room),
                Complaint::Tested(since) if !waits(since) => Complaint::OwnFault,
                other => other,
            };
        }
    }

    /// The store has failed this machine too, or was slow.
    pub fn note_own_trouble(&mut self) {
        let open = self.complaints.values_mut().filter(|complaint| **complaint != Complaint::OwnFault);
        open.for_each(|complaint| *complaint = Complaint::Untested);
    }

    /// Whether a machine cannot use the store although this one can.
    pub fn is_at_fault(&self, id: u64) -> bool {
        self.complaints.get(&id) == Some(&Complaint::OwnFault)
    }
}
