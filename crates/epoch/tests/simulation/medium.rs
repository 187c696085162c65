//! A store's medium that keeps the promises of `Backend` and no more.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fastrand::Rng;
use ranvier_store::{Author, Backend, BackendError, Creation, FileSystem, RunId, Store};
use tokio::time::Instant;

use crate::world::Bug;

pub const LOG_CHECKPOINTS: &str = "log-checkpoints/";

#[derive(Clone)]
pub struct Medium(Arc<Mutex<Disk>>);

pub struct Disk {
    rng: Rng,
    /// What a read sees.
    pub visible: BTreeMap<String, Bytes>,
    /// What a power cut is sure to leave.
    synced: BTreeMap<String, Bytes>,
    /// How often each object has been touched.
    touches: BTreeMap<String, u64>,
    power_cuts: u32,
    writes: u64,
    /// Of heartbeats and log records.
    pub small_writes: u64,
    /// How often a machine has read a checkpoint of the log.
    pub checkpoint_reads: u64,
    /// The same for a part with state.
    pub state_reads: u64,
    /// What each client has read, without its listings.
    pub reads: BTreeMap<u64, Reads>,
    /// The clients that have listed the log.
    pub log_listers: BTreeSet<u64>,
    /// How often a leader has tried to append an epoch with a handover.
    pub handover_attempts: u64,
    /// When each part of a state or of the results has landed.
    pub parts_landed: Vec<Instant>,
    /// The run that was in this place before.
    pub removed_run: Option<RunId>,
    /// How many deletions of that run's objects have landed after the next run had begun.
    pub late_deletions: u64,
    /// Whether it passes for a file system.
    pub is_directory: bool,
    pub weather: Weather,
    pub bug: Option<Bug>,
}

#[derive(Clone, Copy, Default)]
pub struct Reads {
    pub calls: usize,
    pub bytes: usize,
}

#[derive(Clone, Default)]
pub struct Weather {
    /// Each stage of a call takes up to this long.
    pub latency_ms: u64,
    /// The share of calls that fail, some of them after taking effect, or before.
    pub flakiness: f64,
    /// Writing a part takes this much longer.
    pub part_time: Duration,
    /// So much longer than other calls a record of the log takes.
    pub record_time: Duration,
    /// An attempt to append an epoch with a handover times out, and takes effect this much later.
    pub handover_late_ms: Option<u64>,
    /// An attempt to append a commit times out, and takes effect this much later.
    pub commit_late_ms: Option<u64>,
    pub is_full: bool,
    /// It is full for any further part of state.
    pub most_state_parts: Option<usize>,
    /// It is full for whatever would make it hold more.
    pub most_bytes: Option<usize>,
    /// It is full for any larger file.
    pub free_bytes: Option<usize>,
    /// It is full for the parts with spikes, and for nothing else.
    pub is_full_for_spikes: bool,
    pub is_away: bool,
    /// Clients that cannot reach it.
    pub cut_off: BTreeSet<u64>,
    /// Clients whose small writes reach it, and whose parts never do.
    pub stuck_uploads: BTreeSet<u64>,
    /// Clients on a narrow link, with the bytes a second that each of their uploads moves.
    pub narrow_links: BTreeMap<u64, u32>,
    /// An upload of zeros takes no room.
    pub compresses: bool,
    /// Clients that get their heartbeats through, but not all else.
    pub handicaps: BTreeMap<u64, Handicap>,
    /// Calls that cannot reach it hang if their client's id has one of these bits, and are refused otherwise.
    pub hangs: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handicap {
    /// Whatever has to be synced fails.
    CannotWrite,
    /// It can tell what there is, but not what is in it.
    CannotRead,
    /// Its reads of state and of self-tests hang, as if only those were too large for its path.
    CannotLoad,
    /// Its reads of state fail, and no others.
    CannotReadState,
    /// Its reads of state fail if they touch the bytes from the first offset up to the second.
    CannotReadBytes(u64, u64),
    /// Its writes of state and of results fail, and no others.
    CannotWriteParts,
    /// Its writes of more bytes than this fail, as behind a proxy with a limit.
    LargestWrite(usize),
    /// The same for its reads.
    LargestRead(usize),
    /// It has a quota of its own, which leaves room for so many bytes.
    Quota(usize),
    /// The same, and its heartbeats are held to that too.
    QuotaWithHeartbeats(usize),
    /// Its deletions of state fail, and no others.
    CannotDeleteState,
    /// A call that moves more bytes than this hangs, as on a path with a wrong MTU.
    LargestCall(usize),
}

impl Medium {
    pub fn new(seed: u64) -> Self {
        Self::holding(seed, BTreeMap::new())
    }

