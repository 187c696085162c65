use std::fs;

use ranvier_model::{Digest, Sample, Spike};
use ranvier_store::*;

use crate::fixture::*;
use crate::tap::Tap;

#[tokio::test]
async fn no_damage_to_a_part_passes_for_data() {
    let ((folder, store), script) = (temporary(), Script::small());
    let history = script.run(&store, 1).await;
    for (key, content) in [("spikes", PartContent::Spikes), ("state", PartContent::LastState)] {
        let key = format!("{key}/epoch-1/00000000000000a1-0000001000-2.part");
        let path = folder.path().join(&key);
        let sound = fs::read(&path).unwrap();
        let flipped = (0..sound.len()).filter(|&at| at < 100 || at % 37 == 0).map(|at| {
            let mut bytes = sound.clone();
            bytes[at] ^= 1 << (at % 8);
            Some(bytes)
        });
        let neighbour = fs::read(path.with_file_name(format!("{RUN}-0000001000-1.part"))).unwrap();
        for spoilt in
            flipped.chain([None, Some(Vec::new()), Some(sound[..sound.len() - 1].into()), Some(neighbour)])
        {
            spoilt.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            let damage = store.verify().await.unwrap().damage;
            assert_eq!(
                damage.iter().map(|it| (&it.key, it.end, it.content)).collect::<Vec<_>>(),
                [(&key, WINDOW, content)]
            );
            let error = match content {
                PartContent::Spikes => {
                    let samples = async |number: usize| {
                        store
                            .read(history.clone(), &Query::default())
                            .of_variable(["V_m", "a", "b"][number], number)
                            .to_end()
                            .await
                    };
                    spikes(&store).await.and(samples(0).await).and(samples(2).await).err()
                }
                _ => store.load_state(&history, &script.everyone()).await.err(),
            };
            assert!(matches!(error, Some(StoreError::DamagedPart { key: named, .. }) if named == key));
        }
        fs::write(&path, sound).unwrap();
    }
}

#[tokio::test]
async fn verify_recomputes_the_digest() {
    let ((_folder, store), script) = (temporary(), Script::new(&[100], 1, 0.01));
    let mut history = store.create_run(script.header()).await.unwrap();
    begin(&store, &mut history, 1).await;
    let mut share = save(&store, 1, 0, WINDOW, &script.ranks(WINDOW, 1)[0]).await.unwrap();
    share.activity.digest = share.activity.digest + Digest::of_spikes(&script.spikes[..1]);
    let commit = history.next_commit(&[share], ().into()).unwrap();
    assert_eq!(store.append(&mut history, Record::Commit(commit)).await, Ok(Appended::Won));
    assert_eq!(
        store.verify().await.unwrap().damage[0].key,
        "spikes/epoch-1/00000000000000a1-0000001000-*.part"
    );
}

