//! A store has its own copies of connection lists, so it can be moved and their files deleted.

use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use ranvier_model::ListColumns;

use crate::hangs::is_opening_a_pipe;
use crate::lab::{Lab, eventually, results};

const LIST: &str = "list.parquet";

pub fn lab_with_list() -> Lab {
    let projection = format!("source = 'A/E'\ntarget = 'B/E'\nrule.list = '{LIST}'\nweight = 400\ndelay = 1");
    let lab = Lab::with_model(&format!("{}\n[[projections]]\n{projection}", include_str!("two-areas.toml")));
    write_list(&lab, 0..200);
    lab
}

fn write_list(lab: &Lab, rows: impl Iterator<Item = u32>) {
    let (source, target): (Vec<_>, Vec<_>) = rows.map(|row| (row % 47, row % 31)).unzip();
    ListColumns { source: &source, target: &target, ..ListColumns::default() }
        .write(&lab.path(LIST))
        .unwrap();
}

/// Changes the first source, from which the others are coded as differences, and leaves the footer as it is.
fn damage(list: &Path) {
    let mut bytes = fs::read(list).unwrap();
    let at = bytes.windows(4).position(|count_and_first| count_and_first == [4, 0xc8, 1, 0]).unwrap();
    bytes[at + 3] = 2;
    fs::write(list, bytes).unwrap();
}

pub fn first_file(lab: &Lab, folder: &str) -> PathBuf {
    let entries = walkdir::WalkDir::new(lab.path(folder)).sort_by_file_name().into_iter().map(Result::unwrap);
    entries.map(walkdir::DirEntry::into_path).find(|path| path.is_file()).unwrap()
}

#[test]
fn a_moved_store_is_repaired_extended_and_forked_without_the_list() {
    let lab = lab_with_list();
    let (reference, synapses) =
        (lab.run("reference", 120.0, "--seed 3"), lab.stdout("synapses model --seed 3"));
    lab.run("store", 40.0, "--seed 3 --window 20");
    fs::rename(lab.path("store"), lab.path("moved")).unwrap();
    fs::remove_file(lab.path(LIST)).unwrap();

    fs::remove_file(first_file(&lab, "moved/spikes")).unwrap();
    assert_eq!(lab.json("verify moved --repair")["repaired"].as_array().unwrap().len(), 1);
    lab.run("moved", 60.0, "--seed 3 --ranks 2");
    lab.run("child", 80.0, "--seed 3 --from moved@60");

    // From here on there is no model file either, and each store gives the model and the seed.
    fs::remove_file(lab.path("model")).unwrap();
    assert_eq!(results(&lab.json("run moved --out moved --duration 120 --threads 1")), results(&reference));
    fs::remove_dir_all(lab.path("moved")).unwrap();
    lab.json("run child --out child --duration 120 --threads 1");
    assert!(lab.stdout("spikes child") == lab.stdout("spikes reference --from 60"));
    assert!(lab.stdout("synapses child") == synapses);
    lab.json("plan child --dry-run 0");
}

fn files_of_lists(lab: &Lab, folder: &str) -> Vec<u64> {
    let paths = walkdir::WalkDir::new(lab.path(folder)).into_iter().map(|entry| entry.unwrap().into_path());
    let lists = paths.filter(|path| path.parent().is_some_and(|it| it.ends_with("connection-lists")));
    Vec::from_iter(lists.map(|path| std::os::unix::fs::MetadataExt::ino(&path.metadata().unwrap())))
}

#[test]
fn trials_share_one_copy_of_a_large_list_and_each_store_stands_alone() {
    let lab = lab_with_list();
    write_list(&lab, 0..100_000);
    let trials = Vec::from_iter(
        (0..3).map(|trial| lab.run(&format!("trials/{trial}"), 1.0, &format!("--trial {trial}"))),
    );
    lab.run("trials/0", 1.0, "--trial 3 --overwrite");
    let files = files_of_lists(&lab, "trials");
    assert_eq!(files, [files[0]; 4]);

    fs::remove_file(lab.path(LIST)).unwrap();
    lab.empty("trials/0");
    fs::remove_dir_all(lab.path("trials/1")).unwrap();
    assert_eq!(results(&lab.json("verify trials/2")), results(&trials[2]));
}

#[test]
fn a_copy_that_is_damaged_or_has_other_rights_is_not_shared() {
    let lab = lab_with_list();
    write_list(&lab, 0..100_000);
    lab.run("trials/0", 1.0, "");
    fs::write(first_file(&lab, "trials/0/connection-lists"), "?").unwrap();
    lab.run("trials/1", 1.0, "");
    lab.stdout("verify trials/1");
    lab.empty("trials/0");
    let open = std::os::unix::fs::PermissionsExt::from_mode(0o666);
    fs::set_permissions(first_file(&lab, "trials/1/connection-lists"), open).unwrap();
    lab.run("trials/2", 1.0, "");
    let files = files_of_lists(&lab, "trials");
    assert_ne!(files[0], files[1]);
}

#[test]
fn failed_reads_do_not_cost_the_only_copy_of_a_list() {
    let lab = lab_with_list();
    lab.run("store", 20.0, "");
    let copy = first_file(&lab, "store/connection-lists");
    fs::remove_file(lab.path(LIST)).unwrap();
    std::os::unix::fs::symlink(&copy, lab.path(LIST)).unwrap();
    for (failing, duration_ms) in ["1", "1+2", "1+"].into_iter().zip(30..) {
        let tracer =
            format!("strace -o /dev/null -P {} -e inject=openat:error=EIO:when={failing}", copy.display());
        let extend = format!("run model --out store --duration {duration_ms} --threads 1");
        lab.wrapped(&tracer, &extend).output().unwrap();
        assert!(copy.exists(), "after failures at {failing}");
    }
    lab.finish_and_compare("store", "");
}

