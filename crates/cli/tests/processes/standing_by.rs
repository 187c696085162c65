//! What a plan makes of many machines: some stand by.

use nix::sys::signal::Signal;

use crate::lab::{Lab, eventually};

#[test]
fn status_shows_who_stands_by_and_does_not_wait_for_them() {
    let lab = Lab::new();
    let options = "--machines 3 --address 127.0.0.1 --timeout 1000 --no-replan";
    let machines: Vec<_> = (0..3).map(|_| lab.start_run("store", options)).collect();
    lab.await_commit("store");
    let status = lab.status("store");
    assert_eq!(["machines_used", "working_machines", "working_ranks"].map(|field| &status[field]), [3, 1, 1]);
    let listed = status["machines"].as_array().unwrap();
    let spares: Vec<_> = listed.iter().filter(|machine| machine["ranks"] == 0).collect();
    assert_eq!((listed.len(), spares.len()), (3, 2));
    let table = lab.stdout("status store");
    assert!(table.contains("1 of 3 are worth using") && table.matches("stands by").count() == 2, "{table}");

    let spare = spares.iter().find(|machine| machine["leads"] == false).unwrap();
    machines.iter().find(|job| spare["pid"] == job.pid().as_raw()).unwrap().signal_group(Signal::SIGKILL);
    eventually("a run that goes on without its spare", || {
        let status = lab.status("store");
        let is_gone = |machine: &serde_json::Value| machine["silence_s"].is_null();
        status["machines"].as_array().unwrap().iter().any(is_gone) && status["state"] == "running"
    });
}

#[test]
fn plan_takes_its_delays_only_from_a_run_on_several_machines() {
    let lab = Lab::new();
    lab.run("alone", 10.0, "");
    for store in ["alone", "nowhere"] {
        let refusal = lab.refusal(&format!("plan model --machines 4 --delays-from {store}"));
        assert!(refusal.contains("no run on several machines is there"), "{refusal}");
    }
}
