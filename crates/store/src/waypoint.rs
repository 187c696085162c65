//! What a launch has saved on its way to a state that was not kept, so that another can go on from there.
//!
//! It belongs to a [draft](Store::announce_draft) that never begins, and so is garbage once any run does.

use std::ops::Range;

use ranvier_model::{Digest, NeuronId};
use serde::{Deserialize, Serialize};

use crate::layout::{FORK_MARK, INPUTS, PROBES, SPIKES, STATE, bare, part_name};
use crate::part::{SectionFilter, malformed};
use crate::seal::{seal, unseal};
use crate::{Author, Commit, EditSummary, EncodedPart, Input, Part, Parts, Result, RunId, Share, Store};

/// The state of some neurons of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waypoint {
    /// Whose files these are.
    pub draft: RunId,
    /// The run that is computed again, and its [fingerprint](Store::fingerprint) through the step that is wanted.
    pub of: (RunId, Digest),
    /// All of the run's, or one lot of them.
    pub neurons: Range<NeuronId>,
    /// Their state.
    pub state: Parts,
    /// For a lot, those of its spikes in the window that has the state's step: through that step, and after it.
    pub digests: [Digest; 2],
}

impl Waypoint {
    fn key(&self) -> String {
        self.draft.key(PROBES, &format!("{FORK_MARK}-{}-{}", self.state.end, self.neurons.start))
    }
}

impl Store {
    /// Shows a `waypoint` to later launches, once its parts are written.
    pub async fn add_waypoint(&self, waypoint: &Waypoint) -> Result<()> {
        Ok(self.backend.put(&waypoint.key(), vec![seal(waypoint)]).await?)
    }

    /// Those that are `of` this run.
    pub async fn waypoints(&self, of: (RunId, Digest)) -> Result<Vec<Waypoint>> {
        let (runs, mut found) = (self.runs().await?, Vec::new());
        for key in self.keys_where(PROBES, |name| bare(name).starts_with(FORK_MARK)).await? {
            let waypoint = self.get_sealed(&key).await?.and_then(|bytes| unseal::<Waypoint>(&bytes).ok());
            found.extend(waypoint.filter(|it| it.of == of && it.key() == key && runs.awaits(it.draft)));
        }
        Ok(found)
    }

    /// Deletes one that is no longer needed.
    pub async fn delete_waypoint(&self, waypoint: &Waypoint) -> Result<()> {
        self.backend.delete(&waypoint.key()).await?;
        let is_its_own = |part: &Part| part.name.as_ref().is_some_and(|name| waypoint.draft.owns(name));
        let parts = waypoint.state.files(STATE).filter(|(_, part)| is_its_own(part));
        self.delete_all(parts.map(|(key, _)| key).collect()).await.map(drop)
    }

    /// Adds a copy of a `state` in this store to a `share` of the new `run`.
    pub async fn copy_state(&self, state: &Parts, run: RunId, share: &mut Share) -> Result<()> {
        for file in Vec::from_iter(state.files(STATE)) {
            let name = part_name(run, share.end, share.member, share.state.len());
            share.state.push(self.copy_file(self, file, STATE, share.author, name).await?);
        }
        Ok(())
    }

    /// Fills the empty `shares` of a window of the new `run` with a copy of that `window` in the `old` one, but for its state.
    pub async fn copy_window(
        &self,
        old: &Store,
        window: &Commit,
        run: RunId,
        shares: &mut [Share],
    ) -> Result<()> {
        for (folder, parts) in [(SPIKES, Some(&window.spikes)), (INPUTS, window.inputs.as_ref())] {
            let Some(parts) = parts else { continue };
            let members =
                parts.shares.iter().enumerate().flat_map(|(member, it)| it.iter().map(move |_| member));
            for (member, file) in Vec::from_iter(members.zip(parts.files(folder))) {
                let Share { author, spikes, inputs, .. } = &mut shares[member];
                let copies = if folder == SPIKES { spikes } else { inputs };
                let name = part_name(run, parts.end, member, copies.len());
                copies.push(self.copy_file(old, file, folder, *author, name).await?);
            }
        }
        shares[0].edits = EditSummary::of_all(old.inputs_of(window).await?.iter().map(Input::edit_summary));
        shares[0].activity = window.activity.clone();
        Ok(())
    }

    async fn copy_file(
        &self,
        from: &Store,
        (key, part): (String, &Part),
        folder: &str,
        author: Author,
        name: String,
    ) -> Result<Part> {
        let sections = from.read_part(&key, part, &SectionFilter::everything()).await?;
        let copy = EncodedPart::new(folder, author, name, sections).ok_or_else(|| malformed(&key))?;
        self.write(&copy).await?;
        Ok(copy.description)
    }
}
