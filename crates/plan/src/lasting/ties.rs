//! How long machines wait for each other, found by playing some hundred steps through.
//!
//! On a steady network a machine would hardly wait, since one batch travels while it computes the next. But machines and
//! links stall. A stall holds up all who are tied to that machine, by as much as it outlasts their slack, and they hold up
//! others in turn. No formula follows that through pools and chains of several widths.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use ranvier_model::Step;

use crate::cost::JITTER;
use crate::forecast::{Forecaster, greatest};
use crate::placement::Layout;
use crate::routes::Cadence;
use crate::search::shortest;

/// The least and the greatest share of the time that is put down to stalls.
const STALLS: [f64; 2] = [0.005, 1.0];
/// The mean length of a stall, in latencies. A network that is far from its hardware has both long paths and long stalls.
const STALL_LATENCIES: f64 = 3.0;
/// The share of the latency that differs from message to message.
const VARYING_LATENCY: f64 = 0.8;
/// Sending a batch to another machine and receiving one from it take a core so long.
const PEER_S: f64 = 30e-6;
/// The usual share of the time in stalls.
pub(super) const USUAL_STALLS: f64 = 0.08;
/// In a spell a machine may lose up to the first share of its speed. If it shares its host, that may be the second.
const DEEPEST_SPELL: [f64; 2] = [0.2, 0.6];
/// Machines that are this far apart are taken to share their hosts.
const SHARED_LATENCY_S: f64 = 1e-3;
/// A spell is long beside the delays inside a group.
const SPELL_STEPS: usize = 100;
/// So many steps are played, of all machines together. Each takes at least the second number.
const STEPS: [usize; 2] = [16_000, 100];

/// Who waits for whom in one layout.
pub(super) struct Ties {
    machines: Vec<TiedMachine>,
    groups: usize,
    latency_s: f64,
    deepest_spell: f64,
}

struct TiedMachine {
    place: usize,
    /// Those of which it has some neurons.
    groups: Vec<usize>,
    /// Each group of whose spikes it needs some from another machine, with the lookahead and the period of the batches.
    sources: Vec<(usize, usize, usize)>,
    /// What its messages take of each step.
    messages_s: f64,
    extra_latency_s: f64,
}

/// When the last two batches of a group's step arrive, and who has sent the last.
#[derive(Clone, Copy, Default)]
struct Arrivals([f64; 2], usize);

impl Ties {
    pub fn new(forecaster: &Forecaster, layout: &Layout) -> Self {
        let Forecaster { graph, groups, hosts, .. } = forecaster;
        let (mut members, mut owned) =
            (vec![BTreeSet::new(); groups.len()], BTreeMap::<_, BTreeSet<_>>::new());
        for segment in layout.segments() {
            members[segment.group].insert(hosts[segment.rank as usize]);
            owned.entry(hosts[segment.rank as usize]).or_default().insert(segment.group);
        }
        let (group_of, mut inputs) =
            (graph.group_of(groups.iter().map(|it| &it.populations)), vec![BTreeSet::new(); groups.len()]);
        for edge in &graph.edges {
            inputs[group_of[edge.target]].insert((group_of[edge.source], edge.lookahead));
        }
        let sources = Vec::from_iter(owned.iter().map(|(place, own)| {
            let is_remote = |(group, _): &(usize, Step)| members[*group].iter().any(|member| member != place);
            tightest(own.iter().flat_map(|&group| &inputs[group]).copied().filter(is_remote))
        }));
        let cadence = Cadence::new(sources.iter().flatten().map(|&(_, lookahead)| lookahead), true);
        let machines = owned.into_iter().zip(sources).map(|((place, own), sources)| {
            let peers = sources.iter().filter(|(group, _)| own.contains(group));
            let peers = tightest(
                peers.flat_map(|&(group, lookahead)| members[group].iter().map(move |&it| (it, lookahead))),
            );
            let batches: f64 =
                peers.iter().filter(|it| it.0 != place).map(|it| 1.0 / f64::from(cadence.period(it.1))).sum();
            TiedMachine {
                place,
                groups: own.into_iter().collect(),
                sources: sources
                    .iter()
                    .map(|&(group, it)| (group, it as usize, cadence.period(it) as usize))
                    .collect(),
                messages_s: PEER_S * batches / forecaster.machines[place].power(),
                extra_latency_s: forecaster.machines[place].extra_latency_s,
            }
        });
        let (latency_s, [own, shared]) = (forecaster.costs.latency_s, DEEPEST_SPELL);
        // Measured times have their spells in them already.
        let sharing = if forecaster.costs.corrections.is_empty() {
            (latency_s / SHARED_LATENCY_S).min(1.0)
        } else {
            0.0
        };
        Self {
            machines: machines.collect(),
            groups: groups.len(),
            latency_s,
            deepest_spell: own + sharing * (shared - own),
        }
    }

