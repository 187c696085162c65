//! A run's note, which a person writes by hand, or which comes with a launch.
//!
//! A store has no compare-and-swap, and a launch must never replace a note by hand. So a launch may create the note, but
//! never writes over it. It says beside it which text is outdated, and which counts in its place.

use bytes::Bytes;
use futures::future::try_join3;

use crate::layout::{LAUNCH_NOTE, NOTE, OUTDATED_NOTE, PROVENANCE};
use crate::{Result, RunId, Store};

/// What the files of a note hold.
struct Notes {
    written: Option<Bytes>,
    of_last_launch: Option<Bytes>,
    outdated: Option<Bytes>,
}

impl Notes {
    fn is_outdated(&self) -> bool {
        self.written.is_some() && self.written == self.outdated
    }

    fn text(&self) -> Option<String> {
        let bytes = if self.is_outdated() { &self.of_last_launch } else { &self.written };
        bytes.as_ref().map(|bytes| String::from_utf8_lossy(bytes).trim_end().to_owned())
    }
}

impl Store {
    /// Replaces the run's note. An empty one removes it.
    pub async fn set_note(&self, run: RunId, note: &str) -> Result<()> {
        // The empty line tells it from a launch's note with the same words.
        self.write_note(run, NOTE, (!note.is_empty()).then(|| format!("{note}\n\n").into())).await
    }

    /// Gives the run the note that came with a launch, unless it has one that was written by hand. Launches are repeated,
    /// so there is a warning for the user only the first time that this note is turned down.
    pub async fn offer_note(&self, run: RunId, note: &str) -> Result<Option<String>> {
        let text = (!note.is_empty()).then(|| note.trim_end().to_owned());
        let offered = text.as_ref().map(|text| Bytes::from(format!("{text}\n")));
        let notes = self.notes(run).await?;
        // A repeated note may have been removed by hand since, and one that is there already may have been written so.
        if offered == notes.of_last_launch || text == notes.text() {
            return Ok(None);
        }
        if let (None, Some(offered)) = (&notes.written, &offered) {
            self.backend.create(&run.key(PROVENANCE, NOTE), offered.clone()).await?;
        } else if notes.written == notes.of_last_launch {
            self.write_note(run, OUTDATED_NOTE, notes.written).await?;
        }
        self.write_note(run, LAUNCH_NOTE, offered).await?;
        Ok((self.note(run).await? != text).then(|| {
            format!(
                "the run keeps its note, which was written by hand; `ranvier note {self} TEXT` replaces it"
            )
        }))
    }

    pub(crate) async fn note(&self, run: RunId) -> Result<Option<String>> {
        Ok(self.notes(run).await?.text())
    }

    async fn notes(&self, run: RunId) -> Result<Notes> {
        let read = async |name| self.backend.get_text(&run.key(PROVENANCE, name)).await;
        let (written, of_last_launch, outdated) =
            try_join3(read(NOTE), read(LAUNCH_NOTE), read(OUTDATED_NOTE)).await?;
        Ok(Notes { written, of_last_launch, outdated })
    }

    /// An empty note has no file.
    async fn write_note(&self, run: RunId, name: &str, bytes: Option<Bytes>) -> Result<()> {
        let key = run.key(PROVENANCE, name);
        match bytes {
            Some(bytes) => Ok(self.backend.put(&key, vec![bytes]).await?),
            None => Ok(self.backend.delete(&key).await?),
        }
    }
}
