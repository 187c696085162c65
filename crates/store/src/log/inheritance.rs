//! Parts that outlive their epoch. A machine that survives a failure keeps what it has saved of the uncommitted windows.

use serde::{Deserialize, Serialize};

use crate::layout::parse_part_member;
use crate::{Commit, LogSummary, Part};

/// The place that a machine had among the members of an earlier epoch. The keys of its parts have both numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierMember {
    /// As in its [`MemberRecord`](crate::MemberRecord).
    pub name: String,
    /// The epoch's number.
    pub epoch: u64,
    /// The machine's place in it.
    pub member: usize,
}

impl LogSummary {
    /// [`EpochRecord::inherited`](crate::EpochRecord::inherited) for the next epoch, in which the machines that `keep` their
    /// shares are known by their names. The uncommitted parts of all others become garbage with that record.
    pub fn inheritance(&self, keeps: impl Fn(&str) -> bool) -> Vec<EarlierMember> {
        let Some(last) = self.epoch_with_members() else { return Vec::new() };
        let own = last.members.iter().enumerate();
        let own = own.map(|(member, it)| EarlierMember { name: it.name.clone(), epoch: last.number, member });
        self.earlier_members().cloned().chain(own).filter(|it| keeps(&it.name)).collect()
    }

    /// Whether a later commit may name a part of an epoch before the last one with members.
    pub fn may_inherit(&self) -> bool {
        self.earlier_members().next().is_some() || self.carried().is_some()
    }

    /// Whether a later commit of another epoch may name the part of this `epoch` that has this `name`.
    pub(crate) fn may_inherit_part(&self, epoch: u64, name: &str) -> bool {
        // A new leader has yet to say who goes on.
        let is_undecided =
            epoch < self.epoch_count() && self.epoch_with_members().is_some_and(|it| it.number == epoch);
        let member = parse_part_member(name);
        is_undecided
            || self.earlier_members().any(|it| it.epoch == epoch && Some(it.member) == member)
            || self.carried().is_some_and(|carried| carried.names().any(|it| it == (epoch, name)))
    }

    /// Whether the next `commit` names only such parts of earlier epochs as no collector may have deleted.
    pub(super) fn allows_inherited_parts(&self, commit: &Commit) -> bool {
        let all = [&commit.spikes, &commit.state].into_iter().chain(&commit.inputs);
        all.flat_map(|parts| parts.shares.iter().flatten()).all(|Part { epoch, name, .. }| {
            epoch.is_none_or(|epoch| self.may_inherit_part(epoch, name.as_deref().unwrap_or_default()))
        })
    }

    /// A machine has packed some state of a window by the end of any epoch in which it has begun the next. So no later
    /// window has parts that are older than the oldest state of the last commit.
    fn earlier_members(&self) -> impl Iterator<Item = &EarlierMember> {
        let oldest =
            self.last_commit().map_or(0, |commit| commit.oldest_epoch.unwrap_or(commit.computing_epoch()));
        self.epoch_with_members()
            .into_iter()
            .flat_map(|last| &last.inherited)
            .filter(move |it| it.epoch >= oldest)
    }
}
