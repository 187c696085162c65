//! What the leader knows when it decides.

use std::iter::{successors, zip};
use std::ops::Range;
use std::time::Duration;

use ranvier_model::{Network, Step};
use ranvier_plan::{Carrier, Rank};
use ranvier_store::Author;
use tokio::time::Instant;

use crate::detector::{FailureDetector, Liveness, StoreAccess};
use crate::epoch::{Epoch, Member};
use crate::heartbeat::{Heartbeat, Saved};
use crate::intervals::Intervals;
use crate::rate_limit::RateLimit;
use crate::{DeadEnd, Position, Settings};

/// All that a decision depends on.
pub(crate) struct LeaderView<'a> {
    pub settings: &'a Settings,
    pub network: &'a Network,
    /// See [`Settings::keeps_work_after_a_loss`].
    pub can_keep_work: bool,
    pub rate_limit: Option<&'a RateLimit>,
    pub intervals: Intervals,
    /// The leader's own heartbeat, which it need not read.
    pub me: &'a Heartbeat,
    pub detector: &'a FailureDetector,
    pub access: &'a StoreAccess,
    pub committed: Step,
    /// The last epoch that had members.
    pub epoch: Option<&'a Epoch>,
    pub launched: Instant,
    pub now: Instant,
}

impl<'a> LeaderView<'a> {
    pub fn heartbeat(&self, id: u64) -> Option<&'a Heartbeat> {
        if id == self.me.id() { Some(self.me) } else { self.detector.heartbeat(id) }
    }

    pub(super) fn liveness(&self, id: u64) -> Liveness {
        self.detector.liveness(id)
    }

    /// The machines that have not been given up, whether they are members or not. Those of another MPI job are of no use.
    pub(super) fn present(&self) -> impl Iterator<Item = &'a Heartbeat> {
        let of_job = self.detector.heartbeats().filter(|it| it.mpi_job == self.me.mpi_job);
        of_job.filter(|it| self.liveness(it.id()) < Liveness::Silent).chain([self.me])
    }

    /// Whether to go on without a machine because it cannot use the store. That takes enough others that can. But an MPI
    /// job has to end then, since no other can come.
    pub(super) fn is_shut_out(&self, id: u64) -> bool {
        let able = || self.present().filter(|it| !it.cannot_use_store).count();
        self.access.is_at_fault(id)
            && (able() >= self.machines_needed() || self.settings.carrier == Carrier::Mpi)
    }

    /// Whether a machine that takes part has been asked to stop.
    pub fn is_stopping(&self) -> bool {
        self.present().any(|it| it.leaving && self.takes_part(it.id()))
    }

    /// For the next epoch. One is enough to save the work for a stop.
    pub(super) fn machines_needed(&self) -> usize {
        if self.is_stopping() { 1 } else { self.settings.min_machines.max(1) }
    }

    /// Those that are present, without any whose launch ends within the output that the log carries.
    pub(super) fn possible_heirs(&self) -> Vec<&'a Heartbeat> {
        let carried = self.epoch.and_then(|epoch| epoch.carried.as_ref()).map_or(0, |carried| carried.end);
        self.present().filter(|it| it.until > carried).collect()
    }

    /// Whether more machines say that they cannot use the store than do not.
    pub fn do_most_complain(&self) -> bool {
        2 * self.present().filter(|it| it.cannot_use_store).count() > self.present().count()
    }

    pub(super) fn since_launch(&self) -> Duration {
        self.now - self.launched
    }

    pub(super) fn is_member(&self, id: u64) -> bool {
        self.epoch.is_some_and(|epoch| epoch.place_of(id).is_some())
    }

    /// Whether a recovery could save steps that this `machine` has taken, or that were taken before its epoch. None can
    /// without the script that steers them.
    pub fn has_unsaved_steps(&self, machine: &Heartbeat) -> bool {
        self.steps_taken(machine) > Some(self.committed)
            && !machine.has_lost_controller
            && self.settings.outlives_a_loss()
    }

    /// How far a `machine` has come, or the epochs before its own have. `None` unless it takes part.
    pub fn steps_taken(&self, machine: &Heartbeat) -> Option<Step> {
        let last = self.epoch.filter(|_| self.takes_part(machine.id()))?;
        let own = machine.reached(self.committed).max(machine.paused.as_ref().map(|it| it.step));
        own.max(Some(last.reached()))
    }

    /// Whether a machine is a member of the last epoch, or still hands its neurons over to that one.
    pub fn takes_part(&self, id: u64) -> bool {
        let handing_over = self.epoch.filter(|epoch| self.committed <= epoch.start);
        self.is_member(id)
            || handing_over.is_some_and(|it| it.metadata.relieved.iter().any(|it| it.process.id == id))
    }

    /// The first that this machine or any worker of the last epoch has told of.
    pub fn first_dead_end(&self) -> Option<&'a DeadEnd> {
        let workers = self.epoch.into_iter().flat_map(Epoch::workers).map(|member| member.process.id);
        // A heartbeat may be left over from a launch with another model.
        let living =
            workers.filter(|&id| self.detector.has_shown_life(id)).filter_map(|id| self.heartbeat(id));
        living
            .chain([self.me])
            .filter_map(|it| it.dead_end.as_ref())
            .filter(|it| it.step <= self.me.until)
            .min()
    }

    /// Of all who work in `epoch`, once they have all begun.
    pub(super) fn position(&self, epoch: &Epoch) -> Option<Position> {
        Position::of_all(epoch.workers().map(|it| self.heartbeat(it.process.id)?.position_in(epoch.number)))
    }

    /// Every worker's share of the next commit, each after the first of its ranks, once all have saved theirs.
    pub(super) fn next_shares(&self) -> Option<Vec<(Rank, Saved)>> {
        let first = self.shares_after(self.committed)?.into_iter();
        let mut shares = Vec::from_iter(first.map(|(rank, saved)| (rank, saved.clone())));
        while let Some(end) = end_without_state(shares.iter().map(|(_, saved)| saved)) {
            let joined = zip(shares, self.shares_after(end)?).map(|((rank, saved), (_, next))| {
                let (share, timing) =
                    (saved.share.followed_by(&next.share), saved.timing.followed_by(&next.timing));
                (rank, Saved { share, timing })
            });
            shares = joined.collect();
        }
        Some(shares)
    }

    /// Every worker's id with its output from the last commit through `step`, once all have saved theirs.
    pub(super) fn shares_so_far(&self, epoch: &Epoch, step: Step) -> Option<Vec<(u64, &'a Saved)>> {
        let wanted = (Author::Epoch(epoch.number), self.committed, step);
        let so_far = |id| {
            let saved = self.heartbeat(id)?.saved_so_far.as_ref()?;
            ((saved.share.author, saved.share.start, saved.share.end) == wanted).then_some((id, saved))
        };
        epoch.workers().filter(|_| self.committed != step).map(|member| so_far(member.process.id)).collect()
    }

    /// Where the window begins whose shares the next commit is waiting for.
    pub(super) fn awaited_window(&self) -> Step {
        let end =
            |&start: &Step| end_without_state(self.shares_after(start)?.iter().map(|&(_, saved)| saved));
        successors(Some(self.committed), end).last().unwrap_or(self.committed)
    }

    fn shares_after(&self, start: Step) -> Option<Vec<(Rank, &'a Saved)>> {
        let epoch = self.epoch?;
        let saved = |(member, ranks): (&Member, Range<Rank>)| {
            Some((ranks.start, self.heartbeat(member.process.id)?.saved(epoch.number, start)?))
        };
        epoch.workers_with_ranks().map(saved).collect()
    }
}

/// The end that all shares of a window agree on, if any of them lacks its state.
fn end_without_state<'a>(saved: impl Iterator<Item = &'a Saved> + Clone) -> Option<Step> {
    let mut shares = saved.map(|saved| &saved.share);
    let end = shares.clone().find(|share| share.lacks_state && share.start < share.end)?.end;
    shares.all(|share| share.end == end).then_some(end)
}
