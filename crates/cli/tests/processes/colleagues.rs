//! Whoever may write a store's directory can extend its run. Only root can play several users, so for anyone else
//! these tests do nothing.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;
use std::process::{Command, Output};

use nix::sys::stat::Mode;
use nix::unistd::{geteuid, mkfifo};

use crate::lab::{FOR_EVER_MS, Job, Lab, eventually};

const OWNER: u32 = 61_001;
const COLLEAGUE: u32 = 61_002;
const READER: u32 = 61_003;
const THEIR_GROUP: u32 = 61_000;

/// With an empty directory `store`, which is the owner's and has this mode.
fn lab_with_store(mode: u32) -> Option<Lab> {
    let lab = geteuid().is_root().then(Lab::new)?;
    // The build may lie where other users cannot reach it. Another process has to copy it: one that a test beside
    // this one starts meanwhile would inherit the open file, and a file that is open for writing cannot be run.
    let copy = Command::new("cp").arg(env!("CARGO_BIN_EXE_ranvier")).arg(lab.path("ranvier")).status();
    assert!(copy.unwrap().success());
    fs::create_dir(lab.path("store")).unwrap();
    chown(lab.path("store"), Some(OWNER), Some(THEIR_GROUP)).unwrap();
    for (name, mode) in [("", 0o755), ("model", 0o644), ("ranvier", 0o755), ("store", mode)] {
        fs::set_permissions(lab.path(name), Permissions::from_mode(mode)).unwrap();
    }
    Some(lab)
}

/// Each user has a group of their own, as on most systems, and is also in the shared one.
fn as_user(lab: &Lab, user: u32, umask: &str, line: &str) -> Command {
    let become_user = format!("setpriv --reuid {user} --regid {user} --groups {THEIR_GROUP}");
    let mut command = Command::new("sh");
    command.args(["-c", &format!("umask {umask} && exec {become_user} {line}")]).current_dir(lab.path(""));
    command
}

fn run_as(lab: &Lab, user: u32, umask: &str, duration_ms: f64) -> Command {
    let options = "--ranks 2 --threads 1 --window 10 --progress none";
    as_user(lab, user, umask, &format!("./ranvier run model --out store --duration {duration_ms} {options}"))
}

fn may_read_the_secret(lab: &Lab, user: u32) -> bool {
    let Output { status, stderr, .. } =
        as_user(lab, user, "022", "env LC_ALL=C cat store/*secret").output().unwrap();
    assert!(status.success() || String::from_utf8_lossy(&stderr).contains("secret: Permission denied"));
    status.success()
}

fn assert_extends(lab: &Lab, user: u32, umask: &str) {
    let Output { status, stderr, .. } =
        run_as(lab, user, umask, lab.committed_ms("store") + 30.0).output().unwrap();
    assert!(status.success() && stderr.is_empty(), "{}", String::from_utf8_lossy(&stderr));
}

fn refusal(lab: &Lab, user: u32) -> String {
    let Output { status, stderr, .. } = run_as(lab, user, "022", FOR_EVER_MS).output().unwrap();
    assert_eq!(status.code(), Some(1));
    String::from_utf8(stderr).unwrap()
}

fn let_the_group_write(lab: &Lab) {
    let script = format!("chgrp -R {THEIR_GROUP} store; chmod -R g+w store");
    Command::new("sh").args(["-c", &script]).current_dir(lab.path("")).output().unwrap();
}

#[test]
fn users_take_turns_in_a_directory_that_their_group_may_write_whatever_their_umasks() {
    let Some(lab) = lab_with_store(0o775) else { return };
    [OWNER, COLLEAGUE, OWNER].into_iter().for_each(|user| assert_extends(&lab, user, "077"));
    let launches = lab.status("store")["launches"].clone();
    assert!(launches[0]["user"] != launches[1]["user"] && launches[0]["user"] == launches[2]["user"]);
    assert_eq!(fs::metadata(lab.of_run("store", "secret")).unwrap().mode() & 0o007, 0);
    lab.finish_and_compare("store", "");
}

#[test]
fn a_store_can_be_opened_to_a_colleague_afterwards() {
    let Some(lab) = lab_with_store(0o755) else { return };
    assert_extends(&lab, OWNER, "022");
    assert!(refusal(&lab, COLLEAGUE).contains("rights"));
    let_the_group_write(&lab);
    [COLLEAGUE, OWNER].into_iter().for_each(|user| assert_extends(&lab, user, "022"));
    lab.finish_and_compare("store", "");
}

