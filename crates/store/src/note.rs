//! A run's note, which a person writes by hand, or which comes with a launch.
//!
//! Each change creates the next of its numbered versions, and the last counts. So a request that arrives late changes nothing,
//! and a launch never replaces a note by hand that it has not seen.

use futures::future::try_join3;
use serde::{Deserialize, Serialize};

use crate::layout::{LAUNCH_NOTE, NOTE, OUTDATED_NOTE, PROVENANCE, bare};
use crate::seal::{seal, unseal};
use crate::twins::Twins;
use crate::{Result, RunId, Store};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    text: Option<String>,
    is_by_hand: bool,
    /// The last that came with a launch, even if it was turned down.
    offered: Option<String>,
}

/// The number of a version, from its name without the run.
pub(crate) fn version_of_note(name: &str) -> Option<u32> {
    name.strip_prefix(NOTE)?.strip_prefix('-')?.parse().ok()
}

fn key_of(run: RunId, version: u32) -> String {
    run.key(PROVENANCE, &format!("{NOTE}-{version}"))
}

fn last_version(names: &[String]) -> Option<u32> {
    names.iter().filter_map(|name| version_of_note(bare(name))).max()
}

/// The key of the version that counts, among the `names` of the run's provenance.
pub(crate) fn last_note_key(run: RunId, names: &[String]) -> Option<String> {
    last_version(names).map(|version| key_of(run, version))
}

fn text_of(note: &str) -> Option<String> {
    (!note.is_empty()).then(|| note.trim_end().to_owned())
}

impl Store {
    /// Replaces the run's note. An empty one removes it.
    pub async fn set_note(&self, run: RunId, note: &str) -> Result<()> {
        let by_hand = |old| Some(Note { text: text_of(note), is_by_hand: !note.is_empty(), ..old });
        self.change_note(run, by_hand).await.map(drop)
    }

    /// Gives the run the note that came with a launch, unless it has one that was written by hand. Launches are repeated,
    /// so there is a warning for the user only the first time that this note is turned down.
    pub async fn offer_note(&self, run: RunId, note: &str) -> Result<Option<String>> {
        let text = text_of(note);
        let offer = |old: Note| match old {
            // A repeated note may have been removed by hand since, and one that is there already may have been written so.
            _ if text == old.offered || text == old.text => None,
            Note { is_by_hand: true, .. } => Some(Note { offered: text.clone(), ..old }),
            _ => Some(Note { text: text.clone(), is_by_hand: false, offered: text.clone() }),
        };
        Ok(self.change_note(run, offer).await?.filter(|new| new.text != text).map(|_| {
            format!(
                "the run keeps its note, which was written by hand; `ranvier note {self} TEXT` replaces it"
            )
        }))
    }

    pub(crate) async fn has_note_after(&self, run: RunId, version: u32) -> Result<bool> {
        self.exists(&key_of(run, version.wrapping_add(1))).await
    }

    /// The note, for a caller that has listed the `names` of the run's provenance.
    pub(crate) async fn note_among(&self, run: RunId, names: &[String]) -> Result<Option<String>> {
        Ok(self.last_note(run, names).await?.1.text)
    }

    /// Gives the new note, if the `change` makes one.
    async fn change_note(&self, run: RunId, change: impl Fn(Note) -> Option<Note>) -> Result<Option<Note>> {
        loop {
            let (version, old) = self.last_note(run, &self.provenance_names(run).await?).await?;
            let (key, Some(new)) = (key_of(run, version.saturating_add(1)), change(old)) else {
                return Ok(None);
            };
            if self.create_with_copy(&key, seal(&new)).await? {
                self.show_to_earlier_releases(run, &new).await?;
                return Ok(Some(new));
            } else if version == u32::MAX {
                return Err(self.unfit(format!("its `{key}` is damaged; delete that file")));
            }
        }
    }

    async fn last_note(&self, run: RunId, names: &[String]) -> Result<(u32, Note)> {
        let has_old = names.iter().any(|name| [NOTE, LAUNCH_NOTE].contains(&bare(name)));
        let old = if has_old { self.unnumbered_note(run).await? } else { Note::default() };
        let Some(version) = last_version(names) else { return Ok((0, old)) };
        let found = self.best_of(&Twins::beside(key_of(run, version))).await?;
        let note = found.and_then(|(_, bytes)| unseal(&bytes).ok());
        // It still keeps the run from being pruned.
        let damaged =
            || Note { text: Some("(this note is damaged)".into()), is_by_hand: true, offered: None };
        let note: Note = note.unwrap_or_else(damaged);
        // An earlier release may have written one since ours was removed.
        Ok((version, if note.text.is_none() && old.text.is_some() { old } else { note }))
    }

    /// Their `prune` must also spare a run that they can read.
    async fn show_to_earlier_releases(&self, run: RunId, note: &Note) -> Result<()> {
        if self.of_run(run).header().await.is_ok_and(|it| it.is_some_and(|header| header.numerics > 7)) {
            return Ok(());
        }
        let key = run.key(PROVENANCE, NOTE);
        match &note.text {
            Some(text) => Ok(self.backend.put(&key, vec![format!("{text}\n\n").into()]).await?),
            None => Ok(self.backend.delete(&key).await?),
        }
    }

    /// Releases before format 5 kept the note, the last launch's, and the text that was outdated by that.
    async fn unnumbered_note(&self, run: RunId) -> Result<Note> {
        let read = async |name| self.backend.get_text(&run.key(PROVENANCE, name)).await;
        let (written, offered, outdated) =
            try_join3(read(NOTE), read(LAUNCH_NOTE), read(OUTDATED_NOTE)).await?;
        let written = if written.is_some() && written == outdated { offered.clone() } else { written };
        let is_by_hand = written.is_some() && written != offered;
        let [text, offered] =
            [written, offered].map(|it| it.and_then(|bytes| text_of(&String::from_utf8_lossy(&bytes))));
        Ok(Note { text, is_by_hand, offered })
    }
}
