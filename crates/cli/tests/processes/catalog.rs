//! What a store records of its origin, and listing, comparing and pruning many stores.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use crate::lab::Lab;
use crate::retiring::prune_retired;

const MODEL: &str = r#"
name = "cells"
[[populations]]
name = "E"
size = 20
model = "iaf_psc_exp"
poisson = [{ rate = 8000, weight = 25 }]
currents = [{ amplitude = 0, start = 60 }]
"#;

fn names(lab: &Lab, options: &str) -> Vec<String> {
    let listed = lab.json(&format!("list {options}"));
    let name = |run: &Value| run["store"].as_str().unwrap().rsplit('/').next().unwrap().to_owned();
    let mut names: Vec<_> = listed["runs"].as_array().unwrap().iter().map(name).collect();
    names.sort();
    names
}

fn git(lab: &Lab, line: &str) -> String {
    let identity = ["-c", "user.name=A", "-c", "user.email=a@example.org", "-c", "commit.gpgsign=false"];
    let output =
        Command::new("git").args(identity).args(line.split(' ')).current_dir(lab.path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[test]
fn a_store_records_each_launch_that_it_accepts_and_a_note() {
    let lab = Lab::with_model(MODEL);
    ["init", "add model", "commit -m first"].iter().for_each(|line| drop(git(&lab, line)));
    lab.run("store", 20.0, "--note first");
    fs::write(lab.path("model"), format!("{MODEL}# A comment\n")).unwrap();
    lab.run("store", 40.0, "");
    lab.refusal("run model --out store --duration 60 --seed 2 --note refused");

    let status = lab.status("store");
    let [made, extended] = &status["launches"].as_array().unwrap()[..] else { panic!("{status}") };
    assert_eq!(
        made["command"],
        "ranvier run model --out store --duration 20 --threads 1 --note first --json"
    );
    assert_eq!(made["user"], ranvier_run::user());
    assert_eq!(made["git"], json!({"commit": git(&lab, "rev-parse HEAD"), "modified": false}));
    assert_eq!((&extended["git"]["modified"], &status["note"]), (&json!(true), &json!("first")));

    lab.stdout("note store second");
    assert_eq!(lab.status("store")["note"], "second");
    lab.run("store", 20.0, "--seed 2 --overwrite");
    let status = lab.status("store");
    assert_eq!((status["launches"].as_array().unwrap().len(), &status["note"]), (1, &Value::Null));
    assert!(lab.refusal("note elsewhere text").contains("no run") && !lab.path("elsewhere").exists());
}

#[test]
fn reading_a_repository_starts_no_program_that_it_names() {
    let lab = Lab::with_model(MODEL);
    fs::write(lab.path(".gitattributes"), "model filter=theirs\n").unwrap();
    ["init", "add model", "commit -m first"].iter().for_each(|line| drop(git(&lab, line)));
    // An empty entry of PATH finds this in the folder of the model.
    let program = lab.path("git");
    fs::write(&program, format!("#!/bin/sh\n: >{}\ncat\n", lab.path("it-ran").display())).unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    for setting in ["core.fsmonitor", "filter.theirs.clean"] {
        git(&lab, &format!("config {setting} {}", program.display()));
    }
    // After unpacking, a file's times are not those in the index, so its contents have to be compared.
    File::open(lab.path("model")).unwrap().set_modified(UNIX_EPOCH).unwrap();
    let expected = json!({"commit": git(&lab, "rev-parse HEAD"), "modified": false});

    for (store, path) in [("plain", "/usr/bin:/bin"), ("beside", ":/usr/bin:/bin")] {
        let mut launch = lab.command(&format!("run model --out {store} --duration 20 --threads 1"));
        assert!(launch.env("PATH", path).output().unwrap().status.success());
        assert!(!lab.path("it-ran").exists());
        assert_eq!(lab.status(store)["launches"][0]["git"], expected);
    }
}

#[test]
fn a_sparse_checkout_and_untracked_files_in_a_submodule_are_no_changes() {
    let lab = Lab::with_model(MODEL);
    for folder in ["library", "left-out"] {
        fs::create_dir(lab.path(folder)).unwrap();
        fs::write(lab.path(folder).join("file"), "first").unwrap();
    }
    let library = ["-C library init", "-C library add file", "-C library commit -m first"];
    let own = [
        "init",
        "submodule add ./library",
        "add model left-out",
        "commit -m first",
        "sparse-checkout set nothing",
    ];
    library.iter().chain(&own).for_each(|line| drop(git(&lab, line)));
    let is_modified = || {
        _ = fs::remove_dir_all(lab.path("store"));
        lab.run("store", 1.0, "");
        lab.status("store")["launches"][0]["git"]["modified"].as_bool().unwrap()
    };
    fs::write(lab.path("library/cache"), "").unwrap();
    assert!(!lab.path("left-out").exists() && !is_modified());
    fs::write(lab.path("library/file"), "changed").unwrap();
    assert!(is_modified());
    git(&lab, "-C library commit -a -m second");
    assert!(is_modified());
    git(&lab, "commit -a -m second");
    assert!(!is_modified());
    fs::remove_file(lab.path(".gitmodules")).unwrap();
    assert!(is_modified());
}

#[test]
fn an_index_that_cannot_be_read_leaves_open_whether_there_are_changes() {
    let lab = Lab::with_model(MODEL);
    fs::create_dir(lab.path("left-out")).unwrap();
    fs::write(lab.path("left-out/file"), "").unwrap();
    ["init", "add model left-out", "commit -m first"].iter().for_each(|line| drop(git(&lab, line)));
    let expected = json!({"commit": git(&lab, "rev-parse HEAD"), "modified": null});
    let recorded = || {
        _ = fs::remove_dir_all(lab.path("store"));
        lab.run("store", 1.0, "");
        lab.status("store")["launches"][0]["git"].clone()
    };
    git(&lab, "update-index --split-index");
    assert_eq!(recorded(), expected);
    assert!(lab.stdout("status store").contains("could not be compared"));
    git(&lab, "update-index --no-split-index");
    git(&lab, "sparse-checkout set --sparse-index nothing");
    assert_eq!(recorded(), expected);

    // A split index without entries, whose shared part is itself.
    let endless = [&b"DIRC\0\0\0\x02\0\0\0\0link\0\0\0\x14"[..], &[0; 40]].concat();
    for name in ["index", &format!("sharedindex.{}", "0".repeat(40))] {
        fs::write(lab.path(".git").join(name), &endless).unwrap();
    }
    assert_eq!(recorded(), expected);
}

#[test]
fn a_file_that_no_memory_holds_does_not_end_the_list_of_a_shared_folder() {
    let lab = Lab::with_model(MODEL);
    ["runs/ours", "runs/theirs"].iter().for_each(|store| drop(lab.run(store, 1.0, "")));
    File::create(lab.path("runs/theirs/log/0000000000.json")).unwrap().set_len(1 << 40).unwrap();
    let limited = lab.wrapped(&format!("prlimit --as={}", 1_u64 << 39), "list runs").output().unwrap();
    assert!(String::from_utf8_lossy(&limited.stdout).contains("ours"), "{limited:?}");
}

#[test]
fn text_from_a_store_cannot_command_the_terminal() {
    const NOTE: &str = "\x1b[2K\r\u{9b}1A\x07\nforged row";
    let lab = Lab::with_model(MODEL);
    lab.run("runs/ours", 20.0, "");
    let mut launch = lab.command("run model --out runs/theirs --duration 20 --threads 1");
    assert!(launch.args(["--note", NOTE, "--set", "name=a\u{9b}2K"]).output().unwrap().status.success());
    for line in [
        "list runs",
        "status runs/theirs",
        "status runs/theirs --json",
        "diff runs/ours runs/theirs",
        "prune runs --note *",
    ] {
        let shown = lab.stdout(line);
        assert!(!shown.contains(|it: char| it.is_control() && it != '\n'), "{line}: {shown:?}");
        assert!(shown.contains("\\u009b") && !shown.contains("\nforged"), "{line}: {shown}");
    }
    assert_eq!(lab.status("runs/theirs")["note"], NOTE);
}

#[test]
fn runs_are_found_at_any_depth_and_chosen_by_what_they_record() {
    let lab = Lab::with_model(MODEL);
    lab.run("runs/a", 20.0, "--note figure-2");
    lab.run("runs/a/inner", 20.0, "--set name=other");
    lab.run("runs/deep/er/b", 20.0, "");
    lab.run("runs/old", 20.0, "");
    fs::remove_dir_all(lab.path("runs/old/provenance")).unwrap();
    fs::create_dir_all(lab.path("runs/damaged/log")).unwrap();
    fs::write(lab.path("runs/damaged/log/0000000000.json"), "?").unwrap();
    symlink(lab.path("runs"), lab.path("runs/loop")).unwrap();

    assert_eq!(names(&lab, "runs"), ["a", "b", "inner", "old"]);
    assert_eq!(names(&lab, "runs --note fig*"), ["a"]);
    assert_eq!(names(&lab, "runs --model other --state finished"), ["inner"]);
    assert_eq!(names(&lab, "runs --user unknown"), ["old"]);
    assert_eq!(names(&lab, "runs --newer-than 1d --name ?"), ["a", "b"]);
    assert!(names(&lab, "runs --older-than 1d").is_empty());
    let warnings = lab.command("list runs").output().unwrap().stderr;
    assert!(String::from_utf8(warnings).unwrap().contains("runs/damaged"));
}

#[test]
fn pruning_takes_only_what_was_shown_and_is_plainly_unwanted() {
    let lab = Lab::with_model(MODEL);
    for store in ["runs/plain", "runs/shared", "runs/shared/inner", "runs/old", "outside"] {
        lab.run(store, 20.0, "");
    }
    lab.run("runs/noted", 20.0, "--note paper");
    fs::remove_dir_all(lab.path("runs/old/provenance")).unwrap();
    fs::create_dir_all(lab.path("runs/no-store/log")).unwrap();
    let strangers = ["runs/shared/figure.png", "runs/no-store/log/0000000000.json"];
    strangers.iter().for_each(|file| fs::write(lab.path(file), "mine").unwrap());
    symlink(lab.path("outside"), lab.path("runs/link")).unwrap();
    let _live = lab.start_run("runs/live", "");
    lab.await_commit("runs/live");

    let before = names(&lab, "runs");
    assert!(lab.refusal("prune runs --delete").contains("say which"));
    let shown = lab.stdout("prune runs --name *");
    lab.stdout("prune runs --older-than 1d --delete");
    assert_eq!(names(&lab, "runs"), before);

    assert_eq!(lab.stdout("prune runs --name * --delete"), shown);
    assert_eq!(names(&lab, "runs --state retired"), ["inner", "plain", "shared"]);
    prune_retired(&lab, "runs");
    assert_eq!(names(&lab, "runs"), ["live", "noted", "old"]);
    lab.stdout("prune runs --user * --note * --delete");
    prune_retired(&lab, "runs");
    assert_eq!(names(&lab, "runs --state retired"), ["noted", "old"]);
    prune_retired(&lab, "runs --user * --note *");
    assert_eq!(names(&lab, "runs"), ["live"]);
    assert!(!lab.path("runs/plain/spikes").exists() && strangers.iter().all(|file| lab.path(file).exists()));
    lab.stdout("verify outside");
    lab.await_commit("runs/live");
}

#[test]
fn the_rest_of_a_run_whose_deletion_was_killed_is_named_and_then_pruned() {
    let lab = Lab::with_model(MODEL);
    lab.run("runs/a", 20.0, "");
    let folder = lab.path("runs/a/spikes/epoch-1").canonicalize().unwrap();
    let killing = format!(
        "strace -fqq -o /dev/null -P {} -e trace=unlinkat -e inject=unlinkat:error=EIO:signal=KILL",
        folder.display()
    );
    let deletion = format!("remove runs/a --retired {}", lab.stdout("remove runs/a"));
    assert!(!lab.wrapped(&killing, &deletion).output().unwrap().status.success());
    let prune = "prune runs --name * --delete";
    let said = |line| String::from_utf8(lab.command(line).output().unwrap().stderr).unwrap();
    for line in ["list runs", prune] {
        assert!(said(line).contains("runs/a holds the rest of a run"), "{line}: {}", said(line));
    }
    prune_retired(&lab, "runs");
    assert!(!folder.exists() && !said(prune).contains("warning"));
}

#[test]
fn a_comparison_says_what_differs_and_from_when() {
    let lab = Lab::with_model(MODEL);
    lab.run("a", 100.0, "--window 30");
    lab.run("same", 100.0, "--ranks 2");
    lab.run("shorter", 70.0, "");
    lab.run("stimulated", 100.0, "--set populations.E.currents.0.amplitude=1e6");
    lab.run("larger", 100.0, "--scale 2 --seed 2");
    let diff = |other: &str| lab.json(&format!("diff a {other}"));

    let same = diff("same");
    assert!(same["fields"].get("run_id").is_none(), "{same}");
    assert_eq!(
        (&same["spikes"], &same["model"], &same["rates_hz"]),
        (&json!({"are": "identical"}), &json!([]), &json!({}))
    );
    assert_eq!(diff("shorter")["spikes"], json!({"are": "same_as_recorded", "from_ms": 0.0, "to_ms": 70.0}));
    let stimulated = diff("stimulated");
    assert_eq!(stimulated["spikes"], json!({"are": "different", "first_at_ms": 60.1}));
    assert!(stimulated["model"][0].as_str().unwrap().starts_with("populations.E.currents is"));
    let larger = diff("larger");
    assert_eq!(
        (&larger["spikes"]["are"], &larger["fields"]["seed"]),
        (&json!("not_comparable"), &json!([1, 2]))
    );
    lab.run("shorter", 100.0, "--change-at 70 --set populations.E.currents.0.amplitude=9");
    let changed = diff("shorter")["model"].to_string();
    assert!(
        changed.contains("changed on the way, last at 70 ms") && changed.contains("not 9 pA"),
        "{changed}"
    );
    assert!(lab.stdout("diff a stimulated").contains("first at 60.1 ms"));
}