#[test]
fn an_access_list_lets_its_writers_and_the_owner_take_turns_and_keeps_the_secret_from_its_readers() {
    let Some(lab) = lab_with_store(0o750) else { return };
    let set_list =
        |options: &str| Command::new("setfacl").args(options.split(' ')).arg(lab.path("store")).status();
    assert!(
        set_list(&format!("-m u:{COLLEAGUE}:rwx,u:{READER}:rx")).expect("this test needs setfacl").success()
    );
    assert!(set_list(&format!("-d -m u:{READER}:rx")).unwrap().success());
    for has_default_list in [true, false] {
        [OWNER, COLLEAGUE, OWNER].into_iter().for_each(|user| assert_extends(&lab, user, "077"));
        assert!(!may_read_the_secret(&lab, READER));
        assert_extends(&lab, COLLEAGUE, "077");
        let deletion =
            format!("./ranvier remove store --current {}", lab.json("list store")["runs"][0]["run_id"]);
        assert!(as_user(&lab, OWNER, "022", &deletion).output().unwrap().status.success());
        fs::remove_dir_all(lab.path("store/run-log")).unwrap();
        if has_default_list {
            assert!(set_list("-k").unwrap().success());
        }
    }
}

/// As on a login node. The limit does not hold for root, and counts all processes of a user.
#[test]
fn a_limit_on_threads_gives_a_message_and_no_panic() {
    const ONE_WITHOUT_PROCESSES: u32 = 61_004;
    let Some(lab) = lab_with_store(0o777) else { return };
    for most in [1, 3] {
        let line = format!("prlimit --nproc={most} ./ranvier run model --out store --duration 10 --ranks 2");
        let Output { status, stderr, .. } =
            as_user(&lab, ONE_WITHOUT_PROCESSES, "022", &line).output().unwrap();
        let words = String::from_utf8(stderr).unwrap();
        assert!(status.code() == Some(1) && words.contains("ulimit -u"), "{words}");
    }
}

#[test]
fn so_does_one_that_is_reached_after_the_command_has_begun() {
    let Some(lab) = lab_with_store(0o777) else { return };
    mkfifo(&lab.path("pipe"), Mode::S_IRWXU).unwrap();
    chown(lab.path("pipe"), Some(OWNER), None).unwrap();
    let mut command = as_user(&lab, OWNER, "022", "./ranvier run pipe --out store --duration 10 --ranks 2");
    let mut job = Job::of(command.stderr(File::create(lab.path("complaints")).unwrap()));
    // This returns once the command has begun to read its model.
    let mut pipe = File::options().write(true).open(lab.path("pipe")).unwrap();
    let limit = format!("prlimit --nproc=1 --pid {}", job.pid());
    assert!(as_user(&lab, OWNER, "022", &limit).status().unwrap().success());
    pipe.write_all(&fs::read(lab.path("model")).unwrap()).unwrap();
    drop(pipe);
    let code = job.exit_code();
    let words = fs::read_to_string(lab.path("complaints")).unwrap();
    assert!(code == Some(1) && words.contains("ulimit -u") && !words.contains("panicked"), "{words}");
}

#[test]
fn a_live_run_goes_on_beside_a_colleague_who_may_write_only_the_top_of_its_store() {
    let Some(lab) = lab_with_store(0o755) else { return };
    let _live = Job::of(&mut run_as(&lab, OWNER, "022", FOR_EVER_MS));
    lab.await_commit("store");
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o775)).unwrap();
    assert!(refusal(&lab, COLLEAGUE).contains("rights"));
    assert!(may_read_the_secret(&lab, OWNER));
    lab.await_commit("store");
}

/// The colleague may not read the secret, replaces it, and stands by.
#[test]
fn a_colleague_does_not_disturb_a_live_run_that_is_opened_to_the_group() {
    let Some(lab) = lab_with_store(0o755) else { return };
    let owner = Job::of(&mut run_as(&lab, OWNER, "022", FOR_EVER_MS));
    lab.await_commit("store");
    let_the_group_write(&lab);
    let complaints = File::create(lab.path("complaints")).unwrap();
    let colleague = Job::of(run_as(&lab, COLLEAGUE, "022", FOR_EVER_MS).stderr(complaints));
    eventually("the colleague to be seen", || {
        colleague.processes().is_empty() || lab.status("store")["machines"][1].is_object()
    });
    let words = fs::read_to_string(lab.path("complaints")).unwrap();
    assert!(!colleague.processes().is_empty(), "{words}");
    lab.await_commit("store");
    assert!(!owner.processes().is_empty());
    drop((owner, colleague));
    lab.finish_and_compare("store", "");
}

