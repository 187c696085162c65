//! Machines that keep their work when another is lost, and compute only its neurons again.

use std::fs::{self, File};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use proptest::prelude::*;
use ranvier_epoch::Epoch;
use ranvier_model::arbitrary;
use serde_json::Value;

use crate::lab::{FOR_EVER_MS, Job, Lab, eventually, results};
use crate::moving::epochs;

/// Machines of one run, each with the file that has its messages.
struct Cluster<'a> {
    lab: &'a Lab,
    options: String,
    machines: Vec<Job>,
    started: usize,
}

impl<'a> Cluster<'a> {
    fn start(lab: &'a Lab, machines: usize, options: &str) -> Self {
        let cluster = Self::launch(lab, machines, options);
        lab.await_commit("store");
        cluster
    }

    fn launch(lab: &'a Lab, machines: usize, options: &str) -> Self {
        let options = format!(
            "--machines {machines} --address 127.0.0.1 --placement interleaved --no-replan --threads 1 --timeout 60 {options}"
        );
        let mut cluster = Self { lab, options, machines: Vec::new(), started: 0 };
        (0..machines).for_each(|_| cluster.add(""));
        cluster
    }

    fn add(&mut self, options: &str) {
        let line = format!("run model --out store --duration {FOR_EVER_MS} {} {options}", self.options);
        let messages = File::create(self.lab.path(&format!("messages-{}", self.started))).unwrap();
        self.machines.push(Job::of(self.lab.command(&line).stdout(Stdio::null()).stderr(messages)));
        self.started += 1;
    }

    fn last_epoch(&self) -> Epoch {
        Epoch::of(epochs(self.lab).iter().rfind(|epoch| !epoch.members.is_empty()).unwrap()).unwrap()
    }

    /// Kills the leader or another machine, and gives the epoch in which the others go on.
    fn lose(&mut self, is_leader: bool) -> Epoch {
        let after = self.kill(is_leader);
        assert!(after.metadata.recovery.is_some(), "all went back after {}", after.metadata.reason);
        after
    }

    /// The same for a run that need not keep its work.
    fn kill(&mut self, is_leader: bool) -> Epoch {
        let before = self.last_epoch();
        let leads = |job: &Job| job.pid().as_raw().cast_unsigned() == before.metadata.leader.pid;
        drop(self.machines.remove(self.machines.iter().position(|job| leads(job) == is_leader).unwrap()));
        eventually("another epoch", || self.last_epoch().number > before.number);
        self.last_epoch()
    }

    /// Gives the epoch in which the new machine has its first neurons.
    fn join(&mut self) -> Epoch {
        self.add("");
        eventually("a join", || self.last_epoch().members.len() == self.machines.len());
        self.last_epoch()
    }

    /// Ends the run once a commit has shown that all have caught up, and compares it with an undisturbed one.
    fn finish(self) {
        let (lab, reached) = (self.lab, self.last_epoch().metadata.recovery.unwrap().reached);
        let dt_ms = lab.status("store")["dt_ms"].as_f64().unwrap();
        eventually("a commit", || lab.committed_ms("store") > f64::from(reached) * dt_ms);
        (0..2).for_each(|_| lab.await_commit("store"));
        self.compare();
    }

    fn stop(&mut self) {
        self.machines.iter().for_each(|machine| kill(machine.pid(), Signal::SIGTERM).unwrap());
        self.machines.iter_mut().for_each(|machine| assert_eq!(machine.exit_code(), Some(75)));
    }

    /// What each machine has said, also those that were lost.
    fn messages(&self) -> impl Iterator<Item = String> {
        (0..self.started)
            .map(|machine| fs::read_to_string(self.lab.path(&format!("messages-{machine}"))).unwrap())
    }

    fn compare(mut self) {
        self.machines.clear();
        for messages in self.messages() {
            assert!(!["goes back", "afresh", "error"].iter().any(|it| messages.contains(it)), "{messages}");
        }
        self.lab.finish_and_compare("store", "");
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        if thread::panicking() {
            self.messages().for_each(|messages| eprintln!("a machine said:\n{messages}"));
            eprintln!("status: {}", self.lab.status("store"));
        }
    }
}

