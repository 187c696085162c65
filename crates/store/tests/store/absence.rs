//! A directory that is away for a while, or gone, or replaced by its backup.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::Instant;
use std::{fs, io};

use ranvier_store::*;
use tempfile::TempDir;

use crate::fixture::*;

/// A link from another file system stands for a mount, since a test may not be allowed to make one.
fn mount(disk: &Path, point: &Path) -> io::Result<()> {
    _ = fs::remove_dir(point);
    symlink(disk, point)
}

#[tokio::test]
async fn a_file_system_that_is_unmounted_is_waited_for_and_its_mount_point_stays_empty() {
    for below in ["", "runs/store"] {
        let (disk, host) = (TempDir::new().unwrap(), TempDir::new_in("/dev/shm").unwrap());
        let (point, script) = (host.path().join("mnt"), Script::small());
        mount(disk.path(), &point).unwrap();
        let store = open(&point.join(below));
        let mut history = script.run(&store, 1).await;

        fs::remove_file(&point).and_then(|()| fs::create_dir(&point)).unwrap();
        assert!(store.refresh(&mut history).await.unwrap_err().is_transient());
        assert!(script.save(&store, &history, 1).await.unwrap_err().is_transient());
        assert_eq!(point.read_dir().unwrap().count(), 0);

        mount(disk.path(), &point).unwrap();
        script.commit(&store, &mut history, 1, 1).await;
        assert_eq!(store.verify().await.unwrap().damage, []);
    }
}

#[tokio::test]
async fn a_directory_that_is_moved_is_away_to_a_launch_at_first_and_gone_to_others() {
    let (folder, script) = (TempDir::new().unwrap(), Script::small());
    let [here, there] = ["here", "there"].map(|name| folder.path().join(name));
    let store = open(&here);
    let (launch, mut history) = (store.without_retries(), script.run(&store, 1).await);

    fs::rename(&here, &there).unwrap();
    assert!(launch.set_note(RUN, "late").await.unwrap_err().is_transient());
    assert_eq!(store.refresh(&mut history).await, Err(StoreError::RunGone(store.to_string())));
    let refusal = store.set_note(RUN, "late").await.unwrap_err();
    assert!(!refusal.is_transient() && !here.exists(), "{refusal}");

    fs::rename(&there, &here).unwrap();
    script.commit(&launch, &mut history, 1, 1).await;
}

#[tokio::test]
async fn a_store_that_is_deleted_with_the_link_to_its_file_system_is_gone() {
    let (disk, host) = (TempDir::new().unwrap(), TempDir::new_in("/dev/shm").unwrap());
    let link = host.path().join("scratch");
    symlink(disk.path(), &link).unwrap();
    let store = open(&link.join("store"));
    let mut history = Script::small().run(&store, 1).await;
    fs::remove_file(link).and_then(|()| fs::remove_dir_all(disk.path().join("store"))).unwrap();
    assert_eq!(store.refresh(&mut history).await, Err(StoreError::RunGone(store.to_string())));
}

#[tokio::test]
async fn a_heartbeat_that_cannot_be_replaced_is_touched() {
    let (folder, store) = temporary();
    store.write_heartbeat(RUN, "m0", &1).await.unwrap();
    // No name of a temporary file is short enough for this one.
    let (long, notices) = ("m".repeat(230), folder.path().join("notices"));
    fs::rename(notices.join(format!("{RUN}-m0")), notices.join(format!("{RUN}-{long}"))).unwrap();
    let touches = async || store.heartbeat_touches(RUN, &long).await.unwrap().unwrap();
    let (before, began) = (touches().await, Instant::now());
    assert_eq!((store.heartbeat(RUN, &long).await, touches().await), (Ok(Some(1)), before));
    // The dates of files advance in steps.
    while touches().await == before {
        assert!(store.write_heartbeat(RUN, &long, &2).await.is_err() && began.elapsed().as_secs() < 300);
    }
}
