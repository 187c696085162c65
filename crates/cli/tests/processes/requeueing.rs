//! Slurm starts a job's script again with the same words, `--overwrite` among them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output};

use serde_json::Value;

use crate::lab::{Lab, eventually, results};

/// The identity of the run in `store` after a launch with `--overwrite`, in a job that was requeued `restarts` times.
fn overwrite(lab: &Lab, job: u32, restarts: u32, duration_ms: f64, options: &str) -> Value {
    in_job(lab, job, restarts).run("store", duration_ms, &format!("--overwrite {options}"))["run_id"].clone()
}

fn in_job(lab: &Lab, job: u32, restarts: u32) -> Lab {
    let count = if restarts > 0 { format!("SLURM_RESTART_COUNT={restarts}") } else { String::new() };
    lab.under(&format!("env XDG_STATE_HOME={} SLURM_JOB_ID={job} {count}", lab.path("state").display()))
}

/// What a command gives there, with the programs in `bin` in the place of Slurm's.
fn output_in_job(lab: &Lab, job: u32, restarts: u32, line: &str) -> Output {
    let state = lab.path("state");
    let job =
        format!("env XDG_STATE_HOME={} SLURM_JOB_ID={job} SLURM_RESTART_COUNT={restarts}", state.display());
    let path = format!("{}:{}", lab.path("bin").display(), std::env::var("PATH").unwrap());
    lab.wrapped(&job, line).env("PATH", path).output().unwrap()
}

#[test]
fn a_requeued_job_resumes_the_run_that_it_has_begun() {
    let lab = Lab::new();
    lab.run("warm", 5.0, "");
    let expected = lab.run("expected", 30.0, "--from warm");
    lab.run("store", 10.0, "--seed 2");
    let first = overwrite(&lab, 7, 0, 10.0, "--from warm");
    lab.stdout("remove warm");
    assert_eq!(overwrite(&lab, 7, 1, 20.0, "--from warm"), first);
    // This is how Python overwrites if it has a launcher.
    for steps in ["--check-overwrite", "--check-overwrite --only-clear"] {
        in_job(&lab, 7, 2).stdout(&format!("run model --out store --duration 30 --from warm {steps}"));
    }
    assert_eq!(overwrite(&lab, 7, 2, 30.0, "--from warm"), first);
    assert_eq!(results(&lab.status("store")), results(&expected));
}

#[test]
fn a_requeued_job_still_overwrites_any_other_run() {
    let lab = Lab::new();
    let mut before = overwrite(&lab, 7, 0, 20.0, "");
    for (why, job, restarts, duration_ms, options) in [
        ("another job made it", 8, 1, 20.0, ""),
        ("this very start made it", 8, 1, 20.0, ""),
        ("it is too long", 8, 2, 10.0, ""),
        ("it has another seed", 8, 3, 10.0, "--seed 2"),
    ] {
        let after = overwrite(&lab, job, restarts, duration_ms, options);
        assert_ne!(after, before, "{why}");
        before = after;
    }
}

/// The script trains in stages, and probes each in one scratch store. It is requeued after the second training.
fn assert_probes_each_stage(ends_ms: [f64; 3], skips_training: bool) {
    let lab = Lab::new();
    let mut restarts = 0;
    for (round, end_ms) in (1..).zip(ends_ms) {
        let train = |restarts| in_job(&lab, 7, restarts).run("train", f64::from(10 * round), "");
        train(restarts);
        if round == 2 {
            restarts += 1;
            _ = (!skips_training).then(|| train(restarts));
        }
        let probe = in_job(&lab, 7, restarts).run("store", end_ms, "--from train --overwrite");
        let expected = lab.run("expected", end_ms, "--from train --overwrite");
        assert_eq!(results(&probe), results(&expected), "it probed another stage in round {round}");
    }
}

#[test]
fn a_requeued_job_forks_anew_from_a_parent_that_it_has_taken_further() {
    assert_probes_each_stage([40.0, 40.0, 40.0], false);
    assert_probes_each_stage([15.0, 25.0, 35.0], true);
}

#[test]
fn but_it_keeps_the_fork_of_a_step_that_it_repeats_although_its_user_has_extended_the_parent() {
    let lab = Lab::new();
    in_job(&lab, 7, 0).run("warm", 10.0, "");
    let first = overwrite(&lab, 7, 0, 30.0, "--from warm");
    lab.run("warm", 20.0, "");
    assert_eq!(overwrite(&lab, 7, 1, 30.0, "--from warm"), first);
    in_job(&lab, 7, 2).run("warm", 10.0, "");
    assert_eq!(overwrite(&lab, 7, 2, 30.0, "--from warm"), first);
}

