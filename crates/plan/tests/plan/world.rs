//! A cluster that runs plans on paper. Its costs, and its ways of waiting, differ from the planner's on purpose.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fastrand::Rng;
use ranvier_model::{Network, Step, rates_after_hz, stimulus_changes};
use ranvier_plan::{Balancer, Carrier, Machine, Measured, Options, Plan, ProposedPlan, Unlimited};
use serde_json::json;

use crate::fixtures::{MemoryOf, checked};

/// An ordinary network of 6M neurons, in which area `a` is populations `2a` and `2a + 1`. With `hot_spots`, one area
/// after another is driven hard for 2 s.
pub fn ordinary_network(seed: u64, areas: usize, hot_spots: usize) -> Network {
    checked(&ordinary_model(seed, areas, hot_spots))
}

/// The same with 2,000 inputs a neuron, in which the synapses between excitatory neurons learn.
pub fn learning_network(seed: u64, areas: usize, hot_spots: usize) -> Network {
    let mut model = ordinary_model(seed, areas, hot_spots);
    let projections = model["projections"].as_array_mut().unwrap();
    let scale = 1200.0 / projections[0]["rule"]["fixed_indegree"].as_f64().unwrap();
    for it in projections {
        it["rule"]["fixed_indegree"] =
            json!((scale * it["rule"]["fixed_indegree"].as_f64().unwrap()).round());
        if ["source", "target"].iter().all(|end| it[end].as_str().unwrap().ends_with('E')) {
            it["synapse_model"] = json!("stdp_synapse");
        }
    }
    checked(&model)
}

fn ordinary_model(seed: u64, areas: usize, hot_spots: usize) -> serde_json::Value {
    let mut rng = Rng::with_seed(seed);
    let indegree = 50.0 * 100f64.powf(rng.f64());
    let least_delay_ms = [0.1, 0.2, 0.5, 1.0][rng.usize(..4)];
    let shares: Vec<f64> = (0..areas).map(|_| 8f64.powf(rng.f64())).collect();
    let hot: Vec<usize> = (0..hot_spots).map(|_| rng.usize(..areas)).collect();
    let (mut populations, mut projections) = (Vec::new(), Vec::new());
    for area in 0..areas {
        let phases = (0..hot_spots).filter(|&phase| hot[phase] == area);
        let currents =
            phases.map(|it| json!({"amplitude": 130, "start": 2000 * (it + 1), "stop": 2000 * (it + 2)}));
        let currents: Vec<_> = currents.collect();
        let neighbours: Vec<_> =
            (0..4.min(areas - 1)).map(|_| (area + rng.usize(1..areas)) % areas).collect();
        for (cells, part) in [("E", 0.8), ("I", 0.2)] {
            let (name, size) =
                (format!("{area}{cells}"), 6e6 * part * shares[area] / shares.iter().sum::<f64>());
            populations.push(
                json!({"name": name, "size": size.round(), "model": "iaf_psc_delta", "currents": currents,
                                    "params": {"I_e": 40}, "poisson": [{"rate": 4000, "weight": 0.25}]}),
            );
            let near =
                [(format!("{area}E"), 0.6, least_delay_ms), (format!("{area}I"), 0.15, least_delay_ms)];
            let far = neighbours.iter().map(|other| (format!("{other}E"), 0.06, 2.0));
            for (source, share, least_ms) in near.into_iter().chain(far) {
                projections.push(json!({"source": source, "target": name, "weight": 1e-4,
                                        "rule": {"fixed_indegree": (share * indegree).round()},
                                        "delay": {"uniform": {"min": least_ms, "max": 4.0}}}));
            }
        }
    }
    json!({"name": "ordinary", "dt": 0.1, "populations": populations, "projections": projections})
}

/// Every test is to pass with any noise. `tools/benchmarks/balancer_seeds.py` counts the seeds for which one does not.
fn noise_seed() -> u64 {
    std::env::var("RANVIER_NOISE_SEED").map_or(1, |seed| seed.parse().unwrap())
}

