//! Which machines a controller admits: those that it has given keys to, and those that show that they may write its store.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ranvier_crypto::PublicKey;
use ranvier_store::Store;

use crate::control::Invitation;

/// Its clones share what they know.
#[derive(Clone, Default)]
pub struct Admission(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    /// A machine that was admitted once may call again, whatever has become of its key in the store.
    admitted: BTreeSet<PublicKey>,
    /// That of the present run, where guests leave their keys.
    store: Option<Store>,
    /// The script's folders in its stores, where the machines that it starts sign in.
    folders: Vec<PathBuf>,
}

impl Admission {
    pub fn admit(&self, machine: PublicKey) {
        self.known().admitted.insert(machine);
    }

    /// From now on, guests are those of this `store`. Machines may also sign in in a `folder` that lies in it.
    pub fn turn_to(&self, store: Store, folder: Option<PathBuf>) {
        let mut known = self.known();
        known.store = Some(store);
        known.folders.retain(|earlier| earlier.exists());
        known.folders.extend(folder);
    }

    /// Whether the caller who has proved to own this key may serve the controller.
    pub async fn admits(self, machine: PublicKey) -> bool {
        let store = {
            let (mut known, name) = (self.known(), Invitation::name_of_sign_in(&machine));
            if known.admitted.contains(&machine) || known.folders.iter().any(|it| it.join(&name).exists()) {
                known.admitted.insert(machine);
                return true;
            }
            known.store.clone()
        };
        let Some(store) = store else { return false };
        let is_guest = store.has_guest_key(machine.id(), &machine.to_string()).await == Ok(true);
        if is_guest {
            self.admit(machine);
        }
        is_guest
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
