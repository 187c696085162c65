//! The balancer in a closed loop with a world whose costs differ from the planner's model.

use ranvier_model::{Network, Step};
use ranvier_plan::{Balancer, Carrier, Costs, Machine, Measured, Options, Plan};

use crate::fixtures::{example, machines, wired, working};

const WINDOW: Step = 1000;

struct World<'a> {
    network: &'a Network,
    machines: Vec<Machine>,
    balancer: Balancer<'a>,
    plan: Plan,
    rates_hz: Vec<f64>,
    speeds: Vec<f64>,
    /// The share of each machine's cores that other programs leave to it.
    free_shares: Vec<f64>,
    /// Between any two machines...
    round_trip_s: f64,
    /// ...and what each of them adds to that.
    poor_links_s: Vec<f64>,
    /// How far a rank's time in a window may be from its mean, as a share.
    scatter: f64,
    rebuild_s: f64,
    steps_left: Step,
    /// Fewer would not have the memory.
    least_machines: usize,
    random: u64,
}

impl<'a> World<'a> {
    fn new(network: &'a Network, machines: Vec<Machine>, rates_hz: Vec<f64>) -> Self {
        Self {
            network,
            balancer: Balancer::new(network, Options::default(), Carrier::Tcp),
            plan: Plan::new(network, &machines, &Costs::at_rates(rates_hz.clone()), &Options::default()),
            rates_hz,
            speeds: vec![1.0; machines.len()],
            free_shares: vec![0.9; machines.len()],
            round_trip_s: 300e-6,
            poor_links_s: vec![0.0; machines.len()],
            machines,
            scatter: 0.05,
            rebuild_s: 1.0,
            steps_left: 1000 * WINDOW,
            least_machines: 1,
            random: 1,
        }
    }

    fn lab(network: &'a Network, machines: Vec<Machine>) -> Self {
        Self::new(network, machines, hot_area(7))
    }