/// Whatever a command says of the store, it says of the reference too.
fn assert_same(lab: &Lab, command: &str) {
    let [disturbed, reference] =
        ["store", "reference"].map(|store| lab.command(&command.replace("STORE", store)).output().unwrap());
    assert!(
        disturbed.status == reference.status && disturbed.stdout == reference.stdout,
        "`{command}` differs"
    );
}

fn assert_same_samples_and_weights(lab: &Lab) {
    for command in ["voltages STORE", "samples STORE w", "weights STORE --digest", "weights STORE --traces"] {
        assert_same(lab, command);
    }
}

#[test]
fn survivors_keep_their_work_through_two_losses_of_which_one_is_the_leader() {
    let mut random = crate::seeded_random();
    for (lab, options) in [
        (Lab::new(), "--ranks 2 --exchange group"),
        (crate::equations::lab(), "--window 20"),
        (crate::plasticity::lab(), ""),
        (crate::short_term::lab(), "--ranks 2"),
    ] {
        let mut cluster = Cluster::start(&lab, 4, options);
        thread::sleep(Duration::from_millis(random.u64(..1000)));
        let first_is_leader = random.bool();
        cluster.lose(first_is_leader);
        cluster.lose(!first_is_leader);
        cluster.finish();
        assert_same_samples_and_weights(&lab);
    }
}

#[test]
fn machines_join_and_are_lost_without_any_save_or_rollback() {
    let mut random = crate::seeded_random();
    for (lab, options) in [(crate::plasticity::lab(), ""), (crate::short_term::lab(), "--ranks 2")] {
        let mut cluster = Cluster::launch(&lab, 3, &format!("--window {FOR_EVER_MS} {options}"));
        eventually("an epoch", || {
            lab.path("store/log").read_dir().is_ok_and(|it| it.count() > 1)
                && epochs(&lab).iter().any(|it| !it.members.is_empty())
        });
        for is_leader in [false, true] {
            assert!(cluster.join().carried.is_some());
            thread::sleep(Duration::from_millis(random.u64(..20).pow(2)));
            assert!(cluster.lose(is_leader).carried.is_some());
        }
        assert_eq!(lab.committed_ms("store"), 0.0);
        cluster.stop();
        assert!(lab.committed_ms("store") > 0.0);
        cluster.compare();
        assert_same_samples_and_weights(&lab);
    }
}

#[test]
fn coupled_neurons_all_go_back_to_the_last_commit_after_a_loss() {
    let (lab, mut random) = (crate::coupling::lab(), crate::seeded_random());
    let mut cluster = Cluster::start(&lab, 3, "--ranks 2");
    for is_leader in [false, true] {
        assert!(cluster.join().handover.is_some());
        thread::sleep(Duration::from_millis(random.u64(..20).pow(2)));
        let after = cluster.kill(is_leader);
        assert!(after.metadata.recovery.is_none() && after.carried.is_none());
        lab.await_commit("store");
    }
    cluster.stop();
    crate::coupling::finish_and_compare(&lab, "");
}

#[test]
fn neurons_whose_variables_only_ride_on_spikes_keep_their_work() {
    let lab = crate::coupling::lab_without_passes();
    let mut cluster = Cluster::start(&lab, 3, "");
    cluster.lose(false);
    cluster.finish();
    assert_same(&lab, "voltages STORE");
}

#[test]
fn a_loss_while_a_large_state_is_on_its_way_changes_no_weight() {
    let mut random = crate::seeded_random();
    let lab = crate::memory::plastic(20_000, 5, 8000, 2500);
    let mut cluster = Cluster::start(&lab, 3, "--window 50 --memory 2GiB");
    for is_leader in [false, true] {
        assert!(cluster.join().handover.is_some());
        thread::sleep(Duration::from_millis(random.u64(..20).pow(2)));
        cluster.lose(is_leader);
    }
    cluster.finish();
    assert_same(&lab, "weights STORE --digest");
}

