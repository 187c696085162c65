//! Whether an epoch can go on, and if not, whose fault it is.

use std::time::Duration;

use super::View;
use super::quarantine::Quarantine;
use crate::epoch::{Epoch, Member, names};

/// With the reason, for people.
#[derive(Debug, PartialEq)]
pub(super) enum Diagnosis {
    Sound,
    Doubtful(String),
    /// Also with the machines that were lost.
    Over(String, Vec<u64>),
}

/// What is remembered between looks at one epoch.
#[derive(Debug, Default)]
pub(super) struct FailureDiagnosis {
    /// When the first broken link was seen, on the failure detector's clock.
    first_cut: Option<Duration>,
}

impl FailureDiagnosis {
    /// Quarantines the culprits when it finds the epoch over.
    pub fn judge(&mut self, view: &View, epoch: &Epoch, quarantine: &mut Quarantine) -> Diagnosis {
        // A machine that stands by is missed only if the run may not go on with so few.
        let present = epoch.members.iter().filter(|member| loss(view, member, false).is_none()).count();
        let members: &Vec<&Member> = &if present < view.settings.min_machines {
            epoch.members.iter().collect()
        } else {
            epoch.workers().collect()
        };
        let now = view.detector.now();
        let links = broken_links(view, epoch);
        let is_end = |id| links.iter().flatten().any(|&end| end == id);
        let (mut losses, mut lost) = (Vec::new(), Vec::new());
        for member in members {
            if let Some(what) = loss(view, member, is_end(member.process.id)) {
                quarantine.failed(member.process.id, now, view.committed);
                losses.push(format!("{} {what}", member.process));
                lost.push(member.process.id);
            }
        }
        // A loss explains any broken links.
        match losses.as_slice() {
            [] => {}
            [only] => return Diagnosis::Over(only.clone(), lost),
            [first, rest @ ..] => {
                return Diagnosis::Over(format!("{first}, and {} more were lost", rest.len()), lost);
            }
        }

        let named = |pick: &dyn Fn(u64) -> bool| {
            names(members.iter().map(|member| &member.process).filter(|process| pick(process.id)))
        };
        if links.is_empty() {
            let silent = named(&|id| view.silence(id) >= view.intervals.timeout / 2);
            let held_up = members.iter().find_map(|member| {
                let trouble = view.heartbeat(member.process.id)?.store_trouble.as_ref()?;
                Some(format!("for the store, on {}: {trouble}", member.process))
            });
            let why = (!silent.is_empty()).then(|| format!("for a sign of life from {silent}")).or(held_up);
            return why.map_or(Diagnosis::Sound, Diagnosis::Doubtful);
        }

        // A link to a dead machine breaks long before its silence is conclusive. Blame a link only once both ends
        // have been heard from again, which also gives other broken links time to be reported.
        let settled = *self.first_cut.get_or_insert(now) + view.intervals.beat;
        let is_unheard = |id| is_end(id) && now.saturating_sub(view.silence(id)) < settled;
        if epoch.ids().any(is_unheard) {
            return Diagnosis::Doubtful(match named(&|id| is_unheard(id) && id != view.me.id()).as_str() {
                "" => "to learn why a link broke".to_owned(),
                others => format!("for a sign of life from {others}, after a link broke"),
            });
        }
        let quarantined = quarantine.cut(&epoch.ids().collect::<Vec<_>>(), links, now, view.committed);
        Diagnosis::Over(format!("links to {} broke", named(&|id| quarantined.contains(&id))), Vec::new())
    }
}

fn loss(view: &View, member: &Member, has_broken_link: bool) -> Option<&'static str> {
    match view.heartbeat(member.process.id) {
        _ if view.silence(member.process.id) == Duration::MAX => Some("left or died"),
        _ if view.silence(member.process.id) >= view.intervals.conclusive(has_broken_link) => {
            Some("fell silent")
        }
        Some(heartbeat) if heartbeat.restarts > member.restarts => Some("lost a rank"),
        _ => None,
    }
}

fn broken_links(view: &View, epoch: &Epoch) -> Vec<[u64; 2]> {
    let current =
        epoch.ids().filter_map(|id| view.heartbeat(id)).filter(|heartbeat| heartbeat.epoch == epoch.number);
    current
        .flat_map(|heartbeat| {
            let peers = heartbeat.unreachable.iter().filter_map(|&rank| epoch.member_with(rank));
            peers.map(|peer| [heartbeat.id(), peer.process.id])
        })
        .collect()
}
