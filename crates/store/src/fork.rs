//! Copying the state of a parent, to start another run from it.

use std::collections::BTreeMap;

use crate::layout::{STATE, owner_of, part_name};
use crate::part::{SectionFilter, SectionKind, malformed};
use crate::{
    Author, EncodedPart, History, LogSummary, ParentRun, Part, Parts, Result, RunHeader, RunId, Store,
};

/// A copy of a parent's state that is under way. A call that fails or is dropped loses one part at most.
#[derive(Clone, Debug)]
pub struct StateCopy {
    run: RunId,
    parent: Store,
    lineage: LogSummary,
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
        Self { run, parent: parent.clone(), lineage: lineage.clone(), copied: Vec::new() }
    }

    /// Whether it is a copy of the state that this log has committed.
    pub fn is_of(&self, lineage: &LogSummary) -> bool {
        (self.lineage.run(), self.lineage.state()) == (lineage.run(), lineage.state())
    }

    /// Whether all parts have been copied.
    pub fn is_whole(&self) -> bool {
        self.next_original().is_none()
    }

    /// To compare with [that of others](Store::rival_copies).
    pub fn progress(&self) -> CopyProgress {
        CopyProgress { parts: self.copied.len(), run: self.run }
    }

    fn next_original(&self) -> Option<(String, &Part)> {
        self.lineage.state()?.files(STATE).nth(self.copied.len())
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
        while !copy.is_whole() {
            self.copy_next_part(&mut copy).await?;
        }
        self.create_fork(header, &copy).await
    }

    /// One part at a time, since all of them need not fit in this machine's memory.
    pub async fn copy_next_part(&self, copy: &mut StateCopy) -> Result<()> {
        let Some((key, part)) = copy.next_original() else { return Ok(()) };
        let everything = SectionFilter::all(&[SectionKind::States, SectionKind::Spikes]);
        let sections = match copy.parent.read_part(&key, part, &everything).await {
            Ok(sections) => sections,
            Err(error) => return Err(copy.parent.unless_superseded(&copy.lineage, error).await),
        };
        let name = part_name(copy.run, copy.lineage.committed(), 0, copy.copied.len());
        let part = EncodedPart::new(STATE, Author::Fork(self.writer), name, sections)
            .ok_or_else(|| malformed(&key))?;
        self.write(&part).await?;
        copy.copied.push(part.description);
        Ok(())
    }

    /// The last step of [`Store::fork`], once the `copy` is whole.
    pub async fn create_fork(&self, mut header: RunHeader, copy: &StateCopy) -> Result<History> {
        if let Some(original) = copy.lineage.state() {
            let state = Parts {
                author: Author::Fork(self.writer),
                end: original.end,
                shares: vec![copy.copied.clone()],
            };
            header.parent = Some(ParentRun::new(&copy.parent, &copy.lineage, state).await?);
        }
        self.create_run(header).await
    }

    /// The copies that other launches are making here, or have given up.
    pub async fn rival_copies(&self) -> Result<Vec<CopyProgress>> {
        let mut parts_by_run = BTreeMap::new();
        for folder in self.backend.list(STATE).await? {
            if matches!(folder.parse(), Ok(Author::Fork(writer)) if writer != self.writer) {
                let names = self.backend.list(&format!("{STATE}/{folder}")).await?;
                names
                    .iter()
                    .filter_map(|name| owner_of(name))
                    .for_each(|run| *parts_by_run.entry(run).or_default() += 1);
            }
        }
        Ok(parts_by_run.into_iter().map(|(run, parts)| CopyProgress { parts, run }).collect())
    }
}
