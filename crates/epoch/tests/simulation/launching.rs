//! What the launch of many machines asks of its store, and what it finds out about its network. All times are simulated.

use std::time::Duration;

use ranvier_epoch::{Ending, Settings};
use tokio::time::sleep;

use crate::datagrams::HintFaults;
use crate::machines::Fate;
use crate::recovery::{CLUSTER, settings, sizes};
use crate::world::{World, scenario_with};

const MS: Duration = Duration::from_millis(1);

/// Waits for an object whose key has this `beginning` and this `end`.
async fn appearance(world: &World, beginning: &str, end: &str) {
    while !world.medium.disk().visible.keys().any(|key| key.starts_with(beginning) && key.ends_with(end)) {
        sleep(MS).await;
    }
}

#[test]
fn until_the_first_plan_only_the_creator_lists_the_log_and_each_other_machine_writes_a_few_times() {
    for (seed, count) in (0..4).flat_map(|seed| [(seed, 8), (seed, 32), (seed, 100)]) {
        scenario_with(seed, CLUSTER, async |world| {
            (0..count).for_each(|_| _ = world.launch(&Settings { until: 100, ..settings(count) }));
            appearance(world, "log/", "0002.json").await;
            let writes = world.medium.writes();
            let listers = world.medium.disk().log_listers.len();
            println!("{count} machines: {listers} listers and {writes} writes in {:?}", world.now());
            assert_eq!(sizes(world).await, [count]);
            assert!(listers == 1, "{listers} have listed the log");
            assert!(writes <= 20 + 3 * count as u64, "{writes} writes");
        });
    }
}

#[test]
fn the_others_begin_the_run_wherever_its_creator_dies() {
    for (beginning, end) in [("headers/", ""), ("run-log/", ""), ("", "-secret"), ("log/", "0001.json")] {
        scenario_with(1, CLUSTER, async |world| {
            let machines = [(); 9].map(|()| world.launch(&Settings { until: 100, ..settings(8) }));
            appearance(world, beginning, end).await;
            let header = world.medium.disk().visible.keys().find(|it| it.starts_with("headers/")).cloned();
            let has_made_it = |id: u64| header.as_ref().unwrap().contains(&format!("{id:016x}"));
            let creator = machines.iter().position(|it| has_made_it(it.process.id)).unwrap();
            machines[creator].end(Fate::Vanished);
            world.settle().await;
            assert_eq!(sizes(world).await, [8]);
            let mut others = machines.iter().filter(|it| it.index != creator);
            assert!(others.all(|it| it.outcome().ending == Ending::Finished));
        });
    }
}

#[test]
fn a_short_run_notices_lost_datagrams_on_a_quick_network() {
    for (seed, count) in (0..10).flat_map(|seed| [(seed, 2), (seed, 3), (seed, 6)]) {
        scenario_with(seed, CLUSTER, async |world| {
            world.hint_faults.set(HintFaults { lost: 0.08, ..HintFaults::default() });
            (0..count).for_each(|_| _ = world.launch(&settings(count)));
            world.pass(0).await;
            let plan = world.epochs().await.remove(0).metadata.plan.unwrap();
            assert!(plan.machines().iter().any(|it| it.delays.is_some()), "seed {seed}, {count} machines");
        });
    }
}
