//! The four promises, checked from outside against an undisturbed run.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::executor::block_on;
use ranvier_model::{Digest, Model, Network, Spike, Step};
use ranvier_store::{Batch, LogSummary, Query, StoreError};

use crate::medium::Medium;
use crate::neurons::{Neurons, Reference};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    SameSpikes,
    Durable,
    ReadersInOrder,
    WholeInput,
    /// Not one of the four, but worthless without.
    Progress,
    /// Nor is this: a stop commits every step that the machine had taken, and ends in time.
    CleanStop,
}

pub struct Auditor {
    network: Arc<Network>,
    until: Step,
    /// That of the network, unless another is [expected](Self::expect) before the first step.
    reference: OnceCell<Reference>,
    /// Takes its place once the log has a change of the model.
    changed_reference: OnceCell<Reference>,
    medium: Medium,
    /// The furthest commit that any machine or reader has been told of.
    pub acknowledged: Cell<Step>,
    /// How far the live reader has got.
    pub read: Cell<Step>,
    /// By all neurons together, also those that were rolled back.
    pub neuron_steps: Cell<u64>,
    /// The most steps before a handover that a rank has taken again without knowing its spikes.
    pub longest_blind_replay: Cell<Step>,
    /// The furthest step that any rank has taken.
    pub furthest: Cell<Step>,
    /// Whether the run has been removed, so that the store is another's.
    pub is_dismissed: Cell<bool>,
    pub breaches: RefCell<Vec<(Promise, String)>>,
}

impl Auditor {
    pub fn new(network: &Arc<Network>, until: Step, medium: Medium) -> Self {
        Self {
            network: network.clone(),
            until,
            reference: OnceCell::new(),
            changed_reference: OnceCell::new(),
            medium,
            acknowledged: Cell::new(0),
            read: Cell::new(0),
            neuron_steps: Cell::new(0),
            longest_blind_replay: Cell::default(),
            furthest: Cell::new(0),
            is_dismissed: Cell::new(false),
            breaches: RefCell::default(),
        }
    }

    pub fn expect(&self, reference: Reference) {
        assert!(self.reference.set(reference).is_ok(), "the run has begun");
    }

    /// Those of the steps in `(start, end]`, if the model is not changed.
    pub fn expected_spikes(&self, start: Step, end: Step) -> &[Spike] {
        self.reference().spikes(start, end)
    }

    fn reference(&self) -> &Reference {
        self.reference.get_or_init(|| Reference::new(&self.network, None, self.until))
    }

    pub fn require(&self, holds: bool, promise: Promise, otherwise: impl FnOnce() -> String) {
        if !holds {
            self.breaches.borrow_mut().push((promise, otherwise()));
        }
    }

    /// Checks every step of every rank, also those that will never be committed.
    pub fn stepped(&self, neurons: &Neurons) {
        self.neuron_steps.set(self.neuron_steps.get() + neurons.states.len() as u64);
        self.furthest.set(self.furthest.get().max(neurons.step));
        // A rank of the launch before a change may go on with its own model, as long as none of that is committed.
        let reference = match self.changed_reference.get() {
            _ if Arc::ptr_eq(&neurons.network, &self.network) => self.reference(),
            Some(changed) => changed,
            None => self.reference_of(&block_on(self.medium.after_the_worst().existing_summary()).unwrap()),
        };
        let expected = &reference.states[neurons.step as usize];
        let is_right = neurons.states.iter().all(|(neuron, state)| expected[neuron] == *state);
        self.require(is_right, Promise::WholeInput, || {
            format!("step {} was taken on wrong input", neurons.step)
        });
    }

    /// Someone was told that `step` is committed, so it must outlive a power cut from this moment on.
    pub fn told(&self, step: Step) {
        if step > self.acknowledged.get() {
            self.acknowledged.set(step);
            self.check_store();
        }
    }

    pub fn check_store(&self) {
        if self.is_dismissed.get() {
            return;
        }
        let acknowledged = self.acknowledged.get();
        let store = self.medium.after_the_worst();
        match block_on(store.verify()) {
            Err(StoreError::NoRun(_)) if acknowledged == 0 => {}
            Err(error) => self.require(false, Promise::Durable, || error.to_string()),
            Ok(verdict) => {
                let (kept, damage) = (verdict.log.committed(), verdict.damage);
                self.require(kept >= acknowledged && damage.is_empty(), Promise::Durable, || {
                    format!(
                        "{acknowledged} is acknowledged, but a power cut would leave {kept} and {damage:?}"
                    )
                });
                self.check_history(&block_on(store.history_of(&verdict.log)).expect("it has just been read"));
                let agrees = block_on(store.existing_summary()).is_ok_and(|log| log == verdict.log);
                self.require(agrees, Promise::Durable, || "a checkpoint changes what the log says".into());
            }
        }
    }

    fn reference_of(&self, log: &LogSummary) -> &Reference {
        let Some(change) = log.change() else { return self.reference() };
        self.changed_reference.get_or_init(|| {
            let changed = Model::from_tree(change.model.clone()).unwrap().check().unwrap();
            Reference::new(&self.network, Some((change.step, Arc::new(changed))), self.until)
        })
    }

    pub fn check_history(&self, history: &LogSummary) {
        let expected = self.reference_of(history).spikes(history.header().start(), history.committed());
        let is_right = history.totals().digest == Digest::of_spikes(expected);
        self.require(is_right, Promise::SameSpikes, || {
            format!("the digest at {} is wrong", history.committed())
        });
    }

    fn was_read(&self, batch: &Batch<Spike>) {
        let (from, through) = (self.read.replace(batch.through), batch.through);
        self.told(through);
        let reference = self.changed_reference.get().unwrap_or(self.reference());
        let is_right = from < through && batch.events == reference.spikes(from, through);
        self.require(is_right, Promise::ReadersInOrder, || {
            format!("a reader got wrong spikes after step {from}")
        });
    }
}

/// Follows the run through all that befalls the store, and goes on where it was when it is restarted.
pub async fn read_live(world: Rc<World>) {
    let (store, auditor) = (world.medium.store(u64::MAX), &world.auditor);
    let follow = async || {
        let query = Query { steps: auditor.read.get() + 1..=Step::MAX, neurons: None, follow: true };
        let mut reader = store.read(store.await_summary().await?, &query);
        loop {
            match reader.next_batch().await {
                Ok(Some(batch)) => auditor.was_read(&batch),
                Err(error) if error.is_transient() => tokio::time::sleep(Duration::from_millis(50)).await,
                end => return end.map(drop),
            }
        }
    };
    loop {
        if let Ok(Err(error)) = tokio::time::timeout(Duration::from_secs(10), follow()).await {
            auditor.require(error.is_transient(), Promise::ReadersInOrder, || {
                format!("a reader failed: {error}")
            });
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
