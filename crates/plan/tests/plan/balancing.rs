//! The balancer in a closed loop with a world whose costs differ from the planner's model.

use ranvier_model::{Network, Step};
use ranvier_plan::{Balancer, Costs, Machine, Measured, Options, Plan};

use crate::fixtures::{example, machines, wired};

const WINDOW: Step = 1000;

struct World {
    network: Network,
    machines: Vec<Machine>,
    balancer: Balancer,
    plan: Plan,
    rates_hz: Vec<f64>,
    speeds: Vec<f64>,
    /// Added to every step while the plan uses several machines.
    waiting_s: f64,
    /// No window takes less, whatever the plan.
    least_wall_s: f64,
    build_s: f64,
    steps_left: Step,
    random: u64,
}

impl World {
    fn new(network: Network, machines: Vec<Machine>, rates_hz: Vec<f64>) -> Self {
        let plan = Plan::new(&network, &machines, &Costs::at_rates(rates_hz.clone()), &Options::default());
        let (balancer, speeds) = (Balancer::new(), vec![1.0; machines.len()]);
        let (waiting_s, build_s, steps_left, random) = (0.0, 0.5, 1000 * WINDOW, 1);
        Self {
            network,
            machines,
            balancer,
            plan,
            rates_hz,
            speeds,
            waiting_s,
            least_wall_s: 0.0,
            build_s,
            steps_left,
            random,
        }
    }

    fn lab(machines: Vec<Machine>) -> Self {
        Self::new(example("halvard-medium"), machines, hot_area(7))
    }

    /// Up to 5% either way.
    fn noise(&mut self) -> f64 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        0.95 + 0.1 * (self.random >> 32) as f64 / f64::from(u32::MAX)
    }

    /// For one window, by rank. Every third area's events are half as dear again.
    fn busy_s(&self) -> Vec<f64> {
        let Self { network, plan, .. } = self;
        let size = |population: usize| network.populations[population].neurons.len() as f64;
        let piece_s = |neurons: std::ops::Range<u32>| {
            let (target, count) = (network.population_of(neurons.start), neurons.len() as f64);
            let event_s = if target / 2 % 3 == 1 { 2.7e-9 } else { 1.8e-9 };
            let delivery_s = network.projections.iter().filter(|it| it.target == target).map(|it| {
                let events = network.expected_synapses(it) * count / size(target);
                self.rates_hz[it.source] * 1e-4 * (events * event_s + size(it.source) * 30e-9)
            });
            count * 2e-9 + delivery_s.sum::<f64>()
        };
        let busy_s = (0..plan.ranks()).map(|rank| {
            let host = plan.machine_of(rank);
            let power = self.speeds[host] * f64::from(self.machines[host].threads);
            plan.owned(network, rank).into_iter().map(piece_s).sum::<f64>() * f64::from(WINDOW) / power
        });
        busy_s.collect()
    }

    fn busiest_s(&self) -> f64 {
        self.busy_s().into_iter().fold(0.0, f64::max)
    }

    fn imbalance(&self) -> f64 {
        self.busiest_s() * f64::from(self.plan.ranks()) / self.busy_s().iter().sum::<f64>()
    }

    fn machines_used(&self) -> usize {
        let works = |rank| !self.plan.owned(&self.network, rank).is_empty();
        (0..self.machines.len()).filter(|&machine| self.plan.ranks_of(machine).any(works)).count()
    }

    /// Returns the number of new plans.
    fn run(&mut self, windows: u32) -> usize {
        (0..windows).filter(|_| self.window()).count()
    }

    fn window(&mut self) -> bool {
        let busy_s: Vec<f64> = self.busy_s().iter().map(|busy_s| busy_s * self.noise()).collect();
        let sizes = self.network.populations.iter().map(|population| population.neurons.len() as f64);
        let spikes: Vec<f64> =
            sizes.zip(&self.rates_hz).map(|(size, rate_hz)| size * rate_hz * 0.1).collect();
        let spikes = spikes.iter().map(|spikes| (spikes * self.noise()) as u64).collect();
        let waiting_s = if self.machines_used() > 1 { self.waiting_s * f64::from(WINDOW) } else { 0.0 };
        let wall_s = busy_s.iter().copied().fold(self.least_wall_s, f64::max) + waiting_s;
        let measured = Measured { steps: WINDOW, wall_s, spikes, busy_s, build_s: self.build_s };
        let Self { network, plan, machines, steps_left, .. } = self;
        let better =
            self.balancer.observe(network, plan, machines, &Options::default(), &measured, *steps_left);
        better.map(|better| self.plan = better).is_some()
    }
}

fn hot_area(area: usize) -> Vec<f64> {
    (0..64).map(|population| if population / 2 == area { 40.0 } else { 2.0 }).collect()
}