    pub fn holding(seed: u64, objects: BTreeMap<String, Bytes>) -> Self {
        let (rng, weather, synced) = (Rng::with_seed(seed), Weather::default(), objects.clone());
        Self(Arc::new(Mutex::new(Disk {
            rng,
            visible: objects,
            synced,
            touches: BTreeMap::new(),
            power_cuts: 0,
            writes: 0,
            small_writes: 0,
            checkpoint_reads: 0,
            state_reads: 0,
            reads: BTreeMap::new(),
            log_listers: BTreeSet::new(),
            handover_attempts: 0,
            parts_landed: Vec::new(),
            removed_run: None,
            late_deletions: 0,
            is_directory: false,
            weather,
            bug: None,
        })))
    }

    pub fn disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().unwrap()
    }

    pub fn writes(&self) -> u64 {
        self.disk().writes
    }

    pub fn log_records(&self) -> u64 {
        self.disk().visible.keys().filter(|key| key.starts_with("log/")).count() as u64
    }

    /// Takes away all objects.
    pub fn wipe(&self) -> BTreeMap<String, Bytes> {
        let mut disk = self.disk();
        disk.synced.clear();
        std::mem::take(&mut disk.visible)
    }

    /// Copies all parts of one author to the folders of another.
    pub fn copy_parts(&self, from: Author, to: Author) {
        let (disk, [from, to]) = (&mut *self.disk(), [from, to].map(|author| format!("/{author}/")));
        for (key, bytes) in disk.visible.clone().into_iter().filter(|(key, _)| key.contains(&from)) {
            let key = key.replace(&from, &to);
            disk.visible.insert(key.clone(), bytes);
            disk.sync(&key);
        }
    }

    pub fn store(&self, client: u64) -> Store {
        Store::new(Arc::new(Client { medium: self.clone(), id: client }), client)
    }

    /// What the worst power cut would leave now: no write that is not synced, but every deletion. Reads never wait.
    pub fn after_the_worst(&self) -> Store {
        let disk = self.disk();
        let mut left = disk.synced.clone();
        left.retain(|key, _| disk.visible.contains_key(key));
        Self::holding(0, left).store(0)
    }

    /// Each change that was not synced is kept or undone by chance, and heartbeats may be garbled.
    pub fn cut_power(&self) {
        let Disk { rng, visible, synced, power_cuts, .. } = &mut *self.disk();
        synced.retain(|key, _| visible.contains_key(key) || rng.bool());
        for (key, bytes) in visible.iter() {
            match rng.u8(..3) {
                0 => _ = synced.insert(key.clone(), bytes.clone()),
                1 if key.starts_with("notices/") => {
                    _ = synced.insert(key.clone(), bytes.slice(..bytes.len() / 2))
                }
                _ => {}
            }
        }
        visible.clone_from(synced);
        *power_cuts += 1;
    }

    /// Each checkpoint of the log is lost, torn, replaced by the oldest one, or left alone.
    pub fn spoil_checkpoints(&self) {
        let Disk { rng, visible, synced, .. } = &mut *self.disk();
        let all: Vec<_> = visible.extract_if(.., |key, _| key.starts_with(LOG_CHECKPOINTS)).collect();
        for (key, bytes) in &all {
            synced.remove(key);
            let spoilt = match rng.u8(..4) {
                0 => continue,
                1 => bytes.slice(..rng.usize(..=bytes.len())),
                2 => all[0].1.clone(),
                _ => bytes.clone(),
            };
            visible.insert(key.clone(), spoilt.clone());
            synced.insert(key.clone(), spoilt);
        }
    }

    async fn travel(&self) {
        let ms = {
            let Disk { rng, weather, .. } = &mut *self.disk();
            rng.u64(weather.latency_ms / 4..=weather.latency_ms)
        };
        if ms > 0 {
            tokio::time::sleep(Duration::from_millis(ms)).await;
        }
    }

