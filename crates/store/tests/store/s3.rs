//! Against real Ceph: `tools/ceph/with-ceph.sh cargo test -p ranvier-store --test store s3 -- --ignored`.

use std::path::{Path, PathBuf};
use std::{env, fs, process::Command, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;
use ranvier_model::{ListColumns, Model};
use ranvier_store::backend::S3;
use ranvier_store::*;
use serde_json::json;
use tokio::sync::RwLock;

use crate::backups::wake_in_a_copy_that_has_gone_another_way;
use crate::fixture::*;
use crate::late_requests::{Request, arrive_in_a_backup};
use crate::replacing::{Fate, Place, Process, keys_of_runs, pause_at_each_call, remove_runs};

/// A test that harms the cluster has it to itself.
static CLUSTER: RwLock<()> = RwLock::const_new(());

fn variable(name: &str) -> String {
    env::var(name).expect("run this test through tools/ceph/with-ceph.sh")
}

fn fresh_location() -> String {
    format!("{}/runs/{} a", variable("RANVIER_TEST_S3"), fastrand::u64(..))
}

fn bucket_at(location: &str) -> S3 {
    S3::from_env(&location["s3://".len()..]).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Ceph"]
async fn one_racer_wins_each_number_across_gateways() {
    let _shared = CLUSTER.read().await;
    race(&fresh_location(), 50).await;
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn versioning_that_is_turned_on_under_a_writer_ends_it_at_its_next_creation() {
    let _shared = CLUSTER.read().await;
    let name = format!("versions-{}", fastrand::u32(..));
    ask(&name, &["--request", "PUT"]);
    // The other gateways may hear of the change a moment later.
    let endpoints = variable("AWS_ENDPOINT_URL");
    let bucket = S3::at(&format!("{name}/run"), endpoints.split(',').next().unwrap()).unwrap().with_retries();
    assert_eq!(bucket.create("first", Bytes::new()).await, Ok(Creation::Created));
    let on = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
    ask(&format!("{name}?versioning="), &["--request", "PUT", "--data", on]);
    let refusal = bucket.create("second", Bytes::new()).await;
    assert!(
        matches!(&refusal, Err(BackendError::Permanent(why)) if why.contains("keeps versions")),
        "{refusal:?}"
    );
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_deletion_names_what_a_policy_protects_and_deletes_the_rest() {
    let _shared = CLUSTER.read().await;
    // The other gateways may hear of a policy a moment later.
    let gateway = variable("AWS_ENDPOINT_URL").split(',').next().unwrap().to_owned();
    for (pattern, is_protected) in [("run/*", true), ("*.json*", true), ("other/*", false)] {
        let name = format!("policy-{}", fastrand::u32(..));
        ask(&name, &["--request", "PUT"]);
        let bucket = Arc::new(S3::at(&format!("{name}/run"), &gateway).unwrap().with_retries());
        let store = Store::new(bucket.clone(), 1);
        let script = Script::small();
        script.run(&store, 2).await;
        let run = store.run_id().await.unwrap().unwrap();
        let launch =
            json!({ "user": "", "host": "", "unix_ms": 1, "command": "", "directory": "", "version": "" });
        store.record_launch(run, 1, &serde_json::from_value(launch).unwrap()).await.unwrap();
        store.set_note(run, "This name comes last in its folder.").await.unwrap();
        let resource = format!("arn:aws:s3:::{name}/{pattern}");
        let denial =
            json!({ "Effect": "Deny", "Principal": "*", "Action": "s3:DeleteObject", "Resource": resource });
        let policy = json!({ "Version": "2012-10-17", "Statement": [denial] }).to_string();
        ask(&format!("{name}?policy="), &["--request", "PUT", "--data", &policy]);

        let removed = remove_runs(&store, Some(RUN)).await;
        let mut named = match removed {
            Err(StoreError::Undeleted { keys, .. }) => keys,
            outcome => outcome.map(|()| Vec::new()).unwrap(),
        };
        named.sort();
        let place: Place = Box::new(move || bucket.clone());
        assert_eq!((named.is_empty(), &named), (!is_protected, &keys_of_runs(&place).await), "{pattern}");
        assert!(named.iter().all(|key| pattern == "run/*" || key.contains(".json")), "{named:?}");
        assert_eq!(store.summary().await, Ok(None), "{pattern}");
    }
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_log_that_is_lost_from_its_end_is_noticed() {
    let _shared = CLUSTER.read().await;
    lose_the_log(Arc::new(S3::from_env(&fresh_location()["s3://".len()..]).unwrap())).await;
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_process_that_is_paused_at_any_call_leaves_the_next_run_alone() {
    pause_each_process(Fate::Overwritten).await;
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_process_that_is_paused_at_any_call_leaves_the_run_that_retired_its_own_alone() {
    pause_each_process(Fate::Retired).await;
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_paused_launch_leaves_alone_a_backup_that_was_put_back() {
    let _shared = CLUSTER.read().await;
    let bucket = Arc::new(bucket_at(&fresh_location()).with_retries());
    wake_in_a_copy_that_has_gone_another_way(Box::new(move || bucket.clone())).await;
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn so_does_a_request_that_was_on_its_way() {
    let _shared = CLUSTER.read().await;
    let endpoints = variable("AWS_ENDPOINT_URL");
    for request in [Request::Deletion, Request::Part, Request::Record, Request::AbandonedPart] {
        let gateway = endpoints.split(',').next().unwrap();
        arrive_in_a_backup(request, &fresh_location()["s3://".len()..], gateway).await;
    }
}

async fn pause_each_process(fate: Fate) {
    let _shared = CLUSTER.read().await;
    let place = || -> Place {
        let bucket = Arc::new(bucket_at(&fresh_location()).with_retries());
        Box::new(move || bucket.clone())
    };
    for process in [Process::Launch, Process::Leader, Process::Repair, Process::Removal, Process::Reader] {
        pause_at_each_call(place, process, RUN, &[fate]).await;
    }
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_run_is_saved_read_damaged_repaired_and_collected() {
    let _shared = CLUSTER.read().await;
    let (location, script) = (fresh_location(), Script::new(&[90_000, 10_000], 3, 2e-3));
    let (store, bucket) = (Store::open(&location).unwrap(), bucket_at(&location));
    store.probe().await.unwrap();
    assert_eq!(store.history().await, Ok(None));
    assert_eq!(store.secret(RUN, [1; 32]).await, store.secret(RUN, [2; 32]).await);
    store.write_heartbeat(RUN, "m0", &7).await.unwrap();
    assert_eq!(store.heartbeat_names(RUN).await.unwrap(), ["m0"]);
    assert_eq!(store.heartbeat(RUN, "m0").await, Ok(Some(7)));

    let mut history = script.run(&store, 3).await;
    assert_eq!(store.collect(&history).await, Ok(6));
    bucket.delete("spikes/epoch-1/00000000000000a1-0000001000-0.part").await.unwrap();
    bucket.put("spikes/epoch-1/00000000000000a1-0000002000-1.part", Vec::new()).await.unwrap();
    let key = "state/epoch-1/00000000000000a1-0000003000-2.part";
    let index_bytes = history.state().unwrap().shares[2][0].index_bytes;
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
        store.repair(&mut history, end, script.ranks(end, 1)).await.unwrap();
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
    let mut history = store.create_run(Script::small().header()).await.unwrap();
    for _ in 0..1_010 {
        begin(&store, &mut history, 1).await;
    }
    assert_eq!(store.existing_history().await.unwrap(), history);
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_listing_can_begin_after_a_name() {
    let _shared = CLUSTER.read().await;
    let bucket = bucket_at(&fresh_location());
    for key in ["a/1", "a/2", "a/2~draft", "a/3", "b/4"] {
        bucket.put(key, Vec::new()).await.unwrap();
    }
    assert_eq!(bucket.sizes("a").await.unwrap().len(), 4);
    assert_eq!(bucket.list_after("a", "2").await.unwrap(), ["2~draft", "3"]);
    assert_eq!(bucket.list_after("a", "").await.unwrap().len(), 4);
    let borders = ["1", "15", "2"].map(String::from);
    assert_eq!(bucket.count("a", &borders, std::sync::Arc::new(|_| true)).await.unwrap(), 4);
    for name in ["1", "2", "2~draft", "3"] {
        assert_eq!(bucket.count("a", &borders, std::sync::Arc::new(move |it| it == name)).await.unwrap(), 1);
    }
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_missing_bucket_is_not_an_empty_store() {
    let _shared = CLUSTER.read().await;
    variable("RANVIER_TEST_S3");
    let store = Store::open("s3://absent/run").unwrap();
    for error in
        [store.probe().await.err(), store.history().await.err(), store.heartbeat::<u8>(RUN, "m0").await.err()]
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
    let mut daemons = files(&member);
    daemons.retain(|path| path.extension().is_some_and(|it| it == "pid"));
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
        signal(harm, &daemons);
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
        cure.inspect(|cure| signal(cure, &daemons));
    }
    let store = through(&endpoints);
    assert_eq!(persist(async || spikes(&store).await).await, script.recorded(6 * WINDOW));
    assert_eq!(persist(async || store.verify().await).await.damage, []);
    assert!(Command::new(member.join("start")).status().unwrap().success());
}

/// More neurons than one PUT to the test cluster can hold the state of. `RANVIER_TEST_NEURONS` tries others.
#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_part_too_large_for_one_put_is_saved_and_loaded() {
    let _shared = CLUSTER.read().await;
    let neurons = env::var("RANVIER_TEST_NEURONS").map_or(18_000_000, |count| count.parse().unwrap());
    let (location, script) = (fresh_location(), Script::new(&[neurons], 1, 1e-7));
    let store = Store::open(&location).unwrap();
    let mut history = store.create_run(script.header()).await.unwrap();
    begin(&store, &mut history, 1).await;
    script.commit(&store, &mut history, 1, 3).await;
    assert!(history.state().unwrap().bytes() > 2 * (64 << 20));
    assert_eq!(store.collect(&history).await, Ok(0));
    assert_eq!(store.verify().await.unwrap().damage, []);
    let everyone = script.everyone();
    script.assert_holds(&store.load_state(&history, &everyone).await.unwrap(), WINDOW, &everyone);
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn an_abandoned_upload_shows_no_object_and_is_collected_once_its_epoch_is_over() {
    let _shared = CLUSTER.read().await;
    let location = fresh_location();
    let (store, bucket) = (Store::open(&location).unwrap(), bucket_at(&location));
    let mut history = Script::small().run(&store, 0).await;
    drop(begin_upload(&bucket).await);
    assert_eq!(bucket.get(LARGE_PART).await, Ok(None));
    assert_eq!((store.collect_state(&history).await, open_uploads(&location)), (Ok(0), 1));
    begin(&store, &mut history, 1).await;
    assert_eq!((store.collect_state(&history).await, open_uploads(&location)), (Ok(1), 0));
    assert_eq!(bucket.list("state").await, Ok(Vec::new()));
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn an_upload_that_is_discarded_half_way_can_be_made_again() {
    let _shared = CLUSTER.read().await;
    let location = fresh_location();
    let bucket = bucket_at(&location);
    let (upload, marker) = begin_upload(&bucket).await;
    bucket.delete(&marker).await.unwrap();
    let outcome = upload.await;
    assert!(matches!(outcome, Err(BackendError::Transient(_))), "{outcome:?}");
    assert_eq!(bucket.get(LARGE_PART).await, Ok(None));

    bucket.put(LARGE_PART, large_chunks()).await.unwrap();
    assert_holds_large_part(&bucket).await;
    assert_eq!((bucket.list("state/epoch-1").await.unwrap().len(), open_uploads(&location)), (1, 0));
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn an_upload_outlives_its_gateway_and_is_not_harmed_when_that_wakes() {
    let _alone = CLUSTER.write().await;
    let bucket = bucket_at(&fresh_location());
    let cluster = PathBuf::from(variable("RANVIER_TEST_CEPH"));
    let gateways = [0, 1, 2].map(|member| cluster.join(format!("{member}/client.rgw{member}.pid")));
    // The first round leaves the client with the last gateway, so the second pauses the one in use.
    for paused in [&gateways[..2], &gateways[2..]] {
        let (upload, _) = begin_upload(&bucket).await;
        signal("-STOP", paused);
        // On a busy machine the gateways that are awake may miss a ping too.
        if let Err(error) = upload.await {
            assert!(matches!(error, BackendError::Transient(_)), "{error}");
            persist(async || Ok(bucket.put(LARGE_PART, large_chunks()).await?)).await;
        }
        signal("-CONT", paused);
        assert_holds_large_part(&bucket).await;
        for name in bucket.list("state/epoch-1").await.unwrap() {
            bucket.delete(&format!("state/epoch-1/{name}")).await.unwrap();
        }
    }
}

#[tokio::test]
#[ignore = "needs Ceph"]
async fn a_list_too_large_for_one_put_is_kept_verified_repaired_and_fetched() {
    let _shared = CLUSTER.read().await;
    let (location, folder) = (fresh_location(), tempfile::tempdir().unwrap());
    let (store, bucket) = (Store::open(&location).unwrap(), bucket_at(&location));
    let (original, rows) = (folder.path().join("list.parquet"), 5_000_000);
    let (neurons, values) = (vec![0; rows], Vec::from_iter((0..rows).map(|_| 1.0 + fastrand::f64())));
    let columns =
        ListColumns { source: &neurons, target: &neurons, weight: Some(&values), delay_ms: Some(&values) };
    columns.write(&original).unwrap();
    let contents = fs::read(&original).unwrap();
    assert!(contents.len() > 64 << 20);
    let model = serde_json::json!({
        "populations": [{"name": "A", "size": 1, "model": "iaf_psc_exp"}],
        "projections": [{"source": "A", "target": "A", "rule": {"list": original}}],
    });
    let network = Model::from_tree(model.clone()).unwrap().check().unwrap();
    store.keep_lists(RUN, &network).await.unwrap();
    store.create_run(RunHeader::new(RUN, model, &network, 1, 1)).await.unwrap();

    let key = format!("connection-lists/{}", bucket.list("connection-lists").await.unwrap()[0]);
    bucket.put(&key, vec!["garbage".into()]).await.unwrap();
    assert_eq!(store.verify().await.unwrap().damage[0].key, key);
    store.repair_lists(RUN, &network).await.unwrap();
    assert_eq!(store.verify().await.unwrap().damage, []);

    fs::remove_file(&original).unwrap();
    let download = store.fetch_list(network.lists().next().unwrap(), folder.path()).await.unwrap();
    assert!(fs::read(download).unwrap() == contents);
}

const LARGE_PART: &str = "state/epoch-1/00000000000000a1-0000001000-0.part";

/// 150 MB, in chunks whose ends are not those of an upload's pieces.
fn large_chunks() -> Vec<Bytes> {
    (0..15).map(|chunk| vec![chunk; 10_000_000].into()).collect()
}

async fn assert_holds_large_part(bucket: &S3) {
    let found = bucket.get_range(LARGE_PART, 0..1 << 28).await.unwrap().unwrap();
    assert!(found == large_chunks().concat());
}

/// Drives an upload until it shows as an unfinished write. Gives the rest of it, and the name that showed.
async fn begin_upload(bucket: &S3) -> (BoxFuture<'_, Result<(), BackendError>>, String) {
    let mut upload = bucket.put(LARGE_PART, large_chunks());
    loop {
        assert!(futures::poll!(&mut upload).is_pending());
        if let Some(name) = bucket.list("state/epoch-1").await.unwrap().pop() {
            return (upload, format!("state/epoch-1/{name}"));
        }
    }
}

/// How many multipart uploads the service holds for the store at `location`. Our client cannot ask that.
fn open_uploads(location: &str) -> usize {
    let (bucket, prefix) = location["s3://".len()..].split_once('/').unwrap();
    ask(&format!("{bucket}?uploads="), &[]).matches(&format!("<Key>{prefix}/")).count()
}

/// Sends a request that our client does not know, with further `options` for curl.
fn ask(path: &str, options: &[&str]) -> String {
    let gateway = variable("AWS_ENDPOINT_URL").split(',').next().unwrap().to_owned();
    let user = format!("{}:{}", variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY"));
    let output = Command::new("curl")
        .args([
            "--silent",
            "--fail",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            &user,
        ])
        .args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", &format!("{gateway}/{path}")])
        .args(options)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn signal(name: &str, pid_files: &[PathBuf]) {
    let pids = pid_files.iter().map(|path| fs::read_to_string(path).unwrap().trim().to_owned());
    assert!(
        Command::new("sh").args(["-c", r#"kill "$@""#, "kill", name]).args(pids).status().unwrap().success()
    );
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
