//! Starting the calls on the store that the protocol wants, each when it is due.

use std::collections::VecDeque;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join3, try_join_all};
use ranvier_store::{
    BackendError, EncodedPart, FollowedLog, RunId, SavedState, StateReader, Store, StoreError, Transfer,
};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::calls::{CallKind, PendingStoreCalls, test_store};
use crate::Error;
use crate::heartbeat::{Heartbeat, list_machines, name_of, set_aside, sign_off, withdraw};
use crate::protocol::{FailingTransfers, Knowledge, Maintenance, NextWrite, Protocol};

const MOST_READS_AT_ONCE: usize = 64;

/// So often the leader looks whether the reserve is still there.
const TIMEOUTS_BETWEEN_RESERVES: u32 = 4;

/// So soon the copy of a record is tried again.
const BETWEEN_COPIES: Duration = Duration::from_millis(100);

pub(super) struct Requests<'a> {
    pub store: &'a Store,
    pub run: RunId,
    /// Locked only by the call of [`CallKind::Log`].
    pub log: &'a Mutex<FollowedLog>,
    /// Whether this machine tested the store when it opened it. If not, it does before it claims the lead.
    pub is_tested: bool,
    pub calls: PendingStoreCalls<'a, Response>,
    /// The machines whose heartbeats were due at the last round of decisions and have had to wait, the most overdue first.
    pub due_reads: VecDeque<u64>,
    /// The length of the last heartbeat, if the store had room for it only without its shares.
    pub refused_heartbeat_bytes: Option<u64>,
}

/// The result of a call on the store.
pub(super) enum Response {
    /// Small parts have been written beside a large one.
    Probed,
    /// The log may have grown.
    Logged,
    /// With the length that the store had no room for, if it has taken the heartbeat only without its shares.
    HeartbeatWritten(Option<u64>),
    /// The ids of the machines that have a heartbeat.
    Listed(Vec<u64>),
    HeartbeatRead(u64, Option<Box<Heartbeat>>),
    /// Some state, and the reader of the rest.
    Loaded(Vec<SavedState>, Box<StateReader>),
    /// The part with this number is durable.
    Written(u64),
    /// So are the parts with these keys, which have the output that the members have enclosed.
    Gathered(Vec<String>),
    /// A self-test has passed, in this time, and whether that sought room.
    Tried(Duration, bool),
    /// Garbage was collected, for the last time that of so many ended epochs. If that cannot be done, there is a warning.
    Collected(usize, Option<String>),
    /// The same for a checkpoint of so many records.
    Checkpointed(u64, Option<String>),
    /// The reserve or the copies are there, or will be tried again.
    Maintained,
}

impl<'a> Requests<'a> {
    /// Loads the state that the ranks are ready for, and writes the parts that they have filled.
    pub fn transfer(&mut self, Protocol { known, membership, .. }: &mut Protocol) {
        let (store, calls) = (self.store, &mut self.calls);
        if !known.leads() {
            calls.cancel_one(CallKind::Gather);
        }
        if let Some(reader) =
            membership.state_to_load().filter(|_| calls.is_due(CallKind::Load, Duration::ZERO))
        {
            let (mut reader, kept) = (reader.clone(), membership.saver.kept_state());
            let most_bytes = known.settings.batch_bytes();
            calls.start_transfer(CallKind::Load, reader.unread_bytes().min(most_bytes), async move {
                Ok(Response::Loaded(reader.next(store, most_bytes, &kept).await?, Box::new(reader)))
            });
        }
        if let Some(heartbeat) = calls.recent_span(CallKind::WriteHeartbeat) {
            let is_writing = calls.count_running(|kind| matches!(kind, CallKind::Write(_))) > 0;
            membership.saver.observe(heartbeat, is_writing, Instant::now());
        }
        // No store tells how far a write has come. So a large part counts as progress only while smaller ones get through beside it.
        if calls.has_long_upload(known.intervals())
            && calls.is_due(CallKind::Probe, known.intervals().timeouts.store / 2)
        {
            let log = known.log.summary.clone();
            calls.start(CallKind::Probe, async move {
                let written = store.write_test_parts(&log).await;
                written.map_err(|error| BackendError::Transient(error.to_string()))?;
                Ok(Response::Probed)
            });
        }
        // They share the link, so each may take as long as all.
        let bytes = membership.saver.to_write().map(|(_, part)| part.bytes()).sum();
        for (number, part) in membership.saver.to_write() {
            if calls.is_due(CallKind::Write(number), Duration::ZERO) {
                let part = part.clone();
                let write = async move { store.write(&part).await.map(|()| Response::Written(number)) };
                calls.start_transfer(CallKind::Write(number), bytes, write);
            }
        }
    }