/// There, root and all colleagues are one and the same user.
#[test]
fn in_a_container_nothing_is_changed_through_root_s_link_and_the_refusal_gives_the_real_path() {
    let Some(lab) = lab_with_store(0o755) else { return };
    symlink("store", lab.path("link")).unwrap();
    let in_container = |line: &str| {
        as_user(&lab, OWNER, "022", &format!("unshare --map-current-user ./ranvier {line}")).output().unwrap()
    };
    let real = fs::canonicalize(lab.path("store")).unwrap().display().to_string();
    let assert_is_refused = |line: &str| {
        let said = String::from_utf8(in_container(line).stderr).unwrap();
        assert!(said.contains("this container") && said.contains(&format!("mean {real}")), "{said}");
    };
    assert_is_refused("run model --out link --duration 10 --threads 1");
    assert_eq!(fs::read_dir(&real).unwrap().count(), 0);
    let launched = in_container(&format!("run model --out {real} --duration 10 --threads 1"));
    assert!(launched.status.success(), "{launched:?}");
    assert_is_refused("remove link");
    assert!(in_container("spikes link").status.success());
    assert_eq!(lab.committed_ms("store"), 10.0);
}

#[test]
fn a_run_stays_whole_whoever_removes_it_and_whatever_their_rights() {
    for (mode, remover, is_extended_by_root) in
        [(0o555, OWNER, false), (0o3775, COLLEAGUE, false), (0o755, OWNER, true)]
    {
        let Some(lab) = lab_with_store(mode | 0o200) else { return };
        assert!(run_as(&lab, OWNER, "002", 10.0).output().unwrap().status.success());
        if is_extended_by_root {
            assert_extends(&lab, 0, "022");
        }
        fs::set_permissions(lab.path("store"), Permissions::from_mode(mode)).unwrap();
        let (spikes, run) = (lab.stdout("spikes store"), lab.json("list store")["runs"][0]["run_id"].clone());
        for line in ["remove store", "prune . --user '*' --delete"]
            .into_iter()
            .chain((mode == 0o555).then_some("run model --out store --duration 5 --seed 2 --overwrite"))
        {
            as_user(&lab, remover, "002", &format!("./ranvier {line}")).output().unwrap();
            lab.stdout(&format!("restore store {}", run.as_str().unwrap()));
            assert!(lab.stdout("spikes store") == spikes, "{mode:o}: {line}");
        }
    }
}

/// Clusters keep such a link to their scratch folders. The lab's folder is the `/` of this container.
#[test]
fn in_a_container_a_run_is_removed_through_a_link_in_the_top_folder_unless_others_may_write_there() {
    let Some(lab) = lab_with_store(0o755) else { return };
    assert_extends(&lab, OWNER, "022");
    symlink("store", lab.path("scratch")).unwrap();
    let mut script = String::new();
    for name in ["usr", "lib", "lib64", "etc", "proc", "dev"] {
        let outside = Path::new("/").join(name);
        if let Ok(target) = outside.read_link() {
            symlink(target, lab.path(name)).unwrap();
        } else if outside.exists() {
            fs::create_dir(lab.path(name)).unwrap();
            script += &format!("mount --rbind /{name} {name} && ");
        }
    }
    fs::write(lab.path("enter"), script + "exec unshare --root=. /ranvier remove /scratch").unwrap();
    fs::set_permissions(lab.path("enter"), Permissions::from_mode(0o644)).unwrap();
    let remove = |mode_of_top| {
        fs::set_permissions(lab.path(""), Permissions::from_mode(mode_of_top)).unwrap();
        let output =
            as_user(&lab, OWNER, "022", "unshare --map-root-user --mount sh enter").output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    for (mode_of_top, outcome) in [(0o775, "this container"), (0o755, "retired the run")] {
        let said = remove(mode_of_top);
        assert!(said.contains(outcome), "{mode_of_top:o}: {said}");
    }
}

#[test]
fn in_a_container_no_file_is_replaced_through_a_link_that_may_be_a_colleague_s() {
    let Some(lab) = lab_with_store(0o755) else { return };
    assert_extends(&lab, OWNER, "022");
    fs::create_dir(lab.path("private")).unwrap();
    chown(lab.path("private"), Some(OWNER), Some(OWNER)).unwrap();
    fs::set_permissions(lab.path("private"), Permissions::from_mode(0o700)).unwrap();
    symlink("private", lab.path("figures")).unwrap();
    std::os::unix::fs::lchown(lab.path("figures"), Some(COLLEAGUE), Some(COLLEAGUE)).unwrap();
    let report = |file: &str| {
        let line = format!("unshare --map-current-user ./ranvier report store {file}");
        as_user(&lab, OWNER, "022", &line).output().unwrap()
    };
    assert!(report("private/page.html").status.success());
    fs::write(lab.path("private/page.html"), "dear").unwrap();
    let refused = report("figures/page.html");
    assert!(String::from_utf8_lossy(&refused.stderr).contains("this container"), "{refused:?}");
    // The owner of a project's folder looks like that of the link.
    chown(lab.path("private"), Some(0), Some(OWNER)).unwrap();
    fs::set_permissions(lab.path("private"), Permissions::from_mode(0o770)).unwrap();
    assert!(!report("figures/page.html").status.success());
    assert_eq!(fs::read_to_string(lab.path("private/page.html")).unwrap(), "dear");
}
