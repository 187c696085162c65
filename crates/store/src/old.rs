//! What it takes to read the formats 1 to 3, and what tells the runs of the formats 4 to 6 from new ones.
//!
//! A store of the first three has no run log, and its records name none before them. Its run's header is [`FIRST_RECORD`], of which
//! format 3 keeps a copy where format 4 has its header. In formats 1 and 2 no name begins with an identity. In format 1 a
//! share has one part at most, which has no name, and its state has no columns.

use ranvier_model::Step;
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer};

use crate::layout::{FIRST_RECORD, record_key};
use crate::part::SectionKind;
use crate::seal::{corrected, unseal};
use crate::{FORMAT_VERSION, LogSummary, Part, Parts, Result, RunHeader, RunId, Store};

/// How the names of the marks begin that format 3 has left among the probes.
pub const MARKS: [&str; 3] = ["being-removed", "discarded-by-", "run-removed"];

/// The first format that has a run log. That log keeps it, so the release that has trimmed a run can always restore it.
pub const RUN_LOG_FORMAT: u32 = 4;

/// Format 3 wrote its number as `3.0` in the header.
#[derive(Deserialize)]
struct AnyFormat {
    format: f64,
}

/// As much of a first record as can be read in every format.
#[derive(Deserialize)]
struct AnyFirstRecord {
    writer: String,
    record: AnyRecord,
}

#[derive(Deserialize)]
struct AnyRecord {
    genesis: AnyHeader,
}

#[derive(Deserialize)]
struct AnyHeader {
    id: Option<RunId>,
}

impl Store {
    /// The run whose header is the first record. A run of format 1 or 2 that has lost it still shows by its record 1.
    pub(crate) async fn old_run(&self) -> Result<Option<RunId>> {
        let (nameless, second) = (RunId::default(), record_key(RunId::default(), 1));
        let (first, second) =
            futures::future::try_join(self.get_sealed(FIRST_RECORD), self.get_sealed(&second)).await?;
        Ok(match first.and_then(|bytes| unseal(&corrected(&bytes)?).ok()) {
            Some(AnyFirstRecord { writer, record }) => {
                Some(record.genesis.id.unwrap_or_else(|| RunId::of_old_run(&writer)))
            }
            None => second.filter(|bytes| unseal::<IgnoredAny>(bytes).is_ok()).map(|_| nameless),
        })
    }

    /// Whether the run has one of these formats. Its machines know no run log, so they would go on if it were retired.
    pub async fn has_old_format(&self, run: RunId) -> Result<bool> {
        for number in [0, 1] {
            if let Some(bytes) =
                self.get_sealed(&record_key(run, number)).await?.and_then(|it| corrected(&it))
            {
                return Ok(is_old_record(&bytes));
            }
        }
        Ok(run.is_old() || self.old_run().await? == Some(run))
    }
}

/// Whether this is a sound record of one of these formats.
pub fn is_old_record(bytes: &[u8]) -> bool {
    unseal(bytes).is_ok_and(|AnyFormat { format }| format < RUN_LOG_FORMAT.into())
}

impl RunHeader {
    /// The format of all records of its run, whichever release adds them. It follows from the numerics.
    pub(crate) fn format(&self) -> u32 {
        match self.numerics {
            ..=7 => RUN_LOG_FORMAT,
            8 => 5,
            9 => 6,
            _ => FORMAT_VERSION,
        }
    }

    /// Whether its run tells the spikes that a script has fired from the `times` that it has set, and initial values that
    /// are the run's own from its model's.
    pub fn tells_own_inputs(&self) -> bool {
        self.numerics > 7
    }

    /// See [`RunPast::has_coarse_sums`](ranvier_model::RunPast::has_coarse_sums).
    pub fn has_coarse_sums(&self) -> bool {
        self.numerics <= 7 || self.parent.as_ref().is_some_and(|parent| parent.has_coarse_sums)
    }

    /// See [`RunPast::has_old_failures`](ranvier_model::RunPast::has_old_failures).
    pub fn has_old_failures(&self) -> bool {
        self.numerics <= 9 || self.parent.as_ref().is_some_and(|parent| parent.has_old_failures)
    }

    /// Its numerics version and whether it has coarse sums, which together decide the last bits of its weights.
    pub fn numerics_of_synapses(&self) -> (u32, bool) {
        (self.numerics, self.has_coarse_sums())
    }

    /// Whether its scripts have saved the ranges in which their edits left the weights of lists.
    pub fn saves_ranges(&self) -> bool {
        self.numerics > 8
    }

    /// Whether the states that it commits say which of their drifting weights were learning.
    pub fn saves_learning(&self) -> bool {
        self.numerics > 8
    }
}

impl Store {
    /// The numbers of the projections that did not learn in a committed `step` of the run that has this `log`. `None` if the state
    /// after that step says so itself, as it does from numerics 9 on, or if nobody knows any more.
    pub async fn frozen_in_old_state(&self, log: &LogSummary, step: Step) -> Result<Option<Vec<usize>>> {
        let header = log.header();
        if step == header.start() {
            return Ok(header.parent.as_ref().and_then(|parent| parent.frozen.clone()));
        } else if header.saves_learning() {
            return Ok(None);
        }
        let change = self.change_in_force(log, step).await?;
        let projections = change.as_ref().map_or(&header.model, |it| &it.model)["projections"].as_array();
        let numbered = projections.into_iter().flatten().enumerate();
        Ok(Some(numbered.filter(|(_, it)| it["learning"] == false).map(|(number, _)| number).collect()))
    }
}

/// Whether this is one of the objects without which nothing shows whose the others are. They are deleted last.
pub fn shows_its_run(key: &str) -> bool {
    key == FIRST_RECORD || key == record_key(RunId::default(), 1)
}

/// Samples were known by the number of their variable in the model, which recorded the same throughout a run.
pub fn samples_of(number: usize) -> SectionKind {
    if number == 0 { SectionKind::Samples } else { SectionKind::SamplesOf(number as u32) }
}

/// In format 1 a share had one part or `null`, and not a list.
pub fn parts_by_share<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Vec<Part>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Listed {
        Several(Vec<Part>),
        AtMostOne(Option<Part>),
    }
    let parts = |listed| match listed {
        Listed::Several(parts) => parts,
        Listed::AtMostOne(part) => Vec::from_iter(part),
    };
    Ok(Vec::deserialize(deserializer)?.into_iter().map(parts).collect())
}

/// Whether this state is of format 1, so that only its checksums and its neurons can be checked.
pub fn has_no_columns(state: &Parts) -> bool {
    state.shares.iter().flatten().any(|part| part.name.is_none())
}