/// Gives a `line` of a script. Once the job is requeued it has to fail with the `refusal`, and else to succeed.
fn give(lab: &Lab, restarts: u32, line: &str, refusal: Option<&str>) {
    let output = output_in_job(lab, 7, restarts, &format!("{line} --threads 1"));
    let refusal = refusal.filter(|_| restarts > 0);
    let Some(refusal) = refusal else { return assert!(output.status.success(), "{line}: {output:?}") };
    assert!(!output.status.success(), "{line} should fail");
    assert!(String::from_utf8_lossy(&output.stderr).contains(refusal), "{line}: {output:?}");
}

#[test]
fn a_script_that_is_given_again_from_its_top_keeps_what_it_has_made_of_an_earlier_stage() {
    let lab = Lab::new();
    let start = |restarts| {
        let goes_on = |line| give(&lab, restarts, line, None);
        let is_refused = |line| give(&lab, restarts, line, Some("stays, since this job made it"));
        goes_on("run model --out train --duration 10");
        is_refused("run train --out small --scale 0.5 --duration 10 --overwrite");
        is_refused("run train --out fork --from train --duration 40 --overwrite");
        goes_on("run model --out resumed --from train --duration 40 --overwrite");
        is_refused("sweep model --out forks --from train --seeds 1 --duration 40 --overwrite");
        is_refused("sweep train --out seeds --seeds 2 --duration 10 --overwrite");
        goes_on("run model --out train --change-at 10 --duration 20 --set populations.*/E.params.I_e=900");
        let header = |store| fs::read(lab.path(store).join("log/0000000000.json")).unwrap();
        ["small", "fork", "resumed", "forks/seed=1", "seeds/seed=2"].map(header)
    };
    assert!(start(0) == start(1));
}

#[test]
fn but_it_goes_on_if_it_takes_only_the_model_of_a_run_that_was_merely_extended() {
    let lab = Lab::new();
    let start = |restarts| {
        let spikes = |store| lab.stdout(&format!("spikes {store}"));
        let small = [10, 20].map(|end| {
            for line in [
                "run model --out train",
                "run train --out small --scale 0.5 --overwrite",
                "sweep train --out seeds --seeds 2 --overwrite",
            ] {
                give(&lab, restarts, &format!("{line} --duration {end}"), None);
            }
            spikes("small")
        });
        // A sweep keeps a run that is longer than it asks for, so only its last round is the same.
        (small, spikes("seeds/seed=2"))
    };
    assert!(start(0) == start(1));
}

/// A script probes two stages with this `line`, and deletes each probe. It is given again from its top.
fn assert_takes_no_later_stage(line: &str) {
    let lab = Lab::new();
    let probe = |restarts| {
        give(&lab, restarts, &format!("{line} --out probe --duration 40"), Some("no longer has the"));
        _ = fs::remove_dir_all(lab.path("probe"));
    };
    give(&lab, 0, "run model --out train --duration 10", None);
    probe(0);
    give(
        &lab,
        0,
        "run model --out train --change-at 10 --duration 20 --set populations.*/E.params.I_e=900",
        None,
    );
    probe(0);
    give(&lab, 1, "run model --out train --duration 10", None);
    probe(1);
}

#[test]
fn nor_does_it_take_a_later_stage_for_a_probe_that_it_has_deleted() {
    assert_takes_no_later_stage("run train --from train --overwrite");
    assert_takes_no_later_stage("run train --scale 0.5 --overwrite");
    assert_takes_no_later_stage("sweep train --from train --seeds 1 --overwrite");
}

/// A known issue. Only a launch that overwrites notes what it takes.
#[test]
#[should_panic(expected = "--out probe --duration 40 should fail")]
fn not_even_without_overwrite() {
    assert_takes_no_later_stage("run train --from train");
}