    /// Appends to the log if there is cause. Otherwise it reads the log now and then, and at once if a hint has
    /// `announced_records` that are not known yet.
    pub fn append_or_read_log(
        &mut self,
        Protocol { known, leadership, membership, .. }: &mut Protocol,
        announced_records: &mut u64,
        unix_ms: u64,
    ) -> Result<(), Error> {
        if !self.calls.is_due(CallKind::Log, Duration::ZERO) {
            return Ok(());
        }
        // Nothing else is decided while a record waits for the parts that the leader has gathered.
        let may_decide = self.calls.is_due(CallKind::Gather, Duration::ZERO);
        let next = if may_decide { leadership.next_write(known, membership.is_member())? } else { None };
        let next = match next {
            Some(NextWrite::Gathered(parts)) => {
                self.write_gathered_parts(parts);
                None
            }
            Some(NextWrite::Record(record)) => Some(record),
            None => None,
        };
        // Parts that were due again and have not been asked for are needed no more.
        let has_failed = self.calls.have_failed(Duration::ZERO, |kind| kind == CallKind::Gather);
        if has_failed && may_decide && self.calls.count_running(|kind| kind == CallKind::Gather) == 0 {
            self.calls.cancel_one(CallKind::Gather);
        }
        let (store, log, seen) = (self.store, self.log, known.log.records);
        if next.is_none()
            && *announced_records <= seen
            && !self.calls.is_due(CallKind::Log, known.log_interval())
        {
            return Ok(());
        }
        // Each hint causes one read at most, so a false one is soon forgotten.
        *announced_records = 0;
        if next.is_none() && known.is_large_run() && !known.leads() {
            self.skim_log(known);
            return Ok(());
        }
        let needs_test = next.is_some() && !known.leads() && !self.is_tested;
        let is_repeated =
            next.is_some() && self.calls.have_failed(Duration::ZERO, |kind| kind == CallKind::Log);
        self.calls.start(CallKind::Log, async move {
            let mut log = log.lock().await;
            store.catch_up(&mut log).await?;
            // A leader that cannot write does not lose a race for the next record, and so has to look who did win.
            // The same goes for a test, which is dear and needless if another machine has claimed the lead.
            if (is_repeated || needs_test) && store.refresh(&mut *log).await? {
                return Ok(Response::Logged);
            }
            let append = async {
                if needs_test {
                    store.read_listed_records(&mut *log).await?;
                    store.check_log_is_complete(&log.summary).await?;
                    test_store(store, &log.summary).await?;
                    // The machines that have opened a new run have left this to its creator, which may have died.
                    if log.summary.epoch_with_members().is_none() {
                        store.safeguard(&log.summary).await?;
                    }
                }
                // A read that failed halfway may have brought records that the decision did not know of.
                let Some(next) = next.filter(|_| log.records() == seen) else {
                    return store.refresh(&mut *log).await.map(drop);
                };
                let (record, outline) = next.after(&log.summary, unix_ms)?;
                store.append_with_outline(&mut *log, record, outline.as_ref()).await.map(drop)
            };
            let outcome = append.await;
            if outcome.as_ref().is_err_and(StoreError::is_full) {
                _ = store.make_room(&log.summary).await;
            }
            outcome.map(|()| Response::Logged)
        });
        Ok(())
    }

    /// Reads the log as a follower in a large run does. The commit that ends its launch is read whole, for the outcome.
    fn skim_log(&mut self, known: &Knowledge) {
        let (store, log, needs_whole_commits) = (self.store, self.log, known.needs_whole_commits());
        let (until, needs_counts) = (known.settings.until, known.settings.max_rate_hz.is_some());
        self.calls.start(CallKind::Log, async move {
            let mut log = log.lock().await;
            store.skim(&mut log, needs_counts).await?;
            if needs_whole_commits || log.committed() >= until {
                store.catch_up(&mut log).await?;
            }
            Ok(Response::Logged)
        });
    }

    fn write_gathered_parts(&mut self, parts: Vec<EncodedPart>) {
        let (store, bytes) = (self.store, parts.iter().map(EncodedPart::bytes).sum());
        self.calls.start_transfer(CallKind::Gather, bytes, async move {
            try_join_all(parts.iter().map(|part| store.write(part))).await?;
            Ok(Response::Gathered(parts.iter().map(|part| part.key().to_owned()).collect()))
        });
    }

