//! The real `SpikeHistory`, `SpikeRing`, `Parker`, `Scheduler` and `Progress`, under the model checker loom.

#![expect(dead_code, reason = "the engine uses more of the included files than the scenarios do")]

#[path = "../../src/delivery/history.rs"]
mod history;
#[path = "../../src/cpu/parker.rs"]
mod parker;
#[path = "../../src/delivery/payloads.rs"]
mod payloads;
#[path = "../../src/cpu/pinning.rs"]
mod pinning;
#[path = "../../src/cpu/progress.rs"]
mod progress;
#[path = "../../src/cpu/scheduler.rs"]
mod scheduler;
#[path = "../../src/delivery/spike_ring.rs"]
mod spike_ring;

mod block;
mod sync;

use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use ranvier_loom::thread;
use ranvier_model::{NeuronId, Spike, Step};

use self::block::Block;
use self::history::SpikeHistory;
use self::parker::Parker;
use self::scheduler::{Scheduler, Worker};
use self::{block as contention, history as delivery};

/// The real one tries many times before it waits, which would only multiply the interleavings.
mod lock {
    pub fn lock<T>(mutex: &super::sync::Mutex<T>) -> super::sync::MutexGuard<'_, T> {
        mutex.lock().unwrap()
    }
}

#[test]
fn every_ordering_of_the_history_is_strong_enough_and_none_could_be_weaker() {
    let scenarios = [
        a_step_becomes_complete_with_all_its_spikes_whoever_comes_last,
        a_block_may_write_several_steps_at_once,
        a_reader_finds_old_spikes_while_the_ring_grows,
    ];
    assert_eq!(ranvier_loom::check(3, &scenarios), 6);
}

#[test]
fn so_is_every_ordering_of_the_parker() {
    assert_eq!(ranvier_loom::check(3, &[a_thread_on_its_way_to_sleep_misses_no_work]), 2);
}

#[test]
fn a_block_reuses_a_slot_only_after_the_merge_has_read_it() {
    assert_eq!(
        ranvier_loom::check_lines(3, &[a_block_wraps_its_ring_while_another_merges], &["complete."]),
        2
    );
}

/// Loom finds no fault if any other of the scheduler's orderings is weakened. Two preemptions would take half a minute.
#[test]
fn the_scheduler_needs_the_orderings_that_claim_a_block_and_end_a_round() {
    let scenarios = [
        || two_threads_take_each_step_once_while_the_rings_wrap(|until| until),
        || two_threads_take_each_step_once_while_the_rings_wrap(|_| 3),
    ];
    let needed = ["is_advancing.", "fired_through."];
    assert_eq!(ranvier_loom::check_lines(1, &scenarios, &needed), 4);
}

/// For so many `blocks`, each at most two steps ahead. Other ranks have no more spikes through `declared`.
fn history(blocks: usize, declared: Step) -> Rc<SpikeHistory> {
    let mut history = SpikeHistory::new(0, 0, 3);
    history.set_writers(blocks, 0, 2);
    history.declare(declared, Some(0..3));
    Rc::new(history)
}

fn spikes(step: Step, neurons: Range<NeuronId>) -> Vec<Spike> {
    neurons.map(|neuron| Spike { step, neuron }).collect()
}

/// Has a thread write these `neurons` as the spikes of a `block` in each of the `steps`.
fn write(
    history: &Rc<SpikeHistory>,
    block: usize,
    steps: Range<Step>,
    neurons: Range<NeuronId>,
) -> thread::JoinHandle<()> {
    let history = history.clone();
    thread::spawn(move || {
        steps.for_each(|step| history.write_block(block, &spikes(step, neurons.clone()), step..=step))
    })
}

/// Checks that each complete step has the spikes of these `neurons`, and gives the last one.
fn read(history: &SpikeHistory, neurons: Range<NeuronId>) -> Step {
    let complete = history.complete();
    for step in 1..=complete {
        assert_eq!(Vec::from_iter(history.spikes_of(step)), spikes(step, neurons.clone()));
    }
    complete
}

fn a_step_becomes_complete_with_all_its_spikes_whoever_comes_last() {
    let history = history(2, 0);
    let blocks = [write(&history, 0, 1..2, 0..1), write(&history, 1, 1..2, 1..2)];
    history.write_remote(1, &spikes(1, 2..3));
    history.declare(1, None);
    read(&history, 0..3);
    blocks.into_iter().for_each(|block| block.join().unwrap());
    assert_eq!(read(&history, 0..3), 1);
}

fn a_block_may_write_several_steps_at_once() {
    let history = history(2, Step::MAX);
    let other = write(&history, 1, 1..3, 1..2);
    history.write_block(0, &[spikes(1, 0..1), spikes(2, 0..1)].concat(), 1..=2);
    read(&history, 0..2);
    other.join().unwrap();
    assert_eq!(read(&history, 0..2), 2);
}

/// A ring begins with room for 64 spikes.
fn a_reader_finds_old_spikes_while_the_ring_grows() {
    let history = history(1, Step::MAX);
    history.write_block(0, &spikes(1, 5..6), 1..=1);
    let burst = write(&history, 0, 2..3, 0..64);
    assert_eq!(Vec::from_iter(history.spikes_of(1)), spikes(1, 5..6));
    burst.join().unwrap();
    assert_eq!(Vec::from_iter(history.spikes_of(2)), spikes(2, 0..64));
}

/// Once the first step is complete, the second takes some of its slots.
fn a_block_wraps_its_ring_while_another_merges() {
    let history = history(2, Step::MAX);
    history.write_block(0, &spikes(1, 0..40), 1..=1);
    let next_step = write(&history, 0, 2..3, 0..40);
    history.write_block(1, &spikes(1, 40..41), 1..=1);
    next_step.join().unwrap();
    assert_eq!(read(&history, 0..41), 1);
}

/// Loom reports a lost wake-up as a deadlock.
fn a_thread_on_its_way_to_sleep_misses_no_work() {
    let shared = Rc::new((Parker::default(), [(); 2].map(|()| sync::AtomicBool::new(false))));
    for task in 0..2 {
        let shared = shared.clone();
        thread::spawn(move || {
            shared.1[task].store(true, Relaxed);
            shared.0.wake_all();
        });
    }
    let (parker, tasks) = &*shared;
    let has_work = || tasks.iter().all(|task| task.load(Relaxed));
    while !has_work() {
        parker.park_unless(has_work);
    }
}

/// The history has room for two steps, so the third overwrites the first, which the blocks read in the second.
fn two_threads_take_each_step_once_while_the_rings_wrap(meeting: fn(Step) -> Step) {
    let scheduler = Rc::new(Scheduler::default());
    let mut history = SpikeHistory::new(0, 0, 3);
    history.set_writers(2, 0, 2);
    history.declare(Step::MAX, Some(0..3));
    (0..2).for_each(|number| history.write_block(number, &block::fired(number, 1), 1..=1));
    let mut shared = scheduler.write();
    (shared.blocks, shared.histories) =
        (Vec::from_iter((0..2).map(|number| Block::at(1, number))), vec![history]);
    drop(shared);
    scheduler.reshare(2);

    let (other, mut worker) = (scheduler.clone(), Worker::default());
    let other = thread::spawn(move || other.serve(1));
    for until in 2..=3 {
        let shared = scheduler.read();
        shared.histories[0].declare(Step::MAX, Some(until - 2..until));
        scheduler.advance(&shared, until, meeting(until), &mut worker);
        assert!(shared.blocks.iter().all(|block| (until..=meeting(until)).contains(&block.step())));
    }
    scheduler.stop();
    other.join().unwrap();
}
