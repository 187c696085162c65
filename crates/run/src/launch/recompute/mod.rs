//! Beginning a run from a state that was not kept. One machine computes that state again, and writes it for the new run,
//! which becomes the store's current one only when it is complete.

mod last_state;
mod new_run;
mod paging;
mod way;

use std::borrow::Cow;
use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::{Either, OptionFuture, select};
use futures::{Stream, StreamExt, stream};
use ranvier_epoch::{Ending, Event, Experiment, HintSocket, Host, Interrupt, LocalRanks, Outcome, Settings};
use ranvier_model::{Continuation, Step};
use ranvier_request::Recomputation;
use ranvier_store::{RunId, Store, StoreError};
use tokio::runtime::Handle;

use self::last_state::after_opening;
pub(crate) use self::last_state::compute_last_state;
use self::new_run::NewRun;
use self::way::{Way, random};
use super::keep::missed_states;
use crate::results::{Recount, at_work};
use crate::{Error, LayoutRequest, tidy};

/// How often a launch looks whether another has been quicker.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What a launch allows for computing a state again.
#[derive(Clone)]
pub struct RecomputeLimits {
    /// That of one rank.
    pub layout: LayoutRequest,
    /// The work is saved after each stretch of so many steps, as well as by the clock.
    pub window_steps: Option<Step>,
}

/// As [`ranvier_epoch::take_part`], with the work that the protocol leaves to its caller: computing a state again, counting
/// spikes again, and telling what the store's retired runs take.
///
/// Spikes are counted only while the store is being opened. A machine that has taken part by then gives
/// [`Uncounted`](ranvier_epoch::Error::Uncounted), and has to begin anew.
pub(super) async fn take_part(
    store: &Store,
    experiment: &Experiment,
    settings: &Settings,
    host: &Host<impl HintSocket>,
    ranks: &mut impl LocalRanks,
    interrupts: impl Stream<Item = Interrupt>,
    mut on_event: impl FnMut(Event),
) -> Result<Outcome, Error> {
    let (mut interrupts, mut tidying) = (pin!(interrupts.chain(stream::pending())), None);
    let (mut settings, has_opened) = (Cow::Borrowed(settings), Cell::new(false));
    let mut tidy_on_retirement = |event| match event {
        Event::Opened(_) => {
            has_opened.set(true);
            on_event(event);
        }
        Event::Retired => {
            let store = store.clone();
            tidying = Some(aside(async move || tidy(&store).await.ok().flatten()));
        }
        other => on_event(other),
    };
    let window_steps = settings.window.steps.filter(|_| settings.window.time.is_none());
    let limits = RecomputeLimits { layout: LayoutRequest::of_one_rank(&host.capacity), window_steps };
    let outcome = loop {
        let events = &mut tidy_on_retirement;
        let need = match ranvier_epoch::take_part(
            store,
            experiment,
            &settings,
            host,
            ranks,
            &mut interrupts,
            &mut *events,
        )
        .await
        {
            Err(need) if !has_opened.get() => need,
            Err(error) => after_opening(store, error).await?,
            Ok(outcome) => break outcome,
        };
        let work = async {
            match need {
                ranvier_epoch::Error::NotKept { state, replaces } => {
                    recompute(store, experiment, *state, replaces, limits.clone(), events).await
                }
                ranvier_epoch::Error::Uncounted { run, steps } => {
                    let totals =
                        recount(store.of_run(run), experiment, steps, limits.layout.clone(), events).await?;
                    settings
                        .to_mut()
                        .recounted
                        .extend(totals.into_iter().map(|(step, it)| ((run, step), it)));
                    Ok(())
                }
                ranvier_epoch::Error::Store(lack @ StoreError::LacksState(_)) => {
                    let refusal = settings.controller.is_none().then_some(lack);
                    if compute_last_state(store, refusal, events).await? && settings.mpi_job.is_none() {
                        return Err(Error::LogIsMended);
                    }
                    if has_opened.get() { Err(Error::BeginAnew) } else { Ok(()) }
                }
                error => Err(error.into()),
            }
        };
        tokio::select! {
            biased;
            done = work => done?,
            Some(interrupt) = interrupts.next() => {
                let ending = if interrupt.is_stop() { Ending::Stopped } else { Ending::Aborted };
                return Err(ranvier_epoch::Error::Interrupted(ending).into());
            }
        }
    };
    if outcome.ending == Ending::Finished {
        missed_states(&settings.keep, &outcome.log).into_iter().map(Event::Warning).for_each(&mut on_event);
        tokio::select! {
            _ = interrupts.next() => {}
            sizes = OptionFuture::from(tidying) => if let Some(sizes) = sizes {
                let retired = format!("the run that was in {store} is retired, and `ranvier restore {store}` brings it back");
                on_event(Event::Notice(Vec::from_iter([retired].into_iter().chain(sizes)).join("; ")));
            },
        }
    }
    Ok(outcome)
}

