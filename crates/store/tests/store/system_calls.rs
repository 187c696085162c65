//! What the directory backend asks of the kernel, and in which order, as `strace` sees it.
//!
//! A missing sync shows only after a power cut, so no test of results can notice it. Each test here starts
//! this test program again under `strace`, lets it make some calls, and reads the trace.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{env, ffi::OsStr, fs, process::Command};

use ranvier_store::backend::Directory;
use ranvier_store::*;
use tempfile::TempDir;

use crate::fixture::*;

/// The file to which the traced process writes what each call returned, so that the trace shows when it did.
const ANSWERS: &str = "answers";

/// Makes the calls in `RANVIER_TRACED_CALLS` on the store `RANVIER_TRACED_STORE`.
#[tokio::test]
#[ignore = "the other tests here start it"]
async fn traced_process() {
    let (Ok(calls), Ok(root)) = (env::var("RANVIER_TRACED_CALLS"), env::var("RANVIER_TRACED_STORE")) else {
        return;
    };
    let (directory, store) = (Directory::new(Path::new(&root)), open(Path::new(&root)));
    let mut answers = fs::File::create(ANSWERS).unwrap();
    for call in calls.lines() {
        let (verb, key) = call.split_once(' ').unwrap_or((call, ""));
        let done = |()| "done".to_owned();
        let answer = match verb {
            // The last chunk is small enough to wait in a buffer, which must be emptied before the sync.
            "put" => directory.put(key, vec![vec![1; 1 << 20].into(), "end".into()]).await.map(done),
            "create" => directory.create(key, "record".into()).await.map(|it| format!("{it:?}")),
            "upload" => directory.upload(key, Path::new("source"), &|| Ok(())).await.map(done),
            "overwrite" => directory.overwrite(key, "notice".into()).await.map(done),
            "make_durable" => directory.make_durable(key).await.map(done),
            "get" => directory.get(key).await.map(|found| format!("found: {}", found.is_some())),
            "list" => directory.list(key).await.map(|names| format!("{names:?}")),
            "run" => {
                let history = Script::small().run(&store, 2).await;
                Ok(format!("collected {}", store.collect(&history).await.unwrap()))
            }
            _ => panic!("no such call: {call}"),
        };
        let answer = answer.unwrap_or_else(|error| format!("{error:?}"));
        answers.write_all(answer.as_bytes()).unwrap();
    }
}

/// An empty folder, in which traced processes work on a store.
struct Tracer {
    folder: TempDir,
    store: &'static str,
    /// What `strace` runs under.
    wrapper: Vec<&'static str>,
}

impl Tracer {
    fn new(store: &'static str) -> Self {
        Self { folder: TempDir::new().unwrap(), store, wrapper: Vec::new() }
    }

    /// The successful system calls by which a new process writes, names and syncs files to make `calls`.
    fn writes(&self, calls: &[&str]) -> Vec<String> {
        let writes = "/^(p?write.*|f(data)?sync|(mkdir|rename|link|unlink)(at2?)?)$";
        let mut lines = self.trace(calls, &[&format!("--trace={writes}"), "--status=successful"]);
        // In how many pieces a file is written does not matter.
        lines.dedup_by(|a, b| a == b && a.starts_with("write"));
        lines
    }

    /// What one call returns if the kernel answers with an error, given as in `fsync:error=EIO`.
    /// With a `path`, only the system calls on that file or folder fail.
    fn answer_with_fault(&self, call: &str, fault: &str, path: Option<&str>) -> String {
        let mut options = vec![format!("--inject={fault}")];
        let path = path.map(|path| self.path(path).canonicalize().unwrap());
        options.extend(path.map(|path| format!("--trace-path={}", path.display())));
        self.trace(&[call], &options);
        fs::read_to_string(self.path(ANSWERS)).unwrap()
    }

