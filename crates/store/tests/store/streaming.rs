//! Windows that come in many parts, and those of the first format, which came in one.

use ranvier_model::{NeuronStates, Spike, Step};
use ranvier_store::*;
use serde_json::Value;

use crate::fixture::*;
use crate::tap::Tap;

const SMALL_PART_BYTES: u64 = 4000;

/// Saves all six windows of the script as one, from two ranks that hand over their spikes as they go.
async fn one_long_window(script: &Script, store: &Store) -> History {
    let mut history = store.create_run(script.header()).await.unwrap();
    let record = Record::Epoch(EpochRecord { window_steps: None, ..epoch(&history, 1) });
    assert_eq!(store.append(&mut history, record).await, Ok(Appended::Won));
    let end = 6 * WINDOW;
    let piece = |rank: u32, step: Step, steps: Step| {
        let is_in =
            |spike: &&Spike| spike.neuron % 2 == rank && step - steps < spike.step && spike.step <= step;
        RankOutput {
            step,
            spikes: script.spikes.iter().filter(is_in).copied().collect(),
            ..RankOutput::default()
        }
    };
    let mut outputs: Vec<_> = (50..=end).step_by(50).map(|step| piece(0, step, 50)).collect();
    outputs.extend((120..=end).step_by(120).map(|step| piece(1, step, 120)));
    outputs.sort_by_key(|output| output.step);
    let states = script.states(end, &script.everyone()).into_iter().flat_map(|states| states.split(1000));
    outputs.extend(states.map(|states| RankOutput {
        step: end,
        states: vec![states],
        ..RankOutput::default()
    }));
    let in_flight = script.spikes.iter().filter(|spike| spike.step > end - 30).copied().collect();
    outputs.push(RankOutput { step: end, in_flight, ..RankOutput::default() });

    let builder = ShareBuilder::new(RUN, Author::Epoch(1), 0, 0, SMALL_PART_BYTES);
    let share = store.save(builder, outputs.iter().map(|it| it.encode(&script.network))).await.unwrap();
    assert!(share.spikes.iter().chain(&share.state).all(|part| part.bytes < 2 * SMALL_PART_BYTES));
    let commit = history.next_commit(&[share], Value::Null).unwrap();
    assert_eq!(store.append(&mut history, Record::Commit(commit)).await, Ok(Appended::Won));
    history
}

#[tokio::test]
async fn a_window_in_many_parts_reads_like_any_other_and_a_short_span_fetches_few_of_them() {
    let ((folder, _), script) = (temporary(), Script::small());
    let (tap, store) = Tap::on(folder.path());
    let history = one_long_window(&script, &store).await;
    assert_eq!((store.collect(&history).await, store.verify().await.unwrap().damage), (Ok(0), vec![]));
    let (all, parts) = (script.recorded(6 * WINDOW), &history.commits()[0].spikes);
    assert!(spikes(&store).await.unwrap() == all);
    assert!(parts.shares[0].len() > 5, "{parts:?}");

    for first in (0..6 * WINDOW).step_by(111) {
        let (steps, before) = (first..=first + 60, tap.dials().bytes_read);
        let expected: Vec<_> = all.iter().filter(|spike| steps.contains(&spike.step)).copied().collect();
        let found = store.read::<Spike>(history.clone(), &Query { steps, ..Query::default() }).to_end().await;
        assert!(found.unwrap() == expected && 3 * (tap.dials().bytes_read - before) < parts.bytes() as usize);
    }
}

#[tokio::test]
async fn a_reader_fetches_the_later_parts_of_a_large_window_only_when_it_gets_there() {
    let ((folder, _), script) = (temporary(), Script::new(&[1000], 0, 0.5));
    let (tap, store) = Tap::on(folder.path());
    let mut history = store.create_run(script.header()).await.unwrap();
    begin(&store, &mut history, 1).await;
    let outputs = (1..=WINDOW / 100).map(|nth| {
        let steps = (100 * nth - 99..=100 * nth).flat_map(|step| (0..6000).map(move |it| (step, it % 1000)));
        let samples =
            steps.map(|(step, neuron)| ranvier_model::Sample { step, neuron, value: 0.5 }).collect();
        RankOutput { step: 100 * nth, samples: vec![samples], ..RankOutput::default() }
            .encode(&script.network)
    });
    let share = store.save(ShareBuilder::new(RUN, Author::Epoch(1), 0, 0, 1 << 20), outputs).await.unwrap();
    let commit = history.next_commit(&[share], Value::Null).unwrap();
    let window_bytes = commit.spikes.bytes() as usize;
    assert_eq!(store.append(&mut history, Record::Commit(commit)).await, Ok(Appended::Won));

    let mut reader = store.read::<ranvier_model::Sample>(history, &Query::default());
    let mut samples = reader.next_batch().await.unwrap().unwrap().events.len();
    assert!(tap.dials().bytes_read < window_bytes / 2);
    tap.dials().failing_reads = Some(11);
    while let Some(batch) = reader.next_batch().await.transpose() {
        samples += batch.map_or(0, |batch| batch.events.len());
    }
    assert_eq!(samples, 6000 * WINDOW as usize);
}