/// A known issue. The fork of the last stage is resumed, as it has to be for a script that skips its finished rounds.
#[test]
#[should_panic(expected = "it got the last stage")]
fn nor_if_the_probe_of_the_last_stage_is_still_there() {
    let lab = Lab::new();
    let round = |restarts, end_ms| {
        in_job(&lab, 7, restarts).run("train", end_ms, "");
        let line = "run model --out probe --from train --duration 40 --threads 1 --overwrite --json";
        serde_json::from_slice::<Value>(&output_in_job(&lab, 7, restarts, line).stdout)
    };
    round(0, 10.0).unwrap();
    let last = round(0, 20.0).unwrap();
    assert!(!round(1, 10.0).is_ok_and(|it| it["run_id"] == last["run_id"]), "it got the last stage");
}

#[test]
fn but_a_script_that_skips_its_later_stage_makes_a_deleted_probe_of_that_again() {
    let lab = Lab::new();
    let start = |restarts| {
        let job = in_job(&lab, 7, restarts);
        job.run("train", 10.0, "");
        _ = (restarts == 0).then(|| job.run("train", 20.0, ""));
        let probe = job.run("probe", 40.0, "--from train --overwrite");
        job.stdout("remove probe");
        probe
    };
    assert_eq!(results(&start(0)), results(&start(1)));
}

/// A known issue. It gives the same words to the same stores as a script that repeats its last fork.
#[test]
#[should_panic(expected = "it probed another stage in round 2")]
fn nor_does_one_that_skips_the_training_keep_an_earlier_fork_with_the_same_end() {
    assert_probes_each_stage([40.0, 40.0, 40.0], true);
}

#[test]
fn a_script_that_skips_only_its_later_stage_goes_on_with_what_it_has_made_of_that() {
    let lab = Lab::new();
    let start = |restarts| {
        let job = in_job(&lab, 7, restarts);
        job.run("train", 10.0, "");
        if restarts == 0 {
            job.run("train", 20.0, "--change-at 10 --set populations.*/E.params.I_e=900");
        }
        let give = |options| job.json(&format!("run train {options} --duration 30 --threads 1 --overwrite"));
        ["--out small --scale 0.25", "--out fork --from train"].map(|it| give(it)["run_id"].clone())
    };
    assert_eq!(start(0), start(1));
}

#[test]
fn a_requeued_job_keeps_what_it_has_made_of_an_older_warm_up_that_it_has_taken_further_since() {
    for (line, store) in [
        ("sweep model --out forks --from warm --seeds 1", "forks/seed=1"),
        ("sweep warm --out seeds --seeds 2", "seeds/seed=2"),
        ("run warm --out small --scale 0.5", "small"),
    ] {
        let lab = Lab::new();
        lab.run("warm", 10.0, "");
        let give = |restarts| {
            output_in_job(&lab, 7, restarts, &format!("{line} --duration 30 --threads 1 --overwrite"))
        };
        let header = || fs::read(lab.path(store).join("log/0000000000.json")).unwrap();
        assert!(give(0).status.success());
        let made = header();
        assert!(give(1).status.success(), "{line} does not resume");
        in_job(&lab, 7, 1).run("warm", 20.0, "--change-at 10 --set populations.*/E.params.I_e=900");
        for restarts in [2, 3] {
            let said = String::from_utf8(give(restarts).stderr).unwrap();
            assert!(header() == made, "{line} replaced its run");
            assert!(said.contains("stays, since"), "{line}: {said}");
        }
    }
}

#[test]
fn so_it_does_with_the_forks_of_one_that_it_has_merely_extended() {
    let lab = Lab::new();
    lab.run("warm", 10.0, "");
    let start = |restarts| {
        let line = "sweep model --out forks --from warm --seeds 1 --duration 30 --threads 1 --overwrite";
        output_in_job(&lab, 7, restarts, line);
        in_job(&lab, 7, restarts).run("warm", 20.0, "");
        fs::read(lab.path("forks/seed=1/log/0000000000.json")).unwrap()
    };
    assert!(start(0) == start(1), "the forks were replaced");
}

#[test]
fn but_it_replaces_the_older_run_that_it_had_not_come_to_replace() {
    let lab = Lab::new();
    lab.run("warm", 10.0, "");
    let older = lab.run("store", 5.0, "")["run_id"].clone();
    let line = "run model --out store --duration 30 --from warm --threads 1 --overwrite";
    // The job is cut off in its copy of the parent's state.
    let state = lab.path("store/state");
    let kill =
        format!("strace -fqq -o /dev/null -P {} -e trace=fsync -e inject=fsync:signal=KILL", state.display());
    let job = format!("env XDG_STATE_HOME={} SLURM_JOB_ID=7 {kill}", lab.path("state").display());
    assert!(!lab.wrapped(&job, line).output().unwrap().status.success());
    assert_eq!(lab.status("store")["committed_ms"], 5.0);
    lab.run("warm", 20.0, "");
    assert_ne!(overwrite(&lab, 7, 1, 30.0, "--from warm"), older);
}

