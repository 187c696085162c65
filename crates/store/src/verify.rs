//! Reading every part that the log names, and comparing it with what the log says.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::{Digest, ListId, NeuronId, Sample, Spike, Step};
use serde::Serialize;

use crate::layout::{INPUTS, SPIKES, STATE, checkpoint_key, list_key, window_glob};
use crate::log::{LogAudit, Restored};
use crate::part::{MISSING, RecordedEvent, Section, SectionFilter, SectionKind, malformed};
use crate::{
    Activity, Commit, LogSummary, Part, Parts, PopulationInfo, Result, RunHeader, Store, StoreError, Workers,
};

const WINDOWS_IN_FLIGHT: usize = 8;
/// So much state takes about as long to check as one spike.
const STATE_BYTES_AN_EVENT: u64 = 16;

/// What [`Store::verify`] found.
#[derive(Clone, Debug, PartialEq)]
pub struct Verification {
    /// The log that was checked. Every record in it is sound.
    pub log: LogSummary,
    /// The last step of each of its windows.
    pub window_ends: Vec<Step>,
    /// The windows in which the release of format 4 has committed some recorded spikes or samples twice. Spikes that were only
    /// counted leave no such trace.
    pub windows_with_repeats: Vec<Range<Step>>,
    /// The steps of the changes that an epoch names only by the number of their record, as all did before format 3. Nothing
    /// shows whether such a record is the one that the epoch has simulated, or one that a mirror has kept from another branch.
    pub unchecked_changes: Vec<Step>,
    /// By the step at which their windows end. Empty if all is well.
    pub damage: Vec<Damage>,
    /// False if a live run replaced the last state before it could be read.
    pub state_checked: bool,
    /// A message for each checkpoint of the log that readers skip. Such a checkpoint only costs time.
    pub unusable_checkpoints: Vec<String>,
}

/// A part that is not what the log says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("{key} {why}")]
pub struct Damage {
    /// Its name in the store. It has a `*` if a window's parts are wrong only when taken together.
    pub key: String,
    /// What is wrong with it.
    pub why: String,
    /// The last step of its window. For what belongs to none, the step at which the run began.
    pub end: Step,
    /// What it held.
    pub content: PartContent,
}

impl Damage {
    /// Whether the part is not there at all.
    pub fn is_missing(&self) -> bool {
        self.why == MISSING
    }
}

/// What a part holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PartContent {
    /// A window's spikes and samples.
    Spikes,
    /// The state at the committed step.
    LastState,
    /// An earlier state that the run was asked to keep.
    KeptState,
    /// The state that a forked run began from. This store alone cannot recompute it.
    FirstState,
    /// What a controller gave the run in a window. Only a copy of the store can replace it.
    Inputs,
    /// A connection list. Only the file that it was copied from can replace it.
    List,
    /// A checkpoint of the log that readers would use, though it does not sum up the log's records.
    LogCheckpoint,
    /// A record of either log or of a launch, the note, a mark, or the secret.
    Record,
}

impl PartContent {
    /// Whether only a simulation gives it.
    pub fn is_computed(self) -> bool {
        matches!(self, Self::Spikes | Self::LastState | Self::KeptState | Self::FirstState)
    }
}

impl Store {
    /// Checks every record and part, and recomputes counts and digests. A log that is damaged or has lost
    /// whole epochs is an error. Only a few records are in memory at a time.
    pub async fn verify(&self) -> Result<Verification> {
        let mut outcome = self.past_bad_sectors().find_damage().await;
        let faults = match &mut outcome {
            Ok(found) => found.damage.iter_mut().map(|it| (&it.key, &mut it.why)).collect(),
            Err(StoreError::DamagedLog { key, why }) => vec![(&*key, why)],
            Err(_) => Vec::new(),
        };
        for (key, why) in faults {
            if self.backend.file_system().has_bad_sector(key).await {
                *why = "cannot be read, for an input/output error".into();
            }
        }
        outcome
    }

