//! Copying the state of a parent, to start another run from it.

use std::collections::BTreeMap;

use ranvier_model::Step;

use crate::layout::{FORK_MARK, PROBES, STATE, owner_of, parse_part_name, part_key, part_name};
use crate::part::{SectionFilter, SectionKind, malformed};
use crate::{
    Author, Commit, EncodedPart, History, LogSummary, ParentRun, Part, Parts, Result, RunHeader, RunId, Store,
};

/// A copy of a parent's state that is under way. A call that fails or is dropped loses one part at most.
#[derive(Clone, Debug)]
pub struct StateCopy {
    run: RunId,
    parent: Store,
    lineage: LogSummary,
    /// The commit whose state it is, unless that is the state which the parent began with.
    commit: Option<Commit>,
    copied: Vec<Part>,
}

/// How far a copy has come. The greater of two is the one to go on with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopyProgress {
    parts: usize,
    run: RunId,
}

impl StateCopy {
    /// For the new `run`, which starts at the committed step of `parent`, whose log is `lineage`.
    pub fn new(run: RunId, parent: &Store, lineage: &LogSummary) -> Self {
        Self::of_commit(run, parent, lineage, lineage.last_commit().cloned())
    }

    /// The same for a run that starts at any `commit` whose state the parent has, or else where the parent began.
    pub fn of_commit(run: RunId, parent: &Store, lineage: &LogSummary, commit: Option<Commit>) -> Self {
        Self { run, parent: parent.clone(), lineage: lineage.clone(), commit, copied: Vec::new() }
    }

    /// Whether both are copies of the same state for the same run.
    pub fn is_like(&self, other: &Self) -> bool {
        (self.run, self.lineage.run(), self.state()) == (other.run, other.lineage.run(), other.state())
    }

    /// Whether all parts have been copied.
    pub fn is_whole(&self) -> bool {
        self.original(self.copied.len()).is_none()
    }

    /// To compare with [that of others](Store::rival_copies).
    pub fn progress(&self) -> CopyProgress {
        CopyProgress { parts: self.copied.len(), run: self.run }
    }

    fn original(&self, number: usize) -> Option<(String, &Part)> {
        self.state()?.files(STATE).nth(number)
    }

    fn state(&self) -> Option<&Parts> {
        self.commit.as_ref().map(|commit| &commit.state).or(self.lineage.first_state())
    }

    fn step(&self) -> Step {
        self.state().map_or(0, |state| state.end)
    }
}

impl Store {
    /// Like [`Store::create_run`], but the run starts at the committed step of `parent`, whose log is
    /// `lineage`. The state is copied, so the parent may then be deleted. Whether the new model may
    /// continue the old one is for the caller to check.
    pub async fn fork(&self, header: RunHeader, parent: &Store, lineage: &LogSummary) -> Result<History> {
        if let Some(history) = self.history().await? {
            return Ok(history);
        }
        let mut copy = StateCopy::new(header.id, parent, lineage);
        self.copy_remaining_parts(&mut copy).await?;
        self.create_fork(header, &copy).await
    }

    /// Makes the copy whole.
    pub async fn copy_remaining_parts(&self, copy: &mut StateCopy) -> Result<()> {
        while !copy.is_whole() {
            self.copy_next_part(copy).await?;
        }
        Ok(())
    }

    /// One part at a time, since all of them need not fit in this machine's memory.
    pub async fn copy_next_part(&self, copy: &mut StateCopy) -> Result<()> {
        if copy.copied.is_empty() {
            self.backend.overwrite(&copy.run.key(PROBES, FORK_MARK), Default::default()).await?;
        }
        if let Some(part) = self.copy_part(copy, copy.copied.len()).await? {
            copy.copied.push(part);
        }
        Ok(())
    }

    /// Deletes a copy that will not be finished. A whole one stays, since a header that names it may be on its way.
    pub async fn abandon_copy(&self, copy: &StateCopy) -> Result<()> {
        let (author, copied) = (Author::Fork(self.writer), copy.copied.iter().filter(|_| !copy.is_whole()));
        let keys = copied.filter_map(|part| Some(part_key(STATE, author, part.name.as_ref()?)));
        self.delete_all(keys.collect()).await?;
        if self.names_of(copy.run, &format!("{STATE}/{author}")).await?.is_empty() {
            self.backend.delete(&copy.run.key(PROBES, FORK_MARK)).await?;
        }
        Ok(())
    }

