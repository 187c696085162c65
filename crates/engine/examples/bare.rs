//! Times the engine alone, with no exchange and no store: for profiles and for comparing kernels.
//!
//! `cargo run --release --example bare -- MODEL STEPS THREADS auto|stored|drawn [best|avx2|portable]`

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use ranvier_engine::{Config, CpuEngine, Engine};
use ranvier_model::{Digest, Model};

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [model, steps, threads, synapses, rest @ ..] = &args[..] else {
        return Err("see the top of bare.rs".into());
    };
    let network = Arc::new(Model::load(model.as_ref())?.check()?);
    let config = Config {
        threads: threads.parse()?,
        synapses: synapses.parse()?,
        rates_hz: ranvier_model::stationary_rates_hz(&network),
        steps_left: steps.parse()?,
        instructions: rest.first().map_or("best", String::as_str).parse()?,
        ..Config::default()
    };

    let launch = Instant::now();
    let everyone = 0..network.neuron_count();
    let mut engine = CpuEngine::build(Arc::clone(&network), 1, &[everyone], &config, 0)?;
    let (build_s, mut fired) = (launch.elapsed().as_secs_f64(), Vec::new());
    let half = config.steps_left / 2;
    engine.advance(half, &mut fired).unwrap();
    let (midway, before) = (Instant::now(), engine.tally());
    engine.advance(2 * half, &mut fired).unwrap();
    let (run_s, after) = (midway.elapsed().as_secs_f64(), engine.tally());

    let bio_s = f64::from(half) * network.dt_ms / 1000.0;
    let [update, deliver] = [after.update - before.update, after.deliver - before.deliver];
    println!(
        "{:.2} Hz, digest {:.8}, {:.0}% stored, build {build_s:.3} s; in the second half {:.2} ns an event, and \
         update {:.4}, deliver {:.4}, all {:.4} s a biological second",
        fired.len() as f64 / f64::from(network.neuron_count()) / (2.0 * bio_s),
        Digest::of_spikes(&fired).to_string(),
        100.0 * after.stored_synapses as f64 / after.synapses as f64,
        run_s * 1e9 * config.threads as f64 / (after.synaptic_events - before.synaptic_events) as f64,
        update.as_secs_f64() / bio_s,
        deliver.as_secs_f64() / bio_s,
        run_s / bio_s,
    );
    Ok(())
}