#[test]
fn the_copy_stands_in_only_for_the_list_that_it_was_made_from() {
    let lab = lab_with_list();
    lab.run("store", 20.0, "");
    let extend = "run model --out store --duration 40";
    write_list(&lab, 1..201);
    assert!(lab.refusal(extend).contains("different run"));
    assert_eq!(fs::read_dir(lab.path("store/connection-lists")).unwrap().count(), 1);

    let model = fs::read_to_string(lab.path("model")).unwrap();
    fs::write(lab.path("model"), model.replace(LIST, &format!("other/{LIST}"))).unwrap();
    assert!(lab.refusal(extend).contains("cannot read the list other/list.parquet"));
}

#[test]
fn a_list_in_another_order_still_resumes() {
    let lab = lab_with_list();
    lab.run("store", 20.0, "");
    write_list(&lab, (0..200).rev());
    lab.finish_and_compare("store", "");
}

#[test]
fn ranks_rebuild_after_the_list_is_deleted() {
    let lab = lab_with_list();
    let job = lab.start_run("store", "--ranks 2 --window 20");
    lab.await_commit("store");
    fs::remove_file(lab.path(LIST)).unwrap();
    kill(job.workers()[0], Signal::SIGKILL).unwrap();
    // More commits than the killed rank can have prepared.
    (0..20).for_each(|_| lab.await_commit("store"));
    drop(job);
    write_list(&lab, 0..200);
    lab.finish_and_compare("store", "");
}

#[test]
fn ranks_rebuild_from_the_original_if_the_copy_was_damaged_meanwhile() {
    let lab = lab_with_list();
    let job = lab.start_run("store", "--window 20");
    lab.await_commit("store");
    damage(&first_file(&lab, "store/connection-lists"));
    kill(job.workers()[0], Signal::SIGKILL).unwrap();
    (0..20).for_each(|_| lab.await_commit("store"));
    drop(job);
    lab.finish_and_compare("store", "");
}

#[test]
fn a_run_ends_if_no_sound_file_is_left_for_its_ranks() {
    let lab = lab_with_list();
    let mut job = lab.start_run("store", "--window 20");
    lab.await_commit("store");
    damage(&first_file(&lab, "store/connection-lists"));
    damage(&lab.path(LIST));
    kill(job.workers()[0], Signal::SIGKILL).unwrap();
    assert_eq!(job.exit_code(), Some(1));
    write_list(&lab, 0..200);
    lab.finish_and_compare("store", "");
}

#[test]
fn a_build_that_fails_to_read_a_list_is_tried_again() {
    let lab = lab_with_list();
    let job = lab.start_run("store", "--window 20");
    lab.await_commit("store");
    // A pipe holds the next build up, and then fails its read as a store that is away would.
    let (copy, pipe) = (first_file(&lab, "store/connection-lists"), lab.path("pipe"));
    fs::remove_file(lab.path(LIST)).unwrap();
    fs::rename(&copy, lab.path("copy")).unwrap();
    mkfifo(&pipe, Mode::S_IRWXU).unwrap();
    fs::hard_link(&pipe, &copy).unwrap();
    kill(job.workers()[0], Signal::SIGKILL).unwrap();
    eventually("a build", || job.workers().into_iter().any(is_opening_a_pipe));
    fs::rename(lab.path("copy"), &copy).unwrap();
    let _writer = fs::OpenOptions::new().read(true).write(true).open(&pipe).unwrap();
    (0..20).for_each(|_| lab.await_commit("store"));
    drop(job);
    write_list(&lab, 0..200);
    lab.finish_and_compare("store", "");
}

#[test]
fn a_damaged_copy_is_named_never_used_and_replaced_from_the_original() {
    let lab = lab_with_list();
    lab.run("store", 20.0, "");
    let copy = first_file(&lab, "store/connection-lists");
    damage(&copy);
    assert!(lab.refusal("verify store").contains("connection-lists/"));
    fs::rename(lab.path(LIST), lab.path("away")).unwrap();
    for line in ["verify store --repair", "synapses store", "run model --out store --duration 40"] {
        assert!(lab.refusal(line).contains("list.parquet is gone or has changed"), "{line}");
    }

    fs::rename(lab.path("away"), lab.path(LIST)).unwrap();
    assert_eq!(lab.json("verify store --repair")["repaired"][0]["content"], "list");
    damage(&copy);
    let unfinished_copy = copy.with_extension("parquet~1");
    fs::write(&unfinished_copy, "").unwrap();
    lab.finish_and_compare("store", "");
    assert!(!unfinished_copy.exists());
}

#[test]
fn a_new_run_takes_a_list_that_only_the_run_which_it_retires_has() {
    let lab = lab_with_list();
    lab.run("store", 20.0, "");
    let expected = lab.run("reference", 20.0, "--seed 2");
    fs::remove_file(lab.path(LIST)).unwrap();
    assert_eq!(results(&lab.run("store", 20.0, "--seed 2 --overwrite")), results(&expected));
    lab.delete_retired("store");
    lab.stdout("verify store");
}
