//! A closed loop: a script reads the neurons and edits the model between its steps, while the machines suffer all faults.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use ranvier_epoch::{
    EditedModel, Instruction, Interrupt, Joined, OPEN_END, Reply, Settings, State, Steering, close_open_run,
};
use ranvier_model::{Digest, Spike, Step};
use ranvier_store::Input;
use rayon::prelude::*;
use strum::VariantArray;
use tokio::time::{Instant, sleep};

use crate::auditor::Promise;
use crate::machines::Fate;
use crate::neurons::{Neurons, Reference, edited, word};
use crate::recovery::{CLUSTER, SECOND, settings};
use crate::schedule::{BY_CLOCK, COUPLED, Fault, Story, play_story};
use crate::seeded::{number, seeds};
use crate::world::{Aftermath, Bug, World, scenario};

/// What machines have said to the script, and it has yet to hear.
#[derive(Default)]
pub struct ScriptInbox(RefCell<VecDeque<Word>>);

pub enum Word {
    Joined(usize, Joined),
    Reply(Reply),
    Committed(Step),
}

impl ScriptInbox {
    pub fn tell(&self, word: Word) {
        self.0.borrow_mut().push_back(word);
    }
}

/// The one parameter of the mock neurons.
#[derive(Clone)]
struct Bias(u64);

impl EditedModel for Bias {
    fn apply(&mut self, change: &Bytes) {
        self.0 = edited(self.0, change);
    }

    fn encode(&self) -> Bytes {
        bytes(self.0)
    }
}

fn bytes(word: u64) -> Bytes {
    word.to_le_bytes().to_vec().into()
}

/// One round of the loop, with what an undisturbed run gives in it.
struct Round {
    step: Step,
    until: Step,
    edit: Option<Bytes>,
    /// Whether it asks for a commit once the edit is made.
    commits: bool,
    /// What is read at its end.
    answer: u64,
}

/// The script's rounds, in which each edit depends on the answer before it, and the run that they make.
fn rehearse(world: &World, rng: &mut Rng) -> (Vec<Round>, Reference) {
    let network = &world.experiment.network;
    let mut neurons = Neurons::new(network, std::slice::from_ref(&(0..network.neuron_count())), 0);
    let (mut rounds, mut reference, mut answer) = (Vec::new(), Reference::at_start(&neurons), 0);
    while neurons.step < world.physics.until {
        let (step, edit) = (neurons.step, (rng.u8(..4) > 0).then(|| bytes(answer)));
        let until = (step + [1, 2, 5, 30][rng.usize(..4)]).min(world.physics.until);
        neurons.bias = edit.iter().fold(neurons.bias, edited);
        reference.extend(&mut neurons, until);
        answer = neurons.read();
        rounds.push(Round { step, until, edit, commits: rng.u8(..6) == 0, answer });
    }
    (rounds, reference)
}

struct Script {
    world: Rc<World>,
    steering: Steering<Bias>,
    /// How often it has had to take spikes from the store.
    reads: u32,
}

impl Script {
    async fn until<T>(&mut self, mut outcome: impl FnMut(&mut Steering<Bias>) -> Option<T>) -> T {
        loop {
            for word in self.world.script.0.take() {
                match word {
                    Word::Joined(machine, joined) => assert!(self.steering.handle_joined(machine, joined)),
                    Word::Reply(reply) => self.steering.handle_reply(reply),
                    Word::Committed(step) => self.steering.handle_commit(step),
                }
            }
            while let Some((machine, command)) = self.steering.poll_command() {
                self.world.machine(machine).steer(command);
            }
            match outcome(&mut self.steering) {
                Some(outcome) => return outcome,
                None => sleep(self.world.physics.tick / 2).await,
            }
        }
    }

    async fn await_commit(&mut self, step: Step) {
        self.until(|steering| (steering.committed() >= step).then_some(())).await
    }

