//! Whether an epoch can go on, and if not, whose fault it is.

use std::time::Duration;

use super::View;
use super::bench::Bench;
use crate::term::{Member, Term, names};

/// With the reason, for people.
#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Sound,
    Doubtful(String),
    /// Also with the machines that were lost.
    Over(String, Vec<u64>),
}

/// What is remembered between looks at one epoch.
#[derive(Debug, Default)]
pub(super) struct Inquiry {
    /// When the first broken link was seen, on the watch's clock.
    first_cut: Option<Duration>,
}

impl Inquiry {
    /// Benches the culprits when it finds the epoch over.
    pub fn judge(&mut self, view: &View, term: &Term, bench: &mut Bench) -> Verdict {
        // A machine that stands by is missed only if the run may not go on with so few.
        let present = term.members.iter().filter(|member| loss(view, member, false).is_none()).count();
        let members: &Vec<&Member> = &if present < view.settings.min_machines {
            term.members.iter().collect()
        } else {
            term.workers().collect()
        };
        let now = view.watch.now();
        let links = broken_links(view, term);
        let is_end = |id| links.iter().flatten().any(|&end| end == id);
        let (mut losses, mut lost) = (Vec::new(), Vec::new());
        for member in members {
            if let Some(what) = loss(view, member, is_end(member.process.id)) {
                bench.failed(member.process.id, now, view.committed);
                losses.push(format!("{} {what}", member.process));
                lost.push(member.process.id);
            }
        }
        // A loss explains any broken links.
        match losses.as_slice() {
            [] => {}
            [only] => return Verdict::Over(only.clone(), lost),
            [first, rest @ ..] => {
                return Verdict::Over(format!("{first}, and {} more were lost", rest.len()), lost);
            }
        }

        let named = |pick: &dyn Fn(u64) -> bool| {
            names(members.iter().map(|member| &member.process).filter(|process| pick(process.id)))
        };
        if links.is_empty() {
            let silent = named(&|id| view.silence(id) >= view.pace.timeout / 2);
            let held_up = members.iter().find_map(|member| {
                let trouble = view.notice(member.process.id)?.store_trouble.as_ref()?;
                Some(format!("for the store, on {}: {trouble}", member.process))
            });
            let why = (!silent.is_empty()).then(|| format!("for a sign of life from {silent}")).or(held_up);
            return why.map_or(Verdict::Sound, Verdict::Doubtful);
        }

        // A link to a dead machine breaks long before its silence is conclusive. Blame a link only once both ends
        // have been heard from again, which also gives other broken links time to be reported.
        let settled = *self.first_cut.get_or_insert(now) + view.pace.beat;
        let is_unheard = |id| is_end(id) && now.saturating_sub(view.silence(id)) < settled;
        if term.ids().any(is_unheard) {
            return Verdict::Doubtful(match named(&|id| is_unheard(id) && id != view.me.id()).as_str() {
                "" => "to learn why a link broke".to_owned(),
                others => format!("for a sign of life from {others}, after a link broke"),
            });
        }
        let benched = bench.cut(&term.ids().collect::<Vec<_>>(), links, now, view.committed);
        Verdict::Over(format!("links to {} broke", named(&|id| benched.contains(&id))), Vec::new())
    }
}

fn loss(view: &View, member: &Member, has_broken_link: bool) -> Option<&'static str> {
    match view.notice(member.process.id) {
        _ if view.silence(member.process.id) == Duration::MAX => Some("left or died"),
        _ if view.silence(member.process.id) >= view.pace.conclusive(has_broken_link) => Some("fell silent"),
        Some(notice) if notice.crew > member.crew => Some("lost a rank"),
        _ => None,
    }
}

fn broken_links(view: &View, term: &Term) -> Vec<[u64; 2]> {
    let current = term.ids().filter_map(|id| view.notice(id)).filter(|notice| notice.epoch == term.number);
    current
        .flat_map(|notice| {
            let peers = notice.unreachable.iter().filter_map(|&rank| term.member_with(rank));
            peers.map(|peer| [notice.id(), peer.process.id])
        })
        .collect()
}