pub struct World<'a> {
    pub network: &'a Network,
    pub machines: Vec<Machine>,
    pub balancer: Balancer<'a>,
    pub plan: Plan,
    /// If set, these hold in place of the rates that the model's stimuli give.
    pub rates_hz: Option<Vec<f64>>,
    /// Neurons that get so many times the events of the others in their population.
    pub hot_patch: (Range<u32>, f64),
    pub speeds: Vec<f64>,
    /// What each machine loses in a step if it has any neurons, however few.
    pub stalls_s: Vec<f64>,
    /// A machine that reports half of its time as spent in the queue for a core.
    pub crowded: Option<usize>,
    /// The share of the time for which each machine stands still, for a second or so at a time.
    pub pauses: Vec<f64>,
    /// Machines outside the plan that it may call on.
    pub spares: usize,
    /// Between any two machines, and what each of them adds to that.
    pub round_trip_s: f64,
    pub poor_links_s: Vec<f64>,
    /// How many round trips a round among so many machines takes.
    pub round: fn(f64) -> f64,
    /// How far a rank's time in a window may be from its mean, as a share.
    pub scatter: f64,
    /// The share of the time that a machine spends in spells of some windows, in which it is up to 1.7 times as slow.
    pub spells: f64,
    pub move_s: f64,
    /// How many times as slow steps are under any plan but this one, for a reason that no forecast knows.
    pub only_good_plan: Option<(Plan, f64)>,
    /// Fewer would not have the memory.
    pub least_machines: usize,
    pub step: Step,
    pub until: Step,
    pub elapsed_s: f64,
    /// For each change of plan, the step and the share of the neurons that travelled.
    pub moves: Vec<(Step, f64)>,
    pub rng: Rng,
    /// By how much a spell slows each machine now.
    slowdowns: Vec<f64>,
    /// When each machine has last stood still.
    last_pauses_s: BTreeMap<usize, f64>,
    pending: Option<ProposedPlan>,
    /// The step at which each phase of the stimuli begins, and its rates.
    phases: Vec<(Step, Vec<f64>)>,
}

impl<'a> World<'a> {
    pub fn new(network: &'a Network, machines: Vec<Machine>, round_trip_s: f64) -> Self {
        let balancer = Balancer::new(network, Options::default(), Carrier::Tcp);
        let members: Vec<_> = machines.iter().map(|&machine| (machine, None)).collect();
        let borders = [vec![0], stimulus_changes(network), vec![Step::MAX]].concat();
        // The theory is a little wrong, and most of all about high rates.
        let true_rates_hz =
            |steps| rates_after_hz(network, steps).iter().map(|hz| 1.2 * hz.powf(0.92)).collect();
        Self {
            network,
            plan: balancer.plan_for(&members, None, Some(round_trip_s / 2.0), &Unlimited),
            balancer,
            rates_hz: None,
            hot_patch: (0..0, 1.0),
            speeds: vec![1.0; machines.len()],
            stalls_s: vec![0.0; machines.len()],
            pauses: vec![0.0; machines.len()],
            crowded: None,
            spares: 0,
            last_pauses_s: BTreeMap::new(),
            round_trip_s,
            poor_links_s: vec![0.0; machines.len()],
            round: |machines| 0.4 * machines.powf(0.45),
            scatter: 0.08,
            spells: 0.0,
            slowdowns: Vec::new(),
            move_s: 0.4,
            only_good_plan: None,
            least_machines: 1,
            step: 0,
            until: Step::MAX,
            elapsed_s: 0.0,
            moves: Vec::new(),
            rng: Rng::with_seed(noise_seed()),
            pending: None,
            phases: borders.windows(2).map(|pair| (pair[0], true_rates_hz(pair[0]..pair[1]))).collect(),
            machines,
        }
    }

