//! Ranks that do nothing but wait, and what that says of the network between them.

use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::Rank;
use serde::{Deserialize, Serialize};

/// For how long some ranks have only waited: without a step, without work and without a frame from anyone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standstill {
    /// The shortest of their times.
    pub time: Duration,
    /// Of those that wait for another rank, and not for the leader or the store, the one that is furthest behind.
    pub waiter: Option<Waiter>,
}

/// A rank that waits for a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Waiter {
    /// The last step that it has taken.
    pub step: Step,
    /// Who it is.
    pub rank: Rank,
    /// Whose message it waits for.
    pub peer: Rank,
}

impl Standstill {
    /// That of both these ranks and the `other` ones.
    pub fn with(self, other: Self) -> Self {
        Self { time: self.time.min(other.time), waiter: self.waiter.into_iter().chain(other.waiter).min() }
    }

    /// Who waits for a message that was lost, if all ranks of an epoch have stood still for `long`, and the least of
    /// their steps is `slowest`.
    ///
    /// Once all that was sent has arrived, no rank waits for another unless that one is further behind. A rank that is
    /// merely slow is at work, and one that the store holds up waits for no rank.
    pub(crate) fn victim_of_loss(self, slowest: Step, long: Duration) -> Option<Waiter> {
        self.waiter.filter(|waiter| waiter.step <= slowest && self.time >= long)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ranks 0 and up, each with its step, the seconds for which it has stood still, and whom it waits for.
    fn victim(ranks: &[(Step, u64, Option<Rank>)]) -> Option<Rank> {
        let each = (0..).zip(ranks).map(|(rank, &(step, time_s, peer))| Standstill {
            time: Duration::from_secs(time_s),
            waiter: peer.map(|peer| Waiter { step, rank, peer }),
        });
        let slowest = ranks.iter().map(|&(step, ..)| step).min()?;
        Some(each.reduce(Standstill::with)?.victim_of_loss(slowest, Duration::from_secs(100))?.rank)
    }

    #[test]
    fn a_message_is_lost_only_if_the_slowest_rank_waits_for_one_and_nobody_works() {
        assert_eq!(victim(&[(12, 100, Some(1)), (10, 200, Some(0)), (20, 100, None)]), Some(1));
        assert_eq!(victim(&[(10, 900, Some(1)), (10, 0, None)]), None, "one takes long for a step");
        assert_eq!(victim(&[(12, 900, Some(1)), (10, 900, None)]), None, "one waits for the store");
        assert_eq!(victim(&[(10, 900, Some(1)), (10, 1, Some(0))]), None, "frames trickle in");
    }
}