#[test]
fn a_spare_takes_part_in_a_recovery() {
    let lab = crate::plasticity::lab();
    let mut cluster = Cluster::start(&lab, 3, "");
    cluster.add("--spare");
    eventually("the spare", || lab.status("store")["machines"].as_array().is_some_and(|all| all.len() == 4));
    (0..2).for_each(|_| lab.await_commit("store"));
    assert_eq!(cluster.lose(false).workers().count(), 3);
    cluster.finish();
    assert_same_samples_and_weights(&lab);
}

/// With so little memory the state leaves the ranks a little at a time, so they are interrupted in the middle of it.
#[test]
fn the_last_save_goes_on_after_a_loss() {
    let lab = crate::memory::plastic(30_000, 5, 8000, 2500);
    let memory_mib = crate::memory::least_mib(&lab, "--machines 2 --placement interleaved") + 10;
    let line = &format!(
        "run model --out store --duration 20 --machines 3 --address 127.0.0.1 --placement interleaved --threads 1 \
         --timeout 60 --memory {memory_mib}MiB"
    );
    let mut machines = ["a", "b", "c"].map(|name| lab.start(line, name)).into_iter();
    eventually("some state", || {
        fs::read_dir(lab.path("store/state")).is_ok_and(|mut epochs| epochs.next().is_some())
    });
    drop(machines.next());
    machines.for_each(|mut machine| assert_eq!(machine.exit_code(), Some(0)));

    let last = Epoch::of(epochs(&lab).last().unwrap()).unwrap();
    assert!(last.members.len() == 3 || last.metadata.recovery.is_some());
    assert_eq!(results(&lab.json("verify store")), results(&lab.run("reference", 20.0, "--threads 3")));
    assert_same(&lab, "weights STORE --digest");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, max_shrink_iters: 8, ..ProptestConfig::default() })]

    #[test]
    fn any_model_outlives_the_loss_of_machines(
        model in prop_oneof![arbitrary::model(), arbitrary::plastic_model(), arbitrary::spatial_model()],
        ranks in 1..3,
        exchange in "direct|group",
        leaders in any::<[bool; 2]>(),
    ) {
        let lab = Lab::with_model(&model.to_json());
        // Ranks get several of these windows ahead of the commits, and are lost while the model's input is still changing.
        let mut cluster = Cluster::start(&lab, 4, &format!("--ranks {ranks} --exchange {exchange} --window 1"));
        leaders.into_iter().for_each(|is_leader| drop(cluster.lose(is_leader)));
        cluster.finish();
        assert_same_samples_and_weights(&lab);
    }

    #[test]
    fn synapses_that_act_on_a_clock_outlive_a_join_and_losses(model in arbitrary::clocked_model(), leaders in any::<[bool; 2]>()) {
        let lab = Lab::with_model(&model.to_json());
        let mut cluster = Cluster::start(&lab, 3, "--ranks 1 --window 10");
        cluster.join();
        leaders.into_iter().for_each(|is_leader| drop(cluster.lose(is_leader)));
        cluster.finish();
        assert_same_samples_and_weights(&lab);
    }

    #[test]
    fn any_model_outlives_a_loss_just_after_a_join(
        model in prop_oneof![arbitrary::model(), arbitrary::plastic_model()],
        ranks in 1..3,
        is_leader in any::<bool>(),
    ) {
        let lab = Lab::with_model(&model.to_json());
        let mut cluster = Cluster::start(&lab, 2, &format!("--ranks {ranks} --window 100"));
        cluster.join();
        cluster.lose(is_leader);
        cluster.finish();
        assert_same_samples_and_weights(&lab);
    }
}

