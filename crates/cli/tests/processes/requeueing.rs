//! Slurm starts a job's script again with the same words, `--overwrite` among them.

use serde_json::Value;

use crate::lab::{Lab, results};

/// The identity of the run in `store` after a launch with `--overwrite`, in a job that was requeued `restarts` times.
fn overwrite(lab: &Lab, job: u32, restarts: u32, duration_ms: f64, options: &str) -> Value {
    in_job(lab, job, restarts).run("store", duration_ms, &format!("--overwrite {options}"))["run_id"].clone()
}

fn in_job(lab: &Lab, job: u32, restarts: u32) -> Lab {
    let count = if restarts > 0 { format!("SLURM_RESTART_COUNT={restarts}") } else { String::new() };
    lab.under(&format!("env SLURM_JOB_ID={job} {count}"))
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