    async fn play(&mut self, &Round { step, until, ref edit, commits, answer }: &Round) {
        let (world, mut changes) = (self.world.clone(), Vec::from_iter(edit.clone()));
        let input =
            Some(Input { step, edits: changes.clone(), answers: vec![(Digest::default(), bytes(answer))] });
        if commits {
            // The state that is saved must lack an edit that the ranks have made already.
            let changes = std::mem::take(&mut changes);
            self.steering.give(Instruction { step, until: step, changes, ..Instruction::default() });
            self.steering.give(Instruction::ending_window(step));
            self.await_commit(step).await;
        }
        self.steering.give(Instruction {
            step,
            changes,
            input,
            until,
            queries: vec![Bytes::new()],
            ..Instruction::default()
        });
        let replies = self.until(Steering::take_replies).await;
        if replies.since > step {
            self.reads += 1;
            self.await_commit(replies.since).await;
        }
        let read = replies.answers[0].iter().fold(0, |sum: u64, part| sum.wrapping_add(word(part)));
        let spikes: &[Spike] = world.auditor.expected_spikes(replies.since, until);
        world.auditor.require(read == answer && replies.spikes == spikes, Promise::SameSpikes, || {
            format!("the script got a wrong reply at step {until}")
        });
    }
}

/// Gives how often the script had to take spikes from the store, and how many handovers there were.
async fn close_the_loop(mut story: Story) -> (u32, usize) {
    let (world, timeout) = (story.world.clone(), story.settings.timeouts.store);
    story.settings = Settings { until: OPEN_END, controller: Some(1), ..story.settings.clone() };
    let (rounds, reference) = rehearse(&world, &mut story.rng);
    let edits = Vec::from_iter(rounds.iter().filter_map(|round| Some((round.step, round.edit.clone()?))));
    world.auditor.expect(reference);
    (0..story.settings.machines).for_each(|_| story.launch(None, story.settings.clone()));

    let (mut pauses, asks_for_last_commit) =
        (story.rng.fork(), story.settings.window.time.is_none() || story.rng.bool());
    let mut script = Script { world: world.clone(), steering: Steering::new(0, Bias(0)), reads: 0 };
    let reads = Rc::new(std::cell::Cell::new(None));
    let (outcome, until) = (reads.clone(), world.physics.until);
    world.spawn(async move {
        for round in &rounds {
            script.play(round).await;
            sleep(timeout.mul_f64(3.0 * pauses.f64().powi(16))).await;
        }
        if asks_for_last_commit {
            script.steering.give(Instruction::ending_window(until));
        }
        script.await_commit(until).await;
        outcome.set(Some(script.reads));
    });

    let faults = Vec::from_iter(Fault::VARIANTS.iter().copied().filter(|&fault| fault != Fault::AddStranger));
    let kinds = Vec::from_iter((0..story.rng.usize(1..6)).map(|_| faults[story.rng.usize(..faults.len())]));
    let causes_of_handover = [Fault::SlowMachine, Fault::AddMachine];
    for strike in 0..story.rng.usize(2..10) {
        sleep(timeout.mul_f64(1.5 * story.rng.f64().powi(2))).await;
        let choice = if strike == 0 { &causes_of_handover } else { &kinds[..] };
        let fault = choice[story.rng.usize(..choice.len())];
        story.strike(fault);
    }
    story.await_remedies().await;
    story.replace_lost_machines(None);
    let deadline = Instant::now() + Duration::from_secs(120) + 60 * timeout;
    let is_in_time = world.within(deadline - Instant::now(), || reads.get().is_some()).await;
    world.auditor.require(is_in_time, Promise::Progress, || {
        format!("the script is stuck after step {}", world.committed())
    });
    if !is_in_time {
        return (0, 0);
    }

    world.alive().iter().for_each(|machine| machine.interrupt(Interrupt::Finish));
    world.settle().await;
    // A write can land seconds after its author has died.
    sleep(Duration::from_secs(6) + 6 * timeout).await;
    let (store, history) = (world.medium.store(0), world.history().await);
    let saved = store.edits(&history, 0..until).await.unwrap();
    let saved = saved.iter().flat_map(|input| input.edits.iter().map(|edit| (input.step, edit.clone())));
    world
        .auditor
        .require(saved.eq(edits), Promise::Durable, || "the store has other edits than were made".into());
    close_open_run(&store, until).await.unwrap();
    assert_eq!(world.status().await.state, State::Finished);
    (reads.get().unwrap(), history.epochs().iter().filter(|epoch| epoch.handover.is_some()).count())
}

