use std::time::Duration;

use proptest::prelude::*;
use ranvier_model::{Digest, Sample, Spike};
use ranvier_store::*;
use tokio::time::timeout;

use crate::fixture::*;
use crate::tap::Tap;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn any_query_gives_what_it_asks_for_whoever_wrote_it(
        machines in 1..5usize,
        ranks_each in 1..30usize,
        queries in prop::collection::vec((0..4500u32, 0..2500u32, prop::collection::vec((0..1000u32, 0..500u32), 0..4)), 8),
    ) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let ((_folder, store), script) = (temporary(), Script::small());
            let mut history = script.run(&store, 2).await;
            begin(&store, &mut history, machines).await;
            script.commit(&store, &mut history, 2, ranks_each).await;
            for (first, steps, neurons) in queries {
                let neurons: Vec<_> = neurons.iter().map(|&(first, count)| first..first + count).collect();
                let query = Query { steps: first..=first + steps, neurons: Some(neurons.clone()), follow: false };
                let wanted = |(step, neuron)| {
                    step <= 4 * WINDOW && query.steps.contains(&step) && neurons.iter().any(|it| it.contains(&neuron))
                };
                let (mut spikes, mut samples) = (script.recorded(4 * WINDOW), script.samples.clone());
                spikes.retain(|spike| wanted(spike.place()));
                samples.retain(|sample| wanted(sample.place()));
                assert_eq!(read::<Spike>(&store, &query).await, Ok(spikes));
                let of_variable = async |number: usize| store.read(history.clone(), &query).of_variable(["V_m", "a", "b"][number], number).to_end().await.unwrap();
                let negated: Vec<_> = samples.iter().map(|it| Sample { value: -it.value, ..*it }).collect();
                assert_eq!((of_variable(1).await, of_variable(2).await), (Vec::new(), negated));
                assert_eq!(read::<Sample>(&store, &query).await, Ok(samples));
            }
        });
    }
}

#[tokio::test]
async fn unrecorded_spikes_are_counted_but_not_kept() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let history = script.run(&store, 6).await;
    let kept = spikes(&store).await.unwrap();
    assert_eq!(kept, script.recorded(6 * WINDOW));
    assert_eq!(history.totals().digest, Digest::of_spikes(&script.spikes));
    assert_eq!(history.totals().counts[2] as usize, script.spikes.len() - kept.len());
    assert!(history.totals().counts[2] > 0);
}

#[tokio::test]
async fn a_saved_window_is_invisible_until_its_commit() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let history = script.run(&store, 1).await;
    script.save(&store, &history, 1).await.unwrap();
    assert_eq!(spikes(&store).await, Ok(script.recorded(WINDOW)));
}

#[tokio::test]
async fn a_follower_may_come_first_and_ends_with_the_run() {
    let ((folder, _), script) = (temporary(), Script::small());
    let store = open(&folder.path().join("not/yet"));
    let follower = tokio::spawn({
        let store = store.clone();
        async move {
            let history = store.await_summary().await?;
            store.read::<Spike>(history, &Query { follow: true, ..Query::default() }).to_end().await
        }
    });
    tokio::task::yield_now().await;
    let mut history = script.run(&store, 2).await;
    script.save(&store, &history, 1).await.unwrap();
    begin(&store, &mut history, 2).await;
    for _ in 0..4 {
        tokio::time::sleep(Duration::from_millis(60)).await;
        assert!(!follower.is_finished());
        script.commit(&store, &mut history, 1, 3).await;
        store.collect(&history).await.unwrap();
    }
    assert_eq!(follower.await.unwrap(), Ok(script.recorded(6 * WINDOW)));
}