#[tokio::test]
async fn a_repair_on_other_ranks_restores_spikes_and_state() {
    let ((folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 3).await;
    fs::remove_file(folder.path().join("spikes/epoch-1/00000000000000a1-0000002000-0.part")).unwrap();
    fs::remove_file(folder.path().join("state/epoch-1/00000000000000a1-0000003000-1.part")).unwrap();

    // A reader gets all that comes before the damage, and goes on once it is mended.
    let mut reader = store.read::<Spike>(history.clone(), &Query::default());
    let mut seen = reader.next_batch().await.unwrap().unwrap().events;
    assert!(reader.next_batch().await.is_err());

    let (mender, mut known) = (open(folder.path()), history.clone());
    for damage in store.verify().await.unwrap().damage {
        mender.repair(&mut known, damage.end, script.ranks(damage.end, 5)).await.unwrap();
    }
    store.collect(&history).await.unwrap();
    store.collect(&known).await.unwrap();
    assert_eq!(store.verify().await.unwrap().damage, []);
    script.assert_holds(
        &store.load_state(&known, &script.everyone()).await.unwrap(),
        3 * WINDOW,
        &script.everyone(),
    );
    seen.extend(reader.to_end().await.unwrap());
    assert_eq!(seen, script.recorded(3 * WINDOW));

    // The run itself goes on in the same epoch.
    store.refresh(&mut history).await.unwrap();
    script.commit(&store, &mut history, 1, 2).await;
}

#[tokio::test]
async fn a_repair_that_differs_is_refused() {
    let ((folder, store), mut script) = (temporary(), Script::small());
    let mut history = script.run(&store, 1).await;
    let before = files(folder.path());
    script.samples[0].value += 1e-9;
    let outcome = store.repair(&mut history, WINDOW, script.ranks(WINDOW, 1)).await;
    assert!(matches!(outcome, Err(StoreError::Refused(_))));
    assert_eq!(files(folder.path()), before);
}

#[tokio::test]
async fn verify_finds_events_outside_their_window() {
    let script = Script::new(&[100], 2, 0.01);
    for (step, is_inside) in
        [(WINDOW, false), (WINDOW + 1, true), (2 * WINDOW, true), (2 * WINDOW + 1, false)]
    {
        let empty = RankOutput {
            step: 2 * WINDOW,
            states: script.states(2 * WINDOW, &script.everyone()),
            ..Default::default()
        };
        let spike = RankOutput { spikes: vec![Spike { step, neuron: 3 }], ..empty.clone() };
        let sample = RankOutput { samples: vec![vec![Sample { step, neuron: 3, value: -70.0 }]], ..empty };
        for window in [spike, sample] {
            let (_folder, store) = temporary();
            let mut history = script.run(&store, 1).await;
            begin(&store, &mut history, 1).await;
            commit_window(&store, &mut history, &window.encode(&script.network)).await;
            assert_eq!(store.verify().await.unwrap().damage.is_empty(), is_inside, "{window:?}");
        }
    }
}

/// Only a faulty writer makes such a section, since its checksums are right.
#[tokio::test]
async fn a_section_with_fewer_events_than_its_header_says_is_damage() {
    let script = Script::new(&[100], 1, 0.01);
    for (section, content) in [("/spikes/0/1", PartContent::Spikes), ("/state/1", PartContent::LastState)] {
        let mut window = serde_json::to_value(&script.ranks(WINDOW, 1)[0]).unwrap();
        window.pointer_mut(section).unwrap()["header"]["events"] = 5_000.into();
        let (_folder, store) = temporary();
        let mut history = script.run(&store, 0).await;
        begin(&store, &mut history, 1).await;
        commit_window(&store, &mut history, &serde_json::from_value(window).unwrap()).await;

        let damage = store.verify().await.unwrap().damage;
        let found: Vec<_> = damage.iter().map(|it| (it.content, &it.why[..])).collect();
        assert_eq!(found, [(content, "has a malformed section")]);
        let error =
            spikes(&store).await.and(store.load_state(&history, &script.everyone()).await).unwrap_err();
        assert!(matches!(error, StoreError::DamagedPart { .. }) && !error.is_transient(), "{error}");
    }
}

#[tokio::test]
async fn verify_says_whether_it_read_the_state_before_a_live_run_replaced_it() {
    let ((folder, _), script) = (temporary(), Script::small());
    let (tap, store) = Tap::on(folder.path());
    let history = script.run(&store, 2).await;
    let verify_through = async |records| {
        tap.dials().listed_records = Some(records);
        let verdict = store.verify().await.unwrap();
        (verdict.state_checked, verdict.damage.len())
    };
    // The third record is the first commit.
    assert_eq!(verify_through(3).await, (true, 0));
    store.collect(&history).await.unwrap();
    assert_eq!(verify_through(3).await, (false, 0));
    fs::remove_file(folder.path().join("state/epoch-1/00000000000000a1-0000002000-0.part")).unwrap();
    assert_eq!(verify_through(4).await, (true, 1));
}

#[tokio::test]
async fn a_repair_saves_state_only_for_the_last_window_and_frees_what_it_replaces() {
    for (end, state_parts) in [(WINDOW, 3), (2 * WINDOW, 1)] {
        let ((folder, store), script) = (temporary(), Script::small());
        let mut history = script.run(&store, 2).await;
        store.collect(&history).await.unwrap();
        store.repair(&mut history, end, script.ranks(end, 1)).await.unwrap();
        let count = |name| files(&folder.path().join(name)).len();
        assert_eq!(count("state"), 3 + usize::from(end == history.committed()));
        store.collect(&history).await.unwrap();
        assert_eq!((count("spikes"), count("state")), (3 + 1, state_parts));
    }
}

#[tokio::test]
async fn a_bit_that_flips_on_its_way_hides_no_launch() {
    let (folder, store) = temporary();
    Script::small().run(&store, 1).await;
    let run = store.run_id().await.unwrap().unwrap();
    let launch = serde_json::json!({
        "user": "ada", "host": "a", "unix_ms": 1, "command": "ranvier run", "directory": "/", "version": "1"
    });
    let launch = serde_json::from_value(launch).unwrap();
    store.record_launch(run, 1, &launch).await.unwrap();
    let (tap, reader) = Tap::on(folder.path());
    tap.dials().flip = Some((0, false));
    assert_eq!(reader.provenance(run).await.unwrap().launches, [launch]);
    assert!(tap.dials().flip.is_none());
}

#[tokio::test]
async fn a_bit_that_flips_on_its_way_to_a_reader_is_no_damage() {
    let (script, (folder, store)) = (Script::small(), temporary());
    script.run(&store, 2).await;
    let (tap, reader) = Tap::on(folder.path());
    for is_early in [true, false] {
        for sound in 0.. {
            tap.dials().flip = Some((sound, is_early));
            assert_eq!(spikes(&reader).await, Ok(script.recorded(2 * WINDOW)), "after {sound} answers");
            assert_eq!(reader.verify().await.map(|it| it.damage), Ok(Vec::new()), "after {sound} answers");
            if tap.dials().flip.is_some() {
                break;
            }
        }
    }
}
