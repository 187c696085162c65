//! What `plan` foretells of memory, against what a run's processes take.

use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use nix::sys::ptrace;
use nix::sys::signal::Signal;
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::Pid;
use procfs::process::Process;
use ranvier_model::ListColumns;
use serde_json::{Value, json};

use crate::lab::{FOR_EVER_MS, Job, Lab, eventually};
use crate::peaks::*;

/// Enough for each stage on the way to the store to have held a window while the others did.
const WINDOWS_TO_PEAK: f64 = 4.0;

fn plan(lab: &Lab, options: &str) -> Value {
    lab.json(&format!("plan model --duration {FOR_EVER_MS} {options}"))
}

fn number(json: &Value, field: &str) -> f64 {
    json[field].as_f64().expect(field)
}

/// A run that has been going for long enough to have reached its peak, and at least until `least_ms`.
fn settled_run(lab: &Lab, options: &str, least_ms: f64) -> Job {
    let plan = plan(lab, options);
    assert_eq!(plan["lack"], Value::Null);
    let until_ms = least_ms.max(WINDOWS_TO_PEAK * number(&plan, "window_ms"));
    let job = lab.start_run("store", &format!("--no-replan {options}"));
    eventually("some commits", || lab.committed_ms("store") >= until_ms);
    job
}

/// An estimate that is too low gets a run killed, and one that is too high only gets it refused, so the limits are uneven.
fn assert_foretold(lab: &Lab, options: &str, least_ms: f64, case: &str) {
    let planned_mib = number(&plan(lab, options), "memory_per_rank_mib");
    let job = settled_run(&counting(lab), options, least_ms);
    let most = |mib: &dyn Fn(Pid) -> f64| job.workers().into_iter().map(mib).fold(0.0, f64::max);
    let (allocated, resident) = (most(&|rank| allocated_mib(lab, rank)), most(&resident_mib));
    let report = format!(
        "{planned_mib:.1} MiB were planned, {allocated:.1} allocated and {resident:.1} resident, with {options}: {case}"
    );
    println!("{report}");
    assert!(allocated + RANK_PROGRAM_MIB <= 1.25 * planned_mib + 8.0 && resident <= planned_mib, "{report}");
    assert!(planned_mib <= 2.0 * (allocated + RANK_PROGRAM_MIB) + 8.0, "{report}");
}

/// Neurons that each fire at about 35 Hz, out of step with each other.
fn neurons(name: &str, size: u32) -> Value {
    json!({
        "name": name, "size": size, "model": "iaf_psc_exp", "params": {"I_e": 400},
        "initial": {"V_m": {"uniform": {"min": -70, "max": -55}}},
    })
}

fn traced(size: u32) -> Lab {
    let mut population = neurons("traced", size);
    population["record"] = json!({"V_m": {"neurons": size}});
    Lab::with_model(&json!({"populations": [population]}).to_string())
}

/// A model that takes some tens of MiB, for any mix of the reasons that there are, and the options to run it with.
/// Its synapses are too weak to change its rates: this tests the accounting, not the guess of the activity.
fn generated(seed: u64) -> (Value, String) {
    let mut random = fastrand::Rng::with_seed(seed);
    let size = random.u32(5_000..30_000);
    let mut cells = neurons("cells", size);
    cells["model"] = json!(random.choice(["iaf_psc_exp", "iaf_psc_alpha", "iaf_psc_delta"]));
    if random.bool() {
        cells["record"] =
            json!({"V_m": {"neurons": random.u32(500..4000), "interval": random.choice([0.1, 0.5])}});
    }
    let (sources, rate_hz) = random.choice([(100, 20), (5_000, 5), (20_000, 500)]).unwrap();
    let noise =
        json!({"name": "noise", "size": sources, "model": "poisson_source", "params": {"rate": rate_hz}});
    let from_noise = json!({
        "source": "noise", "target": "cells", "rule": {"fixed_indegree": 2}, "weight": 1e-4,
        "delay": random.choice([1, 50]),
    });
    let recurrent = (0..random.usize(0..4)).map(|_| {
        let indegree = random.u32(20..300);
        let rules = [
            json!({"fixed_indegree": indegree}),
            json!({"fixed_outdegree": indegree}),
            json!({"fixed_total_number": indegree * size}),
            json!({"pairwise_bernoulli": f64::from(indegree) / f64::from(size)}),
        ];
        let weights = [json!(1e-5), json!({"uniform": {"min": -1e-5, "max": 1e-5}})];
        let delays = [json!(1.5), json!({"uniform": {"min": 0.5, "max": random.choice([3, 30])}})];
        json!({
            "source": "cells", "target": "cells", "rule": random.choice(rules), "weight": random.choice(weights),
            "delay": random.choice(delays), "allow_autapses": random.u8(..4) > 0,
        })
    });
    let projections: Value = recurrent.chain([from_noise]).collect();
    let options = format!(
        "--ranks {} --threads {} --synapses {} --window {}",
        random.u32(1..=2),
        random.u32(1..=2),
        random.choice(["auto", "stored", "drawn"]).unwrap(),
        random.choice([20, 50]).unwrap(),
    );
    (json!({"populations": [cells, noise], "projections": projections}), options)
}