    /// A factor that is up to `share` from 1.
    pub fn noise(&mut self, share: f64) -> f64 {
        1.0 + share * (2.0 * self.rng.f64() - 1.0)
    }

    pub fn with_uneven_speeds(mut self) -> Self {
        self.speeds = (0..self.machines.len()).map(|_| self.noise(0.25)).collect();
        self
    }

    fn rates_hz(&self) -> &[f64] {
        let phase = self.phases.partition_point(|&(start, _)| start <= self.step) - 1;
        self.rates_hz.as_ref().unwrap_or(&self.phases[phase].1)
    }

    /// For each rank, the sum over its pieces of what `each` gives for their population, their neurons, and the
    /// synaptic events and incoming spikes of a step.
    fn sum_by_rank(&self, each: impl Fn(usize, f64, f64, f64) -> f64) -> Vec<f64> {
        let Self { network, plan, hot_patch: (patch, factor), .. } = self;
        let size = |population: usize| network.populations[population].neurons.len() as f64;
        let (mut events_each, mut spikes_in) =
            (vec![0.0; network.populations.len()], vec![0.0; network.populations.len()]);
        for it in &network.projections {
            let spikes = self.rates_hz()[it.source] * network.dt_ms / 1000.0 * size(it.source);
            events_each[it.target] +=
                spikes * network.expected_synapses(it) / size(it.source) / size(it.target);
            spikes_in[it.target] += spikes;
        }
        let piece = |neurons: Range<u32>| {
            let (population, count) = (network.population_of(neurons.start), neurons.len() as f64);
            let hot = neurons.start.max(patch.start)..neurons.end.min(patch.end);
            let events = events_each[population] * (count + (factor - 1.0) * hot.len() as f64);
            each(population, count, events, spikes_in[population])
        };
        (0..plan.ranks()).map(|rank| plan.owned(network, rank).into_iter().map(piece).sum()).collect()
    }

    /// What each rank computes in a step. Events cost what they do in the engine, roughly, but every third area's more.
    pub fn busy_s(&self) -> Vec<f64> {
        let work_s = self.sum_by_rank(|population, neurons, events, spikes| {
            let learns =
                self.network.projections.iter().any(|it| it.target == population && it.stdp().is_some());
            let events = if learns { 5.0 * events } else { events };
            neurons * 2e-9 + events * if population / 2 % 3 == 2 { 4e-9 } else { 3e-9 } + spikes * 30e-9
        });
        let is_other = |good: &Plan| {
            (0..good.ranks())
                .any(|rank| good.owned(self.network, rank) != self.plan.owned(self.network, rank))
        };
        let slowdown = self
            .only_good_plan
            .as_ref()
            .filter(|(good, _)| is_other(good))
            .map_or(1.0, |&(_, factor)| factor);
        let hosts = (0..self.plan.ranks()).map(|rank| self.plan.machine_of(rank));
        hosts
            .zip(work_s)
            .map(|(host, work_s)| {
                let stall_s = if work_s > 0.0 { self.stalls_s[host] } else { 0.0 };
                slowdown * work_s / self.speeds[host] / f64::from(self.machines[host].threads) + stall_s
            })
            .collect()
    }

    /// The machines that have some of each population.
    pub fn homes(&self) -> Vec<BTreeSet<usize>> {
        let mut homes = vec![BTreeSet::new(); self.network.populations.len()];
        for rank in 0..self.plan.ranks() {
            for neurons in self.plan.owned(self.network, rank) {
                homes[self.network.population_of(neurons.start)].insert(self.plan.machine_of(rank));
            }
        }
        homes
    }

    /// A step without noise.
    pub fn step_s(&self) -> f64 {
        self.step_with(&self.busy_s(), &self.poor_links_s) / (1.0 - self.paused_share())
    }

    /// The share of the time for which some working machine stands still.
    fn paused_share(&self) -> f64 {
        self.machines_used().into_iter().map(|machine| self.pauses[machine]).sum()
    }