#[test]
fn signals_have_each_neuron_once_after_a_loss() {
    let mut random = crate::seeded_random();
    let lab = Lab::with_model(
        "projections = [{ source = 'E', target = 'E', rule.fixed_indegree = 20, weight = -20, delay = 1.5 }]
        [[populations]]
        name = 'E'
        size = 1500
        model = 'iaf_psc_exp'
        poisson = [{ rate = 8000, weight = 25 }]
        record.rate = { mean = 'spikes', bin = 7.3 }
        record.inhibition = { sum = 'I_syn_in', bin = 3, interval = 0.1, neurons.step = 3 }",
    );
    let mut cluster = Cluster::start(&lab, 3, "");
    thread::sleep(Duration::from_millis(random.u64(..1000)));
    cluster.lose(random.bool());
    cluster.finish();
    for name in ["rate", "inhibition"] {
        let [disturbed, reference] =
            ["store", "reference"].map(|it| lab.stdout(&format!("signal {it} {name}")));
        assert!(disturbed.lines().count() > 5 && disturbed == reference, "{name} differs");
    }
}

#[test]
fn verify_reports_spikes_that_an_earlier_release_has_committed_twice() {
    let lab = crate::old_stores::lab_with_copy_of("repeats");
    let spikes = lab.stdout("spikes store");
    assert!(spikes.lines().zip(spikes.lines().skip(1)).any(|(row, next)| row == next));
    for line in ["verify store", "verify store --repair", "verify store --sample 5 --json"] {
        let refusal = lab.refusal(line);
        assert!(refusal.contains("twice in the window from 0") && refusal.contains("new store"), "{refusal}");
    }
    assert_eq!(lab.stdout("spikes store"), spikes);
}

#[test]
fn a_stop_commits_the_survivors_steps_just_after_the_leaders_death_and_under_its_successor() {
    for awaits_successor in [false, true] {
        let lab = crate::plasticity::lab();
        let mut cluster = Cluster::launch(&lab, 3, &format!("--window {FOR_EVER_MS} --min-machines 3"));
        let mut taken_ms = 0.0;
        eventually("some steps", || {
            let machines = &lab.status("store")["machines"];
            let each_ms = (0..3).map(|place| machines[place]["simulated_ms"].as_f64().unwrap_or(0.0));
            taken_ms = each_ms.fold(f64::MAX, f64::min);
            taken_ms > 20.0
        });
        let before = cluster.last_epoch();
        cluster.machines.retain(|job| job.pid().as_raw().cast_unsigned() != before.metadata.leader.pid);
        eventually("a new leader", || !awaits_successor || epochs(&lab).len() as u64 > before.number);
        cluster.stop();
        assert!(lab.committed_ms("store") >= taken_ms);
        cluster.compare();
        assert_same_samples_and_weights(&lab);
    }
}

#[test]
fn the_line_of_a_recovery_names_the_time_from_which_the_survivors_go_on() {
    let lab = crate::plasticity::lab();
    let mut cluster = Cluster::launch(&lab, 2, &format!("--window {FOR_EVER_MS} --progress json"));
    eventually("some steps", || {
        let machines = &lab.status("store")["machines"];
        (0..2).all(|place| machines[place]["simulated_ms"].as_f64() > Some(20.0))
    });
    let (number, mut event) = (cluster.lose(false).number, None);
    eventually("its line", || {
        let all = String::from_iter(cluster.messages());
        let mut events = all.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        event = events.find(|it| it["event"] == "epoch" && it["number"] == number);
        event.is_some()
    });
    let event = event.unwrap();
    let reached_ms = event["reached_ms"].as_f64().unwrap();
    let beginning = format!("epoch {number}: from {reached_ms} ms, once the lost neurons have caught up,");
    assert!(event["start_ms"] == 0.0 && reached_ms > 20.0, "{event}");
    assert!(event["text"].as_str().unwrap().starts_with(&beginning), "{event}");
}

