//! A made-up run whose every spike, sample and state is known, and which any number of ranks can save.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ranvier_model::{
    Dynamics, ElementType, Network, NeuronId, NeuronStates, Population, Sample, Spike, StateColumn, Step,
};
use ranvier_store::*;
use serde_json::{Value, json};
use tempfile::TempDir;

/// The identity of the made-up run. The names of its objects begin with `00000000000000a1-`.
pub const RUN: RunId = RunId::new(0xa1);
pub const WINDOW: Step = 1_000;
const TAIL_STEPS: Step = 30;

pub struct Script {
    pub id: RunId,
    pub network: Network,
    pub spikes: Vec<Spike>,
    pub samples: Vec<Sample>,
}

impl Script {
    /// Four populations over six windows. The third is not recorded.
    pub fn small() -> Self {
        let mut script = Self::new(&[700, 1, 99, 200], 6, 0.002);
        script.network.populations[2].record_spikes = false;
        script
    }

    /// Each neuron fires in each step with probability `density`.
    pub fn new(sizes: &[u32], windows: u32, density: f64) -> Self {
        let trace = |name: &str| ranvier_model::Trace {
            variable: name.into(),
            unit: String::new(),
            neurons: Vec::new(),
            interval_steps: 50,
        };
        let mut populations: Vec<Population> = Vec::new();
        for (index, size) in sizes.iter().enumerate() {
            let first = populations.last().map_or(0, |last| last.neurons.end);
            let (neurons, dynamics) = (first..first + size, Dynamics::PoissonSource(Vec::new()));
            populations.push(Population {
                positions: None,
                name: format!("p{index}"),
                neurons,
                dynamics,
                record_spikes: true,
                recorded_part: None,
                assignments: Vec::new(),
                traces: ["a", "b"].map(trace).into(),
                signals: Vec::new(),
                spike_factors: Vec::new(),
                params_in_synapses: Default::default(),
            });
        }
        let network = Network {
            listed_numbers: Default::default(),
            past: Default::default(),
            name: "script".into(),
            dt_ms: 0.1,
            populations,
            projections: Vec::new(),
            rate_limit_hz: None,
        };
        let (neurons, mut rng, mut position) = (network.neuron_count(), fastrand::Rng::with_seed(7), 0);
        let spikes = std::iter::repeat_with(|| {
            position += 1 + ((1.0 - rng.f64()).ln() / (1.0 - density).ln()) as u64;
            Spike {
                step: 1 + (position / u64::from(neurons)) as Step,
                neuron: (position % u64::from(neurons)) as u32,
            }
        });
        let spikes = spikes.take_while(|spike| spike.step <= windows * WINDOW).collect();
        let sample = |step, neuron| Sample { step, neuron, value: -70.0 + f64::from(step ^ neuron).sqrt() };
        let steps = (50..=windows * WINDOW).step_by(50);
        let samples = steps.flat_map(|step| [3, neurons - 1].map(|neuron| sample(step, neuron))).collect();
        Self { id: RUN, network, spikes, samples }
    }

    pub fn header(&self) -> RunHeader {
        RunHeader::new(self.id, json!({"name": "script"}), &self.network, 1, 1)
    }

    pub fn everyone(&self) -> Vec<Range<NeuronId>> {
        self.network.populations.iter().map(|population| population.neurons.clone()).collect()
    }

    /// What a reader should get for the steps through `end`.
    pub fn recorded(&self, end: Step) -> Vec<Spike> {
        let is_recorded =
            |spike: &Spike| self.network.populations[self.network.population_of(spike.neuron)].record_spikes;
        self.spikes.iter().copied().filter(|spike| spike.step <= end && is_recorded(spike)).collect()
    }

    pub fn states(&self, end: Step, owned: &[Range<NeuronId>]) -> Vec<NeuronStates> {
        let values = |neurons: &Range<_>| -> Vec<u8> {
            neurons.clone().flat_map(|neuron| [neuron, end]).flat_map(u32::to_le_bytes).collect()
        };
        let columns = |neurons| {
            Vec::from(["x", "y"].map(|name| StateColumn::of_values(name, ElementType::U64, values(neurons))))
        };
        let owned = owned.iter().filter(|neurons| !neurons.is_empty());
        owned.map(|neurons| NeuronStates { columns: columns(neurons), neurons: neurons.clone() }).collect()
    }