#[tokio::test]
async fn a_reader_that_tries_again_sees_each_spike_once_in_bounded_batches() {
    let ((folder, _), script) = (temporary(), Script::new(&[900, 100], 3, 0.3));
    let (tap, store) = Tap::on(folder.path());
    let mut reader = store.read::<Spike>(script.run(&store, 3).await, &Query::default());
    tap.dials().failing_reads = Some(1);
    assert!(reader.next_batch().await.unwrap_err().is_transient());
    tap.dials().failing_reads = Some(17);
    let mut seen = Vec::new();
    while let Some(batch) = reader.next_batch().await.transpose() {
        if let Ok(Batch { events, through }) = batch {
            assert!(events.len() < 70_000);
            seen.extend(events);
            assert_eq!(seen.len(), script.spikes.partition_point(|spike| spike.step <= through));
        }
    }
    assert!(seen == script.spikes);
}

/// A million neurons in 256 populations at 2 Hz, each population spread over all of 1,000 ranks.
#[tokio::test]
async fn spikes_stay_compact_however_many_ranks_wrote_them() {
    let script = Script::new(&[3_900; 256], 1, 2e-4);
    for (machines, ranks_each, most_bytes_a_spike) in
        [(1, 1, 1.8), (1, 1_000, 1.8), (8, 125, 2.0), (128, 8, 2.8)]
    {
        let (_folder, store) = temporary();
        let mut history = store.create_run(script.header()).await.unwrap();
        begin(&store, &mut history, machines).await;
        script.commit(&store, &mut history, 1, ranks_each).await;
        let bytes_a_spike = history.commits()[0].spikes.bytes() as f64 / script.spikes.len() as f64;
        assert!(bytes_a_spike < most_bytes_a_spike, "{bytes_a_spike} from {machines} x {ranks_each}");
        assert!(spikes(&store).await.unwrap() == script.spikes);
    }
}

#[tokio::test]
async fn one_population_in_one_window_costs_only_its_own_bytes() {
    let ((folder, _), script) = (temporary(), Script::new(&[2_000; 50], 3, 2e-3));
    let (tap, store) = Tap::on(folder.path());
    let history = script.run(&store, 3).await;
    let query =
        Query { steps: 1_001..=2_000, neurons: Some(script.everyone()[20..21].into()), follow: false };
    let found = store.read::<Spike>(history, &query).to_end().await.unwrap();
    assert!(found.len() > 3_000 && tap.dials().bytes_read < 3 * found.len());
}

#[tokio::test(start_paused = true)]
async fn a_follower_gets_each_window_at_its_commit_and_does_not_wait_for_ever_at_lost_records() {
    let ((folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 0).await;
    let mut follower = store.read::<Spike>(history.clone(), &Query { follow: true, ..Query::default() });
    // The clock is simulated, and jumps whenever the follower sleeps.
    let mut next = async || timeout(Duration::from_secs(60), follower.next_batch()).await;
    assert!(next().await.is_err());
    script.commit(&store, &mut history, 1, 1).await;
    assert_eq!(next().await.unwrap(), Ok(Some(Batch { events: script.recorded(WINDOW), through: WINDOW })));

    // Polling looks only one record past the end, so it cannot see beyond two that are lost.
    script.commit(&store, &mut history, 3, 1).await;
    for number in [3, 4] {
        std::fs::remove_file(folder.path().join(format!("log/00000000000000a1-{number:010}.json"))).unwrap();
    }
    assert!(matches!(next().await.unwrap(), Err(StoreError::DamagedLog { .. })));
}

#[tokio::test]
async fn a_reader_fetches_a_few_windows_ahead_and_none_past_its_query() {
    let ((folder, _), script) = (temporary(), Script::new(&[1_000], 6, 0.002));
    let (tap, store) = Tap::on(folder.path());
    let mut history = script.run(&store, 0).await;
    begin(&store, &mut history, 16).await;
    script.commit(&store, &mut history, 6, 1).await;
    // Each of these small parts takes one read.
    for (last, windows_fetched) in [(6 * WINDOW, 2), (WINDOW, 1)] {
        tap.dials().reads = 0;
        let query = Query { steps: 0..=last, ..Query::default() };
        store.read::<Spike>(history.clone(), &query).next_batch().await.unwrap();
        assert_eq!(tap.dials().reads, 16 * windows_fetched);
    }
}