    fn trace(&self, calls: &[&str], options: &[impl AsRef<OsStr>]) -> Vec<String> {
        let output = Command::new("env")
            .args(&self.wrapper)
            .arg("strace")
            .args(["--follow-forks", "--decode-fds=path", "--string-limit=200", "--output=trace"])
            .args(options)
            .arg(env::current_exe().unwrap())
            .args(["--ignored", "--exact", "system_calls::traced_process"])
            .current_dir(self.folder.path())
            .env("RANVIER_TRACED_STORE", self.store)
            .env("RANVIER_TRACED_CALLS", calls.join("\n"))
            .output()
            .expect("these tests need strace");
        assert!(output.status.success(), "{output:?}");
        let top = self.folder.path().canonicalize().unwrap();
        let trace = fs::read_to_string(self.path("trace")).unwrap();
        trace.lines().filter_map(|line| summarize(line, &top)).collect()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }
}

/// Shortens `71 renameat(3</top>, "a~03f9", 3</top>, "a") = 0` to `rename a~ a`, and
/// a write of an answer to `=> ANSWER`. Calls that name nothing in `top` are left out.
fn summarize(line: &str, top: &Path) -> Option<String> {
    let (head, arguments) = line.split_once('(')?;
    let name = match head.rsplit(' ').next()? {
        "fsync" | "fdatasync" => "sync",
        name if name.contains("write") => "write",
        name => name.trim_end_matches("at2").trim_end_matches("at"),
    };
    let arguments = arguments.rsplit_once(" = ")?.0.replace(&format!("AT_FDCWD<{}>", top.display()), "");
    // These calls take a folder and a name in it.
    let arguments = if head.ends_with("at") || head.ends_with("at2") {
        arguments.replace(">, \"", "/")
    } else {
        arguments
    };
    let paths = arguments.split(['"', '<', '>']).filter_map(|text| Path::new(text).strip_prefix(top).ok());
    let paths = paths.map(|path| match path.to_str().unwrap() {
        "" => ".",
        path => path.split_inclusive('~').next().unwrap(),
    });
    match &paths.collect::<Vec<_>>().join(" ")[..] {
        "" => None,
        ANSWERS => Some(format!("=> {}", arguments.split('"').nth(1)?)),
        paths => Some(format!("{name} {paths}")),
    }
}

#[test]
fn a_put_syncs_new_folders_then_the_contents_and_then_the_name() {
    let trace = Tracer::new("new/run").writes(&["put state/a", "put state/b"]);
    let expected = [
        "mkdir new",
        "sync .",
        "mkdir new/run",
        "sync new",
        "mkdir new/run/state",
        "sync new/run",
        "write new/run/state/a~",
        "sync new/run/state/a~",
        "rename new/run/state/a~ new/run/state/a",
        "sync new/run/state",
        "=> done",
        "write new/run/state/b~",
        "sync new/run/state/b~",
        "rename new/run/state/b~ new/run/state/b",
        "sync new/run/state",
        "=> done",
    ];
    assert_eq!(trace, expected);
}

#[test]
fn a_creation_syncs_folders_that_another_made_then_the_contents_and_then_the_name() {
    let tracer = Tracer::new("run");
    fs::create_dir_all(tracer.path("run/log")).unwrap();
    let expected = [
        "sync .",
        "sync run",
        "write run/log/0~",
        "sync run/log/0~",
        "link run/log/0~ run/log/0",
        "unlink run/log/0~",
        "sync run/log",
        "=> Created",
        "write run/log/0~",
        "sync run/log/0~",
        "unlink run/log/0~",
        "=> Exists",
    ];
    assert_eq!(tracer.writes(&["create log/0", "create log/0"]), expected);
}

