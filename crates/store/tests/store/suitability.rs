use std::fs;
use std::os::unix::fs::PermissionsExt;

use ranvier_store::*;

use crate::fixture::*;
use crate::tap::Tap;

async fn refusal(store: &Store) -> String {
    let error = store.probe().await.unwrap_err();
    assert!(matches!(error, StoreError::Unfit { .. }), "{error}");
    error.to_string()
}

#[tokio::test]
async fn a_new_place_or_a_run_passes_and_no_file_is_left() {
    let (folder, _) = temporary();
    let store = open(&folder.path().join("a/b"));
    assert_eq!(store.history().await, Ok(None));
    assert!(!folder.path().join("a").exists());
    store.probe().await.unwrap();
    assert!(files(folder.path()).is_empty());
    Script::small().run(&store, 1).await;
    fs::write(folder.path().join("a/b/report.html"), "").unwrap();
    store.probe().await.unwrap();
}

#[tokio::test]
async fn a_folder_of_other_things_is_refused_untouched() {
    let (folder, store) = temporary();
    fs::write(folder.path().join("thesis.tex"), "").unwrap();
    assert!(refusal(&store).await.contains("thesis.tex"));
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn a_place_that_cannot_be_written_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for path in [file.path(), &file.path().join("run"), "/proc/ranvier/run".as_ref(), "/sys/ranvier".as_ref()]
    {
        assert!(refusal(&open(path)).await.contains(path.to_str().unwrap()));
    }
    assert!(["", "gs://bucket", "s3://"].iter().all(|location| Store::open(location).is_err()));
}

#[tokio::test]
async fn a_medium_without_conditional_writes_is_refused() {
    let (folder, _) = temporary();
    let (tap, store) = Tap::on(folder.path());
    tap.dials().ignore_condition = true;
    assert!(refusal(&store).await.contains("only if absent"));
}

#[tokio::test]
async fn the_secret_is_agreed_and_private() {
    let (folder, store) = temporary();
    // The secret is for all who may write the store, and that depends on the umask.
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o755)).unwrap();
    let other = open(folder.path());
    let (a, b) = tokio::join!(store.secret(RUN, [1; 32]), other.secret(RUN, [2; 32]));
    assert_eq!(a.unwrap(), b.unwrap());
    assert_eq!(
        fs::metadata(folder.path().join(format!("{RUN}-secret"))).unwrap().permissions().mode() & 0o077,
        0
    );
}

#[tokio::test]
async fn a_garbled_notice_is_no_notice() {
    let (folder, store) = temporary();
    store.write_heartbeat(RUN, "m0", &1).await.unwrap();
    store.write_heartbeat(RUN, "m0", &2).await.unwrap();
    assert_eq!(store.heartbeat(RUN, "m0").await, Ok(Some(2)));
    let path = folder.path().join("notices/00000000000000a1-m0");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(":2}", ":3}")).unwrap();
    assert_eq!(store.heartbeat::<u32>(RUN, "m0").await, Ok(None));
}

#[tokio::test]
async fn only_posted_notices_are_listed_until_they_are_removed() {
    let (folder, store) = temporary();
    store.write_heartbeat(RUN, "m0", &1).await.unwrap();
    store.write_heartbeat(RUN, "m1", &1).await.unwrap();
    for name in ["m2~draft", ".nfs0001"] {
        fs::write(folder.path().join("notices").join(name), "").unwrap();
    }
    store.remove_heartbeat(RUN, "m0").await.unwrap();
    assert_eq!(store.heartbeat_names(RUN).await.unwrap(), ["m1"]);
}

#[tokio::test]
async fn what_a_file_system_or_an_earlier_launch_left_does_not_make_a_place_unfit() {
    let (folder, store) = temporary();
    for name in ["lost+found", ".snapshot"] {
        fs::create_dir(folder.path().join(name)).unwrap();
    }
    store.probe().await.unwrap();
    store.probe().await.unwrap();
    assert_eq!(store.to_string(), folder.path().to_str().unwrap());
}

#[test]
fn an_s3_url_needs_a_bucket_and_endpoints_need_a_scheme() {
    assert_eq!(Store::open("s3://bucket/a/run").unwrap().to_string(), "s3://bucket/a/run");
    assert!(backend::S3::at("bucket", "http://127.0.0.1:1, http://127.0.0.1:2,").is_ok());
    assert!(backend::S3::at("bucket", "127.0.0.1:1").unwrap_err().contains("must begin with http://"));
}