    async fn find_damage(&self) -> Result<Verification> {
        let (mut audit, wrong_checkpoints, unusable_checkpoints) = self.verify_log().await?;
        self.note_later_launch(&mut audit.summary).await?;
        let (log, header) = (&audit.summary, audit.summary.header());
        self.check_no_epoch_is_lost(log).await?;
        let state_bytes = log.last_commit().map_or(0, |last| last.state.bytes());
        let workers = &Workers::for_events(log.totals().spikes() + state_bytes / STATE_BYTES_AN_EVENT);
        // The last state goes first, since a live run soon collects it.
        let mut damage = match log.last_commit() {
            Some(last) => self.verify_state(header, &last.state, PartContent::LastState, workers).await?,
            None => Vec::new(),
        };
        if let Some(first) = log.first_state() {
            damage.extend(self.verify_state(header, first, PartContent::FirstState, workers).await?);
        }
        damage.extend(wrong_checkpoints);
        damage.extend(self.hidden_damage(log).await?);
        damage.extend(self.damaged_secret(header.id).await?);
        let mut lists = audit.lists();
        for list in self.last_network(log).await?.iter().flat_map(|network| network.lists()) {
            lists.extend((!lists.contains(&list.id)).then_some(list.id));
        }
        damage.extend(self.verify_lists(header, &lists).await?);
        damage.extend(self.verify_windows(log, workers).await?);

        // What the log no longer names may have been collected meanwhile, and is no loss.
        let mut latest = log.clone();
        self.refresh(&mut latest).await?;
        let superseded = latest.state() != log.state();
        let state_checked =
            !superseded || damage.iter().all(|damage| damage.content != PartContent::LastState);
        damage.retain(|damage| match damage.content {
            PartContent::Spikes | PartContent::KeptState => !latest.has_repaired_since(log, damage.end),
            PartContent::LastState => !superseded,
            PartContent::FirstState
            | PartContent::Inputs
            | PartContent::List
            | PartContent::Record
            | PartContent::LogCheckpoint => true,
        });
        damage.sort_by_key(|damage| damage.end);
        let LogAudit { summary: log, window_ends, windows_with_repeats, unchecked_changes, .. } = audit;
        Ok(Verification {
            log,
            window_ends,
            windows_with_repeats,
            unchecked_changes,
            damage,
            state_checked,
            unusable_checkpoints,
        })
    }

    /// Reads every record, and compares each checkpoint with the records that it covers. Returns what the log says, the
    /// checkpoints that are wrong, and those that are unusable.
    async fn verify_log(&self) -> Result<(LogAudit, Vec<Damage>, Vec<String>)> {
        let (mut restored, mut wrong, mut unusable) = (Vec::new(), Vec::new(), Vec::new());
        let header = Arc::new(self.header().await?.ok_or_else(|| self.no_run())?);
        let (run, start) = (header.id, header.start());
        for records in self.list_checkpoints(run).await?.into_iter().rev() {
            match self.read_checkpoint(&header, records).await? {
                Restored::Summary(summary) => restored.push(summary),
                Restored::Unusable(why) => unusable.push(format!("{} {why}", checkpoint_key(run, records))),
                Restored::Deleted | Restored::Old => {}
            }
        }
        let listed = self.listed_records(run, restored.last().map_or(1, |newest| newest.records())).await?;
        let mut audit = LogAudit::new(header);
        for summary in restored {
            self.read_through(&mut audit, summary.records()).await?;
            if *summary != audit.summary {
                let (key, why) =
                    (checkpoint_key(run, summary.records()), "does not agree with the log".into());
                wrong.push(Damage { key, why, end: start, content: PartContent::LogCheckpoint });
            }
        }
        self.read_through(&mut audit, listed).await?;
        Ok((audit, wrong, unusable))
    }

    async fn verify_lists(&self, header: &RunHeader, lists: &[ListId]) -> Result<Vec<Damage>> {
        let mut damage = Vec::new();
        for id in lists {
            if !self.has_sound_list(header.id, id).await? {
                let why = "is missing, or is not the list that the run began with".into();
                damage.push(Damage {
                    key: list_key(header.id, id),
                    why,
                    end: header.start(),
                    content: PartContent::List,
                });
            }
        }
        Ok(damage)
    }