    /// Reads all of the state with which its run began, to see that it can be copied.
    pub async fn check_first_state(&self) -> Result<()> {
        let everything = SectionFilter::all(&[SectionKind::States, SectionKind::Spikes]);
        let parent = self.header().await?.and_then(|header| header.parent);
        for (key, part) in Vec::from_iter(parent.iter().flat_map(|parent| parent.state.files(STATE))) {
            self.read_part(&key, part, &everything).await?;
        }
        Ok(())
    }

    /// `None` if the state has no part with this `number`.
    async fn copy_part(&self, copy: &StateCopy, number: usize) -> Result<Option<Part>> {
        let Some(((key, part), state)) = copy.original(number).zip(copy.state()) else { return Ok(None) };
        let everything = SectionFilter::all(&[SectionKind::States, SectionKind::Spikes]);
        let sections = match copy.parent.read_part(&key, part, &everything).await {
            Ok(sections) => sections,
            Err(error) => return Err(copy.parent.unless_superseded(&copy.lineage, state, error).await),
        };
        let name = part_name(copy.run, state.end, 0, number);
        let part = EncodedPart::new(STATE, Author::Fork(self.writer), name, sections)
            .ok_or_else(|| malformed(&key))?;
        self.write(&part).await?;
        Ok(Some(part.description))
    }

    /// Adds to `header` what it says of the parent, once the `copy` is whole. After that the parent is no longer needed.
    /// If the header has a parent already, the copy is of another fork of that parent, and only the state is replaced.
    pub async fn name_parent(&self, header: &mut RunHeader, copy: &StateCopy) -> Result<()> {
        if let Some(original) = copy.state() {
            let state = Parts {
                author: Author::Fork(self.writer),
                end: original.end,
                shares: vec![copy.copied.clone()],
            };
            header.parent = Some(match header.parent.take() {
                Some(origin) => ParentRun { state, ..origin },
                None => {
                    let digest = copy.commit.as_ref().map(|commit| commit.totals.digest).unwrap_or_default();
                    ParentRun::new(&copy.parent, &copy.lineage, digest, state).await?
                }
            });
        }
        Ok(())
    }

    /// The last step of [`Store::fork`], once the `copy` is whole.
    pub async fn create_fork(&self, mut header: RunHeader, copy: &StateCopy) -> Result<History> {
        self.name_parent(&mut header, copy).await?;
        let history = self.create_run(header).await?;
        if history.run() == copy.run {
            self.copy_missing_parts(copy).await?;
            self.backend.delete(&copy.run.key(PROBES, FORK_MARK)).await?;
        }
        Ok(history)
    }

    /// While a launch is paused, a deletion may come and go, and delete its copy.
    async fn copy_missing_parts(&self, copy: &StateCopy) -> Result<()> {
        let present = self.backend.list(&format!("{STATE}/{}", Author::Fork(self.writer))).await?;
        for (number, part) in copy.copied.iter().enumerate() {
            if part.name.as_ref().is_some_and(|name| !present.contains(name)) {
                self.copy_part(copy, number).await?;
            }
        }
        Ok(())
    }

    /// The copies that other launches are making here, or have given up. One of an earlier step than our `copy` is left
    /// out, since the parent no longer keeps the rest of that state.
    pub async fn rival_copies(&self, copy: &StateCopy) -> Result<Vec<CopyProgress>> {
        let (runs, mut parts_by_run) = (self.runs().await?, BTreeMap::new());
        for folder in self.backend.list(STATE).await? {
            if matches!(folder.parse(), Ok(Author::Fork(writer)) if writer != self.writer) {
                let names = self.backend.list(&format!("{STATE}/{folder}")).await?;
                names
                    .iter()
                    .filter(|name| parse_part_name(name) >= Some(copy.step()))
                    .filter_map(|name| owner_of(name).filter(|&run| !runs.knows(run)))
                    .for_each(|run| *parts_by_run.entry(run).or_default() += 1);
            }
        }
        Ok(parts_by_run.into_iter().map(|(run, parts)| CopyProgress { parts, run }).collect())
    }
}