    fn mishap(&self) -> bool {
        let disk = &mut *self.disk();
        disk.rng.f64() < disk.weather.flakiness
    }

    /// The disk, unless its power was cut since a call set out.
    fn since(&self, power_cuts: u32) -> Result<MutexGuard<'_, Disk>, BackendError> {
        Some(self.disk())
            .filter(|disk| disk.power_cuts == power_cuts)
            .ok_or_else(|| failure("the power failed"))
    }
}

impl Disk {
    pub fn state_parts(&self) -> usize {
        self.visible.keys().filter(|key| key.starts_with("state/")).count()
    }

    pub fn bytes(&self) -> usize {
        self.visible.values().map(Bytes::len).sum()
    }

    fn is_full_for(&self, key: &str) -> bool {
        let is_reached = |most| key.starts_with("state/") && self.state_parts() >= most;
        self.weather.is_full || self.weather.most_state_parts.is_some_and(is_reached)
    }

    fn sync(&mut self, key: &str) {
        match self.visible.get(key) {
            Some(bytes) => self.synced.insert(key.into(), bytes.clone()),
            None => self.synced.remove(key),
        };
    }

    /// The key of the present run's object, for one of the removed run.
    fn without_identity(&self, key: String) -> String {
        let Some(removed) = self.removed_run.map(|run| run.to_string()) else { return key };
        let mut runs = self.visible.keys().filter_map(|key| key.strip_prefix("headers/")?.split('-').next());
        runs.find(|run| *run != removed).map_or(key.clone(), |present| key.replace(&removed, present))
    }
}

fn failure(why: &str) -> BackendError {
    BackendError::Transient(why.into())
}

struct Client {
    medium: Medium,
    id: u64,
}

enum Write {
    Put(Bytes),
    Create(Bytes),
    Overwrite(Bytes),
    Delete,
}

impl Client {
    async fn reach(&self) -> Result<(), BackendError> {
        let (is_cut, hangs) = {
            let weather = &self.medium.disk().weather;
            (weather.is_away || weather.cut_off.contains(&self.id), weather.hangs & self.id != 0)
        };
        if is_cut && hangs {
            std::future::pending::<()>().await;
        }
        if is_cut || self.medium.mishap() {
            self.medium.travel().await;
            return Err(failure("connection refused"));
        }
        Ok(())
    }

    /// For a call that moves so many `bytes`, and that fails under the `fatal` handicap.
    async fn overcome_handicap(&self, bytes: usize, fatal: Option<Handicap>) -> Result<(), BackendError> {
        let handicap = self.medium.disk().weather.handicaps.get(&self.id).copied();
        match handicap {
            Some(Handicap::LargestCall(most)) if bytes > most => std::future::pending().await,
            Some(Handicap::LargestWrite(most)) if bytes > most && fatal == Some(Handicap::CannotWrite) => {}
            Some(Handicap::Quota(most)) if bytes > most && fatal == Some(Handicap::CannotWrite) => {
                return Err(BackendError::Full("the quota is exceeded".into()));
            }
            Some(_) if handicap == fatal => {}
            _ => return Ok(()),
        }
        self.medium.travel().await;
        Err(failure("input/output error"))
    }

    async fn read<T>(&self, read: impl FnOnce(&mut Disk) -> T) -> Result<T, BackendError> {
        self.reach().await?;
        // The answer is true of the call's start or of its end.
        let is_stale = self.medium.disk().rng.bool();
        if !is_stale {
            self.medium.travel().await;
        }
        let answer = read(&mut self.medium.disk());
        if is_stale {
            self.medium.travel().await;
        }
        Ok(answer)
    }