    /// The window that ends at `end`, from ranks that each own a slice of every population.
    pub fn ranks(&self, end: Step, ranks: usize) -> Vec<Piece> {
        let border =
            |all: &Range<NeuronId>, rank: usize| all.start + (all.len() * rank).div_ceil(ranks) as u32;
        let owner = |neuron| {
            let all = &self.network.populations[self.network.population_of(neuron)].neurons;
            (neuron - all.start) as usize * ranks / all.len()
        };
        let mut windows = vec![RankOutput { step: end, ..RankOutput::default() }; ranks];
        for spike in self.spikes.iter().filter(|spike| end - WINDOW < spike.step && spike.step <= end) {
            let window = &mut windows[owner(spike.neuron)];
            window.spikes.push(*spike);
            window.in_flight.extend(Some(spike).filter(|spike| spike.step > end - TAIL_STEPS));
        }
        for sample in self.samples.iter().filter(|sample| end - WINDOW < sample.step && sample.step <= end) {
            let samples = &mut windows[owner(sample.neuron)].samples;
            samples.resize(3, Vec::new());
            samples[0].push(*sample);
            samples[2].push(Sample { value: -sample.value, ..*sample });
        }
        for (rank, window) in windows.iter_mut().enumerate() {
            let owned: Vec<_> =
                self.everyone().iter().map(|all| border(all, rank)..border(all, rank + 1)).collect();
            window.states = self.states(end, &owned);
        }
        windows.iter().map(|window| window.encode(&self.network)).collect()
    }

    /// Saves the next window for each member of the latest epoch, and gives the record that would commit it.
    pub async fn save(&self, store: &Store, history: &History, ranks_each: usize) -> Result<Record> {
        let (epoch, end) = (history.epoch().unwrap(), history.committed() + WINDOW);
        let mut shares = Vec::new();
        for (member, ranks) in
            self.ranks(end, epoch.members.len() * ranks_each).chunks(ranks_each).enumerate()
        {
            let builder = ShareBuilder::new(
                history.run(),
                Author::Epoch(epoch.number),
                member,
                end - WINDOW,
                PART_BYTES,
            );
            shares.push(store.save(builder, [ranks.iter().cloned().collect()]).await?);
        }
        Ok(Record::Commit(history.next_commit(&shares, Value::Null)?))
    }

    pub async fn commit(&self, store: &Store, history: &mut History, windows: usize, ranks_each: usize) {
        for _ in 0..windows {
            let commit = self.save(store, history, ranks_each).await.unwrap();
            assert_eq!(store.append(history, commit).await, Ok(Appended::Won));
        }
    }

    /// Founds a run of six windows on three machines of two ranks, and commits some.
    pub async fn run(&self, store: &Store, windows: usize) -> History {
        let mut history = store.create_run(self.header()).await.unwrap();
        begin(store, &mut history, 3).await;
        self.commit(store, &mut history, windows, 2).await;
        history
    }

    pub fn assert_holds(&self, state: &SavedState, end: Step, neurons: &[Range<NeuronId>]) {
        let flat = |states: &[NeuronStates]| {
            states.iter().flat_map(|it| it.columns[0].values.clone()).collect::<Vec<_>>()
        };
        let in_tail = |spike: &&Spike| {
            end - TAIL_STEPS < spike.step
                && spike.step <= end
                && neurons.iter().any(|it| it.contains(&spike.neuron))
        };
        assert_eq!(state.step, end);
        assert!(flat(&state.states) == flat(&self.states(end, neurons)));
        assert_eq!(state.in_flight, self.spikes.iter().filter(in_tail).copied().collect::<Vec<_>>());
    }
}

pub fn epoch(history: &History, machines: usize) -> EpochRecord {
    let members = (0..machines).map(|index| MemberRecord { name: format!("m{index}"), details: Value::Null });
    EpochRecord {
        inherited: Vec::new(),
        number: history.epochs().len() as u64 + 1,
        leader: "m0".into(),
        members: members.collect(),
        start: history.committed(),
        until: 6 * WINDOW,
        window_steps: Some(WINDOW),
        keep: Default::default(),
        handover: None,
        carried: None,
        change: history.change_record(),
        change_fingerprint: history.change_fingerprint(),
        plan: Value::Null,
    }
}

pub async fn begin(store: &Store, history: &mut History, machines: usize) {
    let record = Record::Epoch(epoch(history, machines));
    assert_eq!(store.append(history, record).await, Ok(Appended::Won));
}

