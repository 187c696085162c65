//! Networks and machines to plan for.

use std::path::Path;

use ranvier_model::{Model, Network};
use ranvier_plan::{Machine, Memory, Plan};
use serde_json::{Value, json};

pub fn example(name: &str) -> Network {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../examples/{name}.json"));
    Model::load(&path).unwrap().check().unwrap()
}

pub fn checked(model: &Value) -> Network {
    Model::from_json(&model.to_string()).unwrap().check().unwrap()
}

/// Each projection is a source, a target, an in-degree and a delay in steps.
pub fn wired(neuron: &str, sizes: &[u32], projections: &[(usize, usize, u32, u32)]) -> Network {
    let population = |(at, size)| json!({"name": format!("p{at}"), "size": size, "model": neuron});
    let projection = |&(source, target, indegree, delay): &(usize, usize, u32, u32)| {
        json!({"source": format!("p{source}"), "target": format!("p{target}"),
               "rule": {"fixed_indegree": indegree}, "weight": 1, "delay": f64::from(delay) / 10.0})
    };
    checked(&json!({
        "name": "wired", "dt": 0.1,
        "populations": sizes.iter().enumerate().map(population).collect::<Vec<_>>(),
        "projections": projections.iter().map(projection).collect::<Vec<_>>(),
    }))
}

/// Areas of two populations on a ring, each fed by its twelve nearest. Area `a` is populations `a` and
/// `a + areas`, so neither names nor order give the areas away.
pub fn ring(areas: usize, area_size: u32, delay_between: u32) -> Network {
    let mut projections = Vec::new();
    for target in 0..2 * areas {
        let area = target % areas;
        projections.extend([(area, target, 4800, 1), (area + areas, target, 1200, 1)]);
        let neighbours = (1..=6).flat_map(|away| [area + away, area + areas - away]);
        projections.extend(neighbours.map(|other| (other % areas, target, 330, delay_between)));
    }
    let sizes = [vec![area_size / 5 * 4; areas], vec![area_size / 5; areas]].concat();
    wired("iaf_psc_exp", &sizes, &projections)
}

pub fn machines(count: usize, ranks: u32, threads: u32, cores: u32) -> Vec<Machine> {
    vec![Machine::new(ranks, threads, cores, u64::from(cores) << 32); count]
}

/// How many machines own any neurons.
pub fn working(plan: &Plan) -> usize {
    plan.working_machines().into_iter().filter(|&works| works).count()
}

/// Any plan fits that has neurons on so many machines.
pub struct MemoryOf(pub usize);

impl Memory for MemoryOf {
    fn holds(&self, _: &Plan, _: usize) -> bool {
        true
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        if working(plan) >= self.0 { Ok(()) } else { Err("too few machines work".into()) }
    }
}
