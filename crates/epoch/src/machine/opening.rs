//! Before a machine takes part: founding the run, or making sure that the one in the store is the same.

use std::path::Path;
use std::time::Duration;

use futures::future::try_join;
use ranvier_model::Model;
use ranvier_store::{Genesis, History, ParentMatch, Store, StoreError};

use super::errands::{is_passing, too_slow};
use crate::{Error, Event, Experiment, Host, Parent, Settings};

impl Experiment {
    pub(super) fn genesis(&self) -> Genesis {
        let model = serde_json::from_str(&self.model.to_json()).expect("a model's JSON is valid");
        Genesis::new(model, &self.network, self.seed, self.numerics)
    }

    /// `of_models` lists what stands in the way between the recorded model and ours.
    fn differences(&self, theirs: &Genesis, of_models: impl FnOnce(&Model) -> Vec<String>) -> Vec<String> {
        let mut found = Vec::new();
        if theirs.seed != self.seed {
            found.push(format!("its seed is {}, not {}", theirs.seed, self.seed));
        }
        if theirs.numerics != self.numerics {
            let Genesis { numerics, version, .. } = theirs;
            found.push(format!(
                "its numerics version is {numerics} (release {version}), not {}",
                self.numerics
            ));
        }
        match Model::from_json(&theirs.model.to_string()) {
            Ok(model) => found.extend(of_models(&model)),
            Err(error) => found.push(format!("its model cannot be read: {error}")),
        }
        found
    }

    /// Refuses a store that holds another run. A fork may be accepted with a warning for the user.
    async fn accept(&self, theirs: &Genesis) -> Result<Option<String>, Error> {
        let mut differences = self.differences(theirs, |model| model.differences(&self.model));
        if let (Some(parent), None) = (&self.parent, &theirs.parent) {
            differences.push(format!("it began at time 0, not from {}", parent.location));
        }
        if !differences.is_empty() {
            return Err(Error::Different(differences));
        }
        match &theirs.parent {
            Some(recorded) => self.accept_parent(recorded).await,
            None => Ok(None),
        }
    }

    /// Compares the parent that this launch names with the `recorded` one, from which the run did begin.
    async fn accept_parent(&self, recorded: &ranvier_store::Parent) -> Result<Option<String>, Error> {
        let origin = format!("{} at {} ms", recorded.location, self.network.time_ms(recorded.state.end));
        let warn = |remark: &str| Ok(Some(format!("this run began from {origin}, {remark}")));
        let Some(Parent { store, location }) = &self.parent else { return warn("not at time 0") };
        let Some(history) = store.history().await? else {
            // A fork has its own copy of the state, so the same command resumes it after the parent is deleted.
            if Path::new(&store.to_string()) == Path::new(&recorded.location) {
                return warn("and that run is no longer there to compare with");
            }
            let reason = StoreError::NoRun(store.to_string()).to_string();
            return Err(Error::Parent { location: location.clone(), reason });
        };
        match recorded.compare(&history) {
            ParentMatch::Same => Ok(None),
            ParentMatch::Advanced => warn(&format!(
                "although that run has since gone on to {} ms",
                self.network.time_ms(history.committed())
            )),
            ParentMatch::Different => Err(Error::Different(vec![format!(
                "the one now in {location} is not the run that it began from, which was in {origin}"
            )])),
        }
    }
}

/// A store that this machine may take part in.
struct Opened {
    history: History,
    secret: [u8; 32],
    warning: Option<String>,
}

/// Gives the run's history and secret, waiting for as long as the store is away. Writes nothing to a store that
/// is refused, or that has nothing left to do.
pub(super) async fn open(
    store: &Store,
    experiment: &Experiment,
    settings: &Settings,
    host: &Host,
    on_event: &mut dyn FnMut(Event),
) -> Result<(History, [u8; 32]), Error> {
    // Copying connection lists into the store takes longer the more synapses they hold: allow 2 µs for each.
    let listed_synapses: u64 = experiment.network.lists().map(|list| list.synapses).sum();
    let first_patience = settings.timeout + 2 * Duration::from_micros(listed_synapses);
    // Copying a parent's state can take any time.
    let most_patience = first_patience * if experiment.parent.is_some() { 256 } else { 8 };
    let (mut patience, mut pause, mut told) = (first_patience, Duration::from_millis(50), false);
    loop {
        let error = match tokio::time::timeout(patience, attempt(store, experiment, settings, host)).await {
            Ok(Err(Error::Store(error))) if is_passing(&error) => error,
            Ok(result) => {
                let Opened { history, secret, warning } = result?;
                if told {
                    on_event(Event::Resumed);
                }
                warning.into_iter().map(Event::Warning).for_each(on_event);
                return Ok((history, secret));
            }
            Err(_) => {
                patience = (patience * 2).min(most_patience);
                too_slow()
            }
        };
        if !std::mem::replace(&mut told, true) {
            on_event(Event::Waiting(format!("for the store: {error}")));
        }
        tokio::time::sleep(pause).await;
        pause = (pause * 2).min(Duration::from_secs(1));
    }
}

async fn attempt(
    store: &Store,
    experiment: &Experiment,
    settings: &Settings,
    host: &Host,
) -> Result<Opened, Error> {
    if let Some(history) = store.history().await? {
        let warning = experiment.accept(history.genesis()).await?;
        if history.committed() >= settings.until {
            return Ok(Opened { history, secret: host.secret, warning });
        }
        store.check_log_is_complete(&history).await?;
        let ((), secret) = try_join(store.probe(), store.secret(host.secret)).await?;
        store.keep_lists(&experiment.network).await?;
        return Ok(Opened { history, secret, warning });
    }
    let lineage = match &experiment.parent {
        Some(parent) => Some((&parent.store, lineage(experiment, settings, parent).await?)),
        None => None,
    };
    store.probe().await?;
    store.keep_lists(&experiment.network).await?;
    let founding = async {
        match &lineage {
            Some((parent, lineage)) => store.fork(experiment.genesis(), parent, lineage).await,
            None => store.found(experiment.genesis()).await,
        }
    };
    let (history, secret) = try_join(founding, store.secret(host.secret)).await?;
    // Another machine may have founded the run first, with another model or another parent.
    let warning = experiment.accept(history.genesis()).await?;
    Ok(Opened { history, secret, warning })
}

async fn lineage(experiment: &Experiment, settings: &Settings, parent: &Parent) -> Result<History, Error> {
    let refuse = |reason| Err(Error::Parent { location: parent.location.clone(), reason });
    let Some(history) = parent.store.history().await?.filter(|history| history.state().is_some()) else {
        return refuse("it holds no committed window".into());
    };
    let obstacles = experiment.differences(history.genesis(), |theirs| {
        experiment.model.may_continue(theirs).err().iter().map(ToString::to_string).collect()
    });
    if !obstacles.is_empty() {
        return refuse(obstacles.join("; "));
    }
    if history.committed() >= settings.until {
        let reached_ms = experiment.network.time_ms(history.committed());
        return refuse(format!(
            "it has reached {reached_ms} ms, and the duration is an end time, so give a later one"
        ));
    }
    Ok(history)
}