#[test]
fn an_upload_syncs_the_contents_and_then_the_name_even_if_another_made_it() {
    let tracer = Tracer::new("run");
    fs::write(tracer.path("source"), "list").unwrap();
    let mut trace = tracer.writes(&["upload a", "upload a"]);
    // Which system call copies the bytes depends on the kernel and the file system.
    trace.retain(|line| !line.starts_with("write"));
    let first =
        ["mkdir run", "sync .", "sync run/a~", "link run/a~ run/a", "unlink run/a~", "sync run", "=> done"];
    let second = ["sync run/a~", "unlink run/a~", "sync run", "=> done"];
    assert_eq!(trace, [&first[..], &second].concat());
    assert_eq!(fs::read(tracer.path("run/a")).unwrap(), b"list");
}

#[test]
fn a_reader_makes_a_name_durable_without_writing() {
    let tracer = Tracer::new("run");
    tracer.writes(&["create log/0"]);
    assert_eq!(tracer.writes(&["make_durable log/0"]), ["sync run/log", "=> done"]);
}

#[test]
fn a_notice_is_replaced_whole_and_waits_for_no_sync() {
    let trace = Tracer::new("run").writes(&["overwrite m0", "overwrite m0"]);
    let second = trace.split_inclusive(|line| line == "=> done").nth(1).unwrap();
    assert_eq!(second, ["write run/m0~", "rename run/m0~ run/m0", "=> done"]);
}

/// That is what makes an NFS client forget that a name was absent.
#[test]
fn a_read_first_opens_the_folders_that_exist() {
    let tracer = Tracer::new("run");
    let opened = || tracer.trace(&["get log/0"], &["--trace=/^open", "--status=successful"]);
    fs::create_dir(tracer.path("run")).unwrap();
    assert_eq!(opened(), ["open run"]);
    tracer.writes(&["create log/0"]);
    assert_eq!(opened(), ["open run", "open run/log", "open run/log/0"]);
}

#[test]
fn a_run_writes_no_record_and_deletes_no_state_before_all_earlier_files_are_durable() {
    let trace = Tracer::new("run").writes(&["run"]);
    // The files with unsynced contents, and the names whose folder has not been synced since they appeared.
    let (mut contents, mut names) = (Vec::new(), Vec::new());
    let (mut records, mut parts, mut deletions) = (0, 0, 0);
    // Nothing rests on the copy of a record.
    for line in trace.iter().filter(|line| !line.contains("log-copies/") && !line.contains(".copy")) {
        match line.split(' ').collect::<Vec<_>>()[..] {
            ["write", file] => contents.push(file),
            ["mkdir", folder] => names.push(folder),
            ["sync", path] => {
                contents.retain(|file| *file != path);
                names.retain(|name| name.rsplit_once('/').map_or(".", |(folder, _)| folder) != path);
            }
            ["rename", draft, part] => {
                assert!(!contents.contains(&draft), "`{line}` comes too soon in {trace:#?}");
                names.push(part);
                parts += 1;
            }
            ["unlink", draft] if draft.ends_with('~') => {}
            ref step => {
                assert!(contents.is_empty() && names.is_empty(), "`{line}` comes too soon in {trace:#?}");
                if let ["link", _, record] = step {
                    names.push(record);
                    records += 1;
                }
                deletions += usize::from(step[0] == "unlink");
            }
        }
    }
    // The start of the run log, an epoch and two commits, each of which names two parts from each of three machines. The
    // header is written as a part is.
    assert_eq!((records, parts, deletions), (4, 13, 3));
}

#[test]
fn a_call_fails_if_any_of_its_syncs_does() {
    for (call, synced) in [
        ("put log/1", &[".", "run", "run/log"][..]),
        ("create log/2", &[".", "run", "run/log"]),
        ("make_durable log/0", &["run/log"]),
    ] {
        for folder in synced {
            let tracer = Tracer::new("run");
            tracer.writes(&["create log/0"]);
            let answer = tracer.answer_with_fault(call, "fsync:error=EIO", Some(folder));
            assert!(answer.starts_with("Transient"), "{call}, with a fault in {folder}: {answer}");
        }
    }
}

