//! A machine's output on its way from the ranks to the store. There is no I/O here.

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_model::Step;
use ranvier_plan::Rank;
use ranvier_store::{Author, EncodedPart, RunId, ShareBuilder, StretchCounts};
use tokio::time::Instant;

use super::upload_limit::{PARTS_IN_FLIGHT, UploadLimit};
use crate::heartbeat::{LastWrite, Saved};
use crate::{PhaseTimes, RankPiece, Settings, Timing};

/// Small parts take mostly latency, so more of them go side by side.
const MOST_WRITES: usize = 32;

/// One connection to S3 moves a small part of what a store can take. So the machines that save write about so many full parts
/// side by side in all, as far as their memory allows.
const PARTS_IN_FLIGHT_TOGETHER: u64 = 128;

/// In a large run, a heartbeat encloses up to so much output of uncommitted windows. A thousand machines then leave at most a few
/// files for each megabyte, and their leader reads at most some tens of megabytes for a commit.
const MOST_ENCLOSED_BYTES: u64 = 32 << 10;

/// Packs the ranks' pieces into parts, and tells when all parts of a window are durable.
pub(crate) struct Saver {
    run: RunId,
    limit: UploadLimit,
    /// See [`Settings::parts_in_flight`].
    most_parts: u64,
    pub(super) last_write: LastWrite,
    kept_state_bytes: u64,
    /// See [`Settings::large_run_machines`].
    large_run_machines: usize,
    /// Set if so many machines save: what its shares of uncommitted windows enclose, in bytes, by the ends of those.
    enclosed_bytes: Option<BTreeMap<Step, u64>>,
    /// By epoch. There are several after a recovery.
    roles: BTreeMap<u64, Role>,
    /// By their starts.
    windows: BTreeMap<Step, Window>,
    /// The window in progress up to a handover, until its parts are written.
    so_far: Option<Saved>,
    /// Each with the start of its window, by a number that is never used again.
    unwritten: BTreeMap<u64, (Step, EncodedPart)>,
    next_number: u64,
    /// State that has been written, each part with the start of its window, for a rollback to load.
    kept: Vec<(Step, EncodedPart)>,
}

/// What becomes of the pieces of one epoch.
#[derive(Clone)]
struct Role {
    /// The epoch whose shares they go into. It is a later one if that has inherited them.
    epoch: u64,
    /// This machine's place among those that save there.
    share: usize,
    /// Its ranks, as the pieces number them.
    ranks: Range<Rank>,
}

struct OpenWindow {
    builder: ShareBuilder,
    /// The costs of the ranks that have finished it, by their places in the machine.
    finished: BTreeMap<Rank, PhaseTimes>,
    /// The steps at which ranks have stood still for a handover, by their places too.
    paused: BTreeMap<Rank, Step>,
    /// What it has cost in earlier epochs, and before those steps.
    inherited: Timing,
}

enum Window {
    Open(Box<OpenWindow>),
    Finished(Box<Saved>),
}

impl Saver {
    pub fn new(
        run: RunId,
        &Settings { part_bytes, parts_in_flight, kept_state_bytes, large_run_machines, timeouts, .. }: &Settings,
    ) -> Self {
        let (roles, windows, unwritten, kept) = Default::default();
        Self {
            last_write: LastWrite::default(),
            run,
            limit: UploadLimit::new(part_bytes, timeouts.store),
            most_parts: parts_in_flight,
            so_far: None,
            kept_state_bytes,
            large_run_machines,
            enclosed_bytes: None,
            roles,
            windows,
            unwritten,
            next_number: 0,
            kept,
        }
    }

    /// From now on it takes the pieces of these ranks in this epoch, for one of so many `shares`.
    pub fn join(&mut self, epoch: u64, share: usize, shares: usize, ranks: Range<Rank>) {
        self.limit.is_alone = shares == 1;
        self.limit.most_parts =
            (PARTS_IN_FLIGHT_TOGETHER / shares as u64).max(PARTS_IN_FLIGHT).min(self.most_parts);
        // The shares of earlier epochs are dropped or opened again.
        self.enclosed_bytes = (shares >= self.large_run_machines).then(BTreeMap::new);
        self.roles.insert(epoch, Role { epoch, share, ranks });
    }

