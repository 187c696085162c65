//! A folder with a model in it, and ways to run and watch the command there.

use std::cmp::Ordering;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use procfs::process::{Process, Stat, all_processes};
use serde_json::Value;
use tempfile::TempDir;

/// A duration that no test waits for, so that a run is live however fast the machine is.
pub const FOR_EVER_MS: f64 = 1e8;

/// In a pid namespace of its own, a run is as good as on another host.
pub const ELSEWHERE: &str = "unshare --map-root-user --pid --fork --mount-proc";

pub struct Lab {
    folder: Arc<TempDir>,
    /// The words that go before `ranvier run`.
    launcher: String,
}

impl Lab {
    /// The file in a folder of a store that has this name after the identity of its run.
    pub fn of_run(&self, folder: &str, name: &str) -> PathBuf {
        let mut paths = fs::read_dir(self.path(folder)).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.to_string_lossy().ends_with(&format!("-{name}"))).unwrap()
    }

    /// Deletes the first files that a store got, as a scratch file system does.
    pub fn purge(&self, store: &str) {
        fs::remove_dir_all(self.path(store).join("headers")).unwrap();
        fs::remove_dir_all(self.path(store).join("run-log")).unwrap();
    }

    /// The model is in the file `model`.
    pub fn new() -> Self {
        Self::with_model(include_str!("two-areas.toml"))
    }

    pub fn with_model(text: &str) -> Self {
        let lab = Self { folder: Arc::new(TempDir::new().unwrap()), launcher: String::new() };
        fs::write(lab.path("model"), text).unwrap();
        lab
    }

    /// The same folder, where runs are started by `launcher`.
    pub fn under(&self, launcher: &str) -> Self {
        Self { folder: self.folder.clone(), launcher: launcher.to_owned() }
    }

    /// The same folder, where runs load a library with this `source` in C.
    pub fn with_library(&self, source: &str) -> Self {
        fs::write(self.path("library.c"), source).unwrap();
        let compile = "-shared -fPIC library.c -o library.so -ldl".split(' ');
        assert!(Command::new("cc").args(compile).current_dir(self.path("")).status().unwrap().success());
        self.under(&format!("env LD_PRELOAD={}", self.path("library.so").display()))
    }

    pub fn launcher(&self) -> &str {
        &self.launcher
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn command(&self, line: &str) -> Command {
        let launcher = self.launcher.split_whitespace().filter(|_| line.starts_with("run "));
        let mut words = launcher.chain([env!("CARGO_BIN_EXE_ranvier")]).chain(line.split_whitespace());
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(self.folder.path());
        command
    }

    /// Any command, started by the words of `wrapper`, such as `strace` with its options.
    pub fn wrapped(&self, wrapper: &str, line: &str) -> Command {
        let mut words = wrapper.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        command.args(words).arg(env!("CARGO_BIN_EXE_ranvier")).args(line.split_whitespace());
        command.current_dir(self.folder.path());
        command
    }

    /// The stdout of a command that must succeed.
    pub fn stdout(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        assert!(status.success(), "`{line}` gave {status}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.stdout(&format!("{line} --json"))).unwrap()
    }

    /// The stderr of a command that must fail in good order.
    pub fn refusal(&self, line: &str) -> String {
        let Output { status, stderr, .. } = self.command(line).output().unwrap();
        let stderr = String::from_utf8(stderr).unwrap();
        assert!(matches!(status.code(), Some(1 | 2)), "`{line}` gave {status}: {stderr}");
        assert_eq!(stderr.matches("error: ").count(), 1, "`{line}` said: {stderr}");
        stderr
    }

    pub fn run(&self, store: &str, duration_ms: f64, options: &str) -> Value {
        self.json(&run_line(store, duration_ms, options))
    }

    /// Starts a command in a process group of its own, with its stdout in the file `output`.
    pub fn start(&self, line: &str, output: &str) -> Job {
        let output = File::create(self.path(output)).unwrap();
        let mut job = Job::of(self.command(line).stdout(output));
        let store = line.split_whitespace().skip_while(|&word| word != "--out").nth(1);
        job.1 = store.map(|store| self.wrapped("timeout 20", &format!("status {store}")));
        job
    }

    /// Starts a run into `store` that does not end by itself.
    pub fn start_run(&self, store: &str, options: &str) -> Job {
        let is_knocked_at = self.launcher.starts_with(ELSEWHERE) && !options.contains("--address");
        let address = if is_knocked_at { "--address 127.0.0.1" } else { "" };
        self.start(
            &run_line(store, FOR_EVER_MS, &format!("--json --progress none {address} {options}")),
            "summary",
        )
    }

    /// Deletes the retired runs of a store for good, by their names.
    pub fn delete_retired(&self, store: &str) {
        self.stdout(&self.line_to_delete_retired(store));
    }

    pub fn line_to_delete_retired(&self, store: &str) -> String {
        let status = self.status(store);
        let names = status["retired"].as_array().into_iter().flatten().map(|it| it["run"].as_str().unwrap());
        format!("remove {store} --retired {}", Vec::from_iter(names).join(" "))
    }

    /// Removes the run of a store, and then deletes all that the removal has offered to.
    pub fn empty(&self, store: &str) {
        let names = self.stdout(&format!("remove {store}"));
        self.stdout(&format!("remove {store} --retired {names}"));
    }

    /// Null until the run is created.
    pub fn status(&self, store: &str) -> Value {
        let output = self.command(&format!("status {store} --json")).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    pub fn committed_ms(&self, store: &str) -> f64 {
        self.status(store)["committed_ms"].as_f64().unwrap_or(0.0)
    }

    pub fn await_commit(&self, store: &str) {
        let before = self.committed_ms(store);
        eventually("a commit", || self.committed_ms(store) > before);
    }

    /// Takes `store` a little further, and holds all of it against an undisturbed run in one process.
    pub fn finish_and_compare(&self, store: &str, options: &str) {
        let end_ms = self.committed_ms(store) + 40.0;
        let (finished, reference) =
            (self.run(store, end_ms, options), self.under("").run("reference", end_ms, ""));
        assert_eq!(results(&finished), results(&reference));
        assert!(
            self.stdout(&format!("spikes {store}")) == self.stdout("spikes reference"),
            "the spikes differ"
        );
        self.stdout(&format!("verify {store}"));
    }
}

/// Tests share their cores, so a rank has one thread unless it is given more.
fn run_line(store: &str, duration_ms: f64, options: &str) -> String {
    let threads = if options.contains("--threads") { "" } else { "--threads 1" };
    format!("run model --out {store} --duration {duration_ms} {threads} {options}")
}

/// The fields that depend only on the model, the seed and the time.
pub fn results(summary: &Value) -> [&Value; 6] {
    let fields = ["committed_ms", "spikes", "spike_digest", "neurons", "synapses", "rates_hz"];
    fields.map(|field| summary.get(field).expect(field))
}

/// Waits for something that must happen. The limit only turns a hang into a failure.
pub fn eventually(what: &str, mut has_happened: impl FnMut() -> bool) {
    let began = Instant::now();
    while !has_happened() {
        assert!(began.elapsed() < Duration::from_secs(180), "waited in vain for {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// A command in the background. Dropping it kills whatever is left of it.
///
/// If its test has failed, that first prints the `status` of its store, with the command that it holds beside its process.
/// The job's own report of a stall is on stderr by then, since [`eventually`] waits for longer than that takes.
pub struct Job(Child, Option<Command>);

impl Job {
    pub fn of(command: &mut Command) -> Self {
        Self(command.process_group(0).spawn().unwrap(), None)
    }

    pub fn pid(&self) -> Pid {
        Pid::from_raw(self.0.id().cast_signed())
    }

    /// The living processes of its group.
    pub fn processes(&self) -> Vec<Stat> {
        let all = all_processes().unwrap().filter_map(|process| process.ok()?.stat().ok());
        all.filter(|stat| stat.pgrp == self.pid().as_raw() && stat.state != 'Z').collect()
    }

    /// Its ranks and relays, oldest first.
    pub fn workers(&self) -> Vec<Pid> {
        let (mut processes, pid_max) = (self.processes(), procfs::sys::kernel::pid_max().unwrap());
        processes.sort_by(|a, b| a.starttime.cmp(&b.starttime).then(order_of_issue(a.pid, b.pid, pid_max)));
        processes.iter().map(|stat| Pid::from_raw(stat.pid)).filter(|&pid| pid != self.pid()).collect()
    }

    pub fn signal(&self, signal: Signal) {
        kill(self.pid(), signal).unwrap();
    }

    /// As a terminal or a scheduler does.
    pub fn signal_group(&self, signal: Signal) {
        killpg(self.pid(), signal).unwrap();
    }

    /// Stops its group. A signal takes a while, and a thread first ends the write that it is in, so this waits for them all.
    pub fn pause(&self) {
        self.signal_group(Signal::SIGSTOP);
        eventually("all to stop", || {
            let threads = |stat: Stat| Process::new(stat.pid).and_then(|it| it.tasks()).into_iter().flatten();
            let mut threads = self.processes().into_iter().flat_map(threads);
            threads.all(|thread| thread.and_then(|it| it.stat()).is_ok_and(|it| it.state == 'T'))
        });
    }

    /// Waits for its exit code, which is `None` if a signal killed it.
    pub fn exit_code(&mut self) -> Option<i32> {
        eventually("an exit", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap().code()
    }
}

/// Which of two pids was given out first, if that was within one tick of the clock. The kernel counts up to `pid_max`
/// and then begins again, so a pid that is far below another is the later one.
fn order_of_issue(a: i32, b: i32, pid_max: i32) -> Ordering {
    if (a - b).abs() < pid_max / 2 { a.cmp(&b) } else { b.cmp(&a) }
}

#[test]
fn processes_keep_their_order_when_pids_wrap_round() {
    let mut pids = [301, 32_767, 300, 32_760];
    pids.sort_by(|&a, &b| order_of_issue(a, b, 32_768));
    assert_eq!(pids, [32_760, 32_767, 300, 301]);
}

impl Drop for Job {
    fn drop(&mut self) {
        if thread::panicking()
            && let Ok(Some(status)) = self.0.try_wait()
        {
            eprintln!("the job with pid {} had ended with {status}", self.pid());
        }
        if let Some(status) = self.1.as_mut().filter(|_| thread::panicking()) {
            _ = status.status();
        }
        // Once the job has been waited for, a process with its pid is someone else's.
        let is_reused = matches!(self.0.try_wait(), Ok(Some(_))) && Process::new(self.pid().as_raw()).is_ok();
        if !is_reused && !self.processes().is_empty() {
            killpg(self.pid(), Signal::SIGKILL).ok();
        }
        self.0.wait().ok();
    }
}
