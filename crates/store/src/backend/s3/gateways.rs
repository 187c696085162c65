//! Failing over between the gateways of one S3 service.
//!
//! No fixed timeout suits both a heartbeat and 200 MB of state. So a call that takes long is left to run
//! while its gateway answers pings, and moves on to the next as soon as it does not. On a link that is full of
//! transfers, pings are late or lost. So a transfer, which would have to begin again, only moves once another gateway
//! answers promptly.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::{iter::successors, pin::pin, time::Duration};

use futures::FutureExt;
use futures::future::{Either, select, select_ok};
use object_store::{Error, ObjectStoreExt, aws::AmazonS3, path::Path};
use tokio::time::{Instant, sleep, timeout};

use super::signing::WrongRegion;

const LEAST_PING_TIMEOUT_MS: u64 = 1_000;
const MOST_PING_TIMEOUT_MS: u64 = 16_000;

/// An answer within this time has met no long queue, and TCP has hardly had time to send a lost packet again.
const PROMPT_ANSWER: Duration = Duration::from_millis(200);

/// One connection can hang on a gateway that is well, so even a call with answered pings has a limit:
/// this many times the ping timeout, and time for its bytes at the slowest rate.
const PING_TIMEOUTS_A_CALL: u32 = 8;
const SLOWEST_BYTES_PER_S: u64 = 250_000;

/// A gateway that has failed gets no transfers for this long, since each would lose a ping timeout there.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(120);

const POISONED: &str = "nothing panics while it holds the times";

#[derive(Debug)]
pub struct Gateways {
    clients: Vec<(String, AmazonS3)>,
    ping: Path,
    /// The one that is tried first, except by transfers.
    favourite: AtomicUsize,
    /// How many transfers have begun. They take turns among the gateways.
    transfers: AtomicUsize,
    /// When each last failed a call.
    failed_at: Mutex<Vec<Option<Instant>>>,
    /// The wait before a ping, and for its answer. It grows while all gateways are slow.
    ping_timeout_ms: AtomicU64,
    /// Whether any call has succeeded, so that the keys and the bucket were right.
    has_served: AtomicBool,
}

/// Why a call failed.
#[derive(Debug)]
pub enum Failure {
    NoBucket,
    NoKey,
    Denied(String),
    /// Even though the request was signed by the service's clock, as far as that was known.
    WrongTime,
    WrongRegion(Option<String>),
    /// Even though the credentials were fetched anew.
    ExpiredToken,
    Rejected(String),
    /// A listing has a key that the client cannot take, such as one with two slashes in a row.
    OddKey(String),
    Full,
    /// A multipart upload was aborted, or was completed by a call whose answer was lost.
    NoUpload,
    /// Another gateway might do better.
    Unanswered(String),
}

impl Failure {
    /// The client keeps the response to itself, except in the text of its error.
    pub fn of(error: &Error) -> Self {
        if let Error::InvalidPath { source } = error {
            return Self::OddKey(source.to_string());
        }
        let mut causes = successors(Some(error as &dyn std::error::Error), |cause| cause.source());
        if let Some(WrongRegion(region)) = causes.find_map(|cause| cause.downcast_ref()) {
            return Self::WrongRegion(region.clone());
        }
        let text = error.to_string();
        let between = |open, close| Some(text.split_once(open)?.1.split_once(close)?.0);
        let status = between("status code: ", ' ').and_then(|status| status.parse::<u16>().ok());
        let code = between("<Code>", '<');
        let why = || code.map_or_else(|| root_cause(error), String::from);
        match (status, code) {
            (_, Some("NoSuchBucket")) => Self::NoBucket,
            (_, Some("NoSuchKey" | "NoSuchVersion")) => Self::NoKey,
            (_, Some("RequestTimeTooSkewed")) => Self::WrongTime,
            (_, Some("ExpiredToken" | "TokenRefreshRequired")) => Self::ExpiredToken,
            (_, Some("NoSuchUpload" | "InvalidPart")) => Self::NoUpload,
            (Some(507), _) | (_, Some("QuotaExceeded" | "XMinioAdminBucketQuotaExceeded")) => Self::Full,
            (Some(408 | 409 | 429), _) | (_, Some("RequestTimeout" | "IncompleteBody")) => {
                Self::Unanswered(why())
            }
            // The body was damaged on its way.
            (_, Some("XAmzContentSHA256Mismatch" | "BadDigest")) => Self::Unanswered(why()),
            // A proxy or a load balancer says that when it has no route, whatever the store holds.
            (Some(404), _) => Self::Unanswered("a 404 that is not from S3".into()),
            (Some(401 | 403), _) => Self::Denied(why()),
            (Some(300..=499 | 501), _) => Self::Rejected(why()),
            _ => Self::Unanswered(why()),
        }
    }
}

impl Gateways {
    /// Each process starts at a gateway of its own choice, which spreads the load.
    pub fn new(clients: Vec<(String, AmazonS3)>, ping: Path) -> Self {
        let favourite = fastrand::usize(..clients.len()).into();
        Self {
            transfers: 0.into(),
            failed_at: vec![None; clients.len()].into(),
            clients,
            ping,
            favourite,
            ping_timeout_ms: LEAST_PING_TIMEOUT_MS.into(),
            has_served: false.into(),
        }
    }

