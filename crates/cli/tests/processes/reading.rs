//! What the commands print.

use std::io::{self, BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::lab::{Lab, eventually};

fn spikes(lab: &Lab, options: &str) -> Vec<(u32, u32)> {
    let csv = lab.stdout(&format!("spikes store {options}"));
    let rows = csv.strip_prefix("step,neuron\n").unwrap().lines().map(|row| row.split_once(',').unwrap());
    rows.map(|(step, neuron)| (step.parse().unwrap(), neuron.parse().unwrap())).collect()
}

#[test]
fn a_part_of_a_population_is_recorded_and_read() {
    let lab = Lab::new();
    lab.run("whole", 100.0, "");
    lab.run(
        "partly",
        100.0,
        r#"--ranks 3 --set populations.A/E.record.spikes={"neurons":{"start":1,"step":2}}"#,
    );
    let everyone = lab.stdout("spikes whole --population A/E");
    let those = |wanted: fn(u32) -> bool| {
        let is_wanted = |line: &&str| line.split_once(',').unwrap().1.parse().ok().is_none_or(wanted);
        everyone.lines().filter(is_wanted).map(|line| format!("{line}\n")).collect::<String>()
    };
    assert!(those(|neuron| neuron % 2 == 1).lines().count() > 50);
    assert_eq!(lab.stdout("spikes partly --population A/E"), those(|neuron| neuron % 2 == 1));
    assert_eq!(lab.stdout("spikes whole --population A/E[1::2]"), those(|neuron| neuron % 2 == 1));
    let two_parts = lab.stdout("spikes whole --population A/E[:30] --population A/E[29,40,41]");
    assert_eq!(two_parts, those(|neuron| matches!(neuron, ..30 | 40 | 41)));
    lab.stdout("verify partly");

    assert!(lab.refusal("spikes partly --population A/E[3:5]").contains("neuron 4"));
    assert!(lab.refusal("spikes whole --population A/E[5,3]").contains("ascending"));
    assert!(lab.refusal("export whole out.h5 --population A/E[:3]").contains("whole populations"));
}

#[test]
fn spikes_are_ordered_and_selected_by_time_and_population() {
    let lab = Lab::new();
    let summary = lab.run("store", 100.0, "--ranks 3 --window 15");
    let all = spikes(&lab, "");
    assert_eq!(all.len(), summary["spikes"]);
    assert!(all.is_sorted_by(|a, b| a < b));
    assert_eq!([spikes(&lab, "--to 43.7"), spikes(&lab, "--from 43.7")].concat(), all);
    assert_eq!(spikes(&lab, "--population clock --from 10 --to 20.1"), [(200, 851), (201, 851)]);
    assert_eq!(spikes(&lab, "--from 20 --to 20"), []);

    let inhibitory: Vec<_> = all.iter().copied().filter(|(_, neuron)| (400..500).contains(neuron)).collect();
    assert_eq!(spikes(&lab, "--population A/I"), inhibitory);
    assert_eq!(summary["rates_hz"]["A/I"], inhibitory.len() as f64 / 10.0);
    assert!(lab.refusal("spikes store --population nosie").contains("noise"));
}

#[test]
fn voltages_come_at_the_model_s_interval() {
    let lab = Lab::new();
    lab.run("store", 5.0, "--ranks 2");
    let csv = lab.stdout("voltages store --from 3");
    let places: Vec<_> = csv.lines().map(|row| row.rsplit_once(',').unwrap().0).collect();
    assert_eq!(places, ["step,neuron", "40,0", "40,399", "50,0", "50,399"]);
    assert!(lab.refusal("voltages store --population A/I").contains("not record any voltage of \"A/I\""));
}

#[test]
fn synapses_are_printed_in_full_precision() {
    let csv = Lab::new().stdout("synapses model");
    assert!(csv.starts_with("source,target,weight,delay\n"));
    let rows =
        csv.lines().skip(1).map(|row| row.split(',').map(|x| x.parse().unwrap()).collect::<Vec<f64>>());
    let between: Vec<_> = rows.filter(|row| row[0] < 400.0 && (500.0..800.0).contains(&row[1])).collect();
    assert_eq!(between.len(), 20 * 300);
    assert!(between.iter().all(|row| (row[2] / 0.123456789 - 1.0).abs() < 1e-7));
    assert!(between.iter().all(|row| row[3] == (row[3] * 10.0).round() / 10.0));
}

#[test]
fn a_closed_pipe_ends_a_reader_quietly() {
    let lab = Lab::new();
    let _run = lab.start_run("store", "");
    lab.await_commit("store");
    for line in ["spikes store --follow", "synapses model"] {
        let mut reader = lab.command(line).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        BufReader::new(reader.stdout.take().unwrap()).lines().next();
        let output = reader.wait_with_output().unwrap();
        assert_eq!((output.status.code(), &output.stderr[..]), (Some(0), &[][..]));
    }
}

#[test]
fn a_closed_pipe_hides_no_failure() {
    let lab = Lab::new();
    lab.run("runs/store", 10.0, "");
    fs::remove_dir_all(lab.path("runs/store/spikes")).unwrap();
    for line in [
        "verify runs/store",
        "verify runs/store --json",
        "prune runs --name * --delete",
        "sweep model --out scan --duration 10 --vary populations.A/I.size=100,-1",
    ] {
        // Another test's child may hold the other end for a moment, but then these fail just the same, or succeed in
        // earnest.
        let (_, closed) = io::pipe().unwrap();
        let code = lab.command(line).stdout(closed).output().unwrap().status.code();
        let has_pruned = line.starts_with("prune") && lab.status("runs/store")["state"] == "retired";
        assert!(code == Some(1) || has_pruned, "`{line}` gave {code:?}");
    }
}

#[test]
fn a_follower_lasts_until_the_longest_launch_has_finished() {
    let lab = Lab::new();
    let launch = |options: &str| {
        lab.start(
            &format!("run model --out store --threads 1 --timeout 1000 --progress none {options}"),
            "summary",
        )
    };
    let await_machines = |count| {
        eventually("a launch", || {
            lab.status("store")["machines"].as_array().is_some_and(|it| it.len() == count)
        })
    };
    // The long launch can only run alone, so it waits for the short one, which still lacks its second machine.
    let short = "--duration 40 --machines 2 --min-machines 2 --address 127.0.0.1";
    let mut first = launch(short);
    eventually("a leader", || lab.status("store")["epochs"].as_u64() > Some(0));
    await_machines(1);
    let mut long = launch("--duration 80");
    await_machines(2);
    long.signal(Signal::SIGSTOP);
    assert_eq!((launch(short).exit_code(), first.exit_code()), (Some(0), Some(0)));

    let mut follower = lab.start("spikes store --follow", "followed");
    let has_all = || fs::read_to_string(lab.path("followed")).unwrap() == lab.stdout("spikes store");
    eventually("the short launch's spikes", has_all);
    thread::sleep(Duration::from_millis(200));
    long.signal(Signal::SIGCONT);
    assert_eq!((long.exit_code(), follower.exit_code()), (Some(0), Some(0)));
    assert!(lab.committed_ms("store") == 80.0 && has_all());
}

#[test]
fn progress_and_summary_can_be_read_by_a_program() {
    let line =
        "run model --out store --duration 60 --window 20 --ranks 2 --placement area --progress json --json";
    let output = Lab::new().command(line).output().unwrap();
    let events: Vec<Value> =
        output.stderr.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    assert!(events.iter().any(|event| event["event"] == "epoch" && event["ranks"] == 2));
    assert!(events.iter().any(|event| event["working_machines"] == 1 && event["working_ranks"] == 2));
    let committed: Vec<_> = events.iter().filter_map(|event| event["committed_ms"].as_f64()).collect();
    assert!(committed.is_sorted() && committed.last() == Some(&60.0), "{committed:?}");

    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    for cost in
        ["build_s", "wall_s_per_bio_s", "synaptic_events", "peak_rss_mib", "messages_per_step", "wait_share"]
    {
        assert!(summary[cost].as_f64().unwrap() > 0.0, "{cost}");
    }
}

#[test]
fn dry_runs_build_what_a_run_builds() {
    let lab = Lab::new();
    let shares = [0, 1, 2].map(|rank| lab.json(&format!("plan model --ranks 3 --dry-run {rank}")));
    let summary = lab.run("store", 1.0, "");
    for field in ["neurons", "synapses"] {
        assert_eq!(shares.iter().map(|share| share[field].as_u64().unwrap()).sum::<u64>(), summary[field]);
    }
    assert!(lab.refusal("plan model --ranks 3 --dry-run 3").contains("0 to 2"));
}

#[test]
fn only_the_time_of_a_plan_varies() {
    let lab = Lab::new();
    let [first, second] = [(); 2].map(|()| {
        // The windows of a longer run follow from its times.
        let mut plan = lab.json("plan model --machines 3 --ranks 2 --memory 3GiB --duration 100");
        for time in ["wall_s_per_bio_s", "run_s", "recovery_s", "window_s"] {
            assert!(plan[time].take().as_f64().is_some_and(|time_s| time_s > 0.0));
        }
        plan
    });
    assert_eq!(first, second);
}

#[test]
fn the_plan_follows_the_memory_at_hand() {
    let lab = Lab::new();
    let plan = |options| lab.json(&format!("plan model --scale 2000 --threads 1 --memory 3GiB {options}"));
    assert!(plan("--synapses stored")["lack"].is_string());
    assert!(plan("--synapses stored --machines 16")["lack"].is_null());
    assert_eq!(plan("--synapses drawn")["synapse_mode"], "drawn");
}

#[test]
fn a_model_without_synapses_prints_no_negative_zero() {
    let lab = Lab::with_model(r#"{"populations": [{"name": "A", "size": 1, "model": "iaf_psc_exp"}]}"#);
    for line in ["plan model", "plan model --dry-run 0", "run model --out store --duration 1", "status store"]
    {
        for printed in [lab.stdout(line), lab.stdout(&format!("{line} --json"))] {
            assert!(
                !printed.contains(":-0") && !printed.contains(" -0") && !printed.contains("(-0"),
                "{printed}"
            );
        }
    }
}