/// Commits the next window of an epoch with one member, whatever it holds.
pub async fn commit_window(store: &Store, history: &mut History, window: &Piece) {
    let (epoch, end) = (history.epochs().len() as u64, history.committed() + WINDOW);
    let share = save(store, epoch, 0, end, window).await.unwrap();
    let commit = history.next_commit(&[share], Value::Null).unwrap();
    assert_eq!(store.append(history, Record::Commit(commit)).await, Ok(Appended::Won));
}

/// Saves a member's share of the window that ends at `end`, from one piece.
pub async fn save(store: &Store, epoch: u64, member: usize, end: Step, piece: &Piece) -> Result<Share> {
    store
        .save(ShareBuilder::new(RUN, Author::Epoch(epoch), member, end - WINDOW, PART_BYTES), [piece.clone()])
        .await
}

pub fn record_key(number: u64) -> String {
    format!("{}/{RUN}-{number:010}.json", if number == 0 { "headers" } else { "log" })
}

pub fn temporary() -> (TempDir, Store) {
    let folder = TempDir::new().unwrap();
    let store = open(folder.path());
    (folder, store)
}

pub fn open(path: &Path) -> Store {
    Store::open(path.to_str().unwrap()).unwrap()
}

pub async fn read<E: RecordedEvent>(store: &Store, query: &Query) -> Result<Vec<E>> {
    store.read(store.existing_summary().await?, query).to_end().await
}

pub async fn spikes(store: &Store) -> Result<Vec<Spike>> {
    read(store, &Query::default()).await
}

/// All files at or below `path`, in order.
pub fn files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = path.read_dir() else {
        return path.exists().then(|| path.into()).into_iter().collect();
    };
    let mut found: Vec<_> = entries.flat_map(|entry| files(&entry.unwrap().path())).collect();
    found.sort();
    found
}

/// Takes a run's log away from its end, and checks that the loss is noticed at each stage.
pub async fn lose_the_log(backend: Arc<dyn Backend>) {
    let (store, script) = (Store::new(backend.clone(), 1), Script::small());
    let mut history = script.run(&store, 1).await;
    let stale = history.clone();
    script.commit(&store, &mut history, 1, 1).await;
    begin(&store, &mut history, 1).await;
    script.commit(&store, &mut history, 1, 1).await;
    store.collect(&history).await.unwrap();
    store.checkpoint_log(&stale).await.unwrap();
    store.checkpoint_log(&history).await.unwrap();
    // A history that is merely behind the log is no sign of a loss.
    for history in [&history, &stale] {
        assert_eq!(store.check_log_is_complete(history).await, Ok(()));
    }

    for number in (1..history.records()).rev() {
        backend.delete(&record_key(number)).await.unwrap();
        backend.delete(&record_key(number).replace("log/", "log-copies/")).await.unwrap();
        let outcome = async { store.check_log_is_complete(&store.existing_summary().await?).await };
        match outcome.await.unwrap_err() {
            StoreError::LacksState(_) => assert_eq!(number, history.records() - 1),
            error => assert!(matches!(error, StoreError::LostLog { .. }), "{error}"),
        }
    }
    assert!(matches!(store.summary().await, Err(StoreError::LostLog { .. })));
    assert!(matches!(store.create_run(script.header()).await, Err(StoreError::LostLog { .. })));
    assert!(backend.list("log").await.unwrap().is_empty());
}

/// Has many writers offer each number of the log at once, and checks that each time exactly one wins.
pub async fn race(location: &str, rounds: usize) {
    let writers: Vec<_> = (0..8).map(|_| Store::open(location).unwrap()).collect();
    let mut history = writers[0].create_run(Script::small().header()).await.unwrap();
    for _ in 0..rounds {
        // The records are equal, so only the writer's id tells who won.
        let record = Record::Epoch(epoch(&history, 1));
        let racers = writers.iter().cloned().map(|store| {
            let (mut history, record) = (history.clone(), record.clone());
            tokio::spawn(async move { (store.append(&mut history, record).await.unwrap(), history) })
        });
        let outcomes = futures::future::try_join_all(racers).await.unwrap();
        assert_eq!(outcomes.iter().filter(|(outcome, _)| *outcome == Appended::Won).count(), 1);
        assert!(writers[0].refresh(&mut history).await.unwrap());
        assert!(outcomes.iter().all(|(_, seen)| *seen == history));
    }
}