/// A known issue. A sweep notes no stage for a run that is finished already.
#[test]
#[should_panic(expected = "it is refused")]
fn and_forks_anew_from_a_warm_up_that_a_sweep_has_made_anew() {
    let lab = Lab::new();
    let warm_up = |restarts, current| {
        let sweep = "sweep model --out warm --seeds 1 --duration 10 --threads 1 --overwrite";
        let line = format!("{sweep} --set populations.*/E.params.I_e={current}");
        assert!(output_in_job(&lab, 7, restarts, &line).status.success());
    };
    let probe = "run model --out store --duration 20 --from warm/seed=1 --threads 1 --overwrite";
    warm_up(0, 500);
    assert!(output_in_job(&lab, 7, 0, probe).status.success());
    warm_up(0, 600);
    warm_up(1, 600);
    assert!(output_in_job(&lab, 7, 1, probe).status.success(), "it is refused");
}

#[test]
fn but_it_forks_anew_once_its_script_has_come_to_the_later_stage() {
    let lab = Lab::new();
    let train = |restarts, end_ms: u32| {
        let line = format!("sweep model --out train --seeds 1 --threads 1 --duration {end_ms}");
        assert!(output_in_job(&lab, 7, restarts, &line).status.success());
    };
    let probe = |restarts| overwrite(&lab, 7, restarts, 40.0, "--from train/seed=1");
    train(0, 10);
    let first = probe(0);
    train(0, 20);
    // This start is given from the top, and the next skips what is done.
    assert_eq!(probe(1), first);
    let second = probe(1);
    assert_ne!(second, first);
    train(2, 30);
    let third = overwrite(&lab, 7, 2, 50.0, "--from train/seed=1");
    assert_ne!(third, second);
}

/// `sbatch` passes on the count of the job that gives it, and Slurm sets another only from the first requeue on.
fn is_requeue_noticed_with_an_inherited_count(has_scontrol: bool) -> bool {
    let lab = Lab::new();
    fs::create_dir(lab.path("bin")).unwrap();
    let start = |restarts: u32| {
        let answer =
            format!("echo JobId=77 Restarts=5; echo JobId=7 Requeue=1 Restarts={restarts} BatchFlag=1");
        let script = format!("#!/bin/sh\n{}\n", if has_scontrol { &answer } else { "exit 1" });
        fs::write(lab.path("scontrol"), script).unwrap();
        // A file that this process has written may still be open in a child, and could not be run then.
        let installed = Command::new("install").args([lab.path("scontrol"), lab.path("bin")]).status();
        assert!(installed.unwrap().success());
        let (state, bin, path) = (lab.path("state"), lab.path("bin"), std::env::var("PATH").unwrap());
        let places = format!("XDG_STATE_HOME={} PATH={}:{path}", state.display(), bin.display());
        let job = lab.under(&format!("env {places} SLURM_JOB_ID=7 SLURM_RESTART_COUNT=1 SLURMD_NODENAME=a"));
        job.run("store", 5.0, "--overwrite")["run_id"].clone()
    };
    start(0) == start(1)
}

#[test]
fn a_job_that_a_requeued_job_has_submitted_notices_its_own_first_requeue() {
    assert!(is_requeue_noticed_with_an_inherited_count(true));
}

/// A known issue. Both starts have the same variables.
#[test]
#[should_panic(expected = "it began anew")]
fn so_it_does_where_slurm_cannot_be_asked() {
    assert!(is_requeue_noticed_with_an_inherited_count(false), "it began anew");
}

#[test]
fn a_requeued_job_does_not_scale_the_model_of_its_own_run_again() {
    let lab = Lab::new();
    for restarts in [0, 1] {
        // The first time, this job has not made the run. The second time it has, but by another command.
        in_job(&lab, 7 + restarts, 0).run("store", 10.0, "--overwrite --scale 0.25");
        let small = lab.status("store")["neurons"].as_u64().unwrap();
        let line = "run store --out store --duration 10 --threads 1 --overwrite --scale 2";
        let [first, second] = [restarts, restarts + 1].map(|it| in_job(&lab, 8, it).json(line));
        assert_eq!(first["neurons"], 2 * small);
        assert_eq!(second["run_id"], first["run_id"]);
    }
}

