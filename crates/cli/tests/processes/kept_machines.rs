//! The process that a sweep keeps for its runs, behind a relay that can hold back or cut its connections.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread::spawn;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use ranvier_epoch::Interrupt;
use ranvier_run::KeptMachine;
use serde_json::{Value, json};
use tokio::sync::mpsc::unbounded_channel;

use crate::lab::{FOR_EVER_MS, Lab, eventually};

const MODEL: &str = r#"{"populations": [{"name": "A", "size": 300, "model": "iaf_psc_exp", "params": {"I_e": 500}, "record": {"spikes": false}}]}"#;

/// Notes the process and the invitation in the folder `$0`, and serves by way of the port `$1`.
const RELAYED: &str = r#"cd "$0"; echo $$ >> pids; cat > invitation
sed "s/127.0.0.1:[0-9]*/127.0.0.1:$1/" invitation > relayed; exec "$2" serve relayed "$5""#;

struct Relay {
    folder: PathBuf,
    /// The machines' ends of all connections so far.
    callers: Arc<Mutex<Vec<TcpStream>>>,
}

impl Relay {
    /// With a machine behind it. If it `stops_the_first`, that process gets SIGTERM once it has said that it is ready, and those
    /// words arrive only after another process has been started.
    async fn new(lab: &Lab, stops_the_first: bool) -> (Self, KeptMachine) {
        let (listener, folder) = (TcpListener::bind("127.0.0.1:0").unwrap(), lab.path(""));
        let port = listener.local_addr().unwrap().port().to_string();
        let command = ["sh", "-c", RELAYED, folder.to_str().unwrap(), &port, env!("CARGO_BIN_EXE_ranvier")];
        let machine = KeptMachine::new(command.map(Into::into).into()).await.unwrap();
        let relay = Self { folder: folder.clone(), callers: Arc::default() };
        let callers = relay.callers.clone();
        spawn(move || {
            for caller in listener.incoming().map(Result::unwrap) {
                callers.lock().unwrap().push(caller.try_clone().unwrap());
                let (folder, is_stopped) = (folder.clone(), stops_the_first && pids(&folder).len() == 1);
                spawn(move || pass_on(caller, &folder, is_stopped));
            }
        });
        (relay, machine)
    }

    fn cut(&self) {
        self.callers.lock().unwrap().iter().for_each(|caller| _ = caller.shutdown(Shutdown::Both));
    }
}

fn pids(folder: &Path) -> Vec<Pid> {
    let text = fs::read_to_string(folder.join("pids")).unwrap_or_default();
    text.lines().map(|line| Pid::from_raw(line.parse().unwrap())).collect()
}

fn pass_on(mut caller: TcpStream, folder: &Path, is_stopped: bool) -> io::Result<()> {
    let invitation: Value = serde_json::from_slice(&fs::read(folder.join("invitation"))?)?;
    let mut sweep = TcpStream::connect(invitation["addresses"][0].as_str().unwrap())?;
    let (mut from_sweep, mut to_caller) = (sweep.try_clone()?, caller.try_clone()?);
    spawn(move || {
        _ = io::copy(&mut from_sweep, &mut to_caller);
        to_caller.shutdown(Shutdown::Write)
    });
    if is_stopped {
        let mut hello = [0; 4096];
        let length = caller.read(&mut hello)?;
        sweep.write_all(&hello[..length])?;
        if caller.peek(&mut hello)? > 0 {
            _ = kill(pids(folder)[0], Signal::SIGTERM);
            eventually("another process", || pids(folder).len() > 1);
        }
    }
    _ = io::copy(&mut caller, &mut sweep);
    sweep.shutdown(Shutdown::Write)
}

/// A launch that commits only at its end.
fn words(lab: &Lab, duration_ms: f64) -> Vec<String> {
    let request = json!({"model": {"location": lab.path("model")}, "out": lab.path("store"), "duration_ms": duration_ms});
    let how = ["--threads=1", "--progress=json", &format!("--window={FOR_EVER_MS}")];
    ["run-request", &request.to_string()].into_iter().chain(how).map(Into::into).collect()
}

#[tokio::test]
async fn the_last_words_of_one_process_are_not_taken_for_the_loss_of_the_next() {
    let lab = Lab::with_model(MODEL);
    let (relay, mut machine) = Relay::new(&lab, true).await;
    let ended = machine.launch(words(&lab, 10.0), unbounded_channel().1, |_| ()).await;
    assert_eq!((ended, pids(&relay.folder).len()), (Err("it ended with exit status: 75".into()), 1));
    assert_eq!(machine.launch(words(&lab, 10.0), unbounded_channel().1, |_| ()).await, Ok(0));
    assert_eq!((lab.committed_ms("store"), pids(&relay.folder).len()), (10.0, 2));
}

#[tokio::test]
async fn a_stop_commits_all_steps_although_the_connection_is_cut() {
    let lab = Lab::with_model(MODEL);
    let ((relay, mut machine), (signals, interrupts)) = (Relay::new(&lab, false).await, unbounded_channel());
    let mut stopped_at_ms = None;
    let on_line = |line: &str| {
        let reached_ms = serde_json::from_str::<Value>(line).ok().and_then(|it| it["simulated_ms"].as_f64());
        if stopped_at_ms.is_none() && reached_ms > Some(0.0) {
            stopped_at_ms = reached_ms;
            relay.cut();
            signals.send(Interrupt::Stop).unwrap();
        }
    };
    assert_eq!(machine.launch(words(&lab, FOR_EVER_MS), interrupts, on_line).await, Ok(75));
    assert!(lab.committed_ms("store") >= stopped_at_ms.unwrap());
    assert_eq!(pids(&relay.folder).len(), 1);
}