/// `MODELS=200` tries more of them.
#[test]
fn the_plan_foretells_the_peak_of_generated_models() {
    // The model of seed 29 has many synapses of rules without autapses.
    for seed in (0..std::env::var("MODELS").map_or(10, |count| count.parse().unwrap())).chain([29]) {
        let (model, options) = generated(seed);
        assert_foretold(&Lab::with_model(&model.to_string()), &options, 0.0, &model.to_string());
    }
}

#[test]
fn the_plan_counts_the_state_and_the_parameters_of_equations() {
    let tau_syn = vec![json!({"uniform": {"min": 1, "max": 5}}); 8];
    let population = json!({"name": "cells", "size": 200_000, "model": "iaf_psc_exp_multisynapse",
        "params": {"tau_syn": tau_syn}, "record": {"I_syn_8": {"neurons": 2000}}});
    let lab = Lab::with_model(&json!({"populations": [population]}).to_string());
    assert_foretold(&lab, "--threads 1 --window 2", 0.0, "8 receptors with drawn time constants");
}

#[test]
fn the_plan_counts_the_programs_of_many_small_populations() {
    let populations: Value =
        (0..600).map(|nth| json!({"name": format!("P{nth}"), "size": 2, "model": "hh_psc_alpha"})).collect();
    let lab = Lab::with_model(&json!({"populations": populations}).to_string());
    assert_foretold(&lab, "--threads 1 --window 2", 0.0, "600 populations");
}

#[test]
fn the_plan_counts_voltage_traces() {
    assert_foretold(&traced(5_000), "--threads 1 --window 20", 0.0, "5,000 traces");
}

/// What a machine with one rank has taken, if each of its two processes is charged for the program.
fn with_program_mib(job: &Job) -> f64 {
    machine_mib(job) + RANK_PROGRAM_MIB + MACHINE_PROGRAM_MIB
}

/// A ms of these traces takes 1.6 MB.
#[test]
fn many_traces_stay_within_the_memory_of_a_run_however_long_its_windows_are() {
    for window in ["", "--window 200"] {
        let lab = traced(10_000);
        let job = lab.start_run("store", &format!("--memory 100MiB {window}"));
        eventually("some commits", || lab.committed_ms("store") >= 200.0);
        assert!(with_program_mib(&job) < 100.0, "{} MiB with `{window}`", machine_mib(&job));
    }
}

