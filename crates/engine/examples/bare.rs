//! Times the engine alone, with no exchange and no store: for profiles and for comparing kernels.
//!
//! `cargo run --release --example bare -- MODEL STEPS THREADS auto|stored|drawn [best|avx2|portable]`

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use ranvier_engine::{Config, Engine};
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
        rates_hz: ranvier_plan::Costs::estimate(&network).rates_hz,
        steps_left: steps.parse()?,
        spin: true,
        instructions: rest.first().map_or("best", String::as_str).parse()?,
        ..Config::default()
    };

    let launch = Instant::now();
    let everyone = 0..network.neuron_count();
    let mut engine = Engine::build(Arc::clone(&network), 1, &[everyone], &config)?;
    let (build_s, mut fired) = (launch.elapsed().as_secs_f64(), Vec::new());
    engine.advance(config.steps_left, &mut fired);
    let (run_s, tally) = (launch.elapsed().as_secs_f64() - build_s, engine.tally());

    let bio_s = f64::from(config.steps_left) * network.dt_ms / 1000.0;
    let [update, deliver] = [tally.update, tally.deliver].map(|time| time.as_secs_f64() / bio_s);
    println!(
        "{:.2} Hz, digest {:.8}, build {build_s:.3} s, {:.2} ns an event, update {update:.3}, deliver {deliver:.3}, all {:.3} s a biological second",
        fired.len() as f64 / f64::from(network.neuron_count()) / bio_s,
        Digest::of_spikes(&fired).to_string(),
        run_s * 1e9 * config.threads as f64 / tally.synaptic_events as f64,
        run_s / bio_s,
    );
    Ok(())
}
