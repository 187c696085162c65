//! Which machines a controller trusts: those that it has given keys to, and those that show that they may write its present store.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use nix::fcntl::AtFlags;
use nix::sys::stat::fstatat;
use ranvier_crypto::PublicKey;
use ranvier_store::Store;

use crate::control::Invitation;

/// Its clones share what they know.
#[derive(Clone)]
pub struct Admission(Arc<Mutex<Known>>);

struct Known {
    /// The key of the invitations that no reader of a store can get at.
    own: PublicKey,
    /// A machine that was admitted once may call again, whatever has become of its key in the store.
    admitted: BTreeSet<PublicKey>,
    /// Those that have shown that they may write the present store. The others are only asked to show that.
    trusted: BTreeSet<PublicKey>,
    /// That of the present run, where guests leave their keys.
    store: Option<Store>,
    /// The script's folders, where the machines that it starts sign in. The last is that of the present run. They are held open,
    /// since anybody may own their paths once they have been deleted or moved.
    folders: Vec<File>,
}

impl Known {
    /// This follows no links, since anybody may own the path of an earlier store.
    fn is_present(&self, store: &Store) -> bool {
        self.store.as_ref().is_some_and(|present| present.to_string() == store.to_string())
    }
}

impl Admission {
    pub fn new(own: PublicKey) -> Self {
        let (admitted, trusted, store, folders) = Default::default();
        Self(Arc::new(Mutex::new(Known { own, admitted, trusted, store, folders })))
    }

    /// From now on, guests are those of this `store`, and the script's machines sign in in this `folder`.
    pub fn turn_to(&self, store: Store, folder: File) {
        let mut known = self.known();
        if !known.is_present(&store) {
            known.trusted.clear();
        }
        known.store = Some(store);
        let identity =
            |folder: &File| folder.metadata().ok().filter(|it| it.nlink() > 0).map(|it| (it.dev(), it.ino()));
        known.folders.retain(|earlier| identity(earlier).is_some_and(|it| Some(it) != identity(&folder)));
        known.folders.push(folder);
    }

    /// Whether the caller who has proved to own this key may connect. A launcher may start a machine with the folder of an
    /// earlier run at any time.
    pub async fn admits(self, machine: PublicKey) -> bool {
        let store = {
            let mut known = self.known();
            if machine == known.own || known.admitted.contains(&machine) {
                return true;
            } else if let Some(place) = known.folders.iter().position(|it| has_signed_in(it, machine)) {
                known.admitted.insert(machine);
                if place + 1 == known.folders.len() {
                    known.trusted.insert(machine);
                }
                return true;
            }
            known.store.clone()
        };
        let Some(store) = store else { return false };
        let is_guest = store.has_guest_key(machine.id(), &machine.to_string()).await == Ok(true);
        let mut known = self.known();
        // The script may have turned to another store meanwhile.
        let is_guest = is_guest && known.is_present(&store);
        if is_guest {
            known.admitted.insert(machine);
            known.trusted.insert(machine);
        }
        is_guest
    }

    /// Whether a machine may be given launches, and believed.
    pub fn trusts(&self, machine: PublicKey) -> bool {
        let known = self.known();
        machine == known.own || known.trusted.contains(&machine)
    }

    /// Trusts a machine that was asked to sign in for the present run, if it has.
    pub fn check_sign_in(&self, machine: PublicKey) {
        let mut known = self.known();
        if known.folders.last().is_some_and(|it| has_signed_in(it, machine)) {
            known.trusted.insert(machine);
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn has_signed_in(folder: &File, machine: PublicKey) -> bool {
    fstatat(folder, &Invitation::name_of_sign_in(&machine), AtFlags::AT_SYMLINK_NOFOLLOW).is_ok()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::{Path, PathBuf};

    use ranvier_crypto::KeyPair;

    use super::*;

    fn key() -> PublicKey {
        KeyPair::generate().unwrap().public()
    }

    /// Gives the script's folder in the new `store`.
    fn turn_to(admission: &Admission, store: &Path) -> PathBuf {
        let folder = store.join("inputs");
        fs::create_dir_all(&folder).unwrap();
        admission.turn_to(Store::open(store.to_str().unwrap()).unwrap(), File::open(&folder).unwrap());
        folder
    }

    fn sign_in(folder: &Path, machine: PublicKey) -> PublicKey {
        File::create_new(folder.join(Invitation::name_of_sign_in(&machine))).unwrap();
        machine
    }

    #[tokio::test]
    async fn whoever_makes_the_path_of_an_earlier_folder_anew_is_not_admitted() {
        for is_moved in [false, true] {
            let (root, admission) = (tempfile::tempdir().unwrap(), Admission::new(key()));
            let first = turn_to(&admission, &root.path().join("first"));
            turn_to(&admission, &root.path().join("second"));
            if is_moved { fs::rename(&first, root.path().join("aside")) } else { fs::remove_dir(&first) }
                .unwrap();
            fs::create_dir(&first).unwrap();
            assert!(!admission.admits(sign_in(&first, key())).await);
        }
    }

    #[tokio::test]
    async fn a_machine_of_an_earlier_store_is_trusted_only_once_it_has_signed_in_in_the_present_one() {
        let (root, admission) = (tempfile::tempdir().unwrap(), Admission::new(key()));
        let first = turn_to(&admission, &root.path().join("first"));
        let (early, late) = (sign_in(&first, key()), sign_in(&first, key()));
        assert!(admission.clone().admits(early).await && admission.trusts(early));
        let second = turn_to(&admission, &root.path().join("second"));
        for machine in [early, late] {
            assert!(admission.clone().admits(machine).await);
            admission.check_sign_in(machine);
            assert!(!admission.trusts(machine));
            admission.check_sign_in(sign_in(&second, machine));
            assert!(admission.trusts(machine));
        }
    }
}