    /// Reads the commits a second time, now that all their repairs are known, and checks their output and their kept states.
    async fn verify_windows(&self, log: &LogSummary, workers: &Workers) -> Result<Vec<Damage>> {
        let (header, recordings, mut damage) = (log.header(), self.recordings(log).await?, Vec::new());
        let recorded =
            |commit: &Commit| &recordings[recordings.partition_point(|it| it.steps.end <= commit.start)];
        let mut reader = self.read_commits(log, header.start()..log.committed());
        while let Some(commits) = reader.next_batch().await? {
            let windows = Vec::from_iter(commits.iter().map(async |it| {
                let mut damage = self.verify_window(header, &recorded(it).populations, it, workers).await?;
                if it.end() < log.committed() && log.kept_states().contains(it.end()) {
                    damage
                        .extend(self.verify_state(header, &it.state, PartContent::KeptState, workers).await?);
                }
                Result::<_>::Ok(damage)
            }));
            damage.extend(stream::iter(windows).buffered(WINDOWS_IN_FLIGHT).try_concat().await?);
        }
        Ok(damage)
    }

    async fn verify_window(
        &self,
        header: &RunHeader,
        recorded: &[PopulationInfo],
        commit: &Commit,
        workers: &Workers,
    ) -> Result<Vec<Damage>> {
        let mut found = Activity::silence(header.populations.len());
        let in_window = |step| commit.start < step && step <= commit.end();
        // Gives a section's digests, and its counts from its first population on.
        let inspect = |section: Section| {
            let neurons = section.header.neurons();
            let first = header.population_of(neurons.start);
            let mut own =
                Activity::silence(header.population_of(neurons.end.checked_sub(1)?).checked_sub(first)? + 1);
            let ends = Vec::from_iter(
                header.populations.iter().skip(first).take(own.counts.len()).map(|it| it.neurons.end),
            );
            let is_sound = match section.header.kind {
                SectionKind::Spikes => all_events(section, |spike: Spike| {
                    let digest = Digest::of_spikes([&spike]);
                    (own.digest, own.kept_digest) = (own.digest + digest, own.kept_digest + digest);
                    let population = ends.partition_point(|&end| end <= spike.neuron);
                    own.counts[population] += 1;
                    population < ends.len() && in_window(spike.step)
                }),
                kind @ (SectionKind::Samples
                | SectionKind::SamplesOf(_)
                | SectionKind::SamplesNamed(_)
                | SectionKind::Signal { .. }) => all_events(section, |sample: Sample| {
                    own.kept_digest = own.kept_digest + kind.digest(&sample);
                    in_window(sample.step)
                }),
                SectionKind::States | SectionKind::Inputs => false,
            };
            is_sound.then_some((first, own))
        };
        let add = |(first, own): (usize, Activity)| {
            found.counts.iter_mut().skip(first).zip(own.counts).for_each(|(count, more)| *count += more);
            (found.digest, found.kept_digest) =
                (found.digest + own.digest, found.kept_digest + own.kept_digest);
        };
        let mut damage =
            self.inspect_parts(&commit.spikes, PartContent::Spikes, workers, inspect, add).await?;

        let mut expected = commit.activity.clone();
        let populations = expected.counts.iter_mut().zip(&found.counts).zip(recorded);
        for ((count, &kept), population) in populations.filter(|(_, it)| !it.is_wholly_recorded()) {
            // Spikes that were not kept cannot be counted or digested again.
            (*count, expected.digest) = (if population.recorded { kept } else { 0 }, found.digest);
        }
        if damage.is_empty() && found != expected {
            let (key, why) = (
                window_glob(header.id, SPIKES, commit.spikes.author, commit.end()),
                "does not give the committed digest".into(),
            );
            damage.push(Damage { key, why, end: commit.end(), content: PartContent::Spikes });
        }
        if let Some(inputs) = &commit.inputs {
            let inspect = |section: Section| section.into_inputs().map(drop);
            damage.extend(self.inspect_parts(inputs, PartContent::Inputs, workers, inspect, drop).await?);
        }
        Ok(damage)
    }