#[tokio::test]
async fn state_comes_back_a_few_parts_at_a_time() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let (history, neurons) = (one_long_window(&script, &store).await, [0..333, 500..1000]);
    let mut reader = StateReader::of_last_commit(&history, &neurons).unwrap();
    let mut all = SavedState { step: 6 * WINDOW, ..SavedState::default() };
    while !reader.is_finished() {
        let lot = reader.next(&store, SMALL_PART_BYTES, &[]).await.unwrap();
        assert_eq!(lot.len(), 1);
        all.states.extend(lot.iter().flat_map(|state| state.states.clone()));
        all.in_flight.extend(lot.iter().flat_map(|state| state.in_flight.clone()));
    }
    script.assert_holds(&all, 6 * WINDOW, &neurons);
}

#[tokio::test]
async fn a_part_that_is_too_large_for_its_reader_comes_a_few_sections_at_a_time() {
    let ((folder, _), script) = (temporary(), Script::small());
    let (tap, store) = Tap::on(folder.path());
    let (history, neurons) = (one_long_window(&script, &store).await, [0..333, 500..1000]);
    for most_bytes in [0, SMALL_PART_BYTES * 6 / 10] {
        let mut reader = StateReader::of_last_commit(&history, &neurons).unwrap();
        let mut all = SavedState { step: 6 * WINDOW, ..SavedState::default() };
        tap.dials().failing_reads = Some(3);
        while !reader.is_finished() {
            let Ok(lot) = reader.next(&store, most_bytes, &[]).await else { continue };
            let states = Vec::from_iter(lot.iter().flat_map(|state| state.states.clone()));
            let bytes: usize = states.iter().map(NeuronStates::bytes).sum();
            assert!(states.len() <= 1 || bytes as u64 <= most_bytes, "{bytes} bytes at once");
            all.states.extend(states);
            all.in_flight.extend(lot.iter().flat_map(|state| state.in_flight.clone()));
        }
        all.in_flight.sort_unstable();
        script.assert_holds(&all, 6 * WINDOW, &neurons);
    }
}

#[tokio::test]
async fn the_spread_of_a_windows_spikes_is_known_although_one_rank_was_ahead() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let mut history = store.create_run(script.header()).await.unwrap();
    let record = Record::Epoch(EpochRecord { window_steps: None, ..epoch(&history, 1) });
    assert_eq!(store.append(&mut history, record).await, Ok(Appended::Won));
    // Two ranks fire in each of the last 100 steps, and the first has finished before the second hands over anything.
    let pieces = [0..50, 50..100].into_iter().flat_map(|neurons| {
        (910..=1000).step_by(10).map(move |end| {
            let steps = end - 9..=end;
            let spikes = steps.flat_map(|step| neurons.clone().map(move |neuron| Spike { step, neuron }));
            RankOutput { step: end, spikes: spikes.collect(), ..RankOutput::default() }
        })
    });
    let pieces = pieces.map(|output| output.encode(&script.network));
    let share = store.save(ShareBuilder::new(RUN, Author::Epoch(1), 0, 0, 1200), pieces).await.unwrap();
    let commit = history.next_commit(&[share], Value::Null).unwrap();
    assert!(commit.spikes.shares[0].len() > 1);
    let spread = store.spike_spread(&commit.spikes, &script.everyone()).await.unwrap();
    for start in (900..1000).step_by(5) {
        let share = spread.share_of(start..1000);
        assert!((share - f64::from(1000 - start) / 100.0).abs() < 1e-9, "{share} after {start}");
    }
}

#[tokio::test]
async fn collection_spares_a_window_that_is_handed_over_until_a_later_epoch_voids_it() {
    for is_voided in [false, true] {
        let ((folder, store), script) = (temporary(), Script::small());
        let mut history = script.run(&store, 1).await;
        let Ok(Record::Commit(saved)) = script.save(&store, &history, 1).await else { panic!() };
        let handover = Some(Handover { step: 2 * WINDOW, members: 3 });
        let mut successor = EpochRecord { handover, ..epoch(&history, 1) };
        assert_eq!(store.append(&mut history, Record::Epoch(successor.clone())).await, Ok(Appended::Won));
        if is_voided {
            successor = epoch(&history, 1);
            begin(&store, &mut history, 1).await;
        }
        store.collect_recent(&history, &[EndedEpochs::before(&successor, 1)]).await.unwrap();
        store.collect(&history).await.unwrap();
        let count = |name| files(&folder.path().join(name)).len();
        assert_eq!([count("spikes"), count("state")], [if is_voided { 3 } else { 6 }; 2]);

        let commit = Record::Commit(Commit { epoch: history.epoch_count(), is_handed_over: true, ..saved });
        assert_eq!(store.append(&mut history, commit).await.is_err(), is_voided);
        assert_eq!(store.verify().await.unwrap().damage, []);
    }
}
