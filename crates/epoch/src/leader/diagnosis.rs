//! Whether an epoch can go on, and if not, whose fault it is.

use std::collections::BTreeSet;
use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::Rank;
use tokio::time::Instant;

use super::closing::has_left_idle;
use super::losses::Losses;
use super::quarantine::Quarantine;
use super::view::LeaderView;
use crate::detector::Liveness;
use crate::epoch::{Epoch, Member, names};
use crate::heartbeat::{Heartbeat, MachineRole, Saved};

/// A machine's link to the store counts as poor only if it is so many times slower than those of the others.
const MOST_SLOWNESS: u32 = 4;

/// With the reason, for people.
#[derive(Debug, PartialEq)]
pub(super) enum Diagnosis {
    Sound,
    Doubtful(String),
    Over(String),
    /// It is over because of these machines.
    Lost(String, Losses),
}

/// What is remembered between looks at one epoch.
#[derive(Debug, Default)]
pub(super) struct FailureDiagnosis {
    /// Since when some machine has been unable to reach another.
    cut_since: Option<Instant>,
    next_window: Option<NextWindow>,
}

/// The first window that is not committed. Its times are the store's.
#[derive(Debug)]
struct NextWindow {
    start: Step,
    /// When the window before it was committed, or else when this leader first looked.
    began: Duration,
    /// When most members had saved it.
    mostly_saved: Option<Duration>,
    /// How many parts the others have written, and since when.
    late_parts: (u64, Duration),
}

impl FailureDiagnosis {
    /// Quarantines the culprits when it finds the epoch over.
    pub fn judge(
        &mut self,
        view: &LeaderView,
        epoch: &Epoch,
        is_closing: bool,
        quarantine: &mut Quarantine,
    ) -> Diagnosis {
        // A machine that stands by is missed only if the run may not go on with so few, and never for a last window.
        // If it is known to be gone, the epoch gets one.
        let present =
            epoch.members.iter().filter(|member| view.liveness(member.process.id) < Liveness::Silent);
        let members: Vec<&Member> = if !is_closing && present.count() < view.settings.min_machines {
            epoch.members.iter().filter(|member| !has_left_idle(view, member)).collect()
        } else {
            epoch.workers().collect()
        };
        let named = |pick: &dyn Fn(u64) -> bool| {
            names(members.iter().map(|member| &member.process).filter(|process| pick(process.id)))
        };

        // A loss explains any broken links, so it comes first.
        let broken = ends(&links(view, epoch, |heartbeat| heartbeat.unreachable.clone()));
        let (unable_to_save, mut losses) = (self.unable_to_save(view, quarantine), Vec::new());
        for member in &members {
            let id = member.process.id;
            if let Some(what) = loss(view, member, broken.contains(&id)) {
                quarantine.note_failure(id, view.since_launch(), view.committed);
                losses.push((id, format!("{} {what}", member.process)));
            } else if unable_to_save.contains(&id) {
                quarantine.note_unsaved(id, view.since_launch(), view.committed);
                losses.push((id, format!("{} cannot save its windows", member.process)));
            }
        }
        if let [(first, reason), rest @ ..] = losses.as_slice() {
            let (named, unnamed) = ([*first].into(), rest.iter().map(|&(id, _)| id).collect());
            let losses = Losses { named, unnamed, found: Some(view.now) };
            return Diagnosis::Lost(reason.clone(), losses);
        }

        if heartbeats(view, epoch).any(|heartbeat| heartbeat.must_load_again) {
            return Diagnosis::Over("a repair replaced the state that was being loaded".into());
        }

        if let Some(Heartbeat { process, .. }) = heartbeats(view, epoch).find(|it| it.must_build_again) {
            return Diagnosis::Over(format!("{process} could not use a file that its ranks need"));
        }

        if let Some(Heartbeat { process, .. }) = heartbeats(view, epoch).find(|it| it.must_roll_back) {
            return Diagnosis::Over(format!("{process} could not keep its work"));
        }

        let cuts = links(view, epoch, |heartbeat| heartbeat.cut_off_from().collect());
        if cuts.is_empty() {
            self.cut_since = None;
            let silent = named(&|id| view.liveness(id) >= Liveness::Suspect);
            let held_up = members.iter().find_map(|member| {
                let trouble = view.heartbeat(member.process.id)?.store_trouble.as_ref()?;
                Some(format!("for the store, on {}: {trouble}", member.process))
            });
            let why = (!silent.is_empty()).then(|| format!("for a sign of life from {silent}"));
            let why = why.or(held_up).or_else(|| stall(view, epoch));
            return why.map_or(Diagnosis::Sound, Diagnosis::Doubtful);
        }

        // A link to a dead machine breaks before its silence is conclusive. Blame a link only once both ends have
        // been heard from again, and late enough for the other machines to have reported their own.
        let since = *self.cut_since.get_or_insert(view.now);
        let settled = since + view.intervals.timeouts.direct / 4;
        // The first machine to die tells of no broken link itself, and has written nothing since one was reported.
        let tells_of_cut = |it: &&Heartbeat| it.cut_off_from().next().is_some();
        let witnesses: BTreeSet<_> =
            heartbeats(view, epoch).filter(tells_of_cut).map(Heartbeat::id).collect();
        let has_outlived_cut = |id| witnesses.contains(&id) || view.detector.has_lived_since(id, since);
        let is_heard = |id| has_outlived_cut(id) && view.detector.was_heard_since(id, settled);
        let mut unheard = ends(&cuts);
        unheard.retain(|&id| id != view.me.id() && !is_heard(id));
        if view.now < settled || !unheard.is_empty() {
            return Diagnosis::Doubtful(match named(&|id| unheard.contains(&id)).as_str() {
                "" => "to learn why a link broke".to_owned(),
                others => format!("for a sign of life from {others}, after a link broke"),
            });
        }
        let workers: Vec<_> = epoch.workers().map(|member| member.process.id).collect();
        let is_near = |id| id == view.me.id() || view.detector.is_link_up(id);
        let widest_probe = heartbeats(view, epoch).map(|it| &it.unanswered).max_by_key(|ranks| ranks.len());
        let hosts: BTreeSet<_> = widest_probe
            .into_iter()
            .flatten()
            .filter_map(|&rank| Some(epoch.member_with(rank)?.listeners.ip))
            .collect();
        let unanswered = epoch.workers().filter(|member| hosts.contains(&member.listeners.ip));
        let unanswered = unanswered.map(|member| member.process.id).collect();
        let culprits =
            quarantine.note_cuts(&workers, cuts, &unanswered, is_near, view.since_launch(), view.committed);
        let reason = format!("links to {} broke", named(&|id| culprits.contains(&id)));
        Diagnosis::Lost(reason, Losses { named: culprits.into_iter().collect(), ..Losses::default() })
    }