#[test]
fn nor_does_it_take_the_model_of_a_later_stage_for_that_of_its_first() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    let stage = |restarts, options: &str| {
        in_job(&lab, 7, restarts).json(&format!("run store --out store --threads 1 {options}"))
    };
    let first = "--overwrite --duration 50 --set populations.*/E.params.I_e=900";
    let expected = stage(0, first);
    stage(0, "--change-at 50 --duration 60 --set populations.*/E.params.I_e=0");
    assert_eq!(stage(1, first)["spike_digest"], expected["spike_digest"]);
}

#[test]
fn a_requeued_job_spares_what_was_computed_in_its_store_while_it_waited() {
    let lab = Lab::new();
    let uses: [(&str, &dyn Fn()); 4] = [
        ("overwritten", &|| _ = lab.run("store", 5.0, "--seed 2 --overwrite")),
        ("overwritten by another job", &|| _ = overwrite(&lab, 99, 0, 5.0, "--seed 2")),
        ("extended", &|| _ = lab.run("store", 15.0, "")),
        ("moved away", &|| {
            fs::rename(lab.path("store"), lab.path("aside")).unwrap();
            lab.run("store", 5.0, "--seed 2");
        }),
    ];
    for (job, (how, use_store)) in (7..).zip(uses) {
        overwrite(&lab, job, 0, 5.0, "");
        use_store();
        let made = lab.status("store");
        for (restarts, options) in [(1, "--overwrite"), (2, "--check-overwrite --only-clear")] {
            let line = format!("run model --out store --duration 10 --threads 1 {options}");
            assert!(in_job(&lab, job, restarts).refusal(&line).contains("while this job waited"), "{how}");
        }
        assert_eq!(results(&lab.status("store")), results(&made), "{how}");
    }
}

#[test]
fn so_it_does_if_the_record_of_that_launch_is_damaged() {
    let lab = Lab::new();
    overwrite(&lab, 7, 0, 5.0, "");
    let extended = lab.run("store", 15.0, "");
    fs::write(lab.of_run("store/provenance", "0000000002.json"), "{").unwrap();
    let refusal = in_job(&lab, 7, 1).refusal("run model --out store --duration 5 --threads 1 --overwrite");
    assert!(refusal.contains("while this job waited"), "{refusal}");
    assert_eq!(results(&lab.status("store")), results(&extended));
}

/// In a job that was submitted from the lab's folder, on a `node` that has a home of its own.
fn on_node(lab: &Lab, node: &str, restarts: u32) -> Lab {
    let (home, folder) = (lab.path(node), lab.path(""));
    let places = format!("XDG_STATE_HOME={} SLURM_SUBMIT_DIR={}", home.display(), folder.display());
    lab.under(&format!("env {places} SLURM_JOB_ID=7 SLURM_RESTART_COUNT={restarts}"))
}

#[test]
fn so_it_does_if_each_node_has_its_own_home() {
    let lab = Lab::new();
    lab.run("store", 5.0, "--seed 3");
    // It was requeued before it had come to the store.
    let first = on_node(&lab, "a", 1).run("store", 5.0, "--overwrite");
    assert_eq!(on_node(&lab, "b", 2).run("store", 10.0, "--overwrite")["run_id"], first["run_id"]);
    fs::remove_dir_all(lab.path("store")).unwrap();
    let made = lab.run("store", 5.0, "--seed 2");
    let refusal =
        on_node(&lab, "c", 3).refusal("run model --out store --duration 10 --threads 1 --overwrite");
    assert!(refusal.contains("while this job waited"), "{refusal}");
    assert_eq!(results(&lab.status("store")), results(&made));
}

#[test]
fn a_requeued_job_replaces_the_run_that_it_was_cut_off_from_removing() {
    let lab = Lab::new();
    lab.run("old", 5.0, "--seed 2");
    assert!(
        Command::new("cp").arg("-r").args([lab.path("old"), lab.path("store")]).status().unwrap().success()
    );
    let expected = in_job(&lab, 7, 0).run("store", 5.0, "--overwrite");
    fs::remove_dir_all(lab.path("store")).unwrap();
    fs::rename(lab.path("old"), lab.path("store")).unwrap();
    assert_eq!(results(&in_job(&lab, 7, 1).run("store", 5.0, "--overwrite")), results(&expected));
}