    /// The mean step, if each machine computes for so long and loses this share of its time in `stalls`. The same `seed`
    /// gives each machine the same luck in every layout.
    pub fn step_s(&self, machines_s: &[f64], stalls: f64, seed: u64) -> f64 {
        let steps = (STEPS[0] / machines_s.len()).max(STEPS[1]);
        let (stall_s, warm_up) = (STALL_LATENCIES * self.latency_s, steps / 8);
        // The busiest machine has about half as much work again as the mean.
        let step_s = 1.5 * machines_s.iter().sum::<f64>() / machines_s.len() as f64;
        let chance = (stalls * step_s / stall_s).max(f64::MIN_POSITIVE);
        let mut arrivals = vec![Arrivals::default(); (steps + 1) * self.groups];
        let clock = |it: &TiedMachine| (0.0, 1.0, Rng::with_seed(seed << 32 | it.place as u64).fork());
        let (mut clocks, mut began_s) = (Vec::from_iter(self.machines.iter().map(clock)), 0.0);
        for step in 1..=steps {
            for (machine, (now_s, slowness, rng)) in self.machines.iter().zip(&mut clocks) {
                if step == 1 || (step + 37 * machine.place).is_multiple_of(SPELL_STEPS) {
                    *slowness = 1.0 / (1.0 - self.deepest_spell * rng.f64().powi(3));
                }
                for &(group, lookahead, period) in &machine.sources {
                    let needed = step.saturating_sub(lookahead).next_multiple_of(period);
                    let Arrivals(times_s, sender) = arrivals[needed * self.groups + group];
                    *now_s = times_s[usize::from(sender == machine.place)].max(*now_s);
                }
                let work_s =
                    *slowness * machines_s[machine.place] * (1.0 + JITTER * 12f64.sqrt() * (rng.f64() - 0.5));
                // A step that is much longer than a stall has several.
                let luck = (1.0 - rng.f64()) / chance.min(1.0);
                let stalled_s =
                    if luck < 1.0 { -luck.ln() * stall_s } else { 0.0 } + (chance - 1.0).max(0.0) * stall_s;
                *now_s += work_s + stalled_s + machine.messages_s;
                let latency_s =
                    *slowness * self.latency_s * (1.0 - VARYING_LATENCY * (1.0 + (1.0 - rng.f64()).ln()));
                for group in &machine.groups {
                    arrivals[step * self.groups + group]
                        .add(*now_s + latency_s + machine.extra_latency_s, machine.place);
                }
            }
            if step == warm_up {
                began_s = greatest(clocks.iter().map(|it| it.0));
            }
        }
        (greatest(clocks.iter().map(|it| it.0)) - began_s) / (steps - warm_up) as f64
    }

    /// The share of stalls with which a step takes `step_s`, if each machine computes for so long.
    pub fn stalls_of(&self, machines_s: &[f64], step_s: f64) -> f64 {
        let is_enough = |stalls| (self.step_s(machines_s, stalls, 0) >= step_s).then_some(());
        shortest(STALLS[0], STALLS[1], 1.1, is_enough).map_or(STALLS[1], |(stalls, ())| stalls)
    }
}

impl Arrivals {
    fn add(&mut self, time_s: f64, sender: usize) {
        let [last_s, second_s] = self.0;
        *self = if time_s > last_s {
            Self([time_s, last_s], sender)
        } else {
            Self([last_s, second_s.max(time_s)], self.1)
        };
    }
}

/// Each of some groups or machines once, with its least lookahead.
fn tightest(ties: impl Iterator<Item = (usize, Step)>) -> Vec<(usize, Step)> {
    let mut ties = Vec::from_iter(ties);
    ties.sort_unstable();
    ties.dedup_by_key(|it| it.0);
    ties
}