    /// The few whose parts have not reached the store long after everyone else's, as over a very poor link, if the
    /// run can do without them. The balancer cannot help there, since it learns only from commits.
    fn unable_to_save(&mut self, view: &LeaderView, quarantine: &Quarantine) -> Vec<u64> {
        let Some(epoch) = view.epoch else { return Vec::new() };
        let (start, now) = (view.awaited_window(), view.detector.store_time());
        let handover = view.me.schedule.as_ref().filter(|it| it.awaits_handover).map(|it| (start, it.limit));
        let is_awaited = |so_far: &Saved| Some((so_far.share.start, so_far.share.end)) == handover;
        let has_saved = |id| {
            view.heartbeat(id).is_some_and(|it| {
                it.saved(epoch.number, start).is_some() || it.saved_so_far.iter().any(is_awaited)
            })
        };
        let (saved, mut late): (Vec<_>, Vec<_>) =
            epoch.workers().map(|member| member.process.id).partition(|&id| has_saved(id));
        self.next_window.take_if(|window| window.start != start);
        let window = self.next_window.get_or_insert(NextWindow {
            start,
            began: now,
            mostly_saved: None,
            late_parts: (0, now),
        });
        if saved.len() < late.len() {
            return Vec::new();
        }
        // On a store that is slow for all, a machine may be late because it holds its parts back to measure that.
        let is_slow = |id: &&u64| view.heartbeat(**id).is_some_and(|it| it.has_slow_calls);
        // A disk fills for whoever comes last. Only a self-test can tell that from a machine's own quota.
        let finds_no_room = |id: &u64| view.heartbeat(*id).is_some_and(|it| it.finds_no_room);
        if 2 * saved.iter().filter(is_slow).count() > saved.len() || late.iter().any(finds_no_room) {
            window.mostly_saved = None;
        }
        let since = *window.mostly_saved.get_or_insert(now);
        // The late ones get as long as a machine whose hints arrive and whose heartbeats do not. On a slow store they
        // get as long as the others took, since going on without them means computing and saving the window again.
        let patience = 2 * view.intervals.timeouts.store;
        let parts = late.iter().filter_map(|&id| view.heartbeat(id)).map(|it| it.parts_written).sum();
        if parts != window.late_parts.0 {
            window.late_parts = (parts, now);
        }
        // A stop would give up before that, unless they write a part now and then.
        let without_a_part = now - since.max(window.late_parts.1);
        let holds_up_a_stop = view.is_stopping() && without_a_part >= patience;
        // One that writes about as fast as the others only has more to save, and they would take as long for that.
        let last_write = |id: &u64| view.heartbeat(*id).map(|it| it.last_write).unwrap_or_default();
        let slowest = |ids: &[u64]| ids.iter().map(|id| last_write(id).bytes_per_s()).min().unwrap_or(0);
        let allowed = patience.max(since - window.began);
        let is_too_late = if slowest(&late) > slowest(&saved) / u64::from(MOST_SLOWNESS) {
            let part_ms = saved.iter().map(|id| last_write(id).time_ms).max().unwrap_or(0);
            without_a_part
                >= allowed.max(patience + MOST_SLOWNESS * Duration::from_millis(part_ms).min(patience))
        } else {
            now - since >= allowed
        };
        let is_overdue = holds_up_a_stop || is_too_late;
        if !is_overdue || !may_do_without(view, &late, quarantine) {
            return Vec::new();
        }
        late.retain(|&id| view.heartbeat(id).is_some_and(|it| it.store_trouble.is_some()));
        late
    }
}