#[test]
fn but_not_if_that_run_was_taken_further_while_it_waited() {
    let lab = Lab::new();
    let launches = ["run model --out all/seed=1", "sweep model --out all --seeds 1"];
    for (job, launch) in (7..).zip(launches) {
        let line = format!("{launch} --duration 5 --threads 1 --overwrite --scale 0.5");
        lab.run("all/seed=1", 5.0, "--overwrite");
        assert!(
            Command::new("cp").arg("-r").args([lab.path("all"), lab.path("old")]).status().unwrap().success()
        );
        assert!(output_in_job(&lab, job, 0, &line).status.success());
        fs::remove_dir_all(lab.path("all")).unwrap();
        fs::rename(lab.path("old"), lab.path("all")).unwrap();
        let extended = lab.run("all/seed=1", 10.0, "");
        let said = String::from_utf8(output_in_job(&lab, job, 1, &line).stderr).unwrap();
        assert!(said.contains("while this job waited"), "{launch}: {said}");
        assert_eq!(results(&lab.status("all/seed=1")), results(&extended));
    }
}

#[test]
fn a_job_that_can_keep_no_notes_replaces_only_its_own_runs_once_it_is_requeued() {
    let lab = Lab::new();
    fs::write(lab.path("state"), "no folder").unwrap();
    lab.run("store", 5.0, "--seed 2");
    let first = overwrite(&lab, 7, 0, 5.0, "");
    assert_ne!(overwrite(&lab, 7, 1, 5.0, "--seed 3"), first);
    lab.run("store", 5.0, "--seed 2 --overwrite");
    let refusal = in_job(&lab, 7, 2).refusal("run model --out store --duration 5 --threads 1 --overwrite");
    assert!(refusal.contains("XDG_STATE_HOME"), "{refusal}");
}

#[test]
fn a_requeued_sweep_spares_the_runs_that_were_made_while_it_waited() {
    let lab = Lab::new();
    let line = "sweep model --out all --duration 5 --seeds 1 --threads 1 --overwrite";
    let in_job = |restarts| output_in_job(&lab, 7, restarts, line);
    let other = format!("{line} --set populations.*/E.params.I_e=900");
    lab.stdout(&other);
    assert!(in_job(0).status.success() && in_job(1).status.success());
    lab.stdout(&other);
    let before = lab.stdout("list all --json");
    assert!(String::from_utf8(in_job(2).stderr).unwrap().contains("while this job waited"));
    assert_eq!(lab.stdout("list all --json"), before);
}