#[test]
fn state_streams_to_the_store_and_back_where_there_is_no_room_for_a_copy() {
    let lab = Lab::with_model(&json!({"populations": [neurons("cells", 5_000_000)]}).to_string());
    let [built_mib, _] = built_mib(&lab, "--threads 1 --dry-run 0");
    let fits = |mib: &u32| plan(&lab, &format!("--threads 1 --memory {mib}MiB"))["lack"] == Value::Null;
    let least_mib = (built_mib as u32..).step_by(16).find(fits).unwrap();
    // The second launch loads what the first has saved.
    for _ in 0..2 {
        let resumed_ms = lab.committed_ms("store");
        let job = lab.start_run("store", &format!("--window 0.2 --memory {least_mib}MiB"));
        eventually("some commits", || lab.committed_ms("store") >= resumed_ms + 1.0);
        let (rank_mib, all_mib) = (resident_mib(job.workers()[0]) + RANK_PROGRAM_MIB, with_program_mib(&job));
        let report = format!("{rank_mib} MiB in a rank of {built_mib}, and {all_mib} of {least_mib} in all");
        assert!(rank_mib < 1.6 * built_mib && all_mib < 1.25 * f64::from(least_mib), "{report}");
    }
}

fn await_standstill(rank: Pid) {
    let work = || Process::new(rank.as_raw()).unwrap().stat().unwrap().utime;
    eventually("the rank to stand still", || {
        let before = work();
        std::thread::sleep(std::time::Duration::from_secs(1));
        work() <= before + 1
    });
}

/// There is memory for a copy of the state for each of the 16 windows that it may run ahead.
#[test]
fn a_rank_with_short_windows_piles_up_no_copies_of_its_state_while_the_store_takes_nothing() {
    let lab = Lab::with_model(&json!({"populations": [neurons("cells", 2_000_000)]}).to_string());
    let [built_mib, _] = built_mib(&lab, "--threads 1 --dry-run 0");
    let job = lab.start_run("store", "--window 0.1 --memory 4GiB --timeout 1000");
    lab.await_commit("store");
    let rank = job.workers()[0];
    job.signal(Signal::SIGSTOP);
    await_standstill(rank);
    let rank_mib = resident_mib(rank) + RANK_PROGRAM_MIB;
    assert!(rank_mib < 3.0 * built_mib, "{rank_mib} MiB in a rank of {built_mib}");
}

#[test]
fn a_store_that_takes_nothing_stops_a_run_within_its_memory() {
    let lab = traced(10_000);
    let job = lab.start_run("store", "--memory 100MiB --timeout 1000");
    lab.await_commit("store");
    // A full disk would do the same to the rank as a machine that takes nothing from it.
    let rank = job.workers()[0];
    job.signal(Signal::SIGSTOP);
    await_standstill(rank);
    assert!(with_program_mib(&job) < 100.0, "{} MiB", machine_mib(&job));
    job.signal(Signal::SIGCONT);
    lab.await_commit("store");
    assert_eq!(lab.status("store")["epochs"], 1);
}

#[test]
fn the_plan_foretells_lists_that_are_tiny_have_long_delays_or_are_large() {
    for (size, synapses, delay_ms) in [(200_000, 1, 300), (5_000, 5_000, 100), (2_000, 1_000_000, 1)] {
        let list = json!({
            "source": "cells", "target": "cells", "rule": {"list": "list.parquet"}, "weight": 1e-4, "delay": delay_ms,
        });
        let model = json!({"populations": [neurons("cells", size)], "projections": [list]});
        let lab = Lab::with_model(&model.to_string());
        let ends: Vec<u32> = (0..synapses).map(|synapse| synapse % size).collect();
        ListColumns { source: &ends, target: &ends, ..ListColumns::default() }
            .write(&lab.path("list.parquet"))
            .unwrap();
        assert_foretold(
            &lab,
            "--threads 1 --window 50 --memory 1GiB",
            400.0,
            &format!("{synapses} listed synapses"),
        );
    }
}