    /// The epoch that it has just joined takes over all uncommitted windows, those that were `saved` too. Each rank
    /// finishes them once more, with the output of the neurons that it inherits.
    pub fn inherit(&mut self, saved: Vec<Saved>) {
        let (_, &Role { epoch, share, .. }) = self.roles.last_key_value().expect("it has joined an epoch");
        self.roles.values_mut().for_each(|role| (role.epoch, role.share) = (epoch, share));
        let saved = saved.into_iter().map(|saved| (saved.share.start, Window::Finished(saved.into())));
        for (start, window) in std::mem::take(&mut self.windows).into_iter().chain(saved) {
            let (mut builder, inherited) = match window {
                Window::Open(open) => {
                    let add = |timing: Timing, (&slot, times)| timing.with_rank(slot, times);
                    (open.builder, open.finished.iter().fold(open.inherited, add))
                }
                Window::Finished(saved) => {
                    (ShareBuilder::reopen(self.run, saved.share, self.limit.part_bytes()), saved.timing)
                }
            };
            self.queue(start, Vec::from_iter(builder.pass_to(Author::Epoch(epoch), share)));
            let open = OpenWindow { builder, finished: BTreeMap::new(), paused: BTreeMap::new(), inherited };
            self.windows.insert(start, Window::Open(open.into()));
        }
    }

    /// Forgets all that comes after the `committed` step.
    pub fn roll_back(&mut self, committed: Step) {
        (self.roles, self.windows, self.so_far, self.unwritten) = Default::default();
        self.kept.retain(|&(start, _)| start < committed);
    }

    /// This `window` is committed, so no rollback needs an earlier state.
    pub fn committed(&mut self, window: Range<Step>) {
        self.kept.retain(|&(kept, _)| kept >= window.start);
        self.enclosed_bytes.iter_mut().for_each(|bytes| bytes.retain(|&end, _| end > window.end));
    }

    pub fn kept_state(&self) -> Vec<EncodedPart> {
        self.kept.iter().map(|(_, part)| part.clone()).collect()
    }

    /// Parts are made only shortly before they are written, so that they have the size that suits the store by then.
    pub fn has_room(&self) -> bool {
        self.unwritten_bytes() < self.limit.most_bytes().min(2 * self.limit.bytes())
    }

    /// Takes note of when a recent small call on the store began and ended, and of whether a part `is_on_its_way`.
    pub fn observe(&mut self, small_call: Range<Instant>, is_on_its_way: bool, now: Instant) {
        if is_on_its_way || !(self.unwritten.is_empty() || self.is_paused()) {
            self.limit.set_busy(now);
        }
        self.limit.observe(small_call);
    }

    pub fn has_slow_calls(&self) -> bool {
        self.limit.has_slow_calls()
    }

    /// Gives the end of the piece's window, if all ranks have now finished it.
    pub fn push(&mut self, piece: RankPiece) -> Option<Step> {
        let RankPiece { epoch, rank, start, piece, phase_times, awaits_handover_at } = piece;
        let Role { epoch: author, share, ranks } = self.roles.get(&epoch)?.clone();
        let (part_bytes, is_inherited) = (self.limit.part_bytes(), author != epoch);
        let mut open = match self.windows.remove(&start) {
            Some(Window::Open(open)) => open,
            _ => Box::new(OpenWindow {
                builder: ShareBuilder::new(self.run, Author::Epoch(author), share, start, part_bytes),
                finished: BTreeMap::new(),
                paused: BTreeMap::new(),
                inherited: Timing::default(),
            }),
        };
        open.builder.set_part_bytes(part_bytes);
        // Each epoch's first rank saves all inputs since its start.
        self.queue(start, open.builder.push(if is_inherited { piece.without_inputs() } else { piece }));
        match phase_times {
            Some(times) if is_inherited || awaits_handover_at.is_some() => {
                open.inherited = open.inherited.with_rank(rank - ranks.start, &times)
            }
            Some(times) => _ = open.finished.insert(rank - ranks.start, times),
            None => {}
        }
        if let Some(step) = awaits_handover_at.filter(|_| !is_inherited) {
            open.paused.insert(rank - ranks.start, step);
            if open.paused.values().filter(|&&paused| paused == step).count() == ranks.len() {
                let (share, last_parts) =
                    open.builder.so_far(self.enclosed_bytes.as_ref().map_or(0, |_| MOST_ENCLOSED_BYTES));
                self.queue(start, last_parts);
                self.so_far = Some(Saved { share, timing: open.inherited.clone() });
            }
        }
        if open.finished.len() < ranks.len() {
            self.windows.insert(start, Window::Open(open));
            return None;
        }
        let (share, last_parts) = match &mut self.enclosed_bytes {
            Some(bytes) => {
                let (share, parts) =
                    open.builder.finish_enclosing(MOST_ENCLOSED_BYTES - bytes.values().sum::<u64>());
                bytes.insert(share.end, share.enclosed.bytes());
                (share, parts)
            }
            None => open.builder.finish(),
        };
        self.queue(start, last_parts);
        let timing = Timing::from_phase_times(ranks.start, &Vec::from_iter(open.finished.into_values()));
        let (end, timing) = (share.end, timing.inheriting(open.inherited));
        self.windows.insert(start, Window::Finished(Box::new(Saved { share, timing })));
        Some(end)
    }

