//! How long machines wait for each other, found by playing some hundred steps through.
//!
//! On a steady network a machine would hardly wait, since one batch travels while it computes the next. But machines and
//! links stall. A stall holds up all who are tied to that machine, by as much as it outlasts their slack, and they hold up
//! others in turn. No formula follows that through pools and chains of several widths.
//!
//! If the machines' [`Delays`] have been measured, each batch's delay is drawn from them. Otherwise stalls and delays are
//! guessed from the latency.

use std::collections::{BTreeMap, BTreeSet};

use bit_set::BitSet;
use fastrand::Rng;
use ranvier_model::Step;

use crate::Delays;
use crate::cost::JITTER;
use crate::forecast::{Forecaster, greatest};
use crate::placement::Layout;
use crate::routes::Cadence;
use crate::search::shortest;

/// The least and the greatest share of the time that is put down to stalls.
const STALLS: [f64; 2] = [0.005, 1.0];
/// The mean length of a stall, in latencies. A network that is far from its hardware has both long paths and long stalls.
/// A measured link keeps its delay for as long.
const STALL_LATENCIES: f64 = 3.0;
/// The share of the latency that differs from message to message.
const VARYING_LATENCY: f64 = 0.8;
/// Sending a batch to another machine and receiving one from it take a core so long.
const PEER_S: f64 = 30e-6;
/// The usual share of the time in stalls. Measured delays have the stalls in them.
const USUAL_STALLS: f64 = 0.08;
/// In a spell a machine may lose up to the first share of its speed. If it shares its host, that may be the second.
const DEEPEST_SPELL: [f64; 2] = [0.2, 0.6];
/// Machines that are this far apart are taken to share their hosts.
const SHARED_LATENCY_S: f64 = 1e-3;
/// A spell is long beside the delays inside a group.
const SPELL_STEPS: usize = 100;
/// So many steps are played, of all machines together. Each takes at least the second number.
const STEPS: [usize; 2] = [16_000, 100];
/// With measured delays each takes at least this many times the shortest lookahead too, unless that is more than the second.
const LOOKAHEADS: [usize; 2] = [16, 2000];
/// A machine is taken to wait only for so many others, those with the shortest lookaheads. The rest reach it through those.
const MOST_SENDERS: usize = 32;

/// Who waits for whom in one layout.
pub(super) struct Ties {
    machines: Vec<TiedMachine>,
    latency_s: f64,
    deepest_spell: f64,
    is_measured: bool,
    /// How many steps are played.
    steps: usize,
}

struct TiedMachine {
    place: usize,
    inputs: Vec<Input>,
    /// What its messages take of each step.
    messages_s: f64,
    extra_latency_s: f64,
    delays: Option<Delays>,
}

/// The batches that a machine needs from another.
struct Input {
    /// An index into [`Ties::machines`].
    sender: usize,
    lookahead: usize,
    period: usize,
}

/// A machine during a play.
struct Player {
    now_s: f64,
    slowness: f64,
    rng: Rng,
    /// For each input, the next step that needs a further batch.
    next_needs: Vec<usize>,
    /// The least of those.
    next_need: usize,
}