/// Begins the run of `experiment` in `store` from a `state` that was not kept, in the place of the run that it `replaces`.
/// Another launch may be quicker.
pub async fn recompute(
    store: &Store,
    experiment: &Experiment,
    state: Recomputation,
    replaces: Option<RunId>,
    limits: RecomputeLimits,
    on_event: impl FnMut(Event),
) -> Result<(), Error> {
    telling(on_event, |teller| {
        let tell = move |event| drop(teller.unbounded_send(event));
        begin_run(store, experiment, state, replaces, limits, tell)
    })
    .await
}

/// The totals of the run of `store` at each of some `steps`.
async fn recount(
    store: Store,
    experiment: &Experiment,
    steps: Vec<Step>,
    layout: LayoutRequest,
    on_event: impl FnMut(Event),
) -> Result<Vec<(Step, Vec<u64>)>, Error> {
    let network = experiment.network.clone();
    telling(on_event, |teller| {
        aside(async move || {
            let warn = move |text| drop(teller.unbounded_send(Event::Warning(text)));
            let on_wait = warn.clone();
            let store = store.with_patience(move |why| on_wait(format!("waiting for the store: {why}")));
            let (mut recount, mut totals) = (Recount::within(layout), Vec::new());
            for step in steps {
                totals.push((step, recount.totals_at(&store, &network, step, Step::MAX, &warn).await?));
            }
            Ok(totals)
        })
    })
    .await
}

/// Does some `work`, and passes on the events that it sends from any thread.
async fn telling<F: Future>(
    mut on_event: impl FnMut(Event),
    work: impl FnOnce(mpsc::UnboundedSender<Event>) -> F,
) -> F::Output {
    let (sender, mut events) = mpsc::unbounded();
    let mut work = pin!(work(sender));
    let done = loop {
        tokio::select! {
            biased;
            Some(event) = events.next() => on_event(event),
            done = &mut work => break done,
        }
    };
    events.close();
    events.map(on_event).collect::<()>().await;
    done
}

async fn begin_run(
    store: &Store,
    experiment: &Experiment,
    state: Recomputation,
    replaces: Option<RunId>,
    limits: RecomputeLimits,
    tell: impl Fn(Event) + Clone + Send + Sync + 'static,
) -> Result<(), Error> {
    let Recomputation { store: old, step, earlier, continuation, warnings } = state;
    let [old, patient] = [&old, store].map(|store| {
        let tell = tell.clone();
        store.with_patience(move |why| tell(Event::Warning(format!("waiting for the store: {why}"))))
    });
    let way = Way::new(patient.clone(), old, step, earlier, limits).await?;
    let start = match continuation {
        Continuation::Fork => way.old.nearest_state(&way.history, step - 1).await?,
        // The new run needs parts of its own for all earlier windows.
        Continuation::Change => way.history.header().start(),
    };
    let reached = way.earlier.as_ref().map_or(start, |(_, state)| state.end.max(start));
    let reached = way.whole_waypoints().await?.pop().map_or(reached, |it| it.state.end.max(reached));
    let [start_ms, time_ms] = [reached, step].map(|step| experiment.network.time_ms(step));
    tell(Event::Warning(format!(
        "the state of {} at {time_ms} ms was not kept, so this machine first computes it again from {start_ms} ms",
        way.old
    )));
    warnings.into_iter().map(Event::Warning).for_each(&tell);
    patient.probe().await?;
    let run = RunId::new(random()?);
    let warn = tell.clone();
    let new = NewRun { way, run, replaces, start, warn: Box::new(move |text| warn(Event::Warning(text))) };
    let experiment = experiment.clone();
    let work = async move || {
        let store = new.way.store.clone();
        let own = async {
            match continuation {
                Continuation::Fork => new.fork(&experiment).await,
                Continuation::Change => new.branch(&experiment).await,
            }
        };
        let of_another = async {
            while [replaces, Some(run)].contains(&store.run_id().await?) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
            Ok(())
        };
        tokio::select! {
            begun = own => begun,
            begun = of_another => begun,
        }
    };
    let begun = async {
        patient.announce_draft(run).await?;
        at_work(&patient, run, async { aside(work).await }).await
    };
    let begun = begun.await;
    let current = patient.run_id().await?;
    if current == Some(run) && replaces.is_some() {
        tell(Event::Retired);
    }
    if current != replaces {
        // Garbage only takes room, so the run begins even if it cannot be deleted.
        _ = store.collect_runs().await;
    }
    // Whoever begins a run first deletes what the others have written, which is no failure.
    if current == replaces { begun } else { Ok(()) }
}

/// Starts `work` on a thread of its own, so that signals are heard however long it computes. If the future is dropped, the
/// work ends at its next `await`.
fn aside<T: Send + 'static>(work: impl AsyncFnOnce() -> T + Send + 'static) -> impl Future<Output = T> {
    let (runtime, (is_wanted, is_dropped)) = (Handle::current(), oneshot::channel::<()>());
    let done =
        tokio::task::spawn_blocking(move || match runtime.block_on(select(pin!(work()), is_dropped)) {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        });
    async move {
        let _is_wanted = is_wanted;
        let result = done.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        result.expect("the work is still wanted")
    }
}