    pub fn write_heartbeat(&mut self, known: &mut Knowledge, own_unix_ms: u64) {
        if self.calls.is_due(CallKind::WriteHeartbeat, known.heartbeat_interval()) {
            let (store, run, heartbeat) =
                (self.store, self.run, known.next_heartbeat(self.store.unix_ms().unwrap_or(own_unix_ms)));
            self.calls.start(CallKind::WriteHeartbeat, async move {
                let name = name_of(heartbeat.id());
                match store.write_heartbeat(run, &name, &heartbeat).await {
                    // Without any heartbeat, the machine would be taken for lost.
                    Err(error) if error.is_full() && heartbeat.has_shares() => {
                        let refused_bytes = Store::heartbeat_bytes(&heartbeat);
                        store
                            .write_heartbeat(run, &name, &heartbeat.without_shares(error.to_string()))
                            .await?;
                        Ok(Response::HeartbeatWritten(Some(refused_bytes)))
                    }
                    written => written.map(|()| Response::HeartbeatWritten(None)),
                }
            });
        }
    }

    /// Each heartbeat is read by a call of its own, so that one which blocks holds up no other.
    pub fn read_heartbeats(&mut self, protocol: &mut Protocol) {
        let (store, run, calls) = (self.store, self.run, &mut self.calls);
        if protocol
            .listing_interval()
            .is_some_and(|interval| calls.is_due(CallKind::ListHeartbeats, interval))
        {
            calls.start(CallKind::ListHeartbeats, async move {
                list_machines(store, run).await.map(Response::Listed)
            });
        }
        let mut reads = protocol.read_intervals();
        reads.retain(|&(id, interval)| calls.is_due(CallKind::ReadHeartbeat(id), interval));
        // The most overdue go first.
        reads.sort_by_cached_key(|&(id, interval)| {
            calls.last_start(CallKind::ReadHeartbeat(id)).map(|at| at + interval)
        });
        self.due_reads = reads.into_iter().map(|(id, _)| id).collect();
        self.begin_due_reads(&mut protocol.known);
    }

    /// Begins as many of those reads as may be under way.
    pub fn begin_due_reads(&mut self, known: &mut Knowledge) {
        let (store, run, calls) = (self.store, self.run, &mut self.calls);
        let running = calls.count_running(|kind| matches!(kind, CallKind::ReadHeartbeat(_)));
        let count = MOST_READS_AT_ONCE.saturating_sub(running).min(self.due_reads.len());
        for id in self.due_reads.drain(..count) {
            known.detector.note_read(id, Instant::now());
            calls.start(CallKind::ReadHeartbeat(id), async move {
                Ok(Response::HeartbeatRead(id, store.heartbeat(run, &name_of(id)).await?.map(Box::new)))
            });
        }
    }

    /// Finds out whether trouble with the store, here or on another machine, is the store's fault.
    pub fn try_store(&mut self, Protocol { known, membership, .. }: &mut Protocol) {
        use CallKind::{Gather, ListHeartbeats, Load, Log, ReadHeartbeat, SelfTest, Write, WriteHeartbeat};
        let (store, calls, intervals) = (self.store, &mut self.calls, known.intervals());
        let fails_self_test = calls.have_failed(Duration::ZERO, |kind| kind == SelfTest);
        let fails_log = calls.have_failed(intervals.heartbeat, |kind| matches!(kind, Log | ListHeartbeats));
        known.note_access(fails_self_test, fails_log);
        known.heartbeat.finds_no_room = calls.finds_no_room_for_parts();
        let batch_bytes = known.settings.batch_bytes();
        let fails = |call| calls.have_failed(Duration::ZERO, |kind| kind == call);
        let load = membership.state_to_load().filter(|_| fails(Load));
        let writes = membership.saver.unwritten().filter(|&(number, _)| fails(Write(number)));
        // Shares that find no room in a heartbeat hold the run up as a part would.
        let refused = self.refused_heartbeat_bytes;
        let failing = FailingTransfers {
            load: load.map(|reader| reader.next_places(batch_bytes)).unwrap_or_default(),
            write_bytes: writes
                .map(|(_, part)| part.bytes())
                .chain(calls.failing_bytes(Gather))
                .chain(refused)
                .max(),
            finds_no_room: known.heartbeat.finds_no_room || refused.is_some(),
        };
        known.note_transfers(failing, membership.is_member());
        let in_trouble = fails_self_test
            || refused.is_some()
            || calls.trouble(intervals).is_some()
            || calls.have_failed(intervals.heartbeat, |kind| matches!(kind, ReadHeartbeat(_)));
        // Without heartbeats nobody would hear of the result.
        let is_heard = !calls.have_failed(Duration::ZERO, |kind| kind == WriteHeartbeat);
        if known.needs_self_test(in_trouble) && is_heard && calls.is_due(SelfTest, intervals.heartbeat) {
            let (self_test, log, began) =
                (known.choose_self_test(), known.log.summary.clone(), Instant::now());
            // One that is left out has only to show that it can move as much, in the time that a part is given.
            let is_left_out = fails_self_test && !membership.is_member() && !known.leads();
            let bytes = self_test.transfer.as_ref().filter(|_| is_left_out).map_or(0, Transfer::bytes);
            let seeks_room = self_test.seeks_room;
            calls.start_transfer(SelfTest, bytes, async move {
                // Whether a failure ends the launch is for the calls to tell that the run needs.
                store
                    .self_test(&log, &self_test, batch_bytes)
                    .await
                    .map_err(|error| BackendError::Transient(error.to_string()))?;
                Ok(Response::Tried(began.elapsed(), seeks_room))
            });
            if seeks_room {
                calls.time_as_a_part(SelfTest);
            }
        }
    }