#[test]
fn the_plan_says_stored_where_synapses_cannot_be_drawn() {
    let lab = Lab::new();
    ListColumns { source: &[0, 1], target: &[1, 0], ..ListColumns::default() }
        .write(&lab.path("list.parquet"))
        .unwrap();
    let only = |rule: &str| {
        format!(r#"projections=[{{"source":"A/E","target":"A/E",{rule},"weight":1,"delay":1}}]"#)
    };
    for (change, mode) in [
        ("name=plain".to_owned(), "drawn"),
        ("projections.0.allow_autapses=false".to_owned(), "drawn"),
        (only(r#""rule":"all_to_all","allow_autapses":false"#), "drawn"),
        (only(r#""rule":{"fixed_outdegree":100},"allow_multapses":false"#), "drawn"),
        (only(r#""rule":{"fixed_indegree":100},"allow_multapses":false"#), "mixed"),
        (only(r#""rule":{"list":"list.parquet"}"#), "stored"),
    ] {
        let line = format!("plan model --synapses drawn --set {change}");
        let (plan, built) =
            (lab.json(&format!("{line} --ranks 3")), lab.json(&format!("{line} --dry-run 0")));
        assert_eq!(plan["synapse_mode"], mode, "{change}");
        let built_share = number(&built, "stored_synapses") / number(&built, "synapses");
        assert!((number(&plan, "stored_share") - built_share).abs() < 0.01, "{plan} {built}");
        assert_eq!(lab.stdout(&line).contains("always stored"), mode != "drawn");
    }
}

#[test]
fn a_dry_run_leaves_out_the_reading_of_the_model() {
    let model = include_str!("two-areas.toml");
    let [plain_mib, padded_mib] = [0, 40 << 20].map(|padding| {
        let lab = Lab::with_model(&format!("{model}\n#{}\n", " ".repeat(padding)));
        number(&lab.json("plan model --threads 1 --dry-run 0"), "peak_rss_mib")
    });
    assert!(padded_mib < plain_mib + 4.0, "{padded_mib} MiB against {plain_mib}");
}

#[test]
fn a_dry_run_reports_what_its_build_allocates() {
    let lab = Lab::with_model(&json!({"populations": [neurons("cells", 5_000_000)]}).to_string());
    let [built_mib, _] = built_mib(&lab, "--threads 1 --dry-run 0");
    let reported_mib = number(&lab.json("plan model --threads 1 --dry-run 0"), "peak_rss_mib");
    assert!((reported_mib - built_mib).abs() < 30.0, "{reported_mib} MiB were reported for {built_mib}");
}

#[test]
fn a_dry_run_says_what_its_peak_leaves_out() {
    let lab = traced(200_000);
    let dry_run = plan(&lab, "--threads 1 --dry-run 0");
    assert_eq!(dry_run["running_mib"], plan(&lab, "--threads 1")["memory_per_rank_mib"]);
    assert!(number(&dry_run, "running_mib") > number(&dry_run, "peak_rss_mib"));
    assert!(lab.stdout("plan model --threads 1 --dry-run 0").contains("what is recorded"));
}

#[test]
fn plan_keeps_as_many_machines_at_work_as_the_memory_takes() {
    let projection = json!({
        "source": "all", "target": "all", "rule": {"fixed_indegree": 10_000}, "weight": 0, "delay": 0.1,
    });
    let lab = Lab::with_model(
        &json!({"populations": [neurons("all", 20_000)], "projections": [projection]}).to_string(),
    );
    let options = "--machines 8 --threads 1 --synapses stored --round-trip 100";
    let roomy = plan(&lab, &format!("{options} --memory 16GiB"));
    assert_eq!(roomy["working_machines"], 1);

    let memory_mib = 0.4 * number(&roomy, "memory_per_rank_mib");
    let tight = plan(&lab, &format!("{options} --memory {memory_mib:.0}MiB"));
    assert_eq!(tight["lack"], Value::Null);
    assert!((3.0..8.0).contains(&number(&tight, "working_machines")), "{tight}");
}

#[test]
fn the_memory_of_statistics_does_not_grow_with_the_windows() {
    let source = |nth| json!({"name": format!("S{nth}"), "size": 20, "model": "poisson_source", "params": {"rate": 50}});
    let lab = Lab::with_model(&json!({"populations": Value::from_iter((0..1000).map(source))}).to_string());
    let [from_one, from_many] = [("one", 100.0), ("many", 0.1)].map(|(store, window_ms)| {
        lab.run(store, 100.0, &format!("--window {window_ms}"));
        // It prints once it has read all, and more than a pipe holds, so it is still there to be measured.
        let mut command = lab.command(&format!("statistics {store} --by-neuron"));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let mib = resident_mib(Pid::from_raw(child.id().cast_signed()));
        assert!(child.wait_with_output().unwrap().status.success());
        mib
    });
    assert!(from_many < from_one + 15.0, "{from_many} MiB against {from_one}");
}

/// The peak of a command that ends by itself. It begins once it is traced, and is held at its exit to be measured.
///
/// Its threads share one pool of the allocator. The busier the host, the more threads read the store, and freed blocks in a pool
/// for each would add tens of MiB by chance to what the command holds.
fn last_peak_mib(lab: &Lab, line: &str) -> f64 {
    let mut shell = Command::new("sh");
    shell
        .args(["-c", r#"read _; exec "$@""#, "sh", env!("CARGO_BIN_EXE_ranvier")])
        .args(line.split_whitespace())
        .env("MALLOC_ARENA_MAX", "1");
    let mut child =
        shell.current_dir(lab.path("")).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let pid = Pid::from_raw(child.id().cast_signed());
    ptrace::seize(pid, ptrace::Options::PTRACE_O_TRACEEXIT).unwrap();
    drop(child.stdin.take());
    while let WaitStatus::Stopped(_, signal) = waitpid(pid, None).unwrap() {
        ptrace::cont(pid, signal).unwrap();
    }
    let mib = resident_mib(pid);
    ptrace::detach(pid, None).unwrap();
    assert!(child.wait().unwrap().success(), "{line}");
    mib
}

/// The counts of 1,000 commits take 48 MB, of which a report or an export keeps at most 8 MiB. Reading 100 commits already takes
/// as many threads and buffers as reading any number does.
#[test]
fn verify_a_report_and_an_export_do_not_hold_a_long_log() {
    let source = |nth| json!({"name": format!("S{nth}"), "size": 2, "model": "poisson_source", "params": {"rate": 50}});
    let lab = Lab::with_model(&json!({"populations": Value::from_iter((0..3000).map(source))}).to_string());
    lab.run("few", 100.0, "--window 1");
    lab.run("many", 100.0, "--window 0.1");
    for (line, allowance_mib) in
        [("verify STORE", 10.0), ("report STORE STORE.html", 31.0), ("export STORE STORE.h5", 31.0)]
    {
        let [few, many] = ["few", "many"].map(|store| last_peak_mib(&lab, &line.replace("STORE", store)));
        assert!(many < few + allowance_mib, "{line}: {many} MiB against {few}");
    }
}

/// The same log, of which the last window but one has lost its spikes.
#[test]
fn nor_do_a_repair_a_replay_and_a_fork() {
    let source = |nth| json!({"name": format!("S{nth}"), "size": 2, "model": "poisson_source", "params": {"rate": 50}});
    let cells = json!({"name": "cells", "size": 2, "model": "iaf_psc_exp"});
    let populations = Value::from_iter((0..3000).map(source).chain([cells]));
    let lab = Lab::with_model(&json!({"populations": populations}).to_string());
    for (store, window_ms) in [("few", 1.0), ("many", 0.1)] {
        lab.run(store, 100.0, &format!("--window {window_ms}"));
        let parts = fs::read_dir(lab.path(&format!("{store}/spikes/epoch-1"))).unwrap();
        let mut parts = Vec::from_iter(parts.map(|part| part.unwrap().path()));
        parts.sort();
        fs::remove_file(&parts[parts.len() - 2]).unwrap();
    }
    let fork = "run STORE --from STORE@95 --out STORE-fork --duration 96 --threads 1";
    for line in
        ["verify STORE --repair", "verify STORE --sample 2", "replay STORE V_m --population cells", fork]
    {
        let [few, many] = ["few", "many"].map(|store| last_peak_mib(&lab, &line.replace("STORE", store)));
        println!("{line}: {many} MiB against {few}");
        assert!(many < few + 20.0, "{line}: {many} MiB against {few}");
    }
}

/// So many `sources` with plastic synapses onto so many `targets`.
pub fn plastic(sources: u32, rate_hz: u32, targets: u32, indegree: u32) -> Lab {
    let input =
        json!({"name": "in", "size": sources, "model": "poisson_source", "params": {"rate": rate_hz}});
    let projection = json!({
        "source": "in", "target": "cells", "rule": {"fixed_indegree": indegree}, "weight": 1e-4, "delay": 1,
        "synapse_model": "stdp_synapse", "params": {"Wmax": 1e-3},
    });
    let cells = json!({"name": "cells", "size": targets, "model": "iaf_psc_exp"});
    Lab::with_model(&json!({"populations": [input, cells], "projections": [projection]}).to_string())
}

/// The least memory in which the model fits with these `options`, in steps of 10 MiB.
pub fn least_mib(lab: &Lab, options: &str) -> u32 {
    let fits =
        |mib: &u32| plan(lab, &format!("--threads 1 {options} --memory {mib}MiB"))["lack"] == Value::Null;
    (100..).step_by(10).find(fits).unwrap()
}

/// Waits for something that comes only after much state has been saved, for as long as parts of that come or go.
pub fn after_saving(lab: &Lab, what: &str, has_happened: impl Fn() -> bool) {
    let entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten();
    let parts = || entries(lab.path("store/state")).flat_map(|folder| entries(folder.path())).count();
    while !has_happened() {
        let before = parts();
        eventually(what, || parts() != before || has_happened());
    }
}

#[test]
fn a_run_that_fits_in_its_memory_also_resumes_in_it() {
    let lab = plastic(20_000, 5, 10_000, 2500);
    let limit_mib = least_mib(&lab, "--ranks 2");
    let options = format!("--ranks 2 --no-replan --timeout 1000 --memory {limit_mib}MiB");
    lab.run("store", 20.0, &options);
    let job = lab.start_run("store", &format!("{options} --window 20"));
    after_saving(&lab, "a commit", || lab.committed_ms("store") > 20.0);
    let taken_mib = machine_mib(&job);
    println!("{taken_mib} MiB of {limit_mib}");
    assert!(taken_mib < 1.1 * f64::from(limit_mib), "{taken_mib} MiB of {limit_mib}");
}

#[test]
fn a_small_machine_loads_the_parts_of_a_large_one_within_its_memory() {
    let lab = plastic(2000, 5, 4000, 2000);
    lab.run("store", 1.0, "--memory 4GiB");
    let limit_mib = least_mib(&lab, "");
    let job =
        lab.start_run("store", &format!("--no-replan --timeout 1000 --window 20 --memory {limit_mib}MiB"));
    after_saving(&lab, "a commit", || lab.committed_ms("store") > 1.0);
    let taken_mib = machine_mib(&job);
    println!("{taken_mib} MiB of {limit_mib}");
    assert!(taken_mib < f64::from(limit_mib), "{taken_mib} MiB of {limit_mib}");
}

#[test]
fn the_plan_counts_the_spikes_that_are_held_back_for_rare_sources() {
    let lab = plastic(1000, 10, 5000, 100);
    let planned = |duration_ms: u32, rate: &str| {
        let changes =
            format!("--set populations.in.params.rate={rate} --set populations.cells.params.I_e=450");
        let plan =
            lab.json(&format!("plan model --threads 1 --memory 8GiB --duration {duration_ms} {changes}"));
        number(&plan, "memory_per_rank_mib")
    };
    let uneven = r#"{"lognormal":{"mean":0,"std":2,"max":100}}"#;
    let (even_mib, brief_mib, long_mib) =
        (planned(100_000, "10"), planned(500, uneven), planned(100_000, uneven));
    assert!(
        brief_mib < even_mib + 10.0 && long_mib > even_mib + 100.0,
        "{even_mib}, {brief_mib}, {long_mib} MiB"
    );
}

#[test]
fn the_parts_of_plastic_state_are_small_however_many_the_sources_are() {
    let lab = plastic(250_000, 200, 2048, 2500);
    lab.run("store", 20.0, "");
    let folders = fs::read_dir(lab.path("store/state")).unwrap().map(|folder| folder.unwrap().path());
    let parts = folders.flat_map(|folder| fs::read_dir(folder).unwrap());
    let largest = parts.map(|part| part.unwrap().metadata().unwrap().len()).max().unwrap();
    assert!(largest < 17 << 20, "a part has {largest} bytes");
    lab.stdout("verify store");
}

#[test]
fn a_state_that_is_saved_bit_by_bit_has_the_traces_of_its_sources_only_once() {
    let lab = plastic(100_000, 200, 4000, 2500);
    lab.run("store", 20.0, &format!("--threads 1 --memory {}MiB", least_mib(&lab, "")));
    let folders = fs::read_dir(lab.path("store/state")).unwrap().map(|folder| folder.unwrap().path());
    let parts = folders.flat_map(|folder| fs::read_dir(folder).unwrap());
    let bytes: u64 = parts.map(|part| part.unwrap().metadata().unwrap().len()).sum();
    // The weights are still equal, so they are narrowed to half their bytes.
    assert!((40_000_000..44_000_000).contains(&bytes), "80 MB of weights take {bytes} bytes");
}

/// The same as [`assert_foretold`], for the build of one rank of a model that is too large to run.
fn assert_build_is_foretold(lab: &Lab, options: &str) {
    let planned_mib = number(&plan(lab, options), "memory_per_rank_mib");
    let [_, built_mib] = built_mib(lab, &format!("--duration {FOR_EVER_MS} {options} --dry-run 0"));
    assert!(
        built_mib < 1.25 * planned_mib + 8.0,
        "{planned_mib:.0} MiB were planned and {built_mib:.0} taken"
    );
}

#[test]
fn building_plastic_synapses_takes_no_table_of_all_sources() {
    let projection = json!({
        "source": "all", "target": "all", "rule": {"fixed_indegree": 100}, "weight": 0, "delay": 1,
        "synapse_model": "stdp_synapse",
    });
    let population = json!({"name": "all", "size": 16_000_000, "model": "iaf_psc_exp"});
    let lab = Lab::with_model(&json!({"populations": [population], "projections": [projection]}).to_string());
    assert_build_is_foretold(&lab, "--machines 2048 --threads 2 --memory 32GiB --placement area");
}

#[test]
fn the_plan_counts_the_room_in_which_the_long_rows_of_few_sources_are_built() {
    for (model, synapses) in [("static_synapse", 200_000), ("stdp_synapse", 50_000)] {
        let projection = json!({
            "source": "few", "target": "cells", "rule": {"fixed_indegree": synapses}, "weight": 1e-4,
            "delay": {"uniform": {"min": 0.1, "max": 0.4}}, "synapse_model": model,
        });
        let few = json!({"name": "few", "size": 2, "model": "poisson_source", "params": {"rate": 0}});
        let model = json!({"populations": [few, neurons("cells", 100)], "projections": [projection]});
        assert_build_is_foretold(
            &Lab::with_model(&model.to_string()),
            "--threads 1 --synapses stored --memory 8GiB",
        );
    }
}

#[test]
fn a_rank_of_a_sheet_keeps_no_boxes_of_the_ranks_that_are_out_of_its_reach() {
    let peak_mib = |ranks: u32| {
        let side = f64::from(ranks).sqrt();
        let sheet = json!({"name": "sheet", "size": 2000 * ranks, "model": "iaf_psc_exp", "positions": {"extent": [side, side]}});
        let near = json!({
            "source": "sheet", "target": "sheet", "rule": {"pairwise_bernoulli": 0.1},
            "mask": {"circular": {"radius": 0.3}}, "weight": 0, "delay": 1,
        });
        let lab = Lab::with_model(&json!({"populations": [sheet], "projections": [near]}).to_string());
        let layout =
            "--ranks 8 --threads 1 --memory 32GiB --placement area --exchange direct --synapses drawn";
        number(&plan(&lab, &format!("--machines {} {layout} --dry-run 5", ranks / 8)), "peak_rss_mib")
    };
    let (among_few, among_many) = (peak_mib(64), peak_mib(8192));
    assert!(among_many < among_few + 16.0, "{among_many} MiB against {among_few}");
}

/// Each spike of these `sources` carries a factor for each of 8 projections.
fn depressing(sources: u32, rate_hz: u32, delay_ms: u32) -> Lab {
    let input =
        json!({"name": "in", "size": sources, "model": "poisson_source", "params": {"rate": rate_hz}});
    let projection = |nth: u32| {
        json!({
            "source": "in", "target": "cells", "rule": {"fixed_indegree": 10}, "weight": 1e-4, "delay": delay_ms,
            "synapse_model": "tsodyks2_synapse", "params": {"U": 0.1 * f64::from(nth)},
        })
    };
    let projections = Value::from_iter((1..=8).map(projection));
    let model = json!({"populations": [input, neurons("cells", 100)], "projections": projections});
    Lab::with_model(&model.to_string())
}

#[test]
fn the_plan_counts_the_factors_of_spikes_in_flight() {
    assert_foretold(
        &depressing(5000, 200, 100),
        "--threads 1 --window 50 --memory 1GiB",
        0.0,
        "800,000 factors",
    );
}

/// 60 small populations with all 3,600 projections. The `nth` of those has this `weight`.
fn many_projections(weight: impl Fn(u32) -> Value, delay: &Value) -> Lab {
    let projection = |nth: u32| {
        json!({
            "source": format!("P{}", nth / 60), "target": format!("P{}", nth % 60), "rule": {"fixed_indegree": 10},
            "weight": weight(nth), "delay": delay,
        })
    };
    let populations = Value::from_iter((0..60).map(|nth| neurons(&format!("P{nth}"), 30)));
    let projections = Value::from_iter((0..3600).map(projection));
    Lab::with_model(&json!({"populations": populations, "projections": projections}).to_string())
}

/// How many copies of the model the machine's process holds at once varies a little with the timing.
#[test]
fn a_machine_stays_within_the_plan_of_many_small_projections() {
    let drawn = |nth| json!({"uniform": {"min": 0, "max": 1e-9 * f64::from(nth + 1)}});
    let spread = json!({"uniform": {"min": 0.5, "max": 3}});
    for lab in [many_projections(|_| json!(1e-5), &json!(1)), many_projections(drawn, &spread)] {
        let options = "--threads 1 --synapses drawn --window 50 --memory 1GiB";
        let planned_mib = number(&plan(&lab, options), "memory_per_rank_mib");
        let taken_mib = machine_mib(&settled_run(&lab, options, 0.0));
        let report = format!("{planned_mib:.0} MiB were planned and {taken_mib:.0} taken");
        println!("{report}");
        assert!(taken_mib < 1.5 * planned_mib && planned_mib < 2.0 * taken_mib, "{report}");
    }
}

/// The room that the plan has for a block's replacements is no room for a copy of them.
#[test]
fn a_dense_indegree_without_multapses_is_built_within_its_plan() {
    let projection = json!({
        "source": "all", "target": "all", "rule": {"fixed_indegree": 3000}, "weight": 0, "delay": 1,
        "allow_multapses": false,
    });
    let population = json!({"name": "all", "size": 4000, "model": "iaf_psc_exp"});
    let lab = Lab::with_model(&json!({"populations": [population], "projections": [projection]}).to_string());
    let options = "--threads 1 --synapses drawn --memory 1GiB";
    let planned_mib = number(&plan(&lab, options), "memory_per_rank_mib");
    let [_, built_mib] = built_mib(&lab, &format!("--duration {FOR_EVER_MS} {options} --dry-run 0"));
    assert!(built_mib < planned_mib, "{planned_mib:.0} MiB were planned and {built_mib:.0} taken");
}

/// This state is saved in thousands of small columns, with their names in between.
#[test]
fn the_room_of_earlier_snapshots_does_not_add_up() {
    let lab = depressing(300_000, 0, 1);
    let options = "--threads 4 --window 0.5 --memory 2GiB";
    let planned_mib = number(&plan(&lab, options), "memory_per_rank_mib");
    let taken_mib = resident_mib(settled_run(&lab, options, 4.0).workers()[0]) + RANK_PROGRAM_MIB;
    println!("{planned_mib:.0} MiB were planned and {taken_mib:.0} taken");
    assert!(taken_mib < 1.2 * planned_mib, "{planned_mib:.0} MiB were planned and {taken_mib:.0} taken");
}
