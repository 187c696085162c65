//! Copies that a launcher started, told by the variables that it sets. `tools/clusters` has a real Slurm.

use crate::lab::{Lab, results};

fn srun(task: u32, tasks: u32, nodes: u32) -> String {
    format!(
        "env SLURM_STEP_ID=0 SLURM_PROCID={task} SLURM_STEP_NUM_TASKS={tasks} SLURM_STEP_NUM_NODES={nodes}"
    )
}

#[test]
fn one_task_on_each_node_makes_one_run() {
    let lab = Lab::new();
    // Interleaved, since the best plan for so small a model may give one machine all of it.
    let line = "run model --out store --duration 60 --threads 1 --address 127.0.0.1 --min-machines 2 \
                --placement interleaved";
    let mut second = lab.under(&srun(1, 2, 2)).start(line, "second");
    let summary = lab.under(&srun(0, 2, 2)).json(line);
    assert_eq!(second.exit_code(), Some(0));
    assert_eq!(results(&summary), results(&lab.run("reference", 60.0, "")));
    assert_eq!(lab.status("store")["machines"].as_array().unwrap().len(), 2);
    assert!(summary["messages_per_step"].as_f64().unwrap() > 0.0);
}

#[test]
fn several_tasks_on_a_node_are_refused_with_the_fix() {
    let lab = Lab::new();
    let refusal = lab.under(&srun(0, 4, 2)).refusal("run model --out store --duration 10");
    assert!(refusal.contains("--ntasks-per-node=1") && refusal.contains("--transport mpi"), "{refusal}");
    assert!(!lab.path("store").exists());
}

#[test]
fn the_allocation_limits_memory() {
    let lab = Lab::new().under("env SLURM_CPUS_ON_NODE=1 SLURM_MEM_PER_CPU=1");
    let refusal = lab.refusal("run model --out store --duration 10");
    assert!(refusal.contains("has 1.0 MiB"), "{refusal}");
}

#[test]
fn ranks_start_under_valgrind() {
    let lab = Lab::new();
    let valgrind = lab.under("valgrind --quiet --tool=none --trace-children=yes");
    let digest = |lab: &Lab, store| lab.run(store, 2.0, "--timeout 120")["spike_digest"].clone();
    assert_eq!(digest(&valgrind, "watched"), digest(&lab, "plain"));
}
