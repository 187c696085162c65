//! Against real Ceph: `tools/ceph/with-ceph.sh cargo test -p ranvier-store --test store s3 -- --ignored`.

use std::{env, fs, path::Path, process::Command, sync::Arc};

use ranvier_store::backend::S3;
use ranvier_store::*;
use tokio::sync::RwLock;

use crate::fixture::*;

/// The test that harms the cluster has it to itself.
static CLUSTER: RwLock<()> = RwLock::const_new(());

fn variable(name: &str) -> String {
    env::var(name).expect("run this test through tools/ceph/with-ceph.sh")
}

fn fresh_location() -> String {
    format!("{}/runs/{} a", variable("RANVIER_TEST_S3"), fastrand::u64(..))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Ceph"]
async fn one_racer_wins_each_number_across_gateways() {
    let _shared = CLUSTER.read().await;
    race(&fresh_location(), 50).await;
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_run_is_saved_read_damaged_repaired_and_collected() {
    let _shared = CLUSTER.read().await;
    let (location, script) = (fresh_location(), Script::new(&[90_000, 10_000], 3, 2e-3));
    let (store, bucket) =
        (Store::open(&location).unwrap(), S3::from_env(&location["s3://".len()..]).unwrap());
    store.probe().await.unwrap();
    assert_eq!(store.history().await, Ok(None));
    assert_eq!(store.secret([1; 32]).await, store.secret([2; 32]).await);
    store.post_notice("m0", &7).await.unwrap();
    assert_eq!(store.notice_names().await.unwrap(), ["m0"]);
    assert_eq!(store.notice("m0").await, Ok(Some(7)));

    let mut history = script.run(&store, 3).await;
    assert_eq!(store.collect(&history).await, Ok(6));
    bucket.delete("spikes/epoch-1/0000001000-0.part").await.unwrap();
    bucket.put("spikes/epoch-1/0000002000-1.part", Vec::new()).await.unwrap();
    let key = "state/epoch-1/0000003000-2.part";
    let index_bytes = history.state().unwrap().shares[2].as_ref().unwrap().index_bytes;
    bucket
        .put(key, vec![bucket.get_range(key, 0..index_bytes.into()).await.unwrap().unwrap()])
        .await
        .unwrap();
    let damage = store.verify().await.unwrap().damage;
    assert_eq!(
        damage.iter().map(|it| &it.why).collect::<Vec<_>>(),
        ["is missing", "is cut short", "is cut short"]
    );
    for Damage { end, .. } in damage {
        store.repair(&mut history, end, &script.ranks(end, 1)[0]).await.unwrap();
    }
    assert!(spikes(&store).await.unwrap() == script.spikes);
    let neurons = [10..20, 89_000..91_000];
    script.assert_holds(&store.load_state(&history, &neurons).await.unwrap(), 3 * WINDOW, &neurons);
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_log_longer_than_one_listing_is_read_whole() {
    let _shared = CLUSTER.read().await;
    let store = Store::open(&fresh_location()).unwrap();
    let mut history = store.found(Script::small().genesis()).await.unwrap();
    for _ in 0..1_010 {
        begin(&store, &mut history, 1).await;
    }
    assert_eq!(store.existing_history().await.unwrap(), history);
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_missing_bucket_is_not_an_empty_store() {
    let _shared = CLUSTER.read().await;
    variable("RANVIER_TEST_S3");
    let store = Store::open("s3://absent/run").unwrap();
    for error in
        [store.probe().await.err(), store.history().await.err(), store.notice::<u8>("m0").await.err()]
    {
        let error = error.unwrap();
        assert!(
            !error.is_transient() && error.to_string().contains("bucket `absent` does not exist"),
            "{error}"
        );
    }
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_run_outlives_a_paused_and_a_killed_member() {
    let _alone = CLUSTER.write().await;
    let (location, script) = (fresh_location(), Script::small());
    let member = Path::new(&variable("RANVIER_TEST_CEPH")).join("1");
    let signal = |name: &str| {
        let pids = files(&member).into_iter().filter(|path| path.extension().is_some_and(|it| it == "pid"));
        let pids = pids.map(|path| fs::read_to_string(path).unwrap().trim().to_owned());
        assert!(
            Command::new("sh")
                .args(["-c", r#"kill "$@""#, "kill", name])
                .args(pids)
                .status()
                .unwrap()
                .success()
        );
    };
    let endpoints = variable("AWS_ENDPOINT_URL");
    let endpoints: Vec<_> = endpoints.split(',').collect();
    let through = |endpoints: &[&str]| {
        Store::new(
            Arc::new(S3::at(&location["s3://".len()..], &endpoints.join(",")).unwrap()),
            fastrand::u64(..),
        )
    };
    let mut history = script.run(&through(&endpoints), 2).await;

    for (harm, cure) in [("-STOP", Some("-CONT")), ("-KILL", None)] {
        signal(harm);
        let error = through(&endpoints[1..2]).history().await.unwrap_err();
        assert!(error.is_transient() && error.to_string().contains(endpoints[1]), "{error}");
        for _ in 0..2 {
            let store = through(&endpoints);
            let commit = persist(async || script.save(&store, &history, 2).await).await;
            assert_eq!(
                persist(async || store.append(&mut history, commit.clone()).await).await,
                Appended::Won
            );
        }
        // Each starts at a gateway of its own choice, so some meet the dead one, and must get past it.
        let readers: Vec<_> = (0..20).map(|_| through(&endpoints)).collect();
        let seen = readers.iter().map(|store| persist(async || store.existing_history().await));
        assert!(futures::future::join_all(seen).await.iter().all(|seen| *seen == history));
        cure.map(signal);
    }
    let store = through(&endpoints);
    assert_eq!(persist(async || spikes(&store).await).await, script.recorded(6 * WINDOW));
    assert_eq!(persist(async || store.verify().await).await.damage, []);
    assert!(Command::new(member.join("start")).status().unwrap().success());
}

/// Tries again after transient errors, as a run does.
async fn persist<T>(mut call: impl AsyncFnMut() -> Result<T>) -> T {
    for _ in 0..60 {
        match call().await {
            Err(error) if error.is_transient() => tokio::time::sleep(std::time::Duration::from_secs(1)).await,
            outcome => return outcome.unwrap(),
        }
    }
    panic!("the store never came back");
}
