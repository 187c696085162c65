//! Whoever may write a shared store can put links and pipes in it. They lead no call out of the store.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown, lchown, symlink};
use std::path::Path;

use nix::sys::stat::Mode;
use nix::unistd::{geteuid, mkfifo};
use ranvier_store::backend::Directory;
use ranvier_store::*;
use serde_json::json;
use tempfile::TempDir;

/// A folder with the store `store`, and beside it the file `home/a/private`.
fn beside_a_home() -> (TempDir, Directory) {
    let top = TempDir::new().unwrap();
    ["home/a", "store"].iter().for_each(|folder| fs::create_dir_all(top.path().join(folder)).unwrap());
    fs::write(top.path().join("home/a/private"), "private").unwrap();
    let directory = Directory::new(&top.path().join("store"));
    (top, directory)
}

fn assert_home_is_untouched(top: &TempDir) {
    assert_eq!(top.path().join("home/a").read_dir().unwrap().count(), 1);
    assert_eq!(fs::read(top.path().join("home/a/private")).unwrap(), b"private");
}

async fn assert_refuses_all_calls_in(directory: &Directory, folder: &str) {
    let (old, new) = (&format!("{folder}/private"), &format!("{folder}/new"));
    let outcomes = [
        directory.put(old, vec!["put".into()]).await,
        directory.overwrite(old, "overwritten".into()).await,
        directory.create(new, "created".into()).await.map(drop),
        directory.upload(new, Path::new(env!("CARGO_MANIFEST_PATH")), &|| Ok(())).await,
        directory.make_durable(old).await,
        directory.get(old).await.map(drop),
        directory.list(folder).await.map(drop),
        directory.folders(folder).await.map(drop),
        directory.delete(old).await,
    ];
    assert!(outcomes.iter().all(|it| matches!(it, Err(BackendError::Permanent(_)))), "{outcomes:#?}");
}

#[tokio::test]
async fn no_call_passes_through_a_link_even_if_it_has_replaced_a_folder_in_use() {
    for (link, target) in [("state", "home"), ("state/a", "home/a")] {
        let (top, directory) = beside_a_home();
        let path = |name: &str| top.path().join(name);
        directory.put("state/a/first", Vec::new()).await.unwrap();
        fs::remove_dir_all(path("store").join(link)).unwrap();
        symlink(path(target), path("store").join(link)).unwrap();

        assert_refuses_all_calls_in(&directory, "state/a").await;
        assert_refuses_all_calls_in(&Directory::new(&path("store")), "state/a").await;
        let refusal = directory.list(link).await.unwrap_err().to_string();
        assert!(refusal.contains("is a symbolic link"), "{refusal}");
        assert_home_is_untouched(&top);
    }
}

#[tokio::test]
async fn no_key_climbs_out_of_the_store() {
    let (top, directory) = beside_a_home();
    assert_refuses_all_calls_in(&directory, "../home/a").await;
    assert_refuses_all_calls_in(&directory, top.path().join("home/a").to_str().unwrap()).await;
    assert_home_is_untouched(&top);
}

#[test]
fn a_part_has_a_bare_name() {
    let part = |name| json!({"name": name, "neurons": {"start": 0, "end": 1}, "bytes": 9, "index_bytes": 4, "crc32": 0});
    assert!(serde_json::from_value::<Part>(part("0000000010-0.part")).is_ok());
    assert!(serde_json::from_value::<Part>(part("../../secret")).is_err());
}

#[tokio::test]
async fn only_a_plain_file_is_read_and_anything_can_be_replaced() {
    let (top, directory) = beside_a_home();
    symlink(top.path().join("home/a/private"), top.path().join("store/link")).unwrap();
    mkfifo(&top.path().join("store/pipe"), Mode::S_IRWXU).unwrap();
    for key in ["link", "pipe"] {
        assert!(matches!(directory.get(key).await, Err(BackendError::Permanent(_))));
        assert!(matches!(directory.list(key).await, Err(BackendError::Permanent(_))));
        directory.put(key, vec!["ours".into()]).await.unwrap();
        assert_eq!(directory.get(key).await, Ok(Some("ours".into())));
    }
    assert_home_is_untouched(&top);
}

#[tokio::test]
async fn a_folder_that_was_removed_is_made_again() {
    let (top, directory) = beside_a_home();
    for _ in 0..2 {
        directory.put("state/a/part", Vec::new()).await.unwrap();
        fs::remove_dir_all(top.path().join("store/state")).unwrap();
    }
}

#[tokio::test]
async fn the_root_may_be_a_link() {
    let (top, directory) = beside_a_home();
    symlink("store", top.path().join("link")).unwrap();
    Directory::new(&top.path().join("link")).put("log/0", vec!["record".into()]).await.unwrap();
    assert_eq!(directory.get("log/0").await, Ok(Some("record".into())));
}

#[tokio::test]
async fn another_user_s_link_lets_us_change_only_a_folder_of_theirs() {
    // Only root can play another user.
    if !geteuid().is_root() {
        return;
    }
    let (top, _) = beside_a_home();
    let path = |name: &str| top.path().join(name);
    fs::set_permissions(path("home"), Permissions::from_mode(0o755)).unwrap();
    for (link, target) in [("to-ours", "home"), ("to-theirs", "store")] {
        symlink(target, path(link)).unwrap();
        lchown(path(link), Some(61_001), Some(61_001)).unwrap();
    }
    symlink("to-ours", path("our-own")).unwrap();
    for spelling in ["to-ours", "to-ours/", "to-ours/.", "our-own", "to-ours/a", "our-own/a/../a"] {
        let directory = Directory::new(&path(spelling));
        for outcome in [directory.put("a/private", Vec::new()).await, directory.delete("a/private").await] {
            assert!(matches!(outcome, Err(BackendError::Permanent(why)) if why.contains("another user")));
        }
    }
    assert!(Directory::new(&path("to-ours/a/new/run")).put("log/0", Vec::new()).await.is_err());
    assert_home_is_untouched(&top);
    chown(path("store"), Some(61_001), None).unwrap();
    Directory::new(&path("to-theirs")).put("log/0", Vec::new()).await.unwrap();
}

#[tokio::test]
async fn a_colleague_s_link_may_lead_to_a_folder_that_their_group_shares() {
    if !geteuid().is_root() {
        return;
    }
    let (top, _) = beside_a_home();
    let (lab, link) = (top.path().join("home"), top.path().join("lab"));
    symlink("home", &link).and_then(|()| lchown(&link, Some(61_001), Some(61_000))).unwrap();
    for (group, mode, is_followed) in
        [(61_000, 0o2775, true), (61_000, 0o755, false), (61_005, 0o775, false), (0, 0o1777, false)]
    {
        chown(&lab, None, Some(group)).unwrap();
        fs::set_permissions(&lab, Permissions::from_mode(mode)).unwrap();
        let outcome = Directory::new(&link.join("a/run")).put("log/0", Vec::new()).await;
        assert_eq!(outcome.is_ok(), is_followed, "{group} {mode:o}: {outcome:?}");
    }
}

#[tokio::test]
async fn a_text_is_read_whole_but_not_far_into_a_hole() {
    let (top, directory) = beside_a_home();
    let text = "a".repeat(1 << 20);
    directory.put("text", vec![text.clone().into()]).await.unwrap();
    assert!(directory.get_text("text").await == Ok(Some(text.into())));
    fs::File::options().write(true).open(top.path().join("store/text")).unwrap().set_len(1 << 28).unwrap();
    assert!(directory.get_text("text").await.unwrap().unwrap().len() < 2 << 20);
}