    /// A factor that is up to `share` from 1.
    fn noise(&mut self, share: f64) -> f64 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        1.0 + share * (2.0 * (self.random >> 32) as f64 / f64::from(u32::MAX) - 1.0)
    }

    /// For one window, by rank. Events cost what they do in the engine, roughly, but every third area's are dearer.
    fn busy_s(&self) -> Vec<f64> {
        let Self { network, plan, .. } = self;
        let size = |population: usize| network.populations[population].neurons.len() as f64;
        let piece_s = |neurons: std::ops::Range<u32>| {
            let (target, count) = (network.population_of(neurons.start), neurons.len() as f64);
            let event_s = if target / 2 % 3 == 2 { 2.2e-9 } else { 2e-9 };
            let delivery_s = network.projections.iter().filter(|it| it.target == target).map(|it| {
                let events = network.expected_synapses(it) * count / size(target);
                let buffering = if it.source / 2 == target / 2 { 1.0 } else { 2.0 };
                self.rates_hz[it.source] * 1e-4 * (events * event_s * buffering + size(it.source) * 30e-9)
            });
            count * 1.5e-9 + delivery_s.sum::<f64>()
        };
        let busy_s = (0..plan.ranks()).map(|rank| {
            let host = plan.machine_of(rank);
            let power = self.speeds[host] * self.free_shares[host] * f64::from(self.machines[host].threads);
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

    /// Whether the ranks are about even, and the plan is as good as one that was told the true rates.
    fn is_well_planned(&self) -> bool {
        let told = World::new(self.network, self.machines.clone(), self.rates_hz.clone());
        self.imbalance() <= 1.3 && self.busiest_s() <= 1.1 * told.busiest_s()
    }

    fn machines_used(&self) -> Vec<usize> {
        (0..)
            .zip(self.plan.working_machines())
            .filter_map(|(machine, works)| works.then_some(machine))
            .collect()
    }

    /// Returns the number of new plans.
    fn run(&mut self, windows: u32) -> usize {
        (0..windows).filter(|_| self.window()).count()
    }

    fn window(&mut self) -> bool {
        let busy_s: Vec<f64> = self.busy_s().iter().map(|busy_s| busy_s * self.noise(self.scatter)).collect();
        let sizes = self.network.populations.iter().map(|population| population.neurons.len() as f64);
        let spikes: Vec<f64> =
            sizes.zip(&self.rates_hz).map(|(size, rate_hz)| size * rate_hz * 0.1).collect();
        let spikes = spikes.iter().map(|spikes| (spikes * self.noise(0.05)) as u64).collect();
        let used = self.machines_used();
        let pairs = used.iter().flat_map(|&a| used.iter().filter(move |&&b| a < b).map(move |&b| [a, b]));
        let round_trips_s = pairs.map(|[a, b]| {
            let mean_s = self.round_trip_s + self.poor_links_s[a] + self.poor_links_s[b];
            ([a, b], mean_s * self.noise(0.4))
        });
        let round_trips_s = round_trips_s.collect();
        let queued = |(rank, busy_s)| busy_s * (1.0 - self.free_shares[self.plan.machine_of(rank)]);
        let queued_s = (0..).zip(&busy_s).map(queued).collect();
        let measured =
            Measured { steps: WINDOW, spikes, busy_s, queued_s, round_trips_s, rebuild_s: self.rebuild_s };
        let better = self
            .balancer
            .observe(&self.plan, &measured, self.steps_left, &|plan| self.least_machines <= working(plan));
        better.map(|better| self.plan = better).is_some()
    }

    /// Another machine takes over. It knows only what is in the log.
    fn change_leader(&mut self) {
        let logged: Plan = serde_json::from_str(&serde_json::to_string(&self.plan).unwrap()).unwrap();
        let members: Vec<_> = self.machines.iter().copied().zip((0..).map(Some)).collect();
        self.balancer = Balancer::new(self.network, Options::default(), Carrier::Tcp);
        self.plan = self.balancer.plan_for(&members, Some(&logged), None, &|_| true);
    }
}

fn hot_area(area: usize) -> Vec<f64> {
    (0..64).map(|population| if population / 2 == area { 40.0 } else { 2.0 }).collect()
}

#[test]
fn settles_from_a_wrong_estimate_with_one_new_plan() {
    let network = example("halvard-medium");
    for machines in [machines(1, 32, 1, 32), machines(8, 4, 1, 4)] {
        let mut world = World::new(&network, machines, vec![5.0; 64]);
        world.rates_hz = hot_area(7);
        assert!(world.imbalance() > 3.0);
        assert_eq!(world.run(3), 1);
        assert!(world.is_well_planned());
        assert_eq!(world.run(200), 0);
    }
}

#[test]
fn a_steady_run_on_noisy_machines_changes_its_plan_once_at_most() {
    let network = example("halvard-medium");
    for machines in [machines(1, 16, 1, 16), machines(6, 1, 8, 8), machines(8, 4, 1, 4)] {
        let mut world = World { scatter: 0.25, ..World::lab(&network, machines) };
        assert!(world.run(200) <= 1);
    }
}

#[test]
fn follows_a_moving_hot_spot() {
    let network = example("halvard-medium");
    let mut world = World::lab(&network, machines(1, 32, 1, 32));
    world.run(20);
    for area in [20, 3, 30, 7] {
        world.rates_hz = hot_area(area);
        assert!(world.imbalance() > 2.0);
        assert!(world.run(3) == 1 && world.is_well_planned());
        assert_eq!(world.run(27), 0);
    }
}

#[test]
fn tires_of_plans_that_are_soon_overtaken_and_so_does_the_next_leader() {
    let network = example("halvard-medium");
    for changes_leader in [false, true] {
        let mut world = World::lab(&network, machines(1, 32, 1, 32));
        let mut plans = 0;
        for area in 0..20 {
            world.rates_hz[2 * area..2 * area + 2].fill(0.1);
            world.rates_hz[62 - 2 * area..64 - 2 * area].fill(8.0);
            let new_plans = world.run(3);
            if new_plans > 0 && changes_leader {
                world.change_leader();
            }
            plans += new_plans;
        }
        assert!((1..=6).contains(&plans), "{plans}");
    }
}

#[test]
fn relieves_a_slow_machine_under_any_leader_and_loads_it_again() {
    let network = example("halvard-medium");
    let mut world = World::lab(&network, machines(8, 4, 1, 4));
    world.run(30);
    let healthy_s = world.busiest_s();
    world.speeds[2] = 0.5;
    assert!(world.run(3) == 1 && world.busiest_s() <= 1.2 * healthy_s, "{}", world.busiest_s() / healthy_s);
    world.change_leader();
    assert!(world.plan.machines()[2].speed < 0.65 * world.plan.machines()[5].speed);
    assert!(world.busiest_s() <= 1.2 * healthy_s, "{}", world.busiest_s() / healthy_s);
    assert_eq!(world.run(40), 0);

    let relieved_s = world.busiest_s();
    world.speeds[2] = 1.0;
    assert!(world.run(100) == 1 && world.busiest_s() < relieved_s);
}

#[test]
fn relieves_a_machine_that_shares_its_cores_after_one_window() {
    let network = example("halvard-medium");
    for calm_windows in [0, 30] {
        let mut world = World::lab(&network, machines(8, 4, 1, 4));
        world.run(calm_windows);
        let healthy_s = world.busiest_s();
        world.free_shares[2] = 0.45;
        assert_eq!(world.run(1), 1);
        assert!(world.busiest_s() <= 1.25 * healthy_s, "{}", world.busiest_s() / healthy_s);
        assert_eq!(world.run(40), 0);
    }
}

#[test]
fn stops_chasing_a_program_that_comes_and_goes() {
    let network = example("halvard-medium");
    let mut world = World::lab(&network, machines(8, 4, 1, 4));
    let replans = (0..40).map(|visit| {
        world.free_shares[visit % 8] = 0.45;
        let replans = world.run(1);
        world.free_shares.fill(0.9);
        replans + world.run(2)
    });
    assert!(replans.sum::<usize>() <= 4);
}

/// Virtual machines differ for good, and each has spells of some seconds in which it is up to a third slower still.
#[test]
fn spells_of_slowness_rarely_cause_a_second_plan() {
    let network = example("halvard-medium");
    let replans = (1..=16).map(|seed| {
        let mut world = World { random: seed, ..World::lab(&network, machines(8, 1, 8, 8)) };
        let usual: Vec<f64> = (0..8).map(|_| world.noise(0.25)).collect();
        world.speeds.clone_from(&usual);
        let replans = (0..30).map(|_| {
            for (machine, &usual) in usual.iter().enumerate() {
                let is_slow = world.speeds[machine] < usual;
                let chance_of_change = if is_slow { 1.0 / 8.0 } else { 1.0 / 24.0 };
                if world.noise(1.0) / 2.0 < chance_of_change {
                    world.speeds[machine] = if is_slow { usual } else { usual * 0.75 * world.noise(0.12) };
                }
            }
            world.run(1)
        });
        replans.sum::<usize>()
    });
    let replans: Vec<usize> = replans.collect();
    assert!(replans.iter().filter(|&&count| count > 1).count() <= 2, "{replans:?}");
}

#[test]
fn drops_a_machine_with_a_poor_link_at_once_and_tries_it_again_later() {
    let network = example("halvard-medium");
    let mut world = World::lab(&network, machines(6, 1, 8, 8));
    world.run(10);
    assert_eq!(world.machines_used().len(), 6);
    world.poor_links_s[4] = 40e-3;
    assert_eq!((world.run(1), world.machines_used()), (1, vec![0, 1, 2, 3, 5]));
    world.change_leader();
    assert_eq!((world.run(50), world.machines_used()), (0, vec![0, 1, 2, 3, 5]));
    world.poor_links_s[4] = 0.0;
    assert_eq!((world.run(200), world.machines_used().len()), (1, 6));
}

#[test]
fn sits_out_a_burst_and_a_pause() {
    let network = example("halvard-medium");
    let mut world = World::lab(&network, machines(8, 4, 1, 4));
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
    let network = example("halvard-medium");
    for dwell in [2, 3, 5] {
        let mut world = World::lab(&network, machines(1, 32, 1, 32));
        let replans = (0..40).map(|jump| {
            world.rates_hz = hot_area([20, 7][jump % 2]);
            world.run(dwell)
        });
        assert!(replans.sum::<usize>() <= 8);
    }
}

#[test]
fn keeps_a_poor_plan_if_a_rebuild_would_not_be_repaid() {
    let network = example("halvard-medium");
    for (rebuild_s, steps_left) in [(10_000.0, 1000 * WINDOW), (5.0, WINDOW)] {
        let mut world = World { rebuild_s, steps_left, ..World::lab(&network, machines(1, 32, 1, 32)) };
        world.rates_hz = hot_area(20);
        assert_eq!(world.run(40), 0);
    }
}

#[test]
fn recuts_the_threads_of_a_single_rank() {
    let network = example("halvard-medium");
    let mut world = World::lab(&network, machines(1, 1, 32, 32));
    assert_eq!(world.run(20), 0);
    world.rates_hz = hot_area(20);
    assert_eq!(world.run(20), 1);
    assert!(world.plan.rates_hz()[40] > 35.0 && world.plan.rates_hz()[14] < 3.0);
}

#[test]
fn retreats_to_one_machine_while_the_network_is_slow() {
    let network = wired("iaf_psc_exp", &[200_000], &[(0, 0, 5000, 1)]);
    let mut world = World::new(&network, machines(4, 1, 2, 2), vec![3.0]);
    assert_eq!((world.run(10), world.machines_used().len()), (0, 4));
    world.round_trip_s = 6e-3;
    assert_eq!((world.run(30), world.machines_used().len()), (1, 1));

    // It looks again ever more rarely, and stays once the network has recovered.
    assert!((2..=9).contains(&world.run(1000)) && world.machines_used().len() == 1);
    world.round_trip_s = 300e-6;
    assert_eq!((world.run(2000), world.machines_used().len()), (1, 4));
}

#[test]
fn retreats_only_as_far_as_memory_allows() {
    let network = wired("iaf_psc_exp", &[200_000], &[(0, 0, 5000, 1)]);
    let mut world = World { least_machines: 2, ..World::new(&network, machines(8, 1, 2, 2), vec![3.0]) };
    world.round_trip_s = 6e-3;
    assert_eq!((world.run(30), world.machines_used().len()), (1, 2));
}
