//! A file that a command writes appears whole and for good, or else the older one stays.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::process::Command;

use nix::unistd::geteuid;

use crate::lab::Lab;

const WRITERS: [(&str, &str); 4] =
    [("export", "out.parquet"), ("export", "out.h5"), ("export", "out.nwb"), ("report", "out.html")];

fn lab_with_run() -> Lab {
    let lab = Lab::new();
    lab.run("store", 20.0, "");
    lab
}

/// The signal comes at the last moment, when the draft is complete and is being synced. Only the main thread is
/// traced, since others sync the store.
fn signalling(signal: &str) -> String {
    format!("strace -o /dev/null -e trace=fsync -e inject=fsync:signal={signal}")
}

#[test]
fn a_signal_leaves_the_older_file_and_no_draft() {
    let lab = lab_with_run();
    for (verb, file) in WRITERS {
        for signal in ["INT", "TERM", "HUP", "USR1"] {
            fs::write(lab.path(file), "older").unwrap();
            let wrapper = format!("env --default-signal {}", signalling(signal));
            let status = lab.wrapped(&wrapper, &format!("{verb} store {file}")).status().unwrap();
            assert_eq!(status.code(), Some(130), "{file} with {signal}");
            assert!(fs::read(lab.path(file)).unwrap() == b"older", "{file} with {signal}");
        }
    }
    let mut names = lab.path("").read_dir().unwrap().map(|entry| entry.unwrap().file_name());
    assert!(names.all(|name| !name.to_string_lossy().ends_with(".draft")));
}

#[test]
fn an_export_under_nohup_outlasts_a_hangup() {
    let lab = lab_with_run();
    let export = lab.wrapped(&format!("{} nohup", signalling("HUP")), "export store out.parquet").output();
    assert!(export.unwrap().status.success() && lab.path("out.parquet").exists());
}

#[test]
fn the_name_of_a_file_is_synced() {
    let lab = lab_with_run();
    let folder = format!("<{}>", lab.path("").canonicalize().unwrap().display());
    let sweep = ("sweep model --out scan --duration 1 --table out.csv".to_owned(), "out.csv");
    for (line, file) in
        WRITERS.map(|(verb, file)| (format!("{verb} store {file}"), file)).into_iter().chain([sweep])
    {
        let tracer = "strace -y -o calls -e trace=/rename|sync";
        assert!(lab.wrapped(tracer, &line).status().unwrap().success());
        let calls = fs::read_to_string(lab.path("calls")).unwrap();
        let (_, after_naming) = calls.rsplit_once(&format!("{file}\"")).unwrap();
        assert!(after_naming.lines().any(|call| call.contains("sync") && call.contains(&folder)), "{calls}");
    }
}

#[test]
fn a_private_file_stays_private_and_only_the_user_s_own_link_leads_to_it() {
    let lab = lab_with_run();
    let (private, link) = (lab.path("private"), lab.path("report.html"));
    fs::write(&private, "mine").unwrap();
    fs::set_permissions(&private, Permissions::from_mode(0o600)).unwrap();
    symlink("private", &link).unwrap();
    // Only root can play another user.
    if geteuid().is_root() {
        lchown(&link, Some(61_001), None).unwrap();
        assert!(lab.refusal("report store report.html").contains("another user"));
        assert_eq!(fs::read_to_string(&private).unwrap(), "mine");
        lchown(&link, Some(0), None).unwrap();

        fs::set_permissions(lab.path(""), Permissions::from_mode(0o755)).unwrap();
        symlink(".", lab.path("theirs"))
            .and_then(|()| lchown(lab.path("theirs"), Some(61_001), Some(61_001)))
            .unwrap();
        assert!(lab.refusal("report store theirs/private").contains("another user"));
    }
    lab.stdout("report store report.html");
    assert!(link.is_symlink() && fs::read_to_string(&private).unwrap().contains("<html"));
    assert_eq!(private.metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn a_file_that_a_list_opened_to_one_colleague_is_not_opened_to_its_group() {
    let lab = lab_with_run();
    let report = lab.path("report.html");
    fs::write(&report, "older").unwrap();
    let set_list = Command::new("setfacl").args(["--set", "u::rw,u:61001:r,g::-,o::-"]).arg(&report).status();
    assert!(set_list.expect("this test needs setfacl").success());
    lab.stdout("report store report.html");
    assert_eq!(report.metadata().unwrap().mode() & 0o777, 0o600);
}

/// In a shared folder, a colleague can put a link in the place of a draft as soon as it appears.
#[test]
fn a_draft_is_never_opened_again_by_its_name() {
    let lab = lab_with_run();
    for (verb, file) in WRITERS {
        let mut writer = lab.wrapped("strace -f -o calls -e trace=/^open", &format!("{verb} store {file}"));
        assert!(writer.status().unwrap().success());
        let calls = fs::read_to_string(lab.path("calls")).unwrap();
        let opens: Vec<_> = calls.lines().filter(|call| call.contains(".draft\"")).collect();
        assert!(matches!(opens[..], [only] if only.contains("O_EXCL")), "{opens:#?}");
    }
}
