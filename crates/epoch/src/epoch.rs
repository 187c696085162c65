//! An epoch record, with the parts that the store leaves uninterpreted.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::{Machine, Plan, Rank};
use ranvier_store::{CarriedOutput, EpochRecord, Handover, KeepSchedule, LogSummary, Record, StoreError};
use serde::{Deserialize, Serialize};

use crate::heartbeat::{Heartbeat, Saved, name_of};
use crate::{DeadEnd, Listeners, Process, Recovery, Schedule, SealedKeys, Timeouts, Timing};

/// An epoch. One without members is a machine's claim to lead; all ranks halt until the next.
#[derive(Clone, Debug)]
pub struct Epoch {
    /// Counted from 1.
    pub number: u64,
    /// The step after which its members compute.
    pub start: Step,
    /// Set if it takes over from the epoch before it at that step, and not from a commit.
    pub handover: Option<Handover>,
    /// The output from the last commit to the latest handover, which nobody has to give again.
    pub carried: Option<CarriedOutput>,
    /// Its last step.
    pub until: Step,
    /// Windows end at the multiples of this, and wherever the leader's schedule says.
    pub window: Option<Step>,
    /// They also end at these steps, whose state stays in the store.
    pub keep: KeepSchedule,
    /// In the order of their ranks.
    pub members: Vec<Member>,
    /// Who leads, why, and with what plan.
    pub metadata: EpochMetadata,
    /// The places of the members by their ids, once one has been looked up. A leader looks up each machine again and again.
    pub places: OnceLock<BTreeMap<u64, usize>>,
}

/// What an epoch's leader adds to the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochMetadata {
    /// It need not be a member.
    pub leader: Process,
    /// Why the epoch was needed, for people.
    pub reason: String,
    /// When it began, by the leader's wall clock.
    pub unix_ms: u64,
    /// The leader's [`Timeouts::store`], which holds for all.
    pub timeout: Duration,
    /// Its [`Timeouts::direct`]. Where an old store has none, `timeout` holds for both.
    #[serde(default)]
    pub direct_timeout: Option<Duration>,
    /// How many machines the leader was launched for, or 0 where an old store does not say.
    #[serde(default)]
    pub machines_wanted: usize,
    /// `None` where there are no members, or where it was made by a release with another kind of plan.
    #[serde(default, deserialize_with = "plan_if_readable")]
    pub plan: Option<Plan>,
    /// The spares that have been replaced. They are no members any more, but have to hand their neurons over first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relieved: Vec<Member>,
    /// Set if the survivors of the epoch before may keep their work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery: Option<Recovery>,
    /// The furthest that the survivors of a loss can have come, if they cannot keep their work and have to take those steps again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeats_through: Option<Step>,
    /// What the [carried](Epoch::carried) output has cost, each part with the id of its machine.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub carried_costs: Vec<(u64, Timing)>,
    /// Set in an epoch without members that tells all machines of the run why it cannot go on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dead_end: Option<DeadEnd>,
    /// A window has to end at this step, with a stretch that an earlier epoch has found to pass the rate limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runaway_end: Option<Step>,
    /// The last step of the longest launch in this epoch, or in those that it goes on from, if that is beyond its own end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub longest_until: Option<Step>,
    /// The furthest end that a launch of this or any earlier epoch has asked for, so that no reader needs the whole log to
    /// know it. Open ends do not count. `None` before format 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub furthest_until: Option<Step>,
    /// The [controller](crate::Settings::controller) that steers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controller: Option<u64>,
    /// Whether a launch on the way to this end has died without a commit. A window may then be longer than a job lives, so
    /// each launch begins with short ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_short_jobs: bool,
    /// The keys of its members. `None` in a run of format 4 or earlier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keys: Option<SealedKeys>,
}

/// No result depends on a plan, and the next epoch can be planned without the last one's.
fn plan_if_readable<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<Plan>, D::Error> {
    Ok(Plan::deserialize(serde_json::Value::deserialize(deserializer)?).ok())
}

/// A machine in an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    /// Identifies its launch.
    pub process: Process,
    /// Its ranks, cores and memory.
    pub capacity: Machine,
    /// Where its ranks listen.
    pub listeners: Listeners,
    /// How often its ranks had been restarted.
    #[serde(rename = "crew")]
    pub restarts: u32,
    /// The last step of its own launch, or 0 where an old store does not say.
    #[serde(default)]
    pub until: Step,
    /// Whether the plan does without it. Nobody then waits for it, and losing it costs nothing.
    #[serde(skip)]
    pub stands_by: bool,
    /// Whether it stands by from this epoch on, and has to hand its neurons over first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hands_over: bool,
}

/// The part of a record that the store does not interpret. To the store, the members are those that save a share
/// of each window, so those that stand by are listed here.
#[derive(Serialize)]
struct Details {
    #[serde(flatten)]
    metadata: EpochMetadata,
    /// Each after its place among all members.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    standing_by: Vec<(usize, Member)>,
}