    /// A write is a task of its own, since it lands even if its author has given up or died.
    async fn write(&self, key: &str, write: Write) -> Result<Creation, BackendError> {
        self.reach().await?;
        let handicap = self.medium.disk().weather.handicaps.get(&self.id).copied();
        match &write {
            Write::Put(bytes) | Write::Create(bytes) | Write::Overwrite(bytes) if matches!(handicap, Some(Handicap::QuotaWithHeartbeats(most)) if bytes.len() > most) =>
            {
                return Err(BackendError::Full("the quota is exceeded".into()));
            }
            Write::Put(bytes) | Write::Create(bytes) => {
                self.overcome_handicap(bytes.len(), Some(Handicap::CannotWrite)).await?
            }
            Write::Overwrite(bytes) => self.overcome_handicap(bytes.len(), None).await?,
            Write::Delete if key.starts_with("state/") => {
                self.overcome_handicap(0, Some(Handicap::CannotDeleteState)).await?
            }
            Write::Delete => {}
        }
        let (medium, key, power_cuts) = (self.medium.clone(), key.to_owned(), self.medium.disk().power_cuts);
        let mut late_ms = medium.mishap().then(|| medium.disk().rng.u64(..3000));
        if matches!(&write, Write::Create(record) if String::from_utf8_lossy(record).contains("\"handover\":{"))
        {
            medium.disk().handover_attempts += 1;
            late_ms = late_ms.or(medium.disk().weather.handover_late_ms);
        }
        if matches!(&write, Write::Create(record) if String::from_utf8_lossy(record).contains("\"commit\"")) {
            late_ms = late_ms.or(medium.disk().weather.commit_late_ms);
        }
        let record_time = medium.disk().weather.record_time;
        let landing = tokio::spawn(async move {
            if key.starts_with("log/") && !record_time.is_zero() {
                tokio::time::sleep(record_time).await;
            }
            if let Some(ms) = late_ms {
                tokio::time::sleep(Duration::from_millis(ms)).await;
            }
            land(medium, key, write, power_cuts).await
        });
        if late_ms.is_some() {
            return Err(failure("the request timed out"));
        }
        let answer = landing.await.expect("a write does not panic");
        if self.medium.mishap() { Err(failure("the answer was lost")) } else { answer }
    }
}

async fn land(
    medium: Medium,
    mut key: String,
    write: Write,
    power_cuts: u32,
) -> Result<Creation, BackendError> {
    medium.travel().await;
    let bug = {
        let mut disk = medium.since(power_cuts)?;
        if matches!(write, Write::Delete) && disk.without_identity(key.clone()) != key {
            disk.late_deletions += 1;
        }
        if disk.bug == Some(Bug::SharedNames) && !key.starts_with("headers/") {
            key = disk.without_identity(key);
        }
        disk.writes += 1;
        disk.small_writes += u64::from(matches!(write, Write::Create(_) | Write::Overwrite(_)));
        let is_fenced = !(disk.bug == Some(Bug::NoFencing) && key.starts_with("log/"));
        match &write {
            Write::Delete => _ = disk.visible.remove(&key),
            Write::Create(_) if is_fenced && disk.visible.contains_key(&key) => return Ok(Creation::Exists),
            _ if disk.is_full_for(&key) => return Err(failure("no space is left")),
            Write::Put(bytes) | Write::Create(bytes) | Write::Overwrite(bytes) => {
                if disk.weather.most_bytes.is_some_and(|most| disk.bytes() + bytes.len() > most)
                    || disk.weather.free_bytes.is_some_and(|free| bytes.len() > free)
                    || disk.weather.is_full_for_spikes && key.starts_with("spikes/")
                {
                    return Err(BackendError::Full("no space is left".into()));
                }
                disk.visible.insert(key.clone(), bytes.clone());
            }
        }
        let is_test = key.starts_with("probes/") || key.contains(&u32::MAX.to_string());
        if matches!(write, Write::Put(_)) && !is_test && !key.starts_with(LOG_CHECKPOINTS) {
            disk.parts_landed.push(Instant::now());
        }
        disk.bug
    };
    match write {
        Write::Put(_) if bug == Some(Bug::CommitBeforeSync) => {
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(20)).await;
                medium.since(power_cuts).map(|mut disk| disk.sync(&key))
            });
        }
        Write::Put(_) | Write::Create(_) => {
            medium.travel().await;
            if medium.mishap() {
                return Err(failure("the sync failed"));
            }
            medium.since(power_cuts)?.sync(&key);
        }
        Write::Overwrite(_) | Write::Delete => {}
    }
    Ok(Creation::Created)
}