    /// A commit waits for the busiest gateway, and favourites that were chosen by chance are far from even.
    fn next_for_transfer(&self) -> usize {
        let (favourite, failed_at) = (self.favourite.load(Relaxed), self.failed_at.lock().expect(POISONED));
        let is_well = |&index: &usize| failed_at[index].is_none_or(|at| at.elapsed() > REST_AFTER_FAILURE);
        let well = Vec::from_iter((favourite..self.clients.len()).chain(0..favourite).filter(is_well));
        self.transfers.fetch_add(1, Relaxed).checked_rem(well.len()).map_or(favourite, |turn| well[turn])
    }

    /// Tries each gateway at most once. One that has lost its cluster knows no key and no bucket, and one may have a wrong
    /// clock. So such a refusal is final only if all give it, or if none has ever served this process.
    pub async fn call<'a, T, F: Future<Output = Result<T, Error>>>(
        &'a self,
        bytes: u64,
        request: impl Fn(&'a AmazonS3) -> F,
    ) -> Result<T, Failure> {
        let ping_timeout_ms = self.ping_timeout_ms.load(Relaxed);
        let ping_timeout = Duration::from_millis(ping_timeout_ms);
        let transfer_time = Duration::from_secs(bytes / SLOWEST_BYTES_PER_S);
        let (limit, is_transfer) =
            (ping_timeout * PING_TIMEOUTS_A_CALL + transfer_time, !transfer_time.is_zero());
        let (mut reasons, mut refusals, mut timed_out) = (Vec::new(), Vec::new(), false);
        let first = if is_transfer { self.next_for_transfer() } else { self.favourite.load(Relaxed) };
        for index in (first..self.clients.len()).chain(0..first) {
            let (name, client) = &self.clients[index];
            let began = Instant::now();
            let (answer, silence) =
                (pin!(request(client)), pin!(timeout(limit, self.silence(index, ping_timeout, is_transfer))));
            match select(answer, silence).await {
                Either::Left((Ok(answer), _)) => {
                    if ping_timeout_ms > LEAST_PING_TIMEOUT_MS && began.elapsed() < ping_timeout / 4 {
                        self.ping_timeout_ms.store(ping_timeout_ms / 2, Relaxed);
                    }
                    self.has_served.store(true, Relaxed);
                    return Ok(answer);
                }
                Either::Left((Err(error), _)) => match Failure::of(&error) {
                    Failure::Unanswered(why) => reasons.push(format!("{name}: {why}")),
                    refusal @ (Failure::Denied(_) | Failure::NoBucket | Failure::WrongTime) => {
                        reasons.push(format!("{name}: {refusal:?}"));
                        refusals.push(refusal);
                    }
                    verdict => return Err(verdict),
                },
                Either::Right(_) => {
                    timed_out = true;
                    reasons.push(format!("{name}: no answer in {} s", began.elapsed().as_secs()));
                }
            }
            self.failed_at.lock().expect(POISONED)[index] = Some(Instant::now());
            // Of many calls that fail together, only the first moves the favourite.
            let _ =
                self.favourite.compare_exchange(index, (index + 1) % self.clients.len(), Relaxed, Relaxed);
        }
        if timed_out {
            self.ping_timeout_ms.store((ping_timeout_ms * 2).min(MOST_PING_TIMEOUT_MS), Relaxed);
        }
        // A gateway that denies a key its rights has found that key.
        let lacks_rights =
            refusals.iter().any(|it| matches!(it, Failure::Denied(why) if why == "AccessDenied"));
        let is_final = lacks_rights || refusals.len() == self.clients.len() || !self.has_served.load(Relaxed);
        Err(refusals.pop().filter(|_| is_final).unwrap_or_else(|| Failure::Unanswered(reasons.join("; "))))
    }

    /// Ends when the gateway with this index leaves a ping unanswered.
    async fn silence(&self, index: usize, ping_timeout: Duration, is_transfer: bool) {
        loop {
            sleep(ping_timeout).await;
            let overdue = async {
                sleep(ping_timeout).await;
                while is_transfer && !self.is_another_prompt(index).await {
                    sleep(ping_timeout).await;
                }
            };
            if !matches!(select(pin!(self.ping(index)), pin!(overdue)).await, Either::Left((Ok(()), _))) {
                return;
            }
        }
    }

    /// Whether any gateway but the one with this index answers a ping as soon as it would over a free link.
    async fn is_another_prompt(&self, index: usize) -> bool {
        let others = (0..self.clients.len()).filter(|&other| other != index);
        let pings: Vec<_> = others.map(|other| self.ping(other).boxed()).collect();
        !pings.is_empty() && matches!(timeout(PROMPT_ANSWER, select_ok(pings)).await, Ok(Ok(_)))
    }

    /// "Not found" is an answer.
    async fn ping(&self, index: usize) -> Result<(), Error> {
        match self.clients[index].1.head(&self.ping).await {
            Err(Error::NotFound { .. }) => Ok(()),
            Err(error) if matches!(Failure::of(&error), Failure::Unanswered(_)) => Err(error),
            _ => Ok(()),
        }
    }
}

pub fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
