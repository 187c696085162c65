//! The store's copies of connection lists, in a directory and, through a tap, on a medium without local files.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ranvier_model::{ListColumns, Model, Network};
use ranvier_store::*;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::fixture::*;
use crate::replacing::remove_runs;
use crate::tap::{Dials, Tap};

/// A network with one list, which three projections use, and an empty store.
struct Setup {
    folder: TempDir,
    store: Store,
    original: PathBuf,
    network: Network,
}

impl Setup {
    fn on_each_medium() -> [Self; 2] {
        [open, |path: &Path| Tap::on(path).1].map(|open| {
            let folder = TempDir::new().unwrap();
            let original = folder.path().join("list.parquet");
            write_list(&original, &[0, 1]);
            let projection = json!({"source": "A", "target": "A", "rule": {"list": original}});
            let model = json!({
                "populations": [{"name": "A", "size": 2, "model": "iaf_psc_exp"}],
                "projections": [projection, projection, projection],
            });
            let network = Model::from_tree(model).unwrap().check().unwrap();
            Self { store: open(&folder.path().join("run")), folder, original, network }
        })
    }

    async fn create_run(&self) -> History {
        self.store.keep_lists(RUN, &self.network).await.unwrap();
        self.store.create_run(RunHeader::new(RUN, Value::Null, &self.network, 1, 1)).await.unwrap()
    }

    fn copies(&self) -> Vec<PathBuf> {
        files(&self.folder.path().join("run/connection-lists"))
    }

    async fn fetch(&self) -> Result<Vec<u8>> {
        let path = self.store.fetch_list(self.network.lists().next().unwrap(), self.folder.path()).await?;
        Ok(fs::read(path).unwrap())
    }

    async fn damage(&self) -> Vec<PartContent> {
        self.store.verify().await.unwrap().damage.iter().map(|damage| damage.content).collect()
    }
}

fn write_list(path: &Path, neurons: &[u32]) {
    let ones = vec![1.0; neurons.len()];
    let columns =
        ListColumns { source: neurons, target: neurons, weight: Some(&ones), delay_ms: Some(&ones) };
    columns.write(path).unwrap();
}

#[tokio::test]
async fn a_kept_list_outlives_its_original_and_collection() {
    for setup in Setup::on_each_medium() {
        let (history, contents) = (setup.create_run().await, fs::read(&setup.original).unwrap());
        fs::remove_file(&setup.original).unwrap();
        let copy = setup.copies().remove(0);
        let under_way = copy.with_file_name("other.parquet~a");
        for draft in [&copy.with_extension("parquet~a"), &under_way] {
            fs::write(draft, "").unwrap();
        }
        setup.store.collect(&history).await.unwrap();
        assert_eq!(setup.copies(), [copy, under_way]);

        assert_eq!(setup.store.keep_lists(RUN, &setup.network).await, Ok(()));
        assert_eq!((setup.fetch().await, setup.damage().await), (Ok(contents), vec![]));
    }
}

#[tokio::test]
async fn a_list_that_changed_since_the_model_was_read_is_not_kept() {
    for setup in Setup::on_each_medium() {
        write_list(&setup.original, &[1]);
        assert!(matches!(
            setup.store.keep_lists(RUN, &setup.network).await,
            Err(StoreError::LostList { .. })
        ));
        assert!(setup.copies().is_empty());
    }
}

#[tokio::test]
async fn a_copy_that_is_deleted_as_it_is_checked_is_made_again() {
    let [setup, _] = Setup::on_each_medium();
    let (tap, store) = Tap::on(&setup.folder.path().join("run"));
    *tap.dials() = Dials { undo_put: true, shows_paths: true, ..Dials::default() };
    assert!(store.keep_lists(RUN, &setup.network).await.unwrap_err().is_transient());
    assert_eq!((store.keep_lists(RUN, &setup.network).await, setup.copies().len()), (Ok(()), 1));
}

