//! How a run stands, seen from outside.

use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::Rank;
use ranvier_store::{LogSummary, Store, StoreError};

use crate::notice::{Notice, read_notices};
use crate::pace::Pace;
use crate::term::names;
use crate::{Process, Term};

/// What `ranvier status` shows.
#[derive(Clone, Debug)]
pub struct Status {
    /// In a word.
    pub state: State,
    /// The rank at the end of the chain of waiting, and its machine.
    pub waited_for: Option<(Rank, Process)>,
    /// The members of the last epoch, then any other machines that are alive.
    pub machines: Vec<Presence>,
    /// The last epoch that had members.
    pub term: Option<Term>,
    /// The commit point, spike counts and digest.
    pub log: LogSummary,
}

/// What a run is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    /// Building or stepping.
    Running,
    /// Alive but held up. The text begins with "for" or "to", and says by whom or what.
    Waiting(String),
    /// Its last step is committed.
    Finished,
    /// No machine is alive. The same command resumes it.
    Stopped,
}

/// One machine.
#[derive(Clone, Debug)]
pub struct Presence {
    /// Who it is.
    pub process: Process,
    /// Its ranks in the last epoch. Empty if it stands by.
    pub ranks: std::ops::Range<Rank>,
    /// Whether it leads.
    pub leads: bool,
    /// The age of its notice. `None` if it has left or died.
    pub silence: Option<Duration>,
    /// The last step that all of its ranks have taken. `None` until they are built.
    pub step: Option<Step>,
}

/// Reads the end of the log and all notices. With one look there is only a clock to tell a notice's age by.
/// Unless the store has one, `now_unix_ms` should be within a second or two of the machines' clocks.
/// `has_ended` is as
/// [`Crew::has_outlived`](crate::Crew::has_outlived).
pub async fn status(
    store: &Store,
    now_unix_ms: u64,
    has_ended: impl Fn(&Process) -> bool,
) -> Result<Status, StoreError> {
    // In this order, a run that ends meanwhile is seen as finished and not as stopped.
    let notices = read_notices(store, Vec::new(), true).await?.into_iter().filter_map(|(_, notice)| notice);
    let notices: Vec<_> = notices.filter(|notice| !has_ended(&notice.process)).collect();
    let now_unix_ms = store.unix_ms().unwrap_or(now_unix_ms);
    let log = store.existing_summary().await?;
    let charter = log.epoch().map(Term::of).transpose()?.map(|latest| latest.charter);
    let term = log.epoch_with_members().map(Term::of).transpose()?;
    let term = term.as_ref();

    let timeout = charter.as_ref().map_or(crate::DEFAULT_TIMEOUT, |charter| charter.timeout);
    let pace = Pace::new(timeout, notices.len(), 0);
    let age = |notice: &Notice| Duration::from_millis(now_unix_ms.saturating_sub(notice.unix_ms));
    let notice_of = |id| notices.iter().find(|notice| notice.id() == id);
    let leader = charter.map(|charter| charter.leader.id);
    let presence = |process: &Process, ranks| Presence {
        process: process.clone(),
        ranks,
        leads: leader == Some(process.id),
        silence: notice_of(process.id).map(age),
        step: notice_of(process.id).and_then(|notice| notice.step),
    };

    let alive: Vec<_> = notices.iter().filter(|notice| age(notice) < pace.timeout).collect();
    let mut machines = Vec::new();
    for (term, (place, member)) in
        term.iter().flat_map(|term| term.members.iter().enumerate().map(move |m| (term, m)))
    {
        machines.push(presence(&member.process, if member.stands_by { 0..0 } else { term.ranks_of(place) }));
    }
    let is_silent = |machine: &&Presence| machine.silence.is_none_or(|silence| silence > 3 * pace.beat);
    let missed =
        || machines.iter().filter(|machine| machine.leads || !machine.ranks.is_empty()).filter(is_silent);
    let silent = names(missed().map(|machine| &machine.process));
    let first_silent = missed().find_map(|machine| machine.ranks.clone().next());
    let is_any_member_heard = machines.iter().any(|machine| !is_silent(&machine));
    let others = alive.iter().filter(|notice| term.is_none_or(|term| term.place_of(notice.id()).is_none()));
    machines.extend(others.map(|notice| presence(&notice.process, 0..0)));

    let leading = alive.iter().find(|notice| Some(notice.id()) == leader);
    let state = if !alive.iter().any(|notice| notice.until > log.committed()) {
        if log.is_finished() { State::Finished } else { State::Stopped }
    } else if let Some(why) = leading.and_then(|notice| notice.waiting.clone()) {
        State::Waiting(why)
    } else if !silent.is_empty() && is_any_member_heard {
        State::Waiting(format!("for a sign of life from {silent}"))
    } else if !is_any_member_heard || leading.is_none() {
        State::Waiting("for its machines to find each other".into())
    } else {
        State::Running
    };
    let waited_for = term.filter(|_| matches!(state, State::Running | State::Waiting(_))).and_then(|term| {
        let rank = first_silent.or_else(|| laggard(term, &alive))?;
        Some((rank, term.member_with(rank)?.process.clone()))
    });
    Ok(Status { state, waited_for, machines, term: term.cloned(), log })
}

/// The machine that is furthest behind is at the end of any chain of waiting, so it knows best. If it waits for
/// nobody while others wait for it, they name the rank.
fn laggard(term: &Term, notices: &[&Notice]) -> Option<Rank> {
    let waiting = notices.iter().filter(|notice| notice.epoch == term.number && notice.waiting_for.is_some());
    waiting.min_by_key(|notice| notice.step)?.waiting_for
}