impl EpochMetadata {
    /// Those of the epoch's leader.
    pub fn timeouts(&self) -> Timeouts {
        Timeouts { direct: self.direct_timeout.unwrap_or(self.timeout), store: self.timeout }
    }
}

impl Member {
    /// `None` while the machine's ranks start.
    pub(crate) fn of(heartbeat: &Heartbeat) -> Option<Self> {
        let (process, capacity) = (heartbeat.process.clone(), heartbeat.capacity);
        Some(Self {
            process,
            capacity,
            listeners: heartbeat.listeners.clone()?,
            restarts: heartbeat.restarts,
            until: heartbeat.until,
            stands_by: false,
            hands_over: false,
        })
    }
}

/// Several times as many as a launch may ask for, since spare machines come on top of those.
const MOST_RANKS_READ: u64 = 1 << 22;

impl Epoch {
    /// Interprets a record.
    pub fn of(epoch: &EpochRecord) -> Result<Self, StoreError> {
        let damaged = |error: serde_json::Error| StoreError::DamagedLog {
            key: format!("of epoch {}", epoch.number),
            why: format!("is not understood by this release: {error}"),
        };
        let members = epoch.members.iter().map(|member| Member::deserialize(&member.details));
        let mut members: Vec<Member> = members.collect::<Result<_, _>>().map_err(damaged)?;
        // The two parts of `Details` are read one by one, since serde would copy all of it to flatten it.
        let metadata = EpochMetadata::deserialize(&epoch.plan).map_err(damaged)?;
        let standing_by = epoch.plan.get("standing_by").map(Vec::<(usize, Member)>::deserialize);
        let standing_by = standing_by.transpose().map_err(damaged)?.unwrap_or_default();
        for (place, member) in standing_by {
            members.insert(place.min(members.len()), Member { stands_by: true, ..member });
        }
        // Readers make tables by rank, so a record must not be able to ask for any amount of memory.
        let ranks: u64 = members.iter().map(|member| u64::from(member.capacity.ranks)).sum();
        if ranks > MOST_RANKS_READ {
            let (key, why) =
                (format!("of epoch {}", epoch.number), format!("has {ranks} ranks, which no run can"));
            return Err(StoreError::DamagedLog { key, why });
        }
        Ok(Self {
            number: epoch.number,
            start: epoch.own_start(),
            handover: epoch.handover,
            carried: epoch.carried.clone(),
            until: epoch.until,
            window: epoch.window_steps,
            keep: epoch.keep.clone(),
            members,
            metadata,
            places: OnceLock::new(),
        })
    }

    pub(crate) fn record(&self, log: &LogSummary) -> Record {
        let standing_by =
            self.members.iter().cloned().enumerate().filter(|(_, member)| member.stands_by).collect();
        let members = self.workers().map(|member| ranvier_store::MemberRecord {
            name: name_of(member.process.id),
            details: serde_json::json!(member),
        });
        let workers = BTreeSet::from_iter(self.workers().map(|member| name_of(member.process.id)));
        let inherited = log.inheritance(|name| self.metadata.recovery.is_some() && workers.contains(name));
        Record::Epoch(EpochRecord {
            inherited,
            number: self.number,
            leader: name_of(self.metadata.leader.id),
            members: members.collect(),
            start: log.committed(),
            change: log.change_record(),
            change_fingerprint: log.change_fingerprint(),
            handover: self.handover,
            carried: self.carried.clone(),
            until: self.until,
            window_steps: self.window,
            keep: self.keep.clone(),
            plan: serde_json::json!(Details { metadata: self.metadata.clone(), standing_by }),
        })
    }

    /// The key by which its ranks know each other. Only its members and its leader have it.
    pub fn secret(&self, key_of_leader: &[u8; 32]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(key_of_leader);
        self.ids().chain([self.metadata.leader.id]).for_each(|id| _ = hasher.update(&id.to_le_bytes()));
        hasher.finalize().into()
    }

    /// The step at which the run is finished. An epoch ends with its shortest launch, and a longer one may be down then.
    pub fn run_until(&self) -> Step {
        self.metadata.longest_until.unwrap_or(self.until)
    }

    /// About the step that the run had reached when it began. That is beyond its start after a loss.
    pub fn reached(&self) -> Step {
        let repeated = self.metadata.repeats_through.unwrap_or(0);
        self.metadata.recovery.as_ref().map_or(self.start.max(repeated), |recovery| recovery.reached)
    }

    /// Whether its machines cannot hold the model, and only save it for a stop.
    pub(crate) fn is_paged(&self) -> bool {
        self.metadata.plan.as_ref().is_some_and(|plan| plan.is_paged)
    }

    /// Has it carry all that the `last` epoch still does, and the `shares` so far of machines with these ids.
    pub(crate) fn carry(&mut self, last: &Self, committed: Step, shares: &[(u64, Saved)]) {
        self.carried = last.carried.clone().filter(|carried| carried.end > committed);
        let earlier = last.metadata.carried_costs.iter().filter(|_| self.carried.is_some());
        let mut costs = BTreeMap::from_iter(earlier.cloned());
        for (id, Saved { share, timing }) in shares {
            self.carried = Some(self.carried.take().unwrap_or_default().with(share));
            let cost = costs.remove(id).unwrap_or_default().inheriting(timing.clone());
            costs.insert(*id, cost);
        }
        self.metadata.carried_costs = costs.into_iter().collect();
    }

