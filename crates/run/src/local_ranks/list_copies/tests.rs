use std::ops::Range;
use std::path::PathBuf;
use std::{fmt, fs};

use async_trait::async_trait;
use bytes::Bytes;
use ranvier_model::{ListColumns, Model};
use ranvier_store::{Backend, BackendError, Creation, RunId};
use serde_json::json;
use tokio::sync::{Mutex, Notify};

use super::*;

type Outcome<T> = Result<T, BackendError>;

/// A bucket with one list. Whoever reads that is held up without yielding, as a thread that checks the rows is.
struct Bucket {
    list: String,
    is_read: Notify,
    hold: Mutex<()>,
}

#[async_trait]
impl Backend for Bucket {
    async fn list(&self, folder: &str) -> Outcome<Vec<String>> {
        Ok(Vec::from_iter((folder == "connection-lists").then(|| self.list.clone())))
    }

    async fn get_range(&self, _: &str, _: Range<u64>) -> Outcome<Option<Bytes>> {
        self.is_read.notify_one();
        while self.hold.try_lock().is_err() {
            std::thread::yield_now();
        }
        Ok(None)
    }

    async fn get(&self, _: &str) -> Outcome<Option<Bytes>> {
        Ok(None)
    }

    async fn put(&self, _: &str, _: Vec<Bytes>) -> Outcome<()> {
        unreachable!()
    }

    async fn create(&self, _: &str, _: Bytes) -> Outcome<Creation> {
        unreachable!()
    }

    async fn overwrite(&self, _: &str, _: Bytes) -> Outcome<()> {
        unreachable!()
    }

    async fn make_durable(&self, _: &str) -> Outcome<()> {
        unreachable!()
    }

    async fn delete(&self, _: &str) -> Outcome<()> {
        unreachable!()
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("s3://bucket/run")
    }
}

/// Other processes have theirs in the same folder.
fn open_download() -> Option<PathBuf> {
    let mut open = fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| it.ok()?.path().read_link().ok());
    open.find(|path| path.to_string_lossy().contains("ranvier-list-"))
}

#[tokio::test]
async fn a_stop_deletes_a_download_whose_thread_has_yet_to_notice() {
    let file = tempfile::NamedTempFile::new().unwrap();
    ListColumns { source: &[0], target: &[1], ..ListColumns::default() }.write(file.path()).unwrap();
    let projection =
        json!({ "source": "A", "target": "A", "rule": { "list": file.path() }, "weight": 1, "delay": 1 });
    let population = json!({ "name": "A", "size": 2, "model": "iaf_psc_exp" });
    let model = Model::from_tree(json!({ "populations": [population], "projections": [projection] }));
    let network = Arc::new(model.unwrap().check().unwrap());
    drop(file);

    let run = RunId::new(1);
    let list = run.list_name(&network.lists().next().unwrap().id);
    let bucket = Arc::new(Bucket { list, is_read: Notify::new(), hold: Mutex::default() });
    let _held = bucket.hold.lock().await;
    let copies = ListCopies::new(&Store::new(bucket.clone(), 1).of_run(run), &network).unwrap();
    tokio::select! {
        outcome = copies.replace_lost_files(&network) => panic!("it was not held up: {:?}", outcome.err()),
        () = bucket.is_read.notified() => {}
    }
    let download = open_download().unwrap();
    drop(copies);
    assert!(!download.exists());
}