    /// How long each machine waits for each other in a step. It waits from the end of its own work, and divides that time among
    /// those whose spikes have yet to come.
    fn waits_s(&self, busy_s: &[f64]) -> Vec<([usize; 2], f64)> {
        let done_s = |machine| self.plan.ranks_of(machine).map(|it| busy_s[it as usize]).fold(0.0, f64::max);
        let (used, step_s) = (self.machines_used(), self.step_with(busy_s, &self.poor_links_s));
        let sound_step_s = self.step_with(busy_s, &vec![0.0; self.machines.len()]);
        let latency_s = sound_step_s - used.iter().map(|&it| done_s(it)).fold(0.0, f64::max);
        let is_late = |machine: usize| self.poor_links_s[machine] > 0.0;
        let mut waits_s = Vec::new();
        for &waiter in &used {
            let arrival_s = |it| if is_late(it) || is_late(waiter) { step_s } else { done_s(it) + latency_s };
            let mut arrivals =
                Vec::from_iter(used.iter().filter(|&&it| it != waiter).map(|&it| (arrival_s(it), it)));
            arrivals.sort_by(|a, b| a.0.total_cmp(&b.0));
            let (mut now_s, mut share_s) = (done_s(waiter), 0.0);
            for (nth, &(at_s, awaited)) in arrivals.iter().enumerate() {
                share_s += (at_s - now_s).max(0.0) / (arrivals.len() - nth) as f64;
                now_s = now_s.max(at_s);
                waits_s.push((
                    [waiter, awaited],
                    share_s + self.pauses[awaited] * step_s / (1.0 - self.paused_share()),
                ));
            }
        }
        waits_s
    }

    /// Machines are tied to each other by the projections between them, the shortest delays first.
    fn step_with(&self, busy_s: &[f64], poor_links_s: &[f64]) -> f64 {
        let (network, homes) = (self.network, self.homes());
        let busiest_s =
            |machine| self.plan.ranks_of(machine).map(|rank| busy_s[rank as usize]).fold(0.0, f64::max);
        let mut tied: Vec<BTreeSet<usize>> =
            (0..self.machines.len()).map(|machine| [machine].into()).collect();
        let mut projections: Vec<_> = network
            .projections
            .iter()
            .map(|it| (network.lookahead_steps(it), it.source, it.target))
            .collect();
        projections.sort_unstable();
        let areas = homes.chunks(2).map(|area| BTreeSet::from_iter(area.iter().flatten()));
        let in_splits: BTreeSet<_> = areas.filter(|machines| machines.len() > 1).flatten().collect();
        let mut step_s = busy_s.iter().copied().fold(0.0, f64::max);
        for (lookahead, source, target) in projections {
            let is_touched = |set: &mut BTreeSet<usize>| {
                !set.is_disjoint(&homes[source]) || !set.is_disjoint(&homes[target])
            };
            let touched: Vec<_> = tied.extract_if(.., is_touched).collect();
            let (is_new, all): (_, BTreeSet<_>) =
                (touched.len() > 1, touched.into_iter().flatten().collect());
            if is_new {
                let work_s = all.iter().map(|&machine| busiest_s(machine)).fold(0.0, f64::max);
                let poorest_s = all.iter().map(|&machine| poor_links_s[machine]).fold(0.0, f64::max);
                // As on real machines, the slowest link in any split area paces them all, and few links between areas are tight.
                let width = if source / 2 == target / 2 {
                    all.len().max(in_splits.len()) as f64
                } else {
                    (all.len() as f64).sqrt()
                };
                let round_s = self.round_trip_s * (self.round)(width) + poorest_s;
                let exposed_s = (round_s / f64::from(lookahead) - 0.3 * work_s).max(0.0);
                let uneven = 0.1 * (all.len() as f64).ln() / f64::from(lookahead).sqrt();
                step_s = step_s.max(work_s * (1.0 + uneven) + exposed_s);
            }
            tied.push(all);
        }
        step_s
    }

