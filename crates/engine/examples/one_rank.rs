//! Times one rank of a large run by itself. All other neurons fire at random, at their expected rates.
//!
//! `cargo run --release --example one_rank -- MODEL FIRST_NEURON NEURONS STEPS THREADS auto|stored|drawn [best|avx2|portable]`
//!
//! `FIRST_NEURON` and `NEURONS` may be lists with commas. Many excitatory neurons run away without inhibitory ones that hear them.

mod others;

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use ranvier_engine::{Config, CpuEngine, Engine};
use ranvier_model::{Model, NeuronId, Spike, Step};

use self::others::others_spikes;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [model, first, neurons, steps, threads, synapses, rest @ ..] = &args[..] else {
        return Err("see the top of one_rank.rs".into());
    };
    let network = Arc::new(Model::load(model.as_ref())?.check()?);
    let numbers = |list: &str| list.split(',').map(str::parse).collect::<Result<Vec<NeuronId>, _>>();
    let owned = Vec::from_iter(
        numbers(first)?.into_iter().zip(numbers(neurons)?).map(|(first, len)| first..first + len),
    );
    let steps: Step = steps.parse()?;
    let config = Config {
        threads: threads.parse()?,
        synapses: synapses.parse()?,
        rates_hz: ranvier_model::stationary_rates_hz(&network),
        steps_left: steps,
        instructions: rest.first().map_or("best", String::as_str).parse()?,
        ..Config::default()
    };
    let heard: Vec<_> =
        (1..=steps).map(|step| others_spikes(&network, &config.rates_hz, &owned, step)).collect();
    let lookahead = network.projections.iter().map(|it| network.steps_to_sums(it)).min().unwrap_or(1);

    let launch = Instant::now();
    let mut engine = CpuEngine::build(Arc::clone(&network), 1, &owned, &config, 0)?;
    let (build_s, mut fired) = (launch.elapsed().as_secs_f64(), Vec::new());
    let mut run = |heard: &[Vec<Spike>]| {
        let end = engine.step() + heard.len() as Step;
        // A rank in lock step sends its spikes twice in each lookahead.
        for spikes in heard.chunks(lookahead.div_ceil(2) as usize) {
            engine.allow(end.min(engine.step() + lookahead));
            engine.advance(engine.step() + spikes.len() as Step, &mut fired).unwrap();
            spikes.iter().for_each(|spikes| engine.receive(spikes));
        }
        (Instant::now(), engine.tally())
    };
    let (first_half, second_half) = heard.split_at(heard.len() / 2);
    let ((midway, before), (end, after)) = (run(first_half), run(second_half));
    let run_s = (end - midway).as_secs_f64();
    let ns_an_event =
        |s: f64| s * 1e9 * config.threads as f64 / (after.synaptic_events - before.synaptic_events) as f64;
    println!(
        "{} synapses stored, build {build_s:.3} s, {} spikes; in the second half {:.2} ns an event, {:.2} of them in delivery, {:.3} s a biological second",
        after.stored_synapses,
        fired.len(),
        ns_an_event(run_s),
        ns_an_event((after.deliver - before.deliver).as_secs_f64()),
        run_s / (second_half.len() as f64 * network.dt_ms / 1000.0),
    );
    Ok(())
}