impl Ties {
    /// It plays `effort` times the usual number of steps.
    pub fn new(forecaster: &Forecaster, layout: &Layout, effort: f64) -> Self {
        let Forecaster { graph, groups, hosts, .. } = forecaster;
        let mut owned = BTreeMap::<_, BTreeSet<_>>::new();
        for segment in layout.segments() {
            owned.entry(hosts[segment.rank as usize]).or_default().insert(segment.group);
        }
        let mut members = vec![Vec::new(); groups.len()];
        for (index, own) in owned.values().enumerate() {
            own.iter().for_each(|&group| members[group].push(index));
        }
        let (group_of, mut sources) =
            (graph.group_of(groups.iter().map(|it| &it.populations)), vec![Vec::new(); groups.len()]);
        for edge in &graph.edges {
            sources[group_of[edge.target]].push((group_of[edge.source], edge.lookahead));
        }
        let sources = Vec::from_iter(sources.into_iter().map(|it| tightest(it.into_iter())));
        let sources = Vec::from_iter(
            owned.values().map(|own| tightest(own.iter().flat_map(|&group| &sources[group]).copied())),
        );
        let senders = Vec::from_iter(sources.iter().zip(0..).map(|(it, index)| senders(index, it, &members)));
        let shortest_lookahead = senders.iter().flatten().map(|&(_, lookahead)| lookahead).min();
        let cadence = Cadence::new(shortest_lookahead.into_iter(), true);
        let usual = Delays::usual(forecaster.machines);

        // Machines with the same groups have as many peers.
        let mut batches_by_groups = BTreeMap::new();
        let machines = owned.iter().enumerate().map(|(index, (&place, own))| {
            let batches = *batches_by_groups.entry(own).or_insert_with(|| {
                let shared = sources[index].iter().filter(|(group, _)| own.contains(group));
                batches_a_step(index, shared.copied().collect(), &members, cadence)
            });
            let input = |&(sender, lookahead): &(usize, Step)| Input {
                sender,
                lookahead: lookahead as usize,
                period: cadence.period(lookahead) as usize,
            };
            let machine = &forecaster.machines[place];
            let values_s = forecaster
                .values_s(place, &Vec::from_iter(own.iter().copied()), |group| members[group].len());
            TiedMachine {
                place,
                inputs: senders[index].iter().map(input).collect(),
                messages_s: PEER_S * batches / machine.power() + values_s,
                extra_latency_s: machine.extra_latency_s,
                delays: machine.delays.or(usual),
            }
        });
        let (latency_s, [own, shared]) = (forecaster.costs.latency_s, DEEPEST_SPELL);
        // Measured times have their spells in them already, and so have measured delays.
        let sharing = if forecaster.costs.corrections.is_empty() && usual.is_none() {
            (latency_s / SHARED_LATENCY_S).min(1.0)
        } else {
            0.0
        };
        let rounds_steps = usual.and(shortest_lookahead).map_or(0, |it| LOOKAHEADS[0] * it as usize);
        let steps = (STEPS[0] / forecaster.machines.len()).max(STEPS[1]).max(rounds_steps.min(LOOKAHEADS[1]));
        Self {
            machines: machines.collect(),
            latency_s,
            deepest_spell: own + sharing * (shared - own),
            is_measured: usual.is_some(),
            steps: (effort * steps as f64) as usize,
        }
    }

    /// The mean step, if each machine computes for so long and loses this share of its time in `stalls`, or else the usual
    /// share. The same `seed` gives each machine the same luck in every layout.
    pub fn step_s(&self, machines_s: &[f64], stalls: Option<f64>, seed: u64) -> f64 {
        let (steps, count) = (self.steps, self.machines.len());
        let stalls = stalls.unwrap_or(if self.is_measured { 0.0 } else { USUAL_STALLS });
        let (stall_s, warm_up) = (STALL_LATENCIES * self.latency_s, steps / 8);
        // The busiest machine has about half as much work again as the mean.
        let step_s = 1.5 * machines_s.iter().sum::<f64>() / machines_s.len() as f64;
        let chance = (stalls * step_s / stall_s).max(f64::MIN_POSITIVE);
        // By step and machine: when its batch leaves. If delays are guessed, that is when it arrives.
        let mut sent_s = vec![0.0; (steps + 1) * count];
        let player = |it: &TiedMachine| Player {
            now_s: 0.0,
            slowness: 1.0,
            rng: Rng::with_seed(seed << 32 | it.place as u64).fork(),
            next_needs: it.inputs.iter().map(|input| input.lookahead + 1).collect(),
            next_need: 0,
        };
        let (mut players, mut began_s) = (Vec::from_iter(self.machines.iter().map(player)), 0.0);
        for step in 1..=steps {
            for (index, (machine, player)) in self.machines.iter().zip(&mut players).enumerate() {
                let Player { now_s, slowness, rng, next_needs, next_need } = player;
                if step == 1 || (step + 37 * machine.place).is_multiple_of(SPELL_STEPS) {
                    *slowness = 1.0 / (1.0 - self.deepest_spell * rng.f64().powi(3));
                }
                if step >= *next_need {
                    for (input, need) in
                        machine.inputs.iter().zip(&mut *next_needs).filter(|it| *it.1 == step)
                    {
                        *need += input.period;
                        let left_s = sent_s[(*need - 1 - input.lookahead) * count + input.sender];
                        let delay_s = self.measured_delay_s(input.sender, index, left_s, seed);
                        *now_s = now_s.max(left_s + delay_s);
                    }
                    *next_need = next_needs.iter().copied().min().unwrap_or(usize::MAX);
                }
                let work_s =
                    *slowness * machines_s[machine.place] * (1.0 + JITTER * 12f64.sqrt() * (rng.f64() - 0.5));
                // A step that is much longer than a stall has several.
                let luck = (1.0 - rng.f64()) / chance.min(1.0);
                let stalled_s =
                    if luck < 1.0 { -luck.ln() * stall_s } else { 0.0 } + (chance - 1.0).max(0.0) * stall_s;
                *now_s += work_s + stalled_s + machine.messages_s;
                let guessed_delay_s = if self.is_measured {
                    0.0
                } else {
                    *slowness * self.latency_s * (1.0 - VARYING_LATENCY * (1.0 + (1.0 - rng.f64()).ln()))
                };
                sent_s[step * count + index] = *now_s + guessed_delay_s + machine.extra_latency_s;
            }
            if step == warm_up {
                began_s = greatest(players.iter().map(|it| it.now_s));
            }
        }
        (greatest(players.iter().map(|it| it.now_s)) - began_s) / (steps - warm_up) as f64
    }

