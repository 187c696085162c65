//! Times a piece of a network's largest population on one thread, and prints how often the estimate counts each price for
//! that. `tools/benchmarks/prices.py` fits the prices to many such results.
//!
//! `cargo run --release --example price_counts -- MODEL stored|drawn`

mod others;

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use ranvier_engine::{Config, CostModel, CpuEngine, Engine, PRICES, SynapseMode};
use ranvier_model::{Model, Step};
use ranvier_wiring::MOST_NEURONS;
use serde_json::{Map, Value, json};

use self::others::others_spikes;

/// So many steps fill the delay buffers, and let most sources fire. A synapse has no pairings before its first spike.
const WARM_UP: Step = 8192;
/// A piece that fires so many times as often as the theory says has run away, since no inhibitory neuron hears it. It gives no result.
const RUNAWAY: f64 = 3.0;
const STRIDE: Step = 32;
const TIMED: Duration = Duration::from_millis(400);

fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map(Duration::from).unwrap_or_default()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [model, synapses] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("see the top of price_counts.rs".into());
    };
    let network = Arc::new(Model::load(model.as_ref())?.check()?);
    let rates_hz = ranvier_model::stationary_rates_hz(&network);
    let config =
        Config { threads: 1, synapses: synapses.parse()?, rates_hz: rates_hz.clone(), ..Config::default() };
    let is_drawn = config.synapses == SynapseMode::Drawn;
    let mut costs = CostModel::new(&network);
    let (population, all) = network
        .populations
        .iter()
        .map(|it| &it.neurons)
        .enumerate()
        .max_by_key(|it| it.1.len())
        .ok_or("no neurons")?;
    let largest_block = costs.at_rates(&network, &rates_hz)[population].largest_block;
    let owned = [all.start..all.end.min(all.start + largest_block); 1];
    let neurons = owned[0].len() as f64;

    let began = cpu_time();
    let mut engine = CpuEngine::build(network.clone(), 1, &owned, &config, 0)?;
    let (building, mut stepping, mut fired) = (cpu_time() - began, Duration::ZERO, Vec::new());
    while stepping < TIMED {
        let step = engine.step();
        let heard = Vec::from_iter(
            (step + 1..=step + STRIDE).flat_map(|it| others_spikes(&network, &rates_hz, &owned, it)),
        );
        let began = cpu_time();
        engine.receive(&heard);
        engine.advance(step + STRIDE, &mut fired)?;
        stepping += if step >= WARM_UP { cpu_time() - began } else { Duration::ZERO };
        engine.take_samples();
        let expected = rates_hz[population] * neurons * network.time_ms(engine.step().max(WARM_UP)) / 1e3;
        if fired.len() as f64 > RUNAWAY * expected {
            println!("[]");
            return Ok(());
        }
    }

    // Its own neurons may not have fired as the theory says.
    let (mut rates_hz, own_hz) =
        (rates_hz, 1e3 * fired.len() as f64 / neurons / network.time_ms(engine.step()));
    rates_hz[population] += (own_hz - rates_hz[population]) * neurons / all.len() as f64;
    let (mut of_step, mut of_building) = (Map::new(), Map::new());
    let prices: Map<String, Value> = serde_json::from_value(json!(PRICES))?;
    for name in prices.keys() {
        costs.prices = serde_json::from_value(json!({ name: 1.0 }))?;
        let cost = costs.at_rates(&network, &rates_hz)[population];
        let line = if is_drawn { cost.procedural } else { cost.stored };
        let unfilled = (1.0 - neurons / f64::from(MOST_NEURONS)).max(0.0);
        of_step.insert(name.clone(), json!(neurons * line.neuron_ns + unfilled * line.fixed_ns));
        of_building.insert(name.clone(), json!(neurons * costs.building_ns_each(&network)[population]));
    }
    let step_ns = stepping.as_nanos() as f64 / f64::from(engine.step() - WARM_UP);
    let times = json!([{"ns": step_ns, "counts": of_step}, {"ns": building.as_nanos() as f64, "counts": of_building}]);
    println!("{}", times);
    Ok(())
}