/// A known issue. The script skips its first sweep after the requeue, and its notes do not tell the two apart.
#[test]
#[should_panic(expected = "while this job waited")]
fn a_job_that_is_requeued_between_two_sweeps_into_one_folder_goes_on_with_the_second() {
    let lab = Lab::new();
    let line = |seed| format!("sweep model --out all --duration 5 --seeds {seed} --threads 1 --overwrite");
    lab.stdout(&format!("{} --scale 0.25", line("1,2")));
    for (restarts, seed) in [(0, "1"), (1, "2")] {
        let output = output_in_job(&lab, 7, restarts, &line(seed));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn a_requeued_job_replaces_the_runs_that_the_tasks_of_its_own_sweep_have_made() {
    let lab = Lab::new();
    fs::create_dir(lab.path("bin")).unwrap();
    let task = "SLURM_JOB_ID=99 SLURM_RESTART_COUNT=0 SLURM_ARRAY_JOB_ID=99 SLURM_ARRAY_TASK_ID=0";
    let sbatch = format!("for last; do :; done; {task} bash \"$last\"; echo 99");
    for (name, text) in [("squeue", ""), ("srun", "shift; exec \"$@\""), ("sbatch", sbatch.as_str())] {
        fs::write(lab.path("bin").join(name), format!("#!/bin/sh\n{text}\n")).unwrap();
        fs::set_permissions(lab.path("bin").join(name), fs::Permissions::from_mode(0o755)).unwrap();
    }
    for (restarts, scale) in [(0, 0.25), (1, 0.5)] {
        let line = "sweep model --out all --duration 5 --seeds 1 --threads 1 --overwrite --slurm --detach";
        let output = output_in_job(&lab, 7, restarts, &format!("{line} --scale {scale}"));
        assert!(output.status.success(), "{output:?}");
        let expected = lab.run("expected", 5.0, &format!("--overwrite --scale {scale}"));
        assert_eq!(results(&lab.status("all/seed=1")), results(&expected));
    }
}

#[test]
fn each_launch_of_a_requeued_job_takes_the_model_that_it_took_from_its_store_before() {
    let lab = Lab::new();
    let small = lab.run("store", 5.0, "--scale 0.125")["neurons"].as_u64().unwrap();
    for (restarts, factors) in [&[2][..], &[2], &[2, 4, 8]].into_iter().enumerate() {
        for factor in factors {
            let line = format!(
                "run store --out store --duration 5 --threads 1 --overwrite --scale 2 --note {restarts}"
            );
            assert_eq!(in_job(&lab, 7, restarts as u32).json(&line)["neurons"], factor * small);
        }
    }
    // A script that skips what it has done would mean the last of the three, and any other the first.
    let before = lab.status("store");
    for scale in [2, 3] {
        let line = format!("run store --out store --duration 5 --threads 1 --overwrite --scale {scale}");
        assert!(in_job(&lab, 7, 3).refusal(&line).contains("nothing tells which"));
    }
    assert_eq!(results(&lab.status("store")), results(&before));
}

#[test]
fn a_requeued_script_may_skip_the_steps_that_it_has_done() {
    let lab = Lab::new();
    lab.run("store", 5.0, "");
    let step = |restarts, set: &str| {
        let line = "run store --out store --duration 5 --threads 1 --overwrite";
        in_job(&lab, 7, restarts).json(&format!("{line} --set populations.*/E.params.{set}"))["run_id"]
            .clone()
    };
    step(0, "I_e=900");
    let second = step(0, "t_ref=5");
    assert_eq!([step(1, "t_ref=5"), step(2, "t_ref=5")], [second.clone(), second]);
}

#[test]
fn in_a_loop_of_pilots_and_large_runs_each_large_one_has_the_model_of_its_pilot() {
    let lab = Lab::new();
    let pilot = |restarts, scale: f64| {
        in_job(&lab, 7, restarts).run("store", 5.0, &format!("--overwrite --scale {scale}"))
    };
    let large = |restarts| {
        in_job(&lab, 7, restarts).json("run store --out store --duration 5 --threads 1 --overwrite --scale 2")
    };
    let (mut neurons, mut run) = (None, Value::Null);
    // The script skips this step later.
    lab.run("store", 5.0, "");
    large(0);
    // It is requeued after each pilot, and in the last large run.
    for (restarts, scale) in [(1, 0.125), (2, 0.25), (3, 0.5)] {
        pilot(restarts, scale);
        let summary = large(restarts + 1);
        assert!(summary["neurons"].as_u64() > neurons, "{scale}");
        (neurons, run) = (summary["neurons"].as_u64(), summary["run_id"].clone());
    }
    assert_eq!(large(5)["run_id"], run);
}

/// A script skips its pilot, and so begins with a large run of the store's model. It was requeued in a third step.
fn large_run_after(third_step: impl Fn(&Lab)) -> (Value, Output) {
    let lab = Lab::new();
    let large = "run store --out store --duration 5 --threads 1 --overwrite --scale 2 --json";
    overwrite(&lab, 7, 0, 5.0, "--scale 0.125");
    let first = serde_json::from_str(&in_job(&lab, 7, 0).stdout(large)).unwrap();
    third_step(&in_job(&lab, 7, 0));
    (first, output_in_job(&lab, 7, 1, large))
}

#[test]
fn a_step_does_not_take_the_model_of_the_next_in_which_its_job_was_requeued() {
    let (_, again) = large_run_after(|job| {
        let _killed = job.start_run("store", "--overwrite --scale 0.5 --seed 2");
        eventually("its first commit", || {
            let status = job.status("store");
            status["seed"] == 2
                && status["committed_ms"].as_f64() > Some(0.0)
                && status["launches"][0].is_object()
        });
    });
    assert!(String::from_utf8_lossy(&again.stderr).contains("requeued in a later step"), "{again:?}");
}

/// A known issue. A loop of pilots and large runs leaves the same store and the same notes, and means the new model.
#[test]
#[should_panic(expected = "it has another model")]
fn nor_that_of_one_which_had_ended() {
    let (first, again) = large_run_after(|job| _ = job.run("store", 5.0, "--overwrite --scale 0.5"));
    if let Ok(again) = serde_json::from_slice::<Value>(&again.stdout) {
        assert_eq!(results(&again), results(&first), "it has another model");
    }
}

#[test]
fn a_step_takes_the_model_that_its_own_start_has_put_into_the_store() {
    let lab = Lab::new();
    for (restarts, scale) in [(0, 0.125), (1, 0.25), (2, 0.5)] {
        let job = in_job(&lab, 7, restarts);
        let how = if restarts < 2 {
            "--overwrite"
        } else {
            job.stdout("remove store");
            ""
        };
        let pilot = job.run("store", 5.0, &format!("--scale {scale} {how}"))["neurons"].as_u64().unwrap();
        let large = job.json("run store --out store --duration 5 --threads 1 --overwrite --scale 2");
        assert_eq!(large["neurons"], 2 * pilot);
    }
}

#[test]
fn it_does_so_also_if_it_was_cut_off_between_two_runs() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    let line = "run store --out store --threads 1";
    let expected = in_job(&lab, 7, 0).json(&format!("{line} --overwrite --duration 50"));
    for (restarts, last) in [(1, "--duration 50"), (2, "--duration 50 --overwrite")] {
        let change = "--change-at 50 --duration 60 --set populations.*/E.params.I_e=900";
        in_job(&lab, 7, restarts - 1).json(&format!("{line} {change}"));
        in_job(&lab, 7, restarts).stdout(&format!("{line} --duration 50 --check-overwrite --only-clear"));
        // The first is how Python goes on if it has a launcher.
        let again = in_job(&lab, 7, 2 * restarts - 1).json(&format!("{line} {last}"));
        assert_eq!(results(&again), results(&expected));
    }
}

#[test]
fn or_as_a_step_from_a_file_had_emptied_the_store() {
    let lab = Lab::new();
    lab.run("store", 5.0, "--scale 0.25");
    let line = "run store --out store --duration 5 --threads 1 --overwrite --scale 2";
    let expected = in_job(&lab, 7, 0).json(line);
    in_job(&lab, 7, 0).stdout("run model --out store --duration 5 --check-overwrite --only-clear");
    assert_eq!(results(&in_job(&lab, 7, 1).json(line)), results(&expected));
}

#[test]
fn a_job_without_notes_knows_its_launch_by_its_command() {
    let lab = Lab::new();
    lab.run("store", 5.0, "--scale 0.25");
    let line = "run store --out store --duration 5 --threads 1 --overwrite --scale 2";
    let first = in_job(&lab, 7, 0).json(line);
    fs::remove_dir_all(lab.path("state")).unwrap();
    assert_eq!(in_job(&lab, 7, 1).json(line)["run_id"], first["run_id"]);
}

#[test]
fn a_requeued_job_resumes_its_run_although_that_lacks_the_record_of_its_launch() {
    let lab = Lab::new();
    let first = overwrite(&lab, 7, 0, 5.0, "");
    fs::remove_dir_all(lab.path("store/provenance")).unwrap();
    assert_eq!(overwrite(&lab, 7, 1, 10.0, ""), first);
}

#[test]
fn stages_that_take_their_model_from_their_store_can_be_given_again() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    let stages = || {
        let options = [
            "--duration 10",
            "--change-at 10 --duration 20 --set populations.*/E.params.I_e=500",
            "--change-at 20 --duration 30 --set populations.*/E.params.t_ref=5",
        ];
        options.map(|it| lab.json(&format!("run store --out store --threads 1 {it}")))
    };
    let (first, again) = (stages(), stages());
    assert_eq!(results(&again[2]), results(&first[2]));
}

#[test]
fn the_record_of_a_launch_is_written_again_after_an_error() {
    let lab = Lab::new();
    // The first time that a thread writes to this folder, it fails.
    let folder = lab.path("").canonicalize().unwrap().join("store/provenance");
    let failing = format!(
        "strace -f -o trace -P {} -e trace=linkat -e inject=linkat:error=EIO:when=1",
        folder.display()
    );
    let _job = lab.under(&failing).start_run("store", "");
    eventually("the record", || lab.status("store")["launches"].as_array().is_some_and(|it| it.len() == 1));
}
