//! Times edits and queries of a built engine, with the check of each.
//!
//! `cargo run --release --example edits -- NEURONS [LISTED_SYNAPSES]`

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use ranvier_engine::{Config, Engine};
use ranvier_model::{
    Edit, Edited, Editor, GivenValue, ListColumns, Model, Query, Seeds, StimulusKind, SynapseChoice,
};
use serde_json::json;

const CHANGED: u32 = 100;

struct Bench {
    editor: Editor,
    engine: Box<dyn Engine>,
}

impl Bench {
    /// Prints the time of the first of so many `calls`, and the median. A step that is not timed follows each.
    fn time(&mut self, what: &str, calls: u32, mut call: impl FnMut(&mut Self, u32)) {
        let mut times = Vec::new();
        for nth in 0..calls {
            let began = Instant::now();
            call(self, nth);
            times.push(began.elapsed());
            self.engine.advance(self.engine.step() + 1, &mut Vec::new()).expect("the model is sound");
            self.editor.forget_before(self.engine.step());
        }
        let first = times[0];
        times.sort();
        println!("{what:44} first {first:10.1?}  median {:10.1?}", times[times.len() / 2]);
    }

    fn edit(&mut self, edit: &Edit) {
        let Ok(Edited::InPlace(change)) = self.editor.apply(edit, self.engine.step()) else {
            panic!("{edit:?}")
        };
        self.engine.edit(&change).expect("the list is there");
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = std::env::args().skip(1).map(|it| it.parse()).collect::<Result<Vec<u32>, _>>()?;
    let (size, rows) =
        (*numbers.first().ok_or("give the number of neurons")?, numbers.get(1).map_or(1000, |it| *it));
    let folder = tempfile::tempdir()?;
    let [source, target] = [7919, 104_729].map(|by| {
        Vec::from_iter((0..u64::from(rows)).map(|row| ((row * by + row / 9973) % u64::from(size)) as u32))
    });
    let (file, weights) =
        (folder.path().join("list.parquet"), Vec::from_iter((0..rows).map(|row| f64::from(row % 9))));
    ListColumns { source: &source, target: &target, weight: Some(&weights), delay_ms: None }.write(&file)?;
    let model = Model::from_tree(json!({
        "populations": [
            {"name": "iaf", "size": size, "model": "iaf_psc_exp"},
            {"name": "aeif", "size": size, "model": "aeif_cond_exp", "method": "euler"},
            {"name": "poisson", "size": size, "model": "poisson_source", "params": {"rate": 1}},
            {"name": "given", "size": size, "model": "spike_source", "params": {"times": vec![[0.0; 0]; size as usize]}},
        ],
        "projections": [{"source": "given", "target": "iaf", "rule": {"list": file}, "delay": 1}],
    }))?;
    let (network, began) = (Arc::new(model.check()?), Instant::now());
    let (all, config) = (0..network.neuron_count(), Config { threads: 4, ..Config::default() });
    let engine =
        ranvier_engine::build(Arc::clone(&network), 1.into(), std::slice::from_ref(&all), &config, 0)?;
    println!("the build {:.1?}", began.elapsed());
    let mut bench = Bench { editor: Editor::new(model, network.as_ref().clone()), engine };
    bench.engine.advance(1, &mut Vec::new())?;

    let part = Some(Vec::from_iter(0..CHANGED));
    let each = |nth: u32| GivenValue::Numbers((0..CHANGED).map(|at| f64::from(at + nth) / 100.0).collect());
    for (population, name) in [(0, "V_m"), (0, "I_e"), (1, "w"), (1, "I_e"), (2, "rate")] {
        let (what, neurons) = (format!("{} {name}", network.populations[population].name), || part.clone());
        let set = |neurons, value| Edit::Set { population, neurons, values: vec![(name.into(), value)] };
        bench.time(&format!("set {what} of all"), 21, |it, nth| {
            it.edit(&set(None, GivenValue::Numbers(vec![nth.into()])))
        });
        bench.time(&format!("set {what} of {CHANGED}"), 201, |it, nth| it.edit(&set(neurons(), each(nth))));
        let query = Query::Values { population, name: name.into(), neurons: neurons() };
        bench.time(&format!("get {what} of {CHANGED}"), 201, |it, _| drop(it.engine.read(&query)));
    }
    bench.time(&format!("add one of 3,000 pulses for {CHANGED}"), 3000, |it, nth| {
        let stop = f64::from(it.engine.step() + 5) / 10.0;
        let entry = json!({"amplitude": 1, "neurons": {"stop": CHANGED}, "stop": stop}).to_string();
        it.edit(&Edit::Stimulus { population: 0, kind: StimulusKind::Current, index: nth as usize, entry });
    });
    bench.time(&format!("add {CHANGED} spikes"), 201, |it, _| {
        let steps = vec![it.engine.step() + 1; CHANGED as usize];
        it.edit(&Edit::Spikes { population: 3, neurons: Vec::from_iter(0..CHANGED), steps });
    });
    let from = |first: u32| SynapseChoice {
        sources: Some(Vec::from_iter(Some(first..first + CHANGED))),
        ..SynapseChoice::default()
    };
    bench.time(&format!("silence {CHANGED} sources of a list"), 9, |it, nth| {
        it.edit(&Edit::SetWeights { synapses: from(3 * size + nth * CHANGED), weight: 0.0 });
    });
    bench.time("get their weights", 9, |it, _| drop(it.engine.read(&Query::Weights(from(3 * size)))));
    bench.time("begin another trial", 9, |it, trial| {
        let restarted = it.engine.restart(
            Arc::clone(&network),
            Seeds { seed: 1, trial },
            std::slice::from_ref(&all),
            &config,
            0,
            false,
        );
        restarted.expect("the list is there");
    });
    Ok(())
}