#[async_trait]
impl Backend for Client {
    async fn put(&self, key: &str, chunks: Vec<Bytes>) -> Result<(), BackendError> {
        if self.medium.disk().weather.stuck_uploads.contains(&self.id) {
            std::future::pending::<()>().await;
        }
        if !key.starts_with("probes/") {
            self.overcome_handicap(0, Some(Handicap::CannotWriteParts)).await?;
        }
        let part_time = self.medium.disk().weather.part_time;
        if !part_time.is_zero() {
            tokio::time::sleep(part_time).await;
        }
        let bytes = Bytes::from(chunks.concat());
        let bytes_per_s = self.medium.disk().weather.narrow_links.get(&self.id).copied();
        if let Some(bytes_per_s) = bytes_per_s {
            tokio::time::sleep(Duration::from_secs(bytes.len() as u64) / bytes_per_s).await;
        }
        if self.medium.disk().weather.compresses && bytes.iter().all(|&byte| byte == 0) {
            return self.write(key, Write::Put(Bytes::new())).await.map(drop);
        }
        self.write(key, Write::Put(bytes)).await.map(drop)
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, BackendError> {
        self.write(key, Write::Create(bytes)).await
    }

    fn file_system(&self) -> &dyn FileSystem {
        self
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) -> Result<(), BackendError> {
        self.write(key, Write::Overwrite(bytes)).await.map(drop)
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        self.write(key, Write::Delete).await.map(drop)
    }

    async fn make_durable(&self, key: &str) -> Result<(), BackendError> {
        self.read(|disk| disk.sync(key)).await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        self.get_range(key, 0..u64::MAX).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, BackendError> {
        let is_machine = ![0, u64::MAX].contains(&self.id);
        self.medium.disk().checkpoint_reads += u64::from(is_machine && key.starts_with(LOG_CHECKPOINTS));
        self.medium.disk().state_reads += u64::from(is_machine && key.starts_with("state/"));
        self.medium.disk().reads.entry(self.id).or_default().calls += 1;
        let Some(bytes) = self.read(|disk| disk.visible.get(key).cloned()).await? else { return Ok(None) };
        let read = bytes.slice(bytes.len().min(range.start as usize)..bytes.len().min(range.end as usize));
        self.medium.disk().reads.entry(self.id).or_default().bytes += read.len();
        let handicap = self.medium.disk().weather.handicaps.get(&self.id).copied();
        let is_state = key.starts_with("state/");
        let fatal = match handicap {
            Some(Handicap::CannotLoad) if is_state || key.starts_with("probes/") => {
                std::future::pending().await
            }
            Some(Handicap::CannotReadState) if is_state => handicap,
            Some(Handicap::CannotReadBytes(from, to)) if is_state && range.start < to && from < range.end => {
                handicap
            }
            Some(Handicap::LargestRead(most)) if read.len() > most => handicap,
            _ => Some(Handicap::CannotRead),
        };
        self.overcome_handicap(bytes.len(), fatal).await?;
        Ok(Some(read))
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        self.medium.disk().log_listers.extend((folder == "log").then_some(self.id));
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        self.read(|disk| {
            let inside = disk.visible.range(prefix.clone()..).map_while(|(key, _)| key.strip_prefix(&prefix));
            let mut names: Vec<_> =
                inside.filter_map(|rest| rest.split('/').next()).map(String::from).collect();
            names.dedup();
            names
        })
        .await
    }
}

#[async_trait]
impl FileSystem for Client {
    fn local_path(&self, key: &str) -> Option<PathBuf> {
        self.medium.disk().is_directory.then(|| key.into())
    }

    async fn touch(&self, key: &str) {
        let mut disk = self.medium.disk();
        if !disk.weather.is_away && !disk.weather.cut_off.contains(&self.id) {
            *disk.touches.entry(key.to_owned()).or_default() += 1;
        }
    }

    async fn touches(&self, key: &str) -> Result<Option<u64>, BackendError> {
        Ok(Some(self.medium.disk().touches.get(key).copied().unwrap_or_default()))
    }

    /// A folder goes with its last object, so that too is a deletion in the folder above it.
    async fn make_deletions_durable(&self, folder: &str) -> Result<(), BackendError> {
        let prefix = format!("{folder}/");
        self.read(|Disk { visible, synced, .. }| {
            synced.retain(|key, _| match key.strip_prefix(&prefix).map(|rest| rest.split_once('/')) {
                None => true,
                Some(None) => visible.contains_key(key),
                Some(Some((below, _))) => {
                    let below = format!("{prefix}{below}/");
                    visible.range(below.clone()..).next().is_some_and(|(key, _)| key.starts_with(&below))
                }
            })
        })
        .await
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the simulated store")
    }
}