    async fn verify_state(
        &self,
        header: &RunHeader,
        parts: &Parts,
        content: PartContent,
        workers: &Workers,
    ) -> Result<Vec<Damage>> {
        let mut held = Vec::new();
        // Gives the neurons whose state a section holds, if it holds any.
        let inspect = |section: Section| match section.header.kind {
            SectionKind::States if crate::old::has_no_columns(parts) => Some(Some(section.header.neurons())),
            SectionKind::States => {
                section.into_states().map(|it| (!it.is_supplement()).then_some(it.neurons))
            }
            SectionKind::Spikes => {
                all_events(section, |spike: Spike| spike.step <= parts.end).then_some(None)
            }
            SectionKind::Samples
            | SectionKind::SamplesOf(_)
            | SectionKind::SamplesNamed(_)
            | SectionKind::Signal { .. }
            | SectionKind::Inputs => None,
        };
        let mut damage =
            self.inspect_parts(parts, content, workers, inspect, |neurons| held.extend(neurons)).await?;
        held.sort_by_key(|neurons| neurons.start);
        let reach =
            held.iter().try_fold(0, |next: NeuronId, neurons| (neurons.start == next).then_some(neurons.end));
        if damage.is_empty() && reach != Some(header.neuron_count()) {
            let (key, why) = (
                window_glob(header.id, STATE, parts.author, parts.end),
                "does not hold each neuron once".into(),
            );
            damage.push(Damage { key, why, end: parts.end, content });
        }
        Ok(damage)
    }

    /// Reads the parts, and names those that fail their checksums or have a section for which `inspect` gives `None`. What it
    /// gives for the sections of the other parts goes to `add`.
    async fn inspect_parts<T: Send>(
        &self,
        parts: &Parts,
        content: PartContent,
        workers: &Workers,
        inspect: impl Fn(Section) -> Option<T> + Send + Sync,
        mut add: impl FnMut(T),
    ) -> Result<Vec<Damage>> {
        let everything = SectionFilter::everything();
        let folder = match content {
            PartContent::Spikes => SPIKES,
            PartContent::Inputs => INPUTS,
            _ => STATE,
        };
        let mut damage = Vec::new();
        let everything = &everything;
        let read = async |(key, part): (String, &Part)| (self.read_part(&key, part, everything).await, key);
        // The next parts are read meanwhile, but only one for every few threads, since each takes memory.
        let mut reads =
            stream::iter(Vec::from_iter(parts.files(folder).map(read))).buffered(workers.count().div_ceil(8));
        while let Some((sections, key)) = reads.next().await {
            let outcome = sections.and_then(|sections| {
                let findings: Option<Vec<T>> = workers.map(sections, &inspect).into_iter().collect();
                findings.map(|it| it.into_iter().for_each(&mut add)).ok_or_else(|| malformed(&key))
            });
            match outcome {
                Err(StoreError::DamagedPart { key, why }) => {
                    damage.push(Damage { key, why, end: parts.end, content })
                }
                outcome => outcome?,
            }
        }
        Ok(damage)
    }
}

fn all_events<E: RecordedEvent>(section: Section, is_sound: impl FnMut(E) -> bool) -> bool {
    let mut events = section.into_events();
    events.give_while(is_sound).is_none() && events.is_complete()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::layout::part_name;
    use crate::{Author, EncodedPart};

    #[tokio::test]
    async fn state_without_columns_is_sound_only_in_format_1() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().to_str().unwrap()).unwrap();
        let header: RunHeader = serde_json::from_value(json!({
            "model": {}, "seed": 1, "numerics": 1, "version": "0.1.0", "dt_ms": 0.1, "parent": null,
            "populations": [{"name": "E", "neurons": {"start": 0, "end": 10}, "recorded": true}],
        }))
        .unwrap();
        // Any bytes about the neurons 0 to 9 will do, as long as they are not columns.
        let section = Section::of_events(&mut [0, 9].map(|neuron| Spike { step: 1, neuron })).unwrap();
        let (author, sections) = (Author::Epoch(1), vec![section.of_kind(SectionKind::States)]);
        let part = EncodedPart::new(STATE, author, part_name(header.id, 5, 0, 0), sections).unwrap();
        store.write(&part).await.unwrap();

        let mut parts = Parts { author, end: 5, shares: vec![vec![part.description]] };
        let damage = async |parts: &Parts| {
            store.verify_state(&header, parts, PartContent::LastState, &Workers::default()).await
        };
        assert_eq!(damage(&parts).await.unwrap()[0].why, "has a malformed section");
        parts.shares[0][0].name = None;
        assert!(damage(&parts).await.unwrap().is_empty());
        parts.shares[0][0].crc32 ^= 1;
        assert_eq!(damage(&parts).await.unwrap()[0].why, "has a damaged index");
    }
}
