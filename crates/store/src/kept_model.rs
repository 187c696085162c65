//! The model of a run that is being replaced by a new run of that very model. Between the removal of the one and the
//! first record of the other, the store has no other copy.

use bytes::Bytes;
use ranvier_model::Step;
use serde::{Deserialize, Serialize};

use crate::layout::{KEPT_MODEL, TEMP_MARK, kept_model_key};
use crate::seal::{seal, unseal};
use crate::{History, ModelChange, Result, RunHeader, RunId, Store, StoreError};

/// What a log says of the latest model of its run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LatestModel {
    /// The run's header, which has its seeds and its first model.
    pub header: RunHeader,
    /// The latest change, if there was one.
    pub change: Option<ModelChange>,
    /// Whose log it is, and its length.
    run: RunId,
    records: u64,
    /// Whether it comes from the log, and not from a copy that was kept.
    #[serde(skip)]
    is_logged: bool,
}

impl LatestModel {
    /// The run whose model it is, unless the removal of that has begun.
    pub fn run(&self) -> Option<RunId> {
        self.is_logged.then_some(self.run)
    }
}

impl Store {
    /// The latest model of the run as it goes on, also if its removal has begun since the model was
    /// [kept](Store::keep_model).
    pub async fn latest_model(&self) -> Result<LatestModel> {
        self.or_kept(self.logged_model().await).await
    }

    /// The same [for a new run](History::model_for_new_runs).
    pub async fn model_for_new_runs(&self) -> Result<LatestModel> {
        let logged = async {
            let mut latest = self.logged_model().await?;
            if let Some(change) = latest.change.as_mut().filter(|it| it.has_assignments()) {
                let mut history = History::new(latest.header.clone());
                self.read_through(&mut history, latest.records).await?;
                change.model = history.model_for_new_runs(Step::MAX);
            } else if latest.change.is_none() {
                latest.header.model = History::new(latest.header.clone()).model_for_new_runs(Step::MAX);
            }
            Ok(latest)
        };
        self.or_kept(logged.await).await
    }

    async fn logged_model(&self) -> Result<LatestModel> {
        self.existing_summary().await.map(|log| LatestModel {
            header: log.header().clone(),
            change: log.change().cloned(),
            run: log.run(),
            records: log.records(),
            is_logged: true,
        })
    }

    async fn or_kept(&self, logged: Result<LatestModel>) -> Result<LatestModel> {
        // From format 3 on a removal takes the header first, so a log that can be read is whole.
        if logged.as_ref().map_or_else(StoreError::is_transient, |logged| !logged.run.is_old()) {
            return logged;
        }
        let mut keys = self.kept_models().await?;
        keys.retain(|key| !key.contains(TEMP_MARK));
        if keys.is_empty() {
            return logged;
        }
        let key = match (self.run_id().await?, &keys[..]) {
            (Some(run), _) => kept_model_key(run),
            (None, [only]) => only.clone(),
            // One was written late, and nothing tells which.
            (None, _) => return logged,
        };
        let kept = self.get_sealed(&key).await?;
        // Earlier releases kept it without a checksum.
        let parse =
            |bytes: Bytes| unseal::<LatestModel>(&bytes).or_else(|_| serde_json::from_slice(&bytes)).ok();
        let Some(kept) = kept.and_then(parse) else {
            return logged;
        };
        // The removal of a store of format 1 or 2 may leave a damaged log, or a shorter one with an earlier model.
        let is_whole = logged.as_ref().is_ok_and(|logged| logged.records >= kept.records);
        if is_whole { logged } else { Ok(kept) }
    }

    /// Makes the latest model outlast the removal of its run.
    pub async fn keep_model(&self) -> Result<()> {
        let (earlier, model) = (self.kept_models().await?, self.model_for_new_runs().await?);
        self.keep_in_place_of(earlier, &model).await
    }

    /// Makes this the model that is found here while there is no run.
    pub async fn keep_only_model(&self, model: &LatestModel) -> Result<()> {
        self.keep_in_place_of(self.kept_models().await?, model).await
    }

    async fn keep_in_place_of(&self, mut earlier: Vec<String>, model: &LatestModel) -> Result<()> {
        let key = kept_model_key(model.run);
        self.backend.put(&key, vec![seal(model)]).await?;
        earlier.retain(|it| *it != key);
        self.delete_all(earlier).await.map(drop)
    }

    /// Deletes any model that was kept.
    pub async fn forget_kept_model(&self) -> Result<()> {
        self.delete_all(self.kept_models().await?).await.map(drop)
    }

    /// Deletes the model that was kept for `run`. However late this comes, it spares one that a later launch has kept.
    pub async fn forget_model_kept_for(&self, run: RunId) -> Result<()> {
        let mut keys = self.kept_models().await?;
        self.confirm(run).await?;
        keys.retain(|key| !key.starts_with(&kept_model_key(run)));
        self.delete_all(keys).await.map(drop)
    }

    async fn kept_models(&self) -> Result<Vec<String>> {
        let mut names = self.backend.list("").await?;
        names.retain(|name| name.starts_with(KEPT_MODEL));
        Ok(names)
    }
}
