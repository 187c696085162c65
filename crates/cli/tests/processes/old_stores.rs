//! Real stores of the formats 1 to 6. `old_stores/make.sh` has made them, and has noted what their releases read.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::lab::*;
use crate::removing::files;

/// A lab that has the stores `parent` and `fork` of this format.
pub fn lab_with(format: u32) -> Lab {
    lab_with_copy_of(&format!("format-{format}"))
}

pub fn lab_with_copy_of(folder: &str) -> Lab {
    let (lab, stores) = (Lab::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/old_stores"));
    copy_into(&stores.join(folder), &lab.path(""));
    lab
}

/// As when a backup is unpacked: files of the same name are replaced, and others stay.
pub fn copy_into(source: &Path, target: &Path) {
    assert!(Command::new("cp").arg("-rT").args([source, target]).status().unwrap().success());
}

pub fn assert_reads_as_its_release_did(lab: &Lab, format: u32) {
    let expected = fs::read_to_string(lab.path("expected.txt")).unwrap();
    let commands = Vec::from_iter(expected.split("$ ").filter_map(|it| it.split_once('\n')));
    assert!(commands.len() >= if format < 4 { 4 } else { 2 });
    for (line, output) in commands {
        assert_eq!(lab.stdout(line), output, "`{line}` of format {format}");
    }
}

#[test]
fn an_old_store_opens_whole() {
    for format in 1..=6 {
        let lab = lab_with(format);
        assert_reads_as_its_release_did(&lab, format);
        for store in ["parent", "fork"] {
            assert_eq!(lab.json(&format!("verify {store}"))["damaged"], serde_json::json!([]));
            assert_eq!(lab.status(store)["state"], "finished");
            for line in ["statistics _", "export _ _.parquet", "export _ _.nwb", "report _ _.html"] {
                lab.stdout(&line.replace('_', store));
            }
        }
        assert_eq!(lab.status("parent")["note"].is_string(), format > 1);
        assert_eq!(lab.json("list .")["runs"].as_array().unwrap().len(), 2);
        lab.stdout("diff parent fork");
    }
}

#[test]
fn an_old_run_is_retired_whole_and_restored() {
    for format in 1..=6 {
        let lab = lab_with(format);
        for store in ["parent", "fork"] {
            for seed in 1..=4 {
                lab.run(store, 2.0, &format!("--overwrite --seed {seed}"));
            }
            let status = lab.status(store);
            let retired = status["retired"].as_array().unwrap();
            assert_eq!(Vec::from_iter(retired.iter().map(|run| run["whole"] == true)), [true; 4]);
            lab.stdout(&format!("restore {store} {}", retired[3]["run"].as_str().unwrap()));
            lab.delete_retired(store);
            lab.stdout(&format!("verify {store}"));
        }
        assert_reads_as_its_release_did(&lab, format);
    }
}

#[test]
fn an_old_run_is_removed_to_its_last_file_whether_it_is_current_or_retired() {
    for format in 1..=6 {
        let lab = lab_with(format);
        lab.stdout("remove fork");
        lab.stdout("restore fork");
        assert_reads_as_its_release_did(&lab, format);
        lab.empty("fork");
        assert_eq!(crate::removing::files_beside_the_run_log(&lab.path("fork")), [""; 0], "format {format}");

        let new = lab.run("parent", 2.0, "--overwrite");
        lab.delete_retired("parent");
        let files =
            Command::new("find").arg(lab.path("parent")).args(["-type", "f"]).output().unwrap().stdout;
        for file in String::from_utf8(files).unwrap().lines() {
            assert!(file.contains(new["run_id"].as_str().unwrap()) || file.contains("run-log"), "{file}");
        }
    }
}

#[test]
fn an_old_run_whose_first_record_is_torn_is_removed() {
    for format in 1..=3 {
        let lab = lab_with(format);
        fs::write(lab.path("parent/log/0000000000.json"), "{").unwrap();
        lab.empty("parent");
        let left = crate::removing::files_beside_the_run_log(&lab.path("parent"));
        // In format 3 nothing shows whose that file is.
        assert_eq!(left, Vec::from_iter((format == 3).then_some("log/0000000000.json")), "format {format}");
    }
}

#[test]
fn either_header_of_format_3_stands_in_for_the_other() {
    for lost in ["headers", "log"] {
        let lab = lab_with(3);
        let is_header = |path: &std::path::PathBuf| path.to_string_lossy().ends_with("0000000000.json");
        let mut paths =
            fs::read_dir(lab.path("parent").join(lost)).unwrap().map(|entry| entry.unwrap().path());
        fs::write(paths.find(is_header).unwrap(), "?").unwrap();
        assert_reads_as_its_release_did(&lab, 3);
    }
}

#[test]
fn the_script_that_made_old_runs_gets_them_back_until_it_overwrites() {
    for format in 1..=6 {
        let (lab, inputs) =
            (lab_with(format), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/old_stores"));
        let text = |name| fs::read_to_string(inputs.join(name)).unwrap();
        let plastic = if format == 1 { String::new() } else { text("plastic.toml") };
        fs::write(lab.path("model.toml"), text("static.toml") + &plastic).unwrap();
        fs::copy(inputs.join("listed.parquet"), lab.path("listed.parquet")).unwrap();
        let (end_ms, change) =
            if format == 1 { (40, "") } else { (80, "--set populations.E.params.I_e=420") };
        let mut script = vec!["--out parent --duration 40".to_owned()];
        script.extend((format > 1).then(|| format!("--out parent --duration 80 --change-at 40 {change}")));
        let parent = if format < 4 { "parent" } else { "parent@80" };
        script.push(format!("--out fork --from {parent} --duration 120 {change}"));
        let launch = |options: &str| format!("run model.toml --seed 7 --threads 1 {options}");

        for line in script.iter().filter(|line| !line.contains("--change-at")) {
            let output = lab.command(&launch(line)).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() && said.contains("is returned as it is"), "{line}: {said}");
        }
        script.iter().for_each(|line| assert_eq!(lab.json(&launch(line))["simulated_ms"], 0.0));
        let mut refused = vec![
            format!("--out fork --from {parent} --duration 130 {change}"),
            format!("--out parent --duration 130 --change-at {end_ms} --set populations.E.params.I_e=1"),
        ];
        if format < 4 {
            refused.push(format!("--out other --from parent@{end_ms} --duration 130 {change}"));
            refused.push("--out other --from parent@20 --duration 130".to_owned());
        }
        for line in refused {
            assert!(lab.refusal(&launch(&line)).contains("made by Ranvier 0.1.0 with numerics"), "{line}");
        }
        assert_reads_as_its_release_did(&lab, format);

        for line in script {
            let line = line.replace("--from parent ", &format!("--from parent@{end_ms} "));
            assert_eq!(lab.json(&launch(&format!("{line} --overwrite")))["finished"], true);
        }
        for store in ["parent", "fork"] {
            lab.stdout(&format!("restore {store}"));
        }
        assert_reads_as_its_release_did(&lab, format);
    }
}

#[test]
fn the_refusal_to_extend_an_old_run_prints_the_command_that_forks_it() {
    for (format, numerics) in [(4, 7), (5, 8), (6, 9)] {
        let lab = lab_with(format);
        let before = files(&lab.path("parent"));
        let refusal = lab.refusal("run parent --out parent --duration 120");
        assert_eq!(files(&lab.path("parent")), before);
        lab.stdout(printed_command(&refusal).unwrap());

        // The old release has made `fork` from the same state.
        for results in ["spikes", "voltages", "weights"] {
            let [ours, theirs] =
                ["parent-continued", "fork"].map(|it| lab.stdout(&format!("{results} {it}")));
            assert_eq!(ours, theirs, "{results} of format {format}");
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let [ours, theirs] = ["parent-continued", "fork"].map(|it| {
            let store = ranvier_store::Store::open(lab.path(it).to_str().unwrap()).unwrap();
            runtime.block_on(store.header()).unwrap().unwrap().parent.unwrap()
        });
        assert!(ours.is_same_state_as(&theirs), "a sweep could not have both forks of format {format}");
        let status = lab.status("parent-continued");
        assert_eq!([&status["numerics"], &status["parent_numerics"]], [10, numerics]);
        assert!(lab.stdout("status parent-continued").contains(&format!("10 (its parent had {numerics})")));
    }
}

/// The words after `ranvier` of the command that a refusal prints.
fn printed_command(refusal: &str) -> Option<&str> {
    refusal.split('`').find_map(|it| it.strip_prefix("ranvier "))
}

#[test]
fn the_printed_fork_has_the_model_and_the_options_of_the_refused_launch() {
    let lab = lab_with(6);
    let lesion =
        r#"populations.E.assignments=[{"time":100,"variable":"V_m","value":-90,"this_run_only":true}]"#;
    let options = format!("--duration 120 --set {lesion} --set rate_limit=5000 --keep-state-at 110");
    let refusal = lab.refusal(&format!("run parent --out=parent --change-at 80 {options}"));
    let command = format!("{} {}", env!("CARGO_BIN_EXE_ranvier"), printed_command(&refusal).expect(&refusal));
    assert!(Command::new("sh").args(["-c", &command]).current_dir(lab.path("")).status().unwrap().success());

    lab.stdout(&format!("run parent --from parent@80 --out expected {options}"));
    assert_eq!(lab.stdout("spikes parent-continued"), lab.stdout("spikes expected"));
    assert_ne!(
        lab.stdout("spikes parent-continued"),
        lab.stdout("spikes fork"),
        "the assignment has no effect"
    );
    assert_eq!(lab.status("parent-continued")["kept_states_ms"], serde_json::json!([110.0]));
    assert!(command.contains("rate_limit=5000"), "{command}");
}

#[test]
fn below_numerics_7_the_refusal_names_the_release_that_resumes_it() {
    let refusal = lab_with(3).refusal("run parent --out parent --duration 120");
    assert!(refusal.contains("only a release of numerics version 6 can take it beyond 80 ms"), "{refusal}");
    assert!(!refusal.contains("--from"), "{refusal}");
}

#[test]
fn a_repair_gives_an_old_run_its_spikes_again_and_never_another_state() {
    for format in 4..=6 {
        let lab = lab_with(format);
        let states = files(&lab.path("parent/state"));
        for epoch in ["epoch-1", "epoch-2"] {
            fs::remove_dir_all(lab.path("parent/spikes").join(epoch)).unwrap();
        }
        lab.stdout("verify parent --repair");
        assert_reads_as_its_release_did(&lab, format);
        assert_eq!(files(&lab.path("parent/state")), states);
        for file in files(&lab.path("parent")).iter().filter(|it| it.starts_with("log")) {
            let record = fs::read_to_string(lab.path("parent").join(file)).unwrap();
            assert!(record.contains(&format!(r#""format":{format},"#)), "{file}");
        }

        let spikes = lab.stdout("spikes parent");
        for folder in ["parent/spikes", "parent/state"] {
            fs::remove_dir_all(lab.path(folder)).unwrap();
        }
        assert!(lab.refusal("verify parent --repair").contains("the state at 80 ms is damaged"));
        assert_eq!(lab.stdout("spikes parent"), spikes);
        assert!(!lab.path("parent/state").exists());
    }
}