    /// See [`Heartbeat::unsaved_counts`](crate::heartbeat::Heartbeat::unsaved_counts).
    pub fn unsaved_counts(&self) -> Vec<(Step, StretchCounts)> {
        let counts = self.windows.iter().map(|(&start, window)| match window {
            Window::Open(open) => (start, open.builder.stretches().clone()),
            Window::Finished(saved) => (start, saved.share.stretches.clone()),
        });
        counts.filter(|(_, counts)| !counts.is_uncounted()).collect()
    }

    /// Oldest first, each with its number.
    pub fn unwritten(&self) -> impl Iterator<Item = (u64, &EncodedPart)> {
        self.unwritten.iter().map(|(&number, (_, part))| (number, part))
    }

    /// Those of them that should be on their way.
    pub fn to_write(&self) -> impl Iterator<Item = (u64, &EncodedPart)> {
        let mut bytes_before = 0;
        self.unwritten().take(if self.is_paused() { 0 } else { MOST_WRITES }).take_while(move |(_, part)| {
            // A part goes if the greater half of it fits, and the first always.
            let has_room = bytes_before == 0 || bytes_before + part.bytes() / 2 <= self.limit.bytes();
            bytes_before += part.bytes();
            has_room
        })
    }

    pub fn written(&mut self, number: u64, write: Range<Instant>) {
        let Some((start, part)) = self.unwritten.remove(&number) else { return };
        if part.is_state() {
            let side_by_side = part.bytes() + self.to_write().map(|(_, other)| other.bytes()).sum::<u64>();
            self.last_write =
                LastWrite { bytes: side_by_side, time_ms: (write.end - write.start).as_millis() as u64 };
        }
        self.limit.set_busy(write.end);
        self.limit.written(part.bytes(), write);
        let kept_bytes: u64 = self.kept.iter().map(|(_, part)| part.bytes()).sum();
        // A machine that computes alone can lose no other.
        if part.is_state() && !self.limit.is_alone && kept_bytes + part.bytes() <= self.kept_state_bytes {
            self.kept.push((start, part));
        }
    }

    /// The windows that have become durable since the last call.
    pub fn take_saved(&mut self) -> Vec<Saved> {
        let is_written = |start: &Step| self.unwritten.values().all(|(unwritten, _)| unwritten != start);
        let saved =
            self.windows.extract_if(.., |start, it| matches!(it, Window::Finished(_)) && is_written(start));
        saved
            .filter_map(|(_, it)| if let Window::Finished(saved) = it { Some(*saved) } else { None })
            .collect()
    }

    /// The same for the output before a handover.
    pub fn take_saved_so_far(&mut self) -> Option<Saved> {
        self.so_far.take_if(|_| self.unwritten.is_empty())
    }

    fn unwritten_bytes(&self) -> u64 {
        self.unwritten().map(|(_, part)| part.bytes()).sum()
    }

    /// A pause is for finding a better limit, which is of no use if the lowest has room for all.
    fn is_paused(&self) -> bool {
        self.limit.is_paused() && self.unwritten_bytes() > self.limit.least_bytes()
    }

    fn queue(&mut self, start: Step, parts: Vec<EncodedPart>) {
        for part in parts {
            self.unwritten.insert(self.next_number, (start, part));
            self.next_number += 1;
        }
    }
}