/// Whether enough others are at hand, spares included, that have not been `late` with this window themselves.
fn may_do_without(view: &LeaderView, late: &[u64], quarantine: &Quarantine) -> bool {
    let was_late = |id| quarantine.has_left_unsaved(id, view.committed);
    let stays = |it: &Heartbeat| !it.leaving || view.takes_part(it.id());
    let is_willing =
        |it: &&Heartbeat| it.role != MachineRole::Standalone && stays(it) && it.until > view.committed;
    let at_hand = view.present().filter(is_willing).map(Heartbeat::id);
    let others = Vec::from_iter(at_hand.filter(|&id| !late.contains(&id) && !was_late(id)));
    // One that was left out and then taken again is needed for its memory, until another machine comes.
    let is_needed = late.iter().all(|&id| was_late(id)) && others.iter().all(|&id| view.is_member(id));
    others.len() >= view.machines_needed() && !is_needed
}

fn loss(view: &LeaderView, member: &Member, has_broken_connection: bool) -> Option<&'static str> {
    let has_restarted = |heartbeat: &Heartbeat| heartbeat.restarts > member.restarts;
    match view.liveness(member.process.id) {
        Liveness::Gone => Some("left or died"),
        liveness if liveness.is_lost(has_broken_connection) => Some("fell silent"),
        _ if view.is_shut_out(member.process.id) => Some("cannot use the store"),
        _ => view.heartbeat(member.process.id).is_some_and(has_restarted).then_some("lost a rank"),
    }
}

/// What the working members say of this epoch.
fn heartbeats<'a>(view: &LeaderView<'a>, epoch: &Epoch) -> impl Iterator<Item = &'a Heartbeat> {
    let all = epoch.workers().filter_map(|member| view.heartbeat(member.process.id));
    all.filter(|heartbeat| heartbeat.epoch == epoch.number)
}

/// Whose spikes do not arrive, if ranks have long stood still for them although all are built. With a long timeout
/// this is the only early sign of a partition.
fn stall(view: &LeaderView, epoch: &Epoch) -> Option<String> {
    if heartbeats(view, epoch).filter(|it| it.step.is_some()).count() < epoch.workers().count() {
        return None;
    }
    // The machine that is furthest behind is at the end of any chain of waiting.
    let mut stalled = Vec::from_iter(heartbeats(view, epoch).filter(|it| it.is_stalled));
    stalled.sort_by_key(|heartbeat| heartbeat.step);
    let (first, awaited) = stalled.into_iter().find_map(|heartbeat| {
        let awaited = &epoch.member_with(heartbeat.waiting_for?)?.process;
        (*awaited != heartbeat.process).then_some((heartbeat, awaited))
    })?;
    Some(format!("for spikes from {awaited} to reach {}", first.process))
}

/// The pairs of machines, the lower id first, of which one names a rank of the other among its `peers`.
fn links(view: &LeaderView, epoch: &Epoch, peers: impl Fn(&Heartbeat) -> Vec<Rank>) -> BTreeSet<[u64; 2]> {
    let workers: Vec<_> =
        epoch.workers_with_ranks().map(|(member, ranks)| (member.process.id, ranks)).collect();
    let machine_of = |rank: Rank| {
        let (id, ranks) = workers.get(workers.partition_point(|(_, ranks)| ranks.end <= rank))?;
        ranks.contains(&rank).then_some(*id)
    };
    let mut links = BTreeSet::new();
    for heartbeat in heartbeats(view, epoch) {
        let (id, others) = (heartbeat.id(), peers(heartbeat).into_iter().filter_map(machine_of));
        links.extend(others.map(|other| [id.min(other), id.max(other)]));
    }
    links
}

fn ends(links: &BTreeSet<[u64; 2]>) -> BTreeSet<u64> {
    links.iter().flatten().copied().collect()
}