    /// Collects garbage, writes checkpoints of the log and copies of records, and keeps the reserve.
    pub fn maintain(&mut self, Protocol { known, maintenance, .. }: &mut Protocol) {
        let (store, intervals) = (self.store, known.intervals());
        if known.leads()
            && (maintenance.has_garbage
                || self.calls.have_failed(Duration::ZERO, |kind| kind == CallKind::Collect))
            && self.calls.is_due(CallKind::Collect, 5 * intervals.poll)
        {
            let log = known.log.summary.clone();
            let (ended, collected) = maintenance.begin_collection(&log);
            let long_silent = known.detector.silent_in_store(4 * intervals.timeouts.store);
            let long_silent: Vec<_> =
                long_silent.map(|id| (id, known.detector.heartbeat(id).cloned())).collect();
            let collect = async move {
                if ended.is_empty() {
                    store.collect_state(&log).await?
                } else {
                    store.collect_recent(&log, &ended).await?
                };
                try_join_all(long_silent.into_iter().map(|(id, last)| set_aside(store, log.run(), id, last)))
                    .await
            };
            self.calls.start(CallKind::Collect, async move {
                let warn = |error| format!("old state is not being deleted: {error}");
                match collect.await.err() {
                    Some(error) if error.is_transient() => Err(error),
                    error => Ok(Response::Collected(collected, error.map(warn))),
                }
            });
        }
        if maintenance.is_checkpoint_due(known) && self.calls.is_due(CallKind::Checkpoint, Duration::ZERO) {
            let log = known.log.summary.clone();
            let warn = |error: StoreError| {
                format!("the log gets no checkpoint, so it will be slow to open: {error}")
            };
            self.calls.start(CallKind::Checkpoint, async move {
                match store.checkpoint_log(&log).await.err() {
                    Some(error) if error.is_transient() => Err(error),
                    error => Ok(Response::Checkpointed(log.records(), error.map(warn))),
                }
            });
        }
        if known.leads()
            && let Some(bytes) = maintenance.reserve_bytes
            && self.calls.is_due(CallKind::Reserve, TIMEOUTS_BETWEEN_RESERVES * intervals.timeouts.store)
        {
            let run = self.run;
            self.calls
                .start(CallKind::Reserve, store.keep_reserve(run, bytes).map(|_| Ok(Response::Maintained)));
        }
        // A call on the log may be writing them itself.
        if store.owes_copies()
            && self.calls.count_running(|kind| kind == CallKind::Log) == 0
            && self.calls.is_due(CallKind::Copy, BETWEEN_COPIES)
        {
            self.calls.start(CallKind::Copy, store.write_copies().map(|()| Ok(Response::Maintained)));
        }
    }

    /// Ends all calls, and gives the store back.
    pub async fn end_calls(self) -> &'a Store {
        // A write that is still on its way would undo the deletion of its object.
        self.calls.finish(&[CallKind::WriteHeartbeat, CallKind::Reserve]).await;
        self.store
    }
}

pub(super) async fn withdraw_heartbeat(store: &Store, known: &Knowledge<'_>, joins_again: bool) {
    let (run, id) = (known.log.summary.run(), known.id());
    _ = if joins_again {
        set_aside(store, run, id, Some(known.heartbeat.clone())).await
    } else if known.log.committed >= known.settings.until {
        withdraw(store, run, id).await
    } else {
        sign_off(store, run, id).await
    };
}

/// The last round, when the leader leaves. A machine that was paused may have written parts long after its epoch, so
/// all ended epochs are looked at again.
pub(super) async fn finish_maintenance(store: &Store, known: &Knowledge<'_>, maintenance: &Maintenance) {
    let checkpoint = async {
        if maintenance.is_checkpoint_due(known) {
            _ = store.checkpoint_log(&known.log.summary).await;
        }
    };
    let release = async {
        if maintenance.reserve_bytes.is_some() && known.log.committed >= known.settings.until {
            _ = store.release_reserve(known.log.summary.run()).await;
        }
    };
    _ = join3(checkpoint, release, store.collect_recent(&known.log.summary, &maintenance.ended)).await;
}
