//! A machine's account of where it stands in the protocol, for whoever has to find out why a run stalls.

use std::time::Duration;

use ranvier_model::Step;
use tokio::time::Instant;

use super::Protocol;
use crate::heartbeat::{Heartbeat, MachineRole};
use crate::{Event, OPEN_END, Standing};

/// How often a machine gives its account.
const TELL_EVERY: Duration = Duration::from_secs(5);
/// An account names at most so many machines, those that are furthest behind first.
const MOST_MACHINES: usize = 8;

/// What the last account has found.
pub(super) struct LastAccount {
    given: Instant,
    marks: Marks,
}

/// Numbers of which one changes whenever the run comes nearer to its end.
#[derive(Default, PartialEq)]
struct Marks {
    committed: Step,
    steps: u64,
    saving: u64,
    loaded_share: f64,
}

impl LastAccount {
    pub fn new() -> Self {
        Self { given: Instant::now(), marks: Marks::default() }
    }
}

impl Protocol<'_> {
    /// Reports an [`Event::Standing`], if one is due.
    pub(super) fn give_account(&mut self) {
        if self.last_account.given.elapsed() < TELL_EVERY {
            return;
        }
        let known = &self.known;
        let others = || known.detector.heartbeats().filter(|it| it.id() != known.id());
        let all = || others().chain([&known.heartbeat]);
        let marks = Marks {
            committed: known.log.committed,
            steps: all().filter_map(step_of).map(u64::from).sum(),
            saving: all().map(|it| it.parts_written).sum(),
            loaded_share: all().filter_map(|it| it.loaded_share).sum(),
        };
        let mut behind = Vec::from_iter(others());
        behind.sort_by_key(|it| (step_of(it), it.saved.len()));
        let leader = known.log.leader().map_or("nobody".into(), |leader| format!("{:x}", leader.id));
        let mut lines = vec![
            format!(
                "the log has step {} committed, and epoch {} with {} members, led by {leader}",
                marks.committed,
                known.log.latest_epoch,
                known.log.members().len()
            ),
            format!("this machine {}", describe(&known.heartbeat)),
        ];
        lines.extend(behind.iter().take(MOST_MACHINES).map(|it| {
            format!("machine {}; its liveness is {:?}", describe(it), known.detector.liveness(it.id()))
        }));
        // A spare hears only from the leader, which may be a spare too. So it cannot tell whether the others get on.
        let is_spare =
            known.stands_by() || known.heartbeat.role == MachineRole::Spare && !self.membership.is_member();
        let has_no_task = known.settings.until == OPEN_END || is_spare && !known.leads();
        let standing = Standing {
            has_progressed: marks != self.last_account.marks,
            may_stand_still: has_no_task && self.stop_deadline.is_none(),
            state: lines.join("\n"),
        };
        self.last_account = LastAccount { given: Instant::now(), marks };
        self.known.report(Event::Standing(standing));
    }
}

fn step_of(heartbeat: &Heartbeat) -> Option<Step> {
    heartbeat.step.max(heartbeat.position.map(|it| it.step))
}

/// What a `heartbeat` says of its machine's part in the protocol.
fn describe(heartbeat: &Heartbeat) -> String {
    let Heartbeat { epoch, restarts, waiting, store_trouble, waiting_for, position, schedule, .. } =
        heartbeat;
    let ranks = match step_of(heartbeat) {
        Some(step) => format!("its ranks are at step {step}"),
        None if heartbeat.listeners.is_none() => "its ranks are starting".into(),
        None => "its ranks are building or loading, or have no neurons".into(),
    };
    let saved = Vec::from_iter(heartbeat.saved.iter().map(|it| it.share.end));
    let facts = [
        Some(format!("{:x} is in epoch {epoch}", heartbeat.id())),
        Some(ranks),
        (*restarts > 0).then(|| format!("they were restarted {restarts} times")),
        waiting_for.map(|rank| format!("they wait for rank {rank}")),
        position.and_then(|it| it.proposal).map(|it| format!("they propose {it:?}")),
        (!heartbeat.unreachable.is_empty()).then(|| format!("they cannot reach {:?}", heartbeat.unreachable)),
        (!saved.is_empty()).then(|| format!("it has saved the windows that end at {saved:?}")),
        heartbeat.leaving.then(|| "it was asked to stop".into()),
        waiting.as_ref().map(|reason| format!("it waits {reason}")),
        store_trouble.as_ref().map(|trouble| format!("its calls on the store fail: {trouble}")),
        schedule.as_ref().map(|it| format!("it leads with {it:?}")),
    ];
    Vec::from_iter(facts.into_iter().flatten()).join("; ")
}