#[test]
fn contents_that_could_not_be_synced_get_no_name() {
    for call in ["put log/0", "create log/0"] {
        for (error, expected) in [
            ("EIO", "Transient"),
            ("ENOSPC", "Full(\"the store is full"),
            ("ESHUTDOWN", "Transient(\"the file system has shut"),
        ] {
            let tracer = Tracer::new("run");
            let answer = tracer.answer_with_fault(call, &format!("fdatasync:error={error}"), None);
            assert!(answer.starts_with(expected), "{call}: {answer}");
            assert!(files(&tracer.path("run")).is_empty());
        }
    }
}

#[test]
fn a_file_system_that_does_not_sync_folders_or_is_read_only_can_be_used() {
    let tracer = Tracer::new("run");
    assert_eq!(tracer.answer_with_fault("create log/0", "fsync:error=EINVAL", None), "Created");
    let read_only = "mount -t tmpfs none run && mkdir run/log && mount -o remount,ro run && exec \"$@\"";
    let tracer = Tracer { wrapper: vec!["unshare", "-rm", "sh", "-c", read_only, "sh"], ..tracer };
    assert_eq!(tracer.answer_with_fault("make_durable log/0", "fsync:error=EROFS", None), "done");
}

#[test]
fn a_reader_does_not_believe_a_file_system_that_has_given_up() {
    let tracer = Tracer::new("run");
    tracer.writes(&["create log/0"]);
    let answer = tracer.answer_with_fault("make_durable log/0", "fsync:error=EROFS", None);
    assert!(answer.starts_with("Permanent") && answer.contains("after an error"), "{answer}");
}

#[test]
fn a_link_that_fails_is_neither_a_won_nor_a_lost_race() {
    let answer = Tracer::new("run").answer_with_fault("create log/0", "linkat:error=EIO", None);
    assert!(answer.starts_with("Transient"), "{answer}");
}

#[test]
fn the_folder_above_the_store_may_be_closed_to_us() {
    assert_eq!(
        Tracer::new("run").answer_with_fault("create log/0", "openat:error=EACCES", Some(".")),
        "Created"
    );
}

#[test]
fn a_file_that_cannot_be_read_is_not_an_absent_one() {
    let tracer = Tracer::new("run");
    tracer.writes(&["create log/0"]);
    // The calls that name a folder are those that open it, and those that open something in it.
    for folder in ["run", "run/log"] {
        let answer = tracer.answer_with_fault("get log/0", "openat:error=EIO", Some(folder));
        assert!(answer.starts_with("Transient"), "{answer}");
    }
}

#[test]
fn a_folder_that_cannot_be_listed_is_not_an_empty_one() {
    let tracer = Tracer::new("run");
    tracer.writes(&["create log/0"]);
    let answer = tracer.answer_with_fault("list log", "getdents64:error=EIO", Some("run/log"));
    assert!(answer.starts_with("Transient"), "{answer}");
}

/// That is how a file system answers once it has given up after an error.
#[test]
fn a_writer_does_not_take_a_folder_for_synced_that_has_turned_read_only() {
    for call in ["put log/1", "create log/1", "upload log/0", "overwrite m0\nmake_durable log/0"] {
        let tracer = Tracer::new("run");
        fs::write(tracer.path("source"), "list").unwrap();
        tracer.writes(&["create log/0"]);
        let answer = tracer.answer_with_fault(call, "fsync:error=EROFS", Some("run/log"));
        assert!(answer.trim_start_matches("done").starts_with("Permanent"), "{call}: {answer}");
    }
}

#[test]
fn a_store_may_be_a_mount_in_a_read_only_folder() {
    let tracer = Tracer::new("run");
    fs::create_dir(tracer.path("run")).unwrap();
    assert_eq!(tracer.answer_with_fault("create log/0", "fsync:error=EROFS", Some(".")), "Created");
}
