//! Calls that the launch still makes, and that the run log has made needless.
#![allow(missing_docs)]

use crate::{History, LatestModel, LogSummary, Result, RunHeader, RunId, Store};

impl Store {
    pub async fn create_run_noting(&self, header: RunHeader, _: impl FnOnce()) -> Result<History> {
        self.create_run(header).await
    }
    pub async fn keep_header(&self, _: RunId) -> Result<bool> {
        Ok(false)
    }
    pub async fn check_drafts_are_safe(&self, _: &LogSummary) -> Result<()> {
        Ok(())
    }
    pub async fn check_holds_no_results(&self) -> Result<()> {
        Ok(())
    }
    pub async fn headless_run(&self) -> Result<Option<RunId>> {
        Ok(None)
    }
    pub async fn mixed_headers(&self) -> Result<Vec<RunHeader>> {
        Ok(Vec::new())
    }
    pub async fn forget_failed_removal(&self) -> Result<()> {
        Ok(())
    }
    pub async fn take_back_late_writes(&self) {}
    pub async fn remove_leftovers(&self, _: RunId, _: Option<&ranvier_model::Network>) -> Result<usize> {
        self.collect_runs().await
    }
    pub async fn keep_only_model(&self, _: &LatestModel) -> Result<()> {
        Ok(())
    }
    pub async fn forget_model_kept_for(&self, _: RunId) -> Result<()> {
        Ok(())
    }
}