    pub fn machines_used(&self) -> Vec<usize> {
        (0..)
            .zip(self.plan.working_machines())
            .filter_map(|(machine, works)| works.then_some(machine))
            .collect()
    }

    /// Runs for so many seconds, or to the end, and gives the number of new plans.
    pub fn run(&mut self, time_s: f64) -> usize {
        let (end_s, moves) = (self.elapsed_s + time_s, self.moves.len());
        while self.elapsed_s < end_s && self.step < self.until {
            self.window();
        }
        self.moves.len() - moves
    }

    /// A window takes about a second. It ends early where a plan is to take over.
    pub fn window(&mut self) {
        let start = self.step;
        self.slowdowns.resize(self.machines.len(), 1.0);
        for slowdown in &mut self.slowdowns {
            if self.rng.f64() < 0.3 {
                *slowdown = if self.rng.f64() < self.spells { 1.1 + 0.6 * self.rng.f64() } else { 1.0 };
            }
        }
        let factors = (0..self.plan.ranks())
            .map(|rank| self.noise(self.scatter) * self.slowdowns[self.plan.machine_of(rank)]);
        let factors: Vec<f64> = factors.collect();
        let steps = (1.0 / self.step_s()).ceil() as Step;
        let end = (start + steps).min(self.until).min(self.pending.as_ref().map_or(Step::MAX, |due| due.at));
        let (mut busy_s, mut spikes, mut wall_s) =
            (vec![0.0; factors.len()], vec![0; self.network.populations.len()], 0.0);
        let (mut synaptic_events, mut held_up_s) = (vec![0; factors.len()], BTreeMap::new());
        while self.step < end {
            let next_phase = self.phases.iter().map(|&(start, _)| start).find(|&start| start > self.step);
            let steps = next_phase.unwrap_or(end).min(end) - self.step;
            let step_s: Vec<f64> =
                self.busy_s().iter().zip(&factors).map(|(busy_s, factor)| busy_s * factor).collect();
            busy_s.iter_mut().zip(&step_s).for_each(|(sum_s, step_s)| *sum_s += step_s * f64::from(steps));
            for ((spikes, population), rate_hz) in
                spikes.iter_mut().zip(&self.network.populations).zip(self.rates_hz())
            {
                *spikes +=
                    (population.neurons.len() as f64 * rate_hz * self.network.time_ms(steps) / 1000.0) as u64;
            }
            let events = self.sum_by_rank(|_, _, events, _| events * f64::from(steps));
            synaptic_events.iter_mut().zip(events).for_each(|(sum, events)| *sum += events as u64);
            wall_s +=
                self.step_with(&step_s, &self.poor_links_s) * f64::from(steps) / (1.0 - self.paused_share());
            for ([waiter, awaited], wait_s) in self.waits_s(&step_s) {
                *held_up_s.entry((self.plan.ranks_of(waiter).start, awaited)).or_default() +=
                    wait_s * f64::from(steps);
            }
            self.step += steps;
        }
        self.elapsed_s += wall_s;
        for (machine, &share) in self.pauses.iter().enumerate().filter(|&(_, &share)| share > 0.0) {
            self.last_pauses_s.insert(machine, self.elapsed_s);
            // Most pauses come while it computes.
            let ranks = self.plan.ranks_of(machine).map(|rank| rank as usize);
            ranks
                .for_each(|rank| busy_s[rank] += if busy_s[rank] > 0.0 { 0.6 * share * wall_s } else { 0.0 });
        }

        let used = self.machines_used();
        // Some pings of a plan's first window have waited for their peers to take it up.
        let is_first = self.moves.last().is_some_and(|&(step, _)| step == start);
        let delayed_s = |machine: usize| if is_first && machine % 5 == 2 { 0.2 } else { 0.0 };
        let round_trips_s =
            used.iter().zip(used.iter().cycle().skip(1)).filter(|(a, b)| a != b).map(|(&a, &b)| {
                (
                    [a, b].map(|machine| self.plan.ranks_of(machine).start),
                    (self.round_trip_s + delayed_s(a) + self.poor_links_s[a] + self.poor_links_s[b])
                        * (1.1 + 0.8 * self.rng.f64()),
                )
            });
        let measured = Measured {
            steps: start..end,
            spikes,
            held_up_s,
            queued_s: (0..self.plan.ranks())
                .map(|it| if self.crowded == Some(self.plan.machine_of(it)) { wall_s / 2.0 } else { 0.0 })
                .collect(),
            paused_s: self.pauses.iter().map(|share| share * wall_s).enumerate().collect(),
            last_pauses_s: self.last_pauses_s.iter().map(|(&it, at_s)| (it, self.elapsed_s - at_s)).collect(),
            spares: vec![self.machines[0]; self.spares],
            busy_s,
            synaptic_events,
            wall_s,
            round_trips_s: round_trips_s.collect(),
            move_s: self.move_s,
        };
        let proposal =
            self.balancer.observe(&self.plan, &measured, self.until, &MemoryOf(self.least_machines));
        match self.pending.take() {
            Some(due) if due.at <= end => {
                self.elapsed_s += self.move_s;
                let (places, count) =
                    (Vec::from_iter((0..self.machines.len()).map(Some)), due.plan.machines().len());
                self.spares -= count - places.len();
                self.machines.resize(count, self.machines[0]);
                self.speeds.resize(count, 1.0);
                [&mut self.stalls_s, &mut self.pauses, &mut self.poor_links_s]
                    .into_iter()
                    .for_each(|it| it.resize(count, 0.0));
                self.adopt(due.plan, &places);
            }
            Some(later) => self.pending = Some(later),
            // Ranks are half a window past the commit when they hear of a plan.
            None => {
                self.pending =
                    proposal.map(|it| ProposedPlan { at: it.at.max(end + steps.div_ceil(2)), ..it })
            }
        }
    }