/// Just too little for so many `machines`.
fn too_little_memory(lab: &Lab, machines: usize, options: &str) -> u64 {
    let plan = format!(
        "plan model --machines {machines} --placement interleaved --threads 1 --duration {FOR_EVER_MS}"
    );
    let sizes = Vec::from_iter((1..4096).map(|it| it << 14));
    let lacks = |bytes: &u64| lab.json(&format!("{plan} --memory {bytes} {options}"))["lack"].is_string();
    sizes[sizes.partition_point(lacks) - 1]
}

/// Takes some steps on so many `machines` that one fewer cannot hold the model, and gives the time that all have reached.
fn barely_fitting(lab: &Lab, machines: usize, ranks: usize) -> (Cluster<'_>, f64) {
    let options = format!("--window {FOR_EVER_MS} --ranks {ranks}");
    lab.under("").run("store", 30.0, "");
    let memory = too_little_memory(lab, machines - 1, &options);
    let cluster = Cluster::launch(lab, machines, &format!("{options} --memory {memory}"));
    let mut taken_ms = 0.0;
    eventually("some steps", || {
        let all = &lab.status("store")["machines"];
        taken_ms =
            (0..machines).map(|it| all[it]["simulated_ms"].as_f64().unwrap_or(0.0)).fold(f64::MAX, f64::min);
        taken_ms > 50.0
    });
    (cluster, taken_ms)
}

fn assert_saved_by_paging(cluster: Cluster, taken_ms: f64) {
    let lab = cluster.lab;
    assert!(cluster.last_epoch().metadata.plan.unwrap().is_paged);
    assert!(lab.committed_ms("store") >= taken_ms);
    cluster.compare();
    assert_same_samples_and_weights(lab);
    assert_same(lab, "signal STORE mean_V");
}

#[test]
fn a_stop_commits_every_step_although_the_survivors_cannot_hold_the_model() {
    for (machines, survivors, ranks) in [(2, 1, 1), (3, 2, 2), (4, 1, 1)] {
        let lab = Lab::with_model(include_str!("dense.toml"));
        let (mut cluster, taken_ms) = barely_fitting(&lab, machines, ranks);
        cluster.machines.truncate(survivors);
        cluster.stop();
        assert_saved_by_paging(cluster, taken_ms);
    }
}

/// The heap grows by 4 MiB at a time, and so passes this limit on a file at once.
#[test]
fn so_it_does_under_limits_on_the_address_space_and_on_the_size_of_a_file() {
    let limits = format!("prlimit --as={} --fsize={}", 16u64 << 30, 3 << 20);
    let lab = Lab::with_model(include_str!("dense.toml"));
    let limited = lab.under(&limits);
    let (mut cluster, taken_ms) = barely_fitting(&limited, 2, 1);
    cluster.machines.truncate(1);
    cluster.stop();
    cluster.lab = &lab;
    assert_saved_by_paging(cluster, taken_ms);
}

#[test]
fn the_folder_for_paging_is_tried_at_the_launch_and_its_failure_at_a_stop_drops_no_work() {
    let lab = Lab::with_model(include_str!("dense.toml")).under("env TMPDIR=scratch");
    let (memory, folder) = (too_little_memory(&lab, 1, ""), lab.path("scratch"));
    let line =
        format!("run model --out store --duration 1 --machines 2 --address 127.0.0.1 --memory {memory}");
    let refusal = lab.command(&line).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("cannot make a file in TMPDIR (scratch)"));
    assert!(!refusal.status.success() && !lab.path("store").exists());

    fs::create_dir(&folder).unwrap();
    let (mut cluster, taken_ms) = barely_fitting(&lab, 2, 1);
    fs::remove_dir(&folder).unwrap();
    cluster.machines.truncate(1);
    kill(cluster.machines[0].pid(), Signal::SIGTERM).unwrap();
    eventually("a failure", || cluster.messages().any(|it| it.contains("cannot make its paging file")));
    fs::create_dir(&folder).unwrap();
    assert_eq!(cluster.machines[0].exit_code(), Some(75));
    assert!(lab.committed_ms("store") >= taken_ms);
}
