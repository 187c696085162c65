//! Weights that are learnt, saved, read and started from.

use std::io::Read;
use std::process::{Output, Stdio};

use crate::lab::{Lab, eventually, results};

pub fn lab() -> Lab {
    Lab::with_model(include_str!("plastic.toml"))
}

/// All that can be read of the weights in a store of the [`lab`].
pub fn weights(lab: &Lab, store: &str) -> [String; 3] {
    ["", "--traces", "--histogram"].map(|form| lab.stdout(&format!("weights {store} {form}")))
}

#[test]
fn no_layout_changes_a_weight() {
    let lab = lab();
    let expected = lab.run("reference", 200.0, "");
    let layouts =
        ["--ranks 3 --window 0.7", "--ranks 4 --exchange group --window 33", "--threads 3 --synapses stored"];
    for (store, options) in ["a", "b", "c"].into_iter().zip(layouts) {
        assert_eq!(results(&lab.run(store, 200.0, options)), results(&expected), "{options}");
        assert!(weights(&lab, store) == weights(&lab, "reference"), "{options}");
        lab.stdout(&format!("verify {store}"));
    }
    assert_eq!(lab.stdout("weights a --digest"), lab.stdout("weights reference --digest"));
    lab.run("a", 210.0, "");
    assert_ne!(lab.stdout("weights a --digest"), lab.stdout("weights reference --digest"));
}

#[test]
fn a_run_starts_from_a_trained_one_with_learning_on_or_off() {
    let lab = lab();
    lab.run("trained", 100.0, "--ranks 2");
    lab.run("straight", 200.0, "");
    lab.run("on", 200.0, "--from trained --ranks 3");
    let off = (0..3).map(|number| format!(" --set projections.{number}.learning=false"));
    lab.run("off", 200.0, &format!("--from trained{}", String::from_iter(off)));
    let [trained, straight, on, off] =
        ["trained", "straight", "on", "off"].map(|store| lab.stdout(&format!("weights {store}")));
    assert!(on == straight && off == trained && on != off);

    let refusal =
        lab.refusal("run model --out other --duration 200 --from trained --set projections.1.params.Wmax=2");
    assert!(refusal.contains("params.Wmax is 2, not 3"), "{refusal}");
}

#[test]
fn a_part_of_the_weights_can_be_read() {
    let lab = lab();
    lab.run("store", 50.0, "--ranks 2");
    let all = lab.stdout("weights store --projection 0");
    let is_chosen = |row: &&str| {
        let ends: Vec<u32> = row.split(',').take(2).flat_map(str::parse).collect();
        ends.is_empty() || ends[0].is_multiple_of(2) && (190..210).contains(&ends[1])
    };
    let part = lab.stdout("weights store --source E[::2] --target E[190:210]");
    assert!(part.lines().count() > 100 && part.lines().eq(all.lines().filter(is_chosen)));
    assert!(lab.refusal("weights store --projection 3").contains("0 (E->E), 1 (E->I)"));
    assert!(lab.refusal("weights store --projection 1 --traces").contains("record.weights"));
}

#[test]
fn a_live_run_gives_the_weights_of_one_commit() {
    let lab = lab();
    let job = lab.start_run("live", "--window 1 --threads 1");
    lab.await_commit("live");
    let mut reader =
        lab.command("weights live").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // The full pipe holds the reader in the first projection while the run replaces the state.
    let mut first_byte = [0];
    reader.stdout.as_mut().unwrap().read_exact(&mut first_byte).unwrap();
    (0..5).for_each(|_| lab.await_commit("live"));
    let Output { status, stdout, stderr } = reader.wait_with_output().unwrap();
    drop(job);

    let note = String::from_utf8_lossy(&stderr);
    assert!(status.success(), "{note}");
    let time_ms = note.split_whitespace().find_map(|word| word.parse().ok()).expect("it names the commit");
    lab.run("reference", time_ms, "");
    assert!(lab.stdout("weights reference").as_bytes() == [&first_byte[..], &stdout].concat());
}

#[test]
fn weights_come_with_their_time_while_a_longer_launch_has_yet_to_go_on() {
    let lab = lab();
    let await_machines = |count| {
        eventually("a launch", || {
            lab.status("store")["machines"].as_array().is_some_and(|it| it.len() == count)
        })
    };
    // The long launch can only run alone, so it waits for the short one, which still lacks its second machine.
    let short = "run model --out store --threads 1 --timeout 1000 --duration 40 \
                 --machines 2 --min-machines 2 --address 127.0.0.1";
    let mut first = lab.start(short, "first");
    eventually("a leader", || lab.status("store")["epochs"].as_u64() > Some(0));
    await_machines(1);
    let long = lab.start_run("store", "--timeout 1000");
    await_machines(2);
    long.pause();
    assert_eq!((lab.start(short, "second").exit_code(), first.exit_code()), (Some(0), Some(0)));

    let note = || String::from_utf8(lab.command("weights store --digest").output().unwrap().stderr).unwrap();
    assert!(note().contains("its weights at 40 ms"));
    drop(long);
    assert_eq!(note(), "");
}

#[test]
fn a_weight_that_runs_away_ends_the_run_and_leaves_the_store_sound() {
    let lab = lab();
    let limit = "--set projections.0.params.Wmax=45 --set projections.0.params.alpha=0";
    let refusal = lab
        .refusal(&format!("run model --out store --duration 5000 --window 5 --ranks 2 --threads 1 {limit}"));
    assert!(refusal.contains("(projections[0]) has run away"), "{refusal}");
    assert!(lab.committed_ms("store") > 0.0);
    lab.stdout("verify store");
    let rows = lab.stdout("weights store --projection 0");
    assert!(rows.lines().skip(1).all(|row| row.split(',').nth(2).unwrap().parse::<f64>().unwrap() <= 45.0));
}