/// Those of odd seeds have windows of a fixed length.
fn play(seed: u64, bug: Option<Bug>) -> Aftermath<Option<(u32, usize)>> {
    play_story(1..=4, if seed.is_multiple_of(2) { BY_CLOCK + seed } else { seed }, bug, async |story, _| {
        close_the_loop(story).await
    })
}

#[test]
fn a_closed_loop_gets_the_same_replies_and_saves_each_input_once_whatever_befalls_its_machines() {
    play_all(seeds(0, 2_000));
}

#[test]
fn so_does_one_of_coupled_neurons_whose_values_the_edits_change() {
    play_all(seeds(COUPLED[0].start, 1_000));
    let mut seeds = COUPLED[0].start..COUPLED[0].start + 100;
    assert!(seeds.any(|seed| !play(seed, Some(Bug::PublishValuesTooSoon)).breaches.is_empty()));
}

fn play_all(seeds: Range<u64>) {
    if let Some(seed) = number("SEED") {
        let aftermath = play(seed, None);
        println!("{}", aftermath.trace);
        return assert_eq!(aftermath.breaches, []);
    }
    let outcome = |seed| {
        let aftermath = play(seed, None);
        aftermath
            .breaches
            .first()
            .map_or(Ok(aftermath.value), |breach| Err(format!("SEED={seed}: {breach:?}")))
    };
    let outcomes: Vec<_> = seeds.into_par_iter().map(outcome).collect();
    let failures = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.as_ref().err()));
    assert!(failures.is_empty(), "{} failed: {:#?}", failures.len(), &failures[..failures.len().min(10)]);
    let counts = || outcomes.iter().flatten().flatten();
    assert!(counts().any(|&(reads, _)| reads > 0), "no epoch began in the middle of an instruction");
    assert!(counts().any(|&(_, handovers)| handovers > 0), "no neurons moved");
}

#[test]
fn ranks_that_forget_the_edits_before_their_epoch_or_answer_too_soon_are_caught() {
    for bug in [Bug::ForgetEdits, Bug::AnswerOnPartialInput] {
        assert!((0..100).any(|seed| !play(seed, Some(bug)).breaches.is_empty()), "{bug:?}");
    }
}

/// It dies when only one machine has its last instruction, or when another is lost, or at a harmless moment.
#[test]
fn machines_do_not_wait_for_the_instructions_of_a_script_that_has_died() {
    for (told, has_loss) in [(1, false), (3, true), (3, false)] {
        scenario(CLUSTER, async |world| {
            let settings = Settings { until: OPEN_END, controller: Some(1), ..settings(3) };
            let machines = [(); 3].map(|()| world.launch(&settings));
            let mut script = Script { world: world.clone(), steering: Steering::new(0, Bias(0)), reads: 0 };
            script.steering.give(Instruction { until: 20, ..Instruction::default() });
            script.await_commit(20).await;
            script.steering.give(Instruction { step: 20, until: 35, ..Instruction::default() });
            for (machine, command) in std::iter::from_fn(|| script.steering.poll_command()).take(told) {
                world.machine(machine).steer(command);
            }
            sleep(5 * SECOND).await;
            if has_loss {
                let leader = world.epochs().await[0].metadata.leader.pid as usize;
                machines[(leader + 1) % 3].end(Fate::Killed);
            }
            world.alive().iter().for_each(|machine| machine.interrupt(Interrupt::ControllerLost));
            assert!(world.within(8 * SECOND, || world.alive().is_empty()).await);
            assert_eq!(world.committed(), if told == 3 && !has_loss { 35 } else { 20 });
        });
    }
}