    /// What the output that it carries has cost, by its own ranks. Of a machine that works no more, only the counts are left.
    pub(crate) fn carried_timing(&self) -> Timing {
        let firsts =
            BTreeMap::from_iter(self.workers_with_ranks().map(|(it, ranks)| (it.process.id, ranks.start)));
        self.metadata.carried_costs.iter().fold(Timing::default(), |sum, (id, cost)| match firsts.get(id) {
            Some(&first) => sum.extended(first, cost),
            None => sum.followed_by(&cost.only_counts()),
        })
    }

    /// How many ranks the members have, including those that stand by.
    pub fn ranks(&self) -> u32 {
        self.ranks_of(self.members.len()).start
    }

    /// The ranks of the member at `place`.
    pub fn ranks_of(&self, place: usize) -> Range<Rank> {
        let first = self.members.iter().take(place).map(|member| member.capacity.ranks).sum();
        first..first + self.members.get(place).map_or(0, |member| member.capacity.ranks)
    }

    /// The member that runs `rank`.
    pub fn member_with(&self, rank: Rank) -> Option<&Member> {
        let mut end = 0;
        self.members.iter().find(|member| {
            end += member.capacity.ranks;
            rank < end
        })
    }

    /// The members that do not stand by.
    pub fn workers(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| !member.stands_by)
    }

    /// Those members, each with its ranks.
    pub fn workers_with_ranks(&self) -> impl Iterator<Item = (&Member, Range<Rank>)> {
        let with_ranks = self.members.iter().scan(0, |next, member| {
            let first = std::mem::replace(next, *next + member.capacity.ranks);
            Some((member, first..*next))
        });
        with_ranks.filter(|(member, _)| !member.stands_by)
    }

    /// The ranks of those members. A machine that stands by leaves a gap in their numbers.
    pub fn working_ranks(&self) -> impl Iterator<Item = Rank> {
        self.workers_with_ranks().flat_map(|(_, ranks)| ranks)
    }

    pub(crate) fn standing_by(&self) -> usize {
        self.members.len() - self.workers().count()
    }

    /// The places of those members. Each saves one share of every window, in this order.
    pub(crate) fn working_places(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|&place| !self.members[place].stands_by)
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = u64> {
        self.members.iter().map(|member| member.process.id)
    }

    pub(crate) fn place_of(&self, id: u64) -> Option<usize> {
        self.places.get_or_init(|| self.ids().zip(0..).collect()).get(&id).copied()
    }

    pub(crate) fn involves(&self, id: u64) -> bool {
        self.metadata.leader.id == id || self.place_of(id).is_some()
    }

    pub(crate) fn addresses(&self) -> Vec<SocketAddr> {
        let listeners = self.members.iter().map(|member| &member.listeners);
        listeners.flat_map(|at| at.ports.iter().map(|&port| SocketAddr::new(at.ip, port))).collect()
    }

    /// What the plan knows of the member with this `id`.
    pub(crate) fn planned_machine(&self, id: u64) -> Option<&ranvier_plan::Machine> {
        self.metadata.plan.as_ref()?.machines().get(self.place_of(id)?)
    }

    pub(crate) fn first_schedule(&self) -> Schedule {
        let ends = self.metadata.recovery.as_ref().map(|recovery| recovery.ends.clone());
        let ends = ends.unwrap_or_else(|| Vec::from_iter(self.metadata.runaway_end));
        Schedule { epoch: self.number, ends, limit: self.until, ..Schedule::default() }
    }

    /// The epoch as it is until its first commit shows that the handover is complete: those who hand their neurons
    /// over are needed as much as those who work. The relieved come after the members, and have no neurons in the plan.
    pub(crate) fn while_handing_over(&self, committed: Step) -> Cow<'_, Self> {
        let has_givers = self.members.iter().chain(&self.metadata.relieved).any(|member| member.hands_over);
        if committed > self.start || !has_givers {
            return Cow::Borrowed(self);
        }
        let mut epoch = Self { places: OnceLock::new(), ..self.clone() };
        for member in std::mem::take(&mut epoch.metadata.relieved) {
            epoch.metadata.plan.iter_mut().for_each(|plan| plan.add_idle_machine(member.capacity));
            epoch.members.push(member);
        }
        epoch.members.iter_mut().for_each(|member| member.stands_by &= !member.hands_over);
        Cow::Owned(epoch)
    }
}

/// A list of machines that fits on a line.
pub(crate) fn names<'a>(processes: impl Iterator<Item = &'a Process>) -> String {
    const SHOWN: usize = 3;
    let all: Vec<_> = processes.map(Process::to_string).collect();
    match all.len().saturating_sub(SHOWN) {
        0 => all.join(", "),
        more => format!("{} and {more} more", all[..SHOWN].join(", ")),
    }
}