    /// The share of stalls with which a step takes `step_s`, if each machine computes for so long.
    pub fn stalls_of(&self, machines_s: &[f64], step_s: f64) -> f64 {
        let is_enough = |stalls| (self.step_s(machines_s, Some(stalls), 0) >= step_s).then_some(());
        shortest(STALLS[0], STALLS[1], 1.1, is_enough).map_or(STALLS[1], |(stalls, ())| stalls)
    }

    /// The delay of a batch that has `left_s` one machine for another, or 0 if delays have not been measured. Batches that
    /// follow each other closely have the same.
    fn measured_delay_s(&self, from: usize, to: usize, left_s: f64, seed: u64) -> f64 {
        let (sender, receiver) = (&self.machines[from], &self.machines[to]);
        let (Some(outgoing), Some(incoming)) = (&sender.delays, &receiver.delays) else { return 0.0 };
        let period = (left_s / (STALL_LATENCIES * self.latency_s)) as u64;
        let key = seed << 56 ^ (sender.place as u64) << 42 ^ (receiver.place as u64) << 28 ^ period;
        let bits = Rng::with_seed(key.wrapping_mul(0x9e37_79b9_7f4a_7c15)).u64(..);
        let share = |bits: u64| (bits as u32) as f32 / 2f32.powi(32);
        outgoing.exceeded_by_s(share(bits)).max(incoming.exceeded_by_s(share(bits >> 32)))
    }
}

/// The other machines whose spikes the one with this `index` needs, each with its lookahead. It needs those of the groups
/// that are its `sources`, and each group has its `members`.
fn senders(index: usize, sources: &[(usize, Step)], members: &[Vec<usize>]) -> Vec<(usize, Step)> {
    let (mut sources, mut senders) = (sources.to_vec(), BTreeMap::new());
    sources.sort_by_key(|&(_, lookahead)| lookahead);
    for (group, lookahead) in sources {
        if senders.len() == MOST_SENDERS {
            break;
        }
        // Of a wide group each machine takes other members, spread over all of it.
        let stride = members[group].len().div_ceil(MOST_SENDERS + 1);
        let spread = members[group].iter().skip((index + 1) % stride).step_by(stride);
        for &sender in spread.filter(|&&sender| sender != index) {
            if senders.len() < MOST_SENDERS {
                senders.entry(sender).or_insert(lookahead);
            }
        }
    }
    senders.into_iter().collect()
}

/// How many batches the machine with this `index` gets in a step from the other `members` of its `groups`. Each group comes
/// with its lookahead, and a machine that shares several sends as often as the tightest needs.
fn batches_a_step(
    index: usize,
    mut groups: Vec<(usize, Step)>,
    members: &[Vec<usize>],
    cadence: Cadence,
) -> f64 {
    groups.sort_by_key(|&(_, lookahead)| lookahead);
    let mut counted: BitSet = BitSet::from_iter([index]);
    let batches = groups.into_iter().map(|(group, lookahead)| {
        let further = members[group].iter().filter(|&&member| counted.insert(member)).count();
        further as f64 / f64::from(cadence.period(lookahead))
    });
    batches.sum()
}

/// Each of some groups once, with its least lookahead.
fn tightest(ties: impl Iterator<Item = (usize, Step)>) -> Vec<(usize, Step)> {
    let mut ties = Vec::from_iter(ties);
    ties.sort_unstable();
    ties.dedup_by_key(|it| it.0);
    ties
}