#[test]
fn settles_from_a_wrong_estimate_and_then_stays() {
    for machines in [machines(1, 32, 1, 32), machines(8, 4, 1, 4)] {
        let mut world = World::new(example("halvard-medium"), machines, vec![5.0; 64]);
        world.rates_hz = hot_area(7);
        assert!(world.imbalance() > 3.0);
        assert!((1..=3).contains(&world.run(20)));
        assert!(world.imbalance() <= 1.15, "{}", world.imbalance());
        // One late refinement is allowed, if it is a true one.
        let settled_s = world.busiest_s();
        let refinements = world.run(100);
        assert!(refinements == 0 || (refinements == 1 && world.busiest_s() < 0.98 * settled_s));
        assert_eq!(world.run(200), 0);
    }
}

#[test]
fn follows_a_moving_hot_spot() {
    let mut world = World::lab(machines(1, 32, 1, 32));
    world.run(20);
    for area in [20, 3, 30, 7] {
        world.rates_hz = hot_area(area);
        assert!(world.imbalance() > 2.0);
        assert!(world.run(3) == 1 && world.imbalance() < 1.5, "{}", world.imbalance());
        assert!(world.run(27) <= 2 && world.imbalance() <= 1.15, "{}", world.imbalance());
    }
}

#[test]
fn tires_of_plans_that_are_better_only_on_paper() {
    let mut world = World::lab(machines(1, 32, 1, 32));
    world.least_wall_s = 1.0;
    let mut plans = 0;
    for area in 0..20 {
        world.rates_hz[2 * area..2 * area + 2].fill(0.1);
        world.rates_hz[62 - 2 * area..64 - 2 * area].fill(8.0);
        plans += world.run(3);
    }
    assert!((1..=6).contains(&plans), "{plans}");
}

#[test]
fn relieves_a_slow_machine_and_loads_it_again() {
    let mut world = World::lab(machines(8, 4, 1, 4));
    world.run(30);
    let healthy_s = world.busiest_s();
    world.speeds[2] = 0.5;
    assert!(world.run(3) == 1 && world.busiest_s() <= 1.4 * healthy_s, "{}", world.busiest_s() / healthy_s);
    assert!(world.run(40) <= 2 && world.busiest_s() <= 1.2 * healthy_s, "{}", world.busiest_s() / healthy_s);

    let planned = world.balancer.plan_for(&world.network, &world.machines, &Options::default());
    assert!(planned.machines()[2].speed < 0.65 * planned.machines()[5].speed);
    let relieved_s = world.busiest_s();
    world.speeds[2] = 1.0;
    assert!(world.run(60) <= 2 && world.busiest_s() < relieved_s);
}

#[test]
fn sits_out_a_burst_and_a_pause() {
    let mut world = World::lab(machines(8, 4, 1, 4));
    world.run(30);
    for round in 0..8 {
        world.rates_hz = hot_area(3 * round);
        assert_eq!(world.run(1), 0);
        world.rates_hz = hot_area(7);
        assert_eq!(world.run(4), 0);
        world.speeds[round] = 0.02;
        assert_eq!(world.run(1), 0);
        world.speeds[round] = 1.0;
        assert_eq!(world.run(4), 0);
    }
}

#[test]
fn stops_chasing_a_hot_spot_that_jumps_to_and_fro() {
    for dwell in [2, 3, 5] {
        let mut world = World::lab(machines(1, 32, 1, 32));
        let replans = (0..40).map(|jump| {
            world.rates_hz = hot_area([20, 7][jump % 2]);
            world.run(dwell)
        });
        assert!(replans.sum::<usize>() <= 8);
    }
}

#[test]
fn keeps_a_poor_plan_if_a_rebuild_would_not_be_repaid() {
    for (build_s, steps_left) in [(10_000.0, 1000 * WINDOW), (0.5, WINDOW)] {
        let mut world = World { build_s, steps_left, ..World::lab(machines(1, 32, 1, 32)) };
        world.rates_hz = hot_area(20);
        assert_eq!(world.run(40), 0);
    }
}

#[test]
fn recuts_the_threads_of_a_single_rank() {
    let mut world = World::lab(machines(1, 1, 32, 32));
    assert_eq!(world.run(20), 0);
    world.rates_hz = hot_area(20);
    assert_eq!(world.run(20), 1);
    assert!(world.plan.rates_hz()[40] > 35.0 && world.plan.rates_hz()[14] < 3.0);
}

#[test]
fn retreats_to_one_machine_while_the_network_is_slow() {
    let network = wired("iaf_psc_exp", &[200_000], &[(0, 0, 5000, 1)]);
    let mut world = World::new(network, machines(4, 1, 2, 2), vec![3.0]);
    assert_eq!((world.run(10), world.machines_used()), (0, 4));
    let mut world = World { waiting_s: 1e-3, ..World::new(world.network, world.machines, vec![3.0]) };
    assert!(world.run(30) <= 2 && world.machines_used() == 1);

    // It looks again ever more rarely, and stays once the network has recovered.
    assert!((2..=9).contains(&world.run(1000)) && world.machines_used() == 1);
    world.waiting_s = 0.0;
    assert_eq!((world.run(1000), world.machines_used()), (1, 4));
}
