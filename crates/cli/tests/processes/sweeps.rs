//! A sweep gives what its runs would give one by one, however it is interrupted.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::lab::{FOR_EVER_MS, Job, Lab, eventually};

const MODEL: &str = r#"
rate_limit = 300
populations = [{ name = "E", size = 200, model = "iaf_psc_exp", poisson = [{ rate = 8000, weight = 25 }] }]
projections = [{ source = "E", target = "E", rule.fixed_indegree = 10, weight = -5, delay = 1 }]
"#;
const CURRENT: &str = "populations.E.params.I_e";

fn sweep(options: &str) -> String {
    format!("sweep model --out runs --cores 2 {options}")
}

fn column(table: &Value, name: &str) -> Value {
    table["runs"].as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

/// The table and the stderr of a sweep in which a run has to fail.
fn with_failures(lab: &Lab, options: &str) -> (Value, String) {
    let output = lab.command(&sweep(&format!("{options} --json"))).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    (serde_json::from_slice(&output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_table_with_results_that_the_next_one_lacks_is_kept() {
    let lab = Lab::with_model(MODEL);
    let table = |name: &str| fs::read_to_string(lab.path("runs").join(name)).ok();
    lab.stdout(&sweep("--duration 20 --seeds 1"));
    lab.stdout(&sweep("--duration 20 --seeds 1,2"));
    let first = table("results.csv");
    assert_eq!(table("results.1.csv"), None);

    lab.stdout(&sweep("--duration 20 --seeds 3"));
    let second = table("results.csv");
    // These stores hold another model, so all rows are failures.
    for _ in 0..2 {
        with_failures(&lab, &format!("--duration 20 --seeds 3 --set {CURRENT}=50"));
    }
    assert_eq!(["results.1.csv", "results.2.csv", "results.3.csv"].map(table), [first, second, None]);

    lab.stdout(&sweep("--duration 20 --seeds 3"));
    let pruned = table("results.csv");
    lab.stdout("remove runs/seed=3");
    lab.stdout(&sweep(&format!("--duration 20 --seeds 3 --set {CURRENT}=500")));
    assert_eq!(table("results.3.csv"), pruned);
}

#[test]
fn so_is_one_of_another_duration_or_with_more_columns_or_that_cannot_be_read() {
    let lab = Lab::with_model(MODEL);
    let table = |name: &str| fs::read(lab.path("runs").join(name)).unwrap();
    fs::create_dir(lab.path("runs")).unwrap();
    fs::write(lab.path("runs/results.csv"), b"saved in Latin-1: \xb5").unwrap();
    for (options, number) in
        ["--duration 10", "--duration 20 --statistics-from 0", "--duration 20"].iter().zip(1..)
    {
        let before = table("results.csv");
        lab.stdout(&sweep(&format!("{options} --seeds 1")));
        assert_eq!(table(&format!("results.{number}.csv")), before);
    }
}

#[test]
fn a_warning_names_all_the_runs_that_it_holds_for() {
    let lab = Lab::with_model(MODEL);
    lab.stdout(&sweep("--duration 10 --seeds 1-3"));
    (1..=3).for_each(|seed| _ = lab.stdout(&format!("note runs/seed={seed} mine")));
    let said = lab.command(&sweep("--duration 10 --seeds 1-4 --note other")).output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    let warnings = String::from_iter(said.lines().filter(|line| line.starts_with("warning")));
    assert_eq!(
        [1, 2, 3, 4].map(|seed| warnings.contains(&format!("seed={seed}"))),
        [true, true, true, false]
    );
}

#[test]
fn each_row_is_the_run_that_its_parameters_give() {
    let lab = Lab::with_model(MODEL);
    let options =
        format!("--duration 300 --vary {CURRENT}=0:50:50 --seeds 3,5 --trials 0-1 --statistics-from 100");
    let table = lab.json(&sweep(&options));
    assert_eq!(column(&table, CURRENT), json!([0, 0, 0, 0, 50, 50, 50, 50]));
    assert_eq!(column(&table, "seed"), json!([3, 3, 5, 5, 3, 3, 5, 5]));
    for (number, row) in table["runs"].as_array().unwrap().iter().enumerate() {
        let options =
            format!("--set {CURRENT}={} --seed {} --trial {}", row[CURRENT], row["seed"], row["trial"]);
        let alone = lab.run(&format!("alone{number}"), 300.0, &options);
        assert_eq!(
            (&row["spike_digest"], &row["rate_hz.E"]),
            (&alone["spike_digest"], &alone["rates_hz"]["E"])
        );
        let statistics = lab.json(&format!("statistics alone{number} --from 100"));
        assert_eq!(row["statistics.fano.E"].as_f64().unwrap(), statistics["populations"]["E"]["fano"]);
    }
    let csv = fs::read_to_string(lab.path("runs/results.csv")).unwrap();
    assert!(csv.starts_with(&format!("{CURRENT},seed,trial,state,")) && csv.lines().count() == 9, "{csv}");
    assert!(
        lab.status("runs/I_e=50_seed=5_trial=1")["launches"][0]["command"]
            .as_str()
            .unwrap()
            .ends_with(&(options + " --json"))
    );
}

#[test]
fn a_sweep_grows_without_touching_its_finished_runs() {
    let lab = Lab::with_model(MODEL);
    lab.json(&sweep(&format!("--duration 100 --vary {CURRENT}=0")));
    lab.json(&sweep(&format!("--duration 100 --vary {CURRENT}=20,0.0")));
    assert_eq!(lab.status("runs/I_e=0_seed=1")["launches"].as_array().unwrap().len(), 1);
    let longer = lab.json(&sweep(&format!("--duration 150 --vary {CURRENT}=0,20")));
    assert_eq!(column(&longer, "committed_ms"), json!([150.0, 150.0]));
    assert_eq!(longer["runs"][0]["spike_digest"], lab.run("alone", 150.0, "")["spike_digest"]);
}

#[test]
fn runs_that_fail_say_why_and_stop_no_other() {
    let lab = Lab::with_model(MODEL);
    let (table, said) = with_failures(&lab, &format!("--duration 300 --vary {CURRENT}=1e6,word,0"));
    assert_eq!(column(&table, "state"), json!(["failed", "failed", "finished"]));
    let errors = column(&table, "error");
    assert!(
        errors[0].as_str().unwrap().contains("300") && errors[1].as_str().unwrap().contains("word"),
        "{errors}"
    );
    assert!(said.contains("I_e=word_seed=1 failed") && said.contains("2 of 3 runs failed"), "{said}");
    // The first ran away in its last window, and so has committed all its time.
    assert_eq!(with_failures(&lab, &format!("--duration 300 --vary {CURRENT}=1e6,word,0")).0, table);
}

#[test]
fn a_sweep_goes_on_with_its_own_program_after_an_upgrade() {
    let lab = Lab::with_model(MODEL);
    // It is gone before the first run starts.
    let script = r#"cp "$0" old && exec 3<old && rm old && exec /proc/self/fd/3 "$@""#;
    let mut command = Command::new("sh");
    command
        .args(["-c", script, env!("CARGO_BIN_EXE_ranvier")])
        .args(sweep("--duration 5 --seeds 1,2").split(' '));
    let output = command.current_dir(lab.path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_sweep_that_cannot_be_meant_is_refused_before_anything_is_written() {
    let lab = Lab::with_model(MODEL);
    let refusal = |options: &str| lab.refusal(&sweep(&format!("--duration 10 {options}")));
    assert!(refusal("--vary populations.E.params.Ie=1,2").contains("I_e"));
    assert!(refusal("--seeds 1-3,2").contains("twice"));
    assert!(refusal("--vary seed=1,2").contains("--seeds"));
    assert!(!lab.path("runs").exists());
}

#[test]
fn the_runs_of_an_edited_model_are_never_taken_for_those_of_the_new_one() {
    let lab = Lab::with_model(MODEL);
    lab.json(&sweep("--duration 100"));
    fs::write(lab.path("model"), MODEL.replace("-5", "-50")).unwrap();
    let (table, _) = with_failures(&lab, "--duration 100 --seeds 1,2");
    assert_eq!(column(&table, "state"), json!(["failed", "finished"]));
    assert_eq!(table["runs"][0]["spike_digest"], Value::Null);

    let untouched = lab.status("runs/seed=2")["launches"].clone();
    let table = lab.json(&sweep("--duration 100 --seeds 1,2 --overwrite"));
    assert_eq!(table["runs"][0]["spike_digest"], lab.run("alone", 100.0, "")["spike_digest"]);
    assert_eq!(lab.status("runs/seed=2")["launches"], untouched);
}

#[test]
fn trials_share_a_warm_up_and_notice_when_it_is_another() {
    let lab = Lab::with_model(MODEL);
    let line = "sweep warm --from warm --out runs --cores 2 --duration 100 --trials 1,2";
    for seed in [7, 8] {
        lab.run("warm", 50.0, &format!("--seed {seed} --overwrite"));
        let table = lab.json(line);
        let alone = lab.run("alone", 100.0, &format!("--from warm --seed {seed} --trial 2 --overwrite"));
        assert_eq!(table["runs"][1]["spike_digest"], alone["spike_digest"]);
    }
    lab.run("warm", 50.0, &format!("--seed 8 --overwrite --set {CURRENT}=30"));
    let line = line.replace("sweep warm", "sweep model --seed 8");
    assert!(lab.refusal(&line).contains("2 of 2 runs failed"));
}

#[test]
fn a_signal_ends_all_runs_and_the_same_command_resumes_them() {
    for (signal, code) in [(Signal::SIGTERM, 75), (Signal::SIGINT, 130)] {
        let lab = Lab::with_model(MODEL);
        let endless = sweep(&format!("--duration {FOR_EVER_MS} --seeds 1-3 --progress none"));
        let mut job = lab.start(&endless, "table");
        eventually("two runs", || {
            [1, 2].iter().all(|seed| lab.committed_ms(&format!("runs/seed={seed}")) > 0.0)
        });
        assert!(lab.refusal(&endless).contains("another sweep"));
        job.signal(signal);
        assert_eq!(job.exit_code(), Some(code));
        eventually("the end of all processes", || job.processes().is_empty());
        assert!(!lab.path("runs/seed=3").exists(), "two cores take two runs at a time");

        let end_ms = lab.committed_ms("runs/seed=1") + 10.0;
        let table = lab.json(&sweep(&format!("--duration {end_ms} --threads 1")));
        assert_eq!(table["runs"][0]["spike_digest"], lab.run("alone", end_ms, "")["spike_digest"]);
    }
}

#[test]
fn the_cores_of_runs_that_have_ended_go_to_one_that_has_not() {
    let lab = Lab::with_model(MODEL);
    let _job = lab
        .start(&sweep(&format!("--duration {FOR_EVER_MS} --vary {CURRENT}=0,1e6 --progress none")), "table");
    let store = "runs/I_e=0_seed=1";
    eventually("a second launch", || lab.status(store)["launches"].get(1).is_some());
    lab.await_commit(store);
    let end_ms = lab.committed_ms(store);
    lab.run("alone", end_ms, "");
    assert_eq!(lab.json(&format!("diff {store} alone"))["spikes"].get("first_at_ms"), None);
}

fn with_slurm(lab: &Lab, options: &str) -> Command {
    watching_slurm(lab, &format!("--detach {options}"))
}

/// Stands in for Slurm. It keeps the script of each array in `submitted`, and runs no task. To a sweep that watches,
/// the first task is queued until there is a file `ended`.
fn watching_slurm(lab: &Lab, options: &str) -> Command {
    fs::create_dir_all(lab.path("bin")).unwrap();
    let squeue = if options.contains("--detach") { "" } else { "[ -e ended ] || echo 7_0 PENDING" };
    for (name, text) in
        [("squeue", squeue), ("sbatch", "for last; do :; done; cat \"$last\" > submitted; echo 7")]
    {
        fs::write(lab.path("bin").join(name), format!("#!/bin/sh\n{text}\n")).unwrap();
        fs::set_permissions(lab.path("bin").join(name), fs::Permissions::from_mode(0o755)).unwrap();
    }
    let mut command = lab.command(&format!("sweep model --out runs --slurm --threads 1 {options}"));
    command.env("PATH", format!("{}:{}", lab.path("bin").display(), std::env::var("PATH").unwrap()));
    command
}

/// Runs the first task of the last array, however much has changed since it was submitted, and gives what it printed.
fn run_queued_task(lab: &Lab) -> String {
    let script = format!("srun() {{ \"${{@:2}}\" --threads=1; }}; . {}", lab.path("submitted").display());
    let mut task = Command::new("bash");
    task.args(["-c", &script]).envs([("SLURM_ARRAY_JOB_ID", "7"), ("SLURM_ARRAY_TASK_ID", "0")]);
    task.current_dir(lab.path("")).status().unwrap();
    fs::read_to_string(lab.path("runs/.sweep/7_0.log")).unwrap()
}

#[test]
fn a_run_with_another_past_is_refused_or_overwritten_and_never_reported() {
    let stronger = format!("--set {CURRENT}=90");
    type Past<'a> = &'a dyn Fn(&Lab);
    let pasts: [(&str, Past); 3] = [
        ("", &|lab| _ = lab.run("runs/seed=1", 100.0, "--from warm")),
        ("--from warm", &|lab| {
            lab.run("runs/seed=1", 100.0, "--from warm");
            lab.run("warm", 60.0, "--overwrite");
        }),
        ("", &|lab| {
            lab.run("runs/seed=1", 50.0, &stronger);
            lab.run("runs/seed=1", 100.0, "--change-at 50");
        }),
    ];
    for (options, make_past) in pasts {
        let lab = Lab::with_model(MODEL);
        lab.run("warm", 30.0, &stronger);
        make_past(&lab);
        let line = format!("--duration 100 {options}");
        assert_eq!(column(&with_failures(&lab, &line).0, "state"), json!(["failed"]));
        assert_eq!(with_slurm(&lab, &line).output().unwrap().status.code(), Some(1));
        let table = lab.json(&sweep(&format!("{line} --overwrite")));
        assert_eq!(table["runs"][0]["spike_digest"], lab.run("fresh", 100.0, options)["spike_digest"]);
    }
}

#[test]
fn a_row_ends_with_the_sweep_however_far_its_run_has_gone() {
    let lab = Lab::with_model(MODEL);
    let line = "--duration 100 --statistics-from 20";
    let first = lab.json(&sweep(line));
    lab.run("runs/seed=1", 200.0, &format!("--window 100 --change-at 100 --set {CURRENT}=90"));
    assert_eq!(lab.json(&sweep(line)), first);
    assert_eq!(lab.json(&sweep(&format!("{line} --overwrite"))), first);

    lab.run("runs/seed=2", 200.0, "--seed 2 --window 200");
    let (_, said) = with_failures(&lab, "--duration 100 --seed 2");
    assert!(said.contains("has no totals for 100 ms"), "{said}");
    assert_eq!([1, 2].map(|seed| lab.committed_ms(&format!("runs/seed={seed}"))), [200.0; 2]);
    let (_, said) = with_failures(&lab, "--duration 100 --seed 2 --overwrite");
    assert!(said.contains("has no totals for 100 ms"), "{said}");
    assert_eq!(lab.committed_ms("runs/seed=2"), 200.0);
    let other = format!("--seed 2 --set {CURRENT}=90");
    let shorter = lab.json(&sweep(&format!("--duration 100 {other} --overwrite")));
    assert_eq!(shorter["runs"][0]["spike_digest"], lab.run("alone", 100.0, &other)["spike_digest"]);
}

#[test]
fn a_sweep_removes_no_run_that_it_cannot_replace() {
    let lab = Lab::with_model(MODEL);
    lab.run("warm", 50.0, "");
    lab.run("runs/seed=2", 100.0, "--seed 2");
    lab.run("private", 100.0, "--seed 3");
    symlink(lab.path("private"), lab.path("runs/seed=3")).unwrap();
    let before = ["runs/seed=2", "private"].map(|store| lab.status(store));
    for words in ["model --seed 2 --from warm", "runs/seed=2", "model --seed 2 --slurm", "model --seed 3"] {
        let line = format!("sweep {words} --out runs --duration 100 --set {CURRENT}=90 --overwrite");
        assert_eq!(lab.command(&line).env("PATH", "").output().unwrap().status.code(), Some(1), "{words}");
        assert_eq!(["runs/seed=2", "private"].map(|store| lab.status(store)), before, "{words}");
    }
}

#[test]
fn a_run_whose_turn_comes_late_has_the_warm_up_that_the_sweep_began_with_or_fails() {
    for (duration_ms, options, reason) in [
        (60.0, String::new(), "computes it again"),
        (50.0, format!("--overwrite --set {CURRENT}=90"), "another run has taken its place"),
    ] {
        let lab = Lab::with_model(MODEL);
        lab.run("warm", 50.0, "");
        assert!(with_slurm(&lab, "--duration 100 --from warm").output().unwrap().status.success());
        lab.run("warm", duration_ms, &options);
        let said = run_queued_task(&lab);
        let code = format!("exit code {}", u8::from(!options.is_empty()));
        assert!(said.contains(reason) && said.contains(&code), "{said}");
        if options.is_empty() {
            let alone = lab.run("alone", 100.0, "--from warm@50");
            assert_eq!(lab.status("runs/seed=1")["spike_digest"], alone["spike_digest"]);
        }
    }
}

#[test]
fn a_run_whose_turn_comes_late_has_the_model_that_a_store_had_when_the_sweep_began() {
    let lab = Lab::with_model(MODEL);
    let expected = lab.run("first", 50.0, "");
    fs::remove_file(lab.path("model")).unwrap();
    fs::rename(lab.path("first"), lab.path("model")).unwrap();
    assert!(with_slurm(&lab, "--duration 50").output().unwrap().status.success());
    lab.run("model", 60.0, &format!("--change-at 50 --set {CURRENT}=90"));
    run_queued_task(&lab);
    assert_eq!(lab.status("runs/seed=1")["spike_digest"], expected["spike_digest"]);
}

#[test]
fn a_run_whose_turn_comes_late_records_the_commit_that_its_model_came_from() {
    let lab = Lab::with_model(MODEL);
    let git = |words: &str| {
        let mut git = Command::new("git");
        git.args(["-c", "user.name=ada", "-c", "user.email=ada@example.org"]).args(words.split(' '));
        String::from_utf8(git.current_dir(lab.path("")).output().unwrap().stdout).unwrap()
    };
    let [.., first] = ["init", "add model", "commit -m first", "rev-parse HEAD"].map(git);
    assert!(with_slurm(&lab, "--duration 10").output().unwrap().status.success());
    fs::write(lab.path("model"), MODEL.replace("-5", "-50")).unwrap();
    git("commit -a -m second");
    run_queued_task(&lab);
    assert_eq!(
        lab.status("runs/seed=1")["launches"][0]["git"],
        json!({"commit": first.trim(), "modified": false})
    );
}

#[test]
fn who_can_write_to_a_sweeps_folder_chooses_neither_its_script_nor_its_model() {
    let lab = Lab::with_model(MODEL);
    let plant = || {
        for file in fs::read_dir(lab.path("runs/.sweep")).unwrap() {
            let planted = "{\"name\": \"planted\", \"populations\": [{\"name\": \"E\", \"size\": 1, \"model\": \"iaf_psc_exp\"}]}";
            fs::write(file.unwrap().path(), planted).unwrap();
        }
    };
    let submit = || assert!(with_slurm(&lab, "--duration 50").output().unwrap().status.success());
    submit();
    plant();
    assert!(run_queued_task(&lab).contains("is gone or was changed"));
    submit();
    assert!(!fs::read_to_string(lab.path("submitted")).unwrap().contains("planted"));
    run_queued_task(&lab);
    assert_eq!(lab.status("runs/seed=1")["spike_digest"], lab.run("alone", 50.0, "")["spike_digest"]);
}

#[test]
fn a_link_in_the_place_of_the_lock_is_not_followed() {
    let lab = Lab::with_model(MODEL);
    fs::create_dir_all(lab.path("runs/.sweep")).unwrap();
    symlink(lab.path("model"), lab.path("runs/.sweep/lock")).unwrap();
    assert!(lab.refusal(&sweep("--duration 10")).contains("lock"));
    assert_eq!(fs::read_to_string(lab.path("model")).unwrap(), MODEL);
}

#[test]
fn a_link_in_the_place_of_a_task_s_log_is_not_followed() {
    let lab = Lab::with_model(MODEL);
    assert!(with_slurm(&lab, "--duration 10").output().unwrap().status.success());
    symlink(lab.path("model"), lab.path("runs/.sweep/7_0.log")).unwrap();
    assert!(run_queued_task(&lab).ends_with("exit code 0\n"));
    assert_eq!(fs::read_to_string(lab.path("model")).unwrap(), MODEL);
}

#[test]
fn a_task_whose_log_is_lost_is_judged_by_its_store() {
    let lab = Lab::with_model(MODEL);
    let mut job = Job::of(&mut watching_slurm(&lab, "--duration 10"));
    eventually("a submission", || lab.path("runs/.sweep/slurm-tasks.json").exists());
    run_queued_task(&lab);
    fs::remove_file(lab.path("runs/.sweep/7_0.log")).unwrap();
    fs::write(lab.path("ended"), "").unwrap();
    assert_eq!(job.exit_code(), Some(0));
}

#[test]
fn a_finished_sweep_takes_a_note() {
    let lab = Lab::with_model(MODEL);
    lab.json(&sweep("--duration 10"));
    lab.json(&sweep("--duration 10 --note figure-2"));
    assert_eq!(lab.status("runs/seed=1")["note"], "figure-2");
}

#[test]
fn a_sweep_goes_on_after_its_warm_up_was_deleted() {
    let lab = Lab::with_model(MODEL);
    lab.run("warm", 50.0, "");
    let expected = lab.run("alone", 200.0, "--from warm");
    lab.json(&sweep("--duration 100 --from warm"));
    fs::remove_dir_all(lab.path("warm")).unwrap();
    assert_eq!(
        lab.json(&sweep("--duration 200 --from warm"))["runs"][0]["spike_digest"],
        expected["spike_digest"]
    );
    assert!(lab.refusal(&sweep("--duration 200 --from typo")).contains("there is no run"));
}

#[test]
fn a_sweep_goes_on_after_its_warm_up_has_lost_its_oldest_files() {
    let lab = Lab::with_model(MODEL);
    lab.run("warm", 50.0, "");
    let expected = lab.run("alone", 200.0, "--from warm");
    lab.json(&sweep("--duration 100 --from warm"));
    lab.purge("warm");
    let table = lab.json(&sweep("--duration 200 --from warm"));
    assert_eq!(table["runs"][0]["spike_digest"], expected["spike_digest"]);
    assert!(
        lab.refusal("sweep model --out others --duration 200 --from warm").contains("has lost the header")
    );
}

#[test]
fn a_run_that_has_lost_its_oldest_files_is_replaced_only_with_overwrite() {
    let lab = Lab::with_model(MODEL);
    let before = lab.json(&sweep("--duration 50"));
    lab.purge("runs/seed=1");
    let listed = lab.command("list runs").output().unwrap();
    assert!(String::from_utf8_lossy(&listed.stderr).contains("has lost the header"), "{listed:?}");
    let (table, _) = with_failures(&lab, "--duration 50");
    assert!(table["runs"][0]["error"].as_str().unwrap().contains("has lost the header"), "{table}");
    let after = lab.json(&sweep("--duration 50 --overwrite"));
    assert_eq!(after["runs"][0]["spike_digest"], before["runs"][0]["spike_digest"]);
}

#[test]
fn a_note_that_was_removed_by_hand_stays_away_and_one_that_a_launch_repeats_stays() {
    let lab = Lab::with_model(MODEL);
    let note_after = |options: &str| {
        lab.stdout(&sweep(options));
        lab.status("runs/seed=1")["note"].clone()
    };
    assert_eq!(note_after("--duration 10 --note scan"), "scan");
    assert!(lab.command("note runs/seed=1").arg("").status().unwrap().success());
    assert_eq!(note_after("--duration 10 --note scan"), Value::Null);
    assert_eq!(note_after("--duration 20 --note scan"), Value::Null);
    assert_eq!(note_after("--duration 20 --note second"), "second");
    lab.stdout("note runs/seed=1 keep");
    assert_eq!(note_after("--duration 20 --note keep"), "keep");
    assert_eq!(note_after("--duration 20 --note third"), "keep");
}

#[test]
fn a_value_for_each_neuron_can_be_swept_over_a_store() {
    let lab = Lab::with_model("[[populations]]\nname = 'E'\nsize = 20000\nmodel = 'iaf_psc_exp'");
    lab.run("first", 1.0, "");
    let currents: Vec<_> = (0..20_000).map(|neuron| f64::from(neuron) / 97.0).collect();
    fs::write(lab.path("points"), json!([{ CURRENT: currents }]).to_string()).unwrap();
    assert!(lab.stdout("sweep first --points points --out runs --duration 1 --cores 1").contains("finished"));
}

#[test]
fn the_runs_of_a_sweep_that_is_killed_end_too() {
    let lab = Lab::with_model(MODEL);
    let mut job = lab.start(&sweep(&format!("--duration {FOR_EVER_MS} --progress none")), "table");
    lab.await_commit("runs/seed=1");
    job.signal(Signal::SIGKILL);
    job.exit_code();
    eventually("the end of all processes", || job.processes().is_empty());
}

#[test]
fn a_task_whose_turn_comes_late_replaces_only_the_run_that_was_in_its_way() {
    let lab = Lab::with_model(MODEL);
    let version = |current| format!("--duration 50 --overwrite --set {CURRENT}={current}");
    lab.json(&sweep(&version(1)));
    assert!(with_slurm(&lab, &version(2)).output().unwrap().status.success());
    lab.json(&sweep(&version(3)));
    let later = lab.status("runs/seed=1");
    let said = run_queued_task(&lab);
    assert!(said.contains("a different run") && said.ends_with("exit code 1\n"), "{said}");
    assert_eq!(lab.status("runs/seed=1"), later);

    assert!(with_slurm(&lab, &version(2)).output().unwrap().status.success());
    // The second start is that after a requeue.
    let [first, second] = [(); 2].map(|()| {
        assert!(run_queued_task(&lab).ends_with("exit code 0\n"));
        lab.status("runs/seed=1")
    });
    assert_eq!(first, second);
    assert_eq!(first["spike_digest"], lab.run("alone", 50.0, &format!("--set {CURRENT}=2"))["spike_digest"]);
}

#[test]
fn a_sweep_replaces_its_own_note_and_never_one_that_was_written_by_hand() {
    let lab = Lab::with_model(MODEL);
    let notes_after = |options: &str| {
        let output = lab.command(&sweep(&format!("--seeds 1,2 {options}"))).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let warnings = String::from_utf8_lossy(&output.stderr).matches("written by hand").count();
        json!([lab.status("runs/seed=1")["note"], lab.status("runs/seed=2")["note"], warnings])
    };
    assert_eq!(notes_after("--duration 10 --note scan"), json!(["scan", "scan", 0]));
    lab.stdout("note runs/seed=2 keep");
    assert_eq!(notes_after("--duration 10 --note scan"), json!(["scan", "keep", 0]));
    assert_eq!(notes_after("--duration 20 --note scan"), json!(["scan", "keep", 0]));
    assert_eq!(notes_after("--duration 20 --note second"), json!(["second", "keep", 1]));
    assert_eq!(notes_after("--duration 30 --note third"), json!(["third", "keep", 1]));
    lab.empty("runs/seed=2");
    assert_eq!(crate::removing::files_beside_the_run_log(&lab.path("runs/seed=2")), [""; 0]);
}

#[test]
fn runs_whose_logs_are_damaged_are_retired_only_with_overwrite() {
    let lab = Lab::with_model(MODEL);
    for (store, seed) in [("runs/seed=1", 7), ("runs/seed=2", 2)] {
        lab.run(store, 30.0, &format!("--seed {seed} --window 10"));
        fs::remove_file(lab.of_run(&format!("{store}/log"), "0000000002.json")).unwrap();
    }
    assert_eq!(
        column(&with_failures(&lab, "--duration 30 --seeds 1,2").0, "state"),
        json!(["failed", "failed"])
    );
    let table = lab.json(&sweep("--duration 30 --seeds 1,2 --overwrite"));
    assert_eq!(table["runs"][0]["spike_digest"], lab.run("alone", 30.0, "")["spike_digest"]);
    assert!(lab.of_run("runs/seed=2/log", "0000000003.json").exists());
}

#[test]
fn a_late_task_loses_nothing_of_the_run_in_its_way_although_that_has_gone_further() {
    let lab = Lab::with_model(MODEL);
    let version = |current, ms| format!("--duration {ms} --overwrite --set {CURRENT}={current}");
    lab.json(&sweep(&version(1, 20)));
    assert!(with_slurm(&lab, &version(2, 20)).output().unwrap().status.success());
    let further = lab.json(&sweep(&version(1, 40)));
    let launches = lab.status("runs/seed=1")["launches"].clone();
    assert!(run_queued_task(&lab).ends_with("exit code 0\n"));
    assert_eq!(lab.json(&sweep(&version(1, 40))), further);
    assert_eq!(lab.status("runs/seed=1")["launches"], launches);
}

#[test]
fn a_sweep_computes_a_state_that_was_not_kept_only_once() {
    let lab = Lab::with_model(MODEL);
    lab.run("warm", 30.0, "--trial 4");
    let expected = lab.run("alone", 100.0, &format!("--from warm --set {CURRENT}=50"));
    lab.run("warm", 80.0, "--trial 4");
    assert!(lab.refusal(&sweep("--duration 100 --from warm")).contains("several ends"));
    for (values, computations) in [("0,20,40", 1), ("0,50", 0)] {
        let line = sweep(&format!("--duration 100 --from warm@30 --vary {CURRENT}={values} --progress json"));
        let said = String::from_utf8(lab.command(&line).output().unwrap().stderr).unwrap();
        assert_eq!(said.lines().filter(|line| line.contains("was not kept")).count(), computations, "{said}");
    }
    assert_eq!(lab.status("runs/I_e=50_seed=1_trial=4")["spike_digest"], expected["spike_digest"]);
}

#[test]
fn a_sweep_that_is_given_again_keeps_its_runs_although_their_origin_has_gone_on() {
    let lab = Lab::with_model(MODEL);
    lab.run("warm", 30.0, "");
    let line = "sweep warm --from warm --out runs --cores 2 --duration 100 --trials 1,2 --overwrite";
    let first = lab.json(line);
    lab.run("warm", 60.0, &format!("--change-at 30 --set {CURRENT}=90"));
    assert!(!lab.command(line).output().unwrap().status.success());
    lab.run("warm", 30.0, "");
    assert_eq!(lab.json(line), first);
    let grown = lab.command(&line.replace("1,2", "1-3")).output().unwrap();
    assert!(String::from_utf8_lossy(&grown.stderr).contains("several ends"), "{grown:?}");
}

#[test]
fn the_queue_is_asked_on_the_cluster_that_took_the_tasks_and_without_the_users_filters() {
    let lab = Lab::with_model(MODEL);
    let mut command = with_slurm(&lab, "--duration 10");
    let squeue = r#"[ -z "$SQUEUE_PARTITION" ] && case "$*" in *--clusters=far*) echo 'CLUSTER: far'; echo 7_0 PENDING;; esac; true"#;
    for (name, text) in [("squeue", squeue), ("sbatch", "echo >> submissions; echo '7;far'")] {
        fs::write(lab.path("bin").join(name), format!("#!/bin/sh\n{text}\n")).unwrap();
    }
    for _ in 0..2 {
        assert!(command.env("SQUEUE_PARTITION", "other").output().unwrap().status.success());
    }
    assert_eq!(fs::read_to_string(lab.path("submissions")).unwrap(), "\n");
}

#[test]
fn a_sweep_finds_its_retired_runs_although_their_parent_has_gone_on() {
    let lab = Lab::with_model(MODEL);
    lab.run("warm", 30.0, "");
    lab.run("other", 40.0, "");
    let from =
        |parent: &str| lab.json(&sweep(&format!("--duration 100 --trials 1,2 --overwrite --from {parent}")));
    let first = from("warm");
    assert_ne!(from("other"), first);
    lab.run("warm", 60.0, "");
    lab.run("warm", 30.0, "");
    assert_eq!(from("warm"), first);
}

#[test]
fn a_sweep_goes_on_and_heeds_signals_while_nobody_reads_its_stderr() {
    let (lab, (_reader, mut writer)) = (Lab::with_model(MODEL), std::io::pipe().unwrap());
    let capacity = nix::fcntl::fcntl(&writer, nix::fcntl::F_GETPIPE_SZ).unwrap();
    std::io::Write::write_all(&mut writer, &vec![0; capacity as usize]).unwrap();
    let mut job = Job::of(lab.command(&sweep(&format!("--duration {FOR_EVER_MS}"))).stderr(writer));
    lab.await_commit("runs/seed=1");
    job.signal(Signal::SIGINT);
    assert_eq!(job.exit_code(), Some(130));
}
