//! A secret that readers may have is replaced.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use ranvier_store::backend::Directory;
use ranvier_store::{Access, FileSystem, Store};

use crate::fixture::RUN;
use crate::tap::Tap;

/// Opens the files whose names are `chosen` to all, who may not write the folder.
fn open(folder: &Path, chosen: impl Fn(&str) -> bool) {
    fs::set_permissions(folder, Permissions::from_mode(0o755)).unwrap();
    for file in folder.read_dir().unwrap().flatten().filter(|it| chosen(it.file_name().to_str().unwrap())) {
        fs::set_permissions(file.path(), Permissions::from_mode(0o644)).unwrap();
    }
}

/// Tells whether an open secret got a successor that is not.
async fn renew(store: &Store) -> bool {
    let old = store.secret(RUN, [0; 32]).await.unwrap();
    let fault = store.secret_access(RUN).await.unwrap().unwrap();
    assert_eq!(fault.0, Access::OpenToReaders);
    store.renew_secret(RUN, fault).await.unwrap();
    let (access, _) = store.secret_access(RUN).await.unwrap().unwrap();
    store.is_secret_renewed(RUN, &old).await.unwrap() && access != Access::OpenToReaders
}

#[tokio::test]
async fn a_secret_is_open_if_the_file_is_by_which_it_was_agreed() {
    let folder = tempfile::tempdir().unwrap();
    let (_, store) = Tap::on(folder.path());
    store.secret(RUN, [1; 32]).await.unwrap();
    open(folder.path(), |_| true);
    assert!(renew(&store).await);
    open(folder.path(), |name| !name.ends_with("secret"));
    assert!(renew(&store).await);
}

#[tokio::test]
async fn a_successor_that_is_opened_too_is_not_the_last_unless_all_are() {
    for opened in [1, 3, usize::MAX] {
        let folder = tempfile::tempdir().unwrap();
        let (tap, store) = Tap::on(folder.path());
        store.secret(RUN, [1; 32]).await.unwrap();
        open(folder.path(), |_| true);
        tap.dials().opened_creations = opened;
        assert_eq!(renew(&store).await, opened < usize::MAX);
    }
}

#[tokio::test]
async fn a_directory_tells_whether_a_new_file_begins_closed_and_keeps_none() {
    let folder = tempfile::tempdir().unwrap();
    assert!(Directory::new(folder.path()).begins_closed("secret").await.unwrap());
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}
