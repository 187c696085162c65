//! Telling the other machines that the model cannot take a step.
//!
//! They may be unable to get that far without this one, and would then wait for it. The news goes into the log, where a
//! machine that is paused, cut off or late finds it too. It does not concern a shorter run, or another model.

use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Driver;
use super::calls::{CallKind, may_pass};
use super::requests::Response;
use crate::{DeadEnd, HintSocket, LocalRanks};

/// A machine that has failed waits for the store for no more than so many timeouts, nor for longer than a stop allows.
const TIMEOUTS_TO_TRY: u32 = 32;

impl<R: LocalRanks, S: HintSocket> Driver<'_, R, S> {
    /// Returns at once unless this machine has settled on a dead end, and there can be others to tell.
    pub(super) async fn tell_of_dead_end(&mut self) {
        let known = &self.protocol.known;
        let Some(dead_end) = self.dead_end.take().filter(|_| !known.is_standalone()) else { return };
        let latest = Instant::now() + TIMEOUTS_TO_TRY * known.intervals().timeouts.store;
        let deadline = self.protocol.stop_deadline.map_or(latest, |it| it.min(latest));
        _ = timeout_at(deadline, self.append_until_told(&dead_end)).await;
    }

    async fn append_until_told(&mut self, dead_end: &DeadEnd) {
        let (store, intervals) = (self.requests.store, self.protocol.known.intervals());
        self.requests.calls.cancel(|kind| kind != CallKind::WriteHeartbeat);
        // Reading the log fails once it has such a record, from whichever machine, or has another model.
        while self.handle_response(Response::Logged).is_ok() {
            let last_word = self.protocol.leadership.last_word(&self.protocol.known, dead_end);
            let append = async {
                let mut log = self.requests.log.lock().await;
                store.catch_up(&mut log).await?;
                let (record, _) = last_word.after(&log.summary, self.host.unix_ms())?;
                _ = store.append(&mut *log, record).await?;
                store.refresh(&mut *log).await
            };
            match timeout(4 * intervals.timeouts.store, append).await {
                Ok(Err(error)) if may_pass(&error) => sleep(intervals.heartbeat).await,
                Ok(Err(_)) => return,
                Ok(Ok(_)) | Err(_) => {}
            }
        }
    }
}