    fn adopt(&mut self, plan: Plan, places: &[Option<usize>]) {
        let transfers = plan.transfers(self.network, &self.plan, places);
        let moved: usize = transfers.iter().flat_map(|transfer| &transfer.neurons).map(Range::len).sum();
        self.moves.push((self.step, moved as f64 / f64::from(self.network.neuron_count())));
        (self.plan, self.pending) = (plan, None);
    }

    /// Goes on with the machines at these places, and with a new one for each `None`. Gives the share of the neurons that travel.
    pub fn change_members(&mut self, old_places: &[Option<usize>]) -> f64 {
        let places: Vec<_> =
            (0..self.machines.len()).map(|old| old_places.iter().position(|&it| it == Some(old))).collect();
        let members: Vec<_> =
            old_places.iter().map(|&place| (self.machines[place.unwrap_or(0)], place)).collect();
        let probe_s = self.round_trip_s / 2.0 * self.noise(0.5);
        let plan = self.balancer.plan_for(&members, Some(&self.plan), Some(probe_s), &Unlimited);
        self.machines = members.into_iter().map(|(machine, _)| machine).collect();
        self.speeds = old_places.iter().map(|place| place.map_or(1.0, |old| self.speeds[old])).collect();
        for faults in [&mut self.stalls_s, &mut self.pauses, &mut self.poor_links_s] {
            *faults = old_places.iter().map(|place| place.map_or(0.0, |old| faults[old])).collect();
        }
        self.adopt(plan, &places);
        self.moves.pop().expect("it was just added").1
    }

    /// Another machine takes over. It knows only what is in the log.
    pub fn change_leader(&mut self) -> f64 {
        self.plan = serde_json::from_str(&serde_json::to_string(&self.plan).unwrap()).unwrap();
        self.balancer = Balancer::new(self.network, Options::default(), Carrier::Tcp);
        self.change_members(&Vec::from_iter((0..self.machines.len()).map(Some)))
    }
}