/// By then another machine may have committed windows that rest on the copy.
#[tokio::test]
async fn a_sound_copy_stays_if_its_file_is_written_again_during_a_slow_upload() {
    let [setup, _] = Setup::on_each_medium();
    let (tap, store) = Tap::on(&setup.folder.path().join("run"));
    let contents = fs::read(&setup.original).unwrap();
    tap.dials().emptied_by_put = Some(setup.original.clone());
    assert_eq!(store.keep_lists(RUN, &setup.network).await, Ok(()));
    assert_eq!(fs::read(&setup.copies()[0]).unwrap(), contents);
}

/// A repair repeats the very call, with the same check.
#[tokio::test]
async fn a_list_that_is_changed_and_put_back_during_its_upload_is_sent_once_more() {
    let [setup, _] = Setup::on_each_medium();
    let (tap, store) = Tap::on(&setup.folder.path().join("run"));
    tap.dials().swapped_during_upload = Some(setup.original.clone());
    let patient = store.with_patience(|why| assert!(why.contains("has changed"), "{why}"));
    // The limit only turns a hang into a failure.
    let kept = timeout(Duration::from_secs(60), patient.keep_lists(RUN, &setup.network)).await;
    assert_eq!(kept, Ok(Ok(())));
    assert!(fs::read(&setup.copies()[0]).unwrap() == fs::read(&setup.original).unwrap());
}

#[tokio::test]
async fn a_file_that_took_the_place_of_a_list_is_never_written_to_the_store() {
    for setup in Setup::on_each_medium() {
        fs::write(&setup.original, "private").unwrap();
        assert!(setup.store.keep_lists(RUN, &setup.network).await.is_err());
        assert!(!setup.folder.path().join("run").exists());
    }
}

#[tokio::test]
async fn a_pipe_in_the_place_of_a_copy_holds_nobody_up() {
    let [setup, _] = Setup::on_each_medium();
    setup.create_run().await;
    let copy = setup.copies().remove(0);
    fs::remove_file(&copy).unwrap();
    nix::unistd::mkfifo(&copy, nix::sys::stat::Mode::S_IRWXU).unwrap();
    assert!(setup.store.verify().await.unwrap_err().to_string().contains("no plain file"));
    assert_eq!(setup.fetch().await.unwrap(), fs::read(&setup.original).unwrap());
}

#[tokio::test]
async fn a_damaged_copy_is_found_and_gives_way_only_to_the_very_list() {
    for setup in Setup::on_each_medium() {
        setup.create_run().await;
        let copy = setup.copies().remove(0);
        write_list(&copy, &[0]);
        assert_eq!(setup.damage().await, [PartContent::List]);

        write_list(&setup.original, &[1]);
        assert!(matches!(setup.fetch().await, Err(StoreError::LostList { .. })));
        assert!(matches!(
            setup.store.repair_lists(RUN, &setup.network).await,
            Err(StoreError::LostList { .. })
        ));
        assert!(copy.exists());

        write_list(&setup.original, &[0, 1]);
        setup.store.repair_lists(RUN, &setup.network).await.unwrap();
        assert_eq!(setup.damage().await, []);
    }
}

/// Ranks read that copy, and each checks only its own rows.
#[tokio::test]
async fn a_launch_replaces_a_damaged_copy_in_a_directory() {
    let [setup, _] = Setup::on_each_medium();
    setup.create_run().await;
    write_list(&setup.copies()[0], &[0]);
    setup.store.keep_lists(RUN, &setup.network).await.unwrap();
    assert_eq!(setup.damage().await, []);
}

#[tokio::test]
async fn a_removal_that_ends_late_leaves_the_next_run_its_copy() {
    for setup in Setup::on_each_medium() {
        let (store, next) = (&setup.store, RunId::new(2));
        setup.create_run().await;
        let late = store.run_id().await.unwrap();
        remove_runs(store, late).await.unwrap();
        store.keep_lists(next, &setup.network).await.unwrap();
        store.create_run(RunHeader::new(next, Value::Null, &setup.network, 1, 1)).await.unwrap();
        _ = remove_runs(store, late).await;
        assert_eq!((setup.damage().await, setup.copies().len()), (vec![], 1));
    }
}
