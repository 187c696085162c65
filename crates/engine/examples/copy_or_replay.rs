//! Times two ways for one of so many machines to get over the loss of another. All other neurons fire at random.
//!
//! Either it sends copies of its state to a peer, and goes back to the last one. Or it computes its part of the lost
//! neurons again, as runs do.
//!
//! `cargo run --release --example copy_or_replay -- MODEL MACHINES THREADS STEPS`

mod others;

use std::error::Error;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;
use std::{slice, thread};

use ranvier_engine::{Config, CpuEngine, Engine};
use ranvier_model::{Model, NeuronId, NeuronStates, Step};

use self::others::others_spikes;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [model, machines, threads, steps] = &args[..] else {
        return Err("see the top of copy_or_replay.rs".into());
    };
    let network = Arc::new(Model::load(model.as_ref())?.check()?);
    let (machines, steps): (u32, Step) = (machines.parse()?, steps.parse()?);
    let rates_hz = ranvier_model::stationary_rates_hz(&network);
    let config = Config { threads: threads.parse()?, rates_hz, steps_left: steps, ..Config::default() };
    let share = network.neuron_count() / machines;
    let (own, inherited) = (0..share, share..share + share / (machines - 1));
    let compute = |name: &str, neurons: &Range<NeuronId>| {
        let heard =
            (1..=steps).map(|step| others_spikes(&network, &config.rates_hz, slice::from_ref(neurons), step));
        let heard = Vec::from_iter(heard);
        let build = || CpuEngine::build(Arc::clone(&network), 1, slice::from_ref(neurons), &config, 0);
        let mut engine = timed(&format!("building {name}"), build).unwrap();
        timed("  and their steps", || {
            for spikes in heard.chunks(128) {
                spikes.iter().for_each(|spikes| engine.receive(spikes));
                engine.advance(engine.step() + spikes.len() as Step, &mut Vec::new()).unwrap();
            }
        });
        engine
    };

    let (mut engine, all) = (compute("its own neurons", &own), [own.clone(), inherited.clone()]);
    let copy = timed("copy: taking one", || engine.save(&all));
    let megabytes = copy.iter().map(NeuronStates::bytes).sum::<usize>() / 1_000_000;
    timed(&format!("copy: sending its {megabytes} MB within this host"), || send(&copy))?;
    timed("copy: going back to it", || {
        engine.restart(Arc::clone(&network), 1.into(), &all[..1], &config, steps, false).unwrap();
        engine.load(&copy).unwrap();
    });

    let mut second = compute("the neurons that it inherits", &inherited);
    timed("  and joining them to its own", || {
        engine.restart(Arc::clone(&network), 1.into(), &all, &config, steps, true).unwrap();
        engine.load(&second.save(&all)).unwrap();
    });
    Ok(())
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    println!("{:7.2} s  {what}", began.elapsed().as_secs_f64());
    result
}

/// Into the memory of another thread, by TCP.
fn send(states: &[NeuronStates]) -> std::io::Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let (mut sender, (mut receiver, _)) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?);
    let mut held = Vec::with_capacity(states.iter().map(NeuronStates::bytes).sum());
    let receiving = thread::spawn(move || receiver.read_to_end(&mut held));
    states.iter().flat_map(|it| &it.columns).try_for_each(|column| sender.write_all(&column.values))?;
    drop(sender);
    receiving.join().expect("reading does not panic").map(drop)
}
