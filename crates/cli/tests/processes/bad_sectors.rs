//! A disk that can no longer read a file.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::lab::Lab;
use crate::lists::{first_file, lab_with_list};

/// Tells whether the store is sound, and what was said of it, while each read of the `file` gives an `error`.
fn verify(lab: &Lab, file: &Path, error: &str, options: &str) -> (bool, String) {
    let tracer = format!("strace -fo /dev/null -P {} -e inject=read,pread64:error={error}", file.display());
    let output = lab.wrapped(&tracer, &format!("verify store {options}")).output().unwrap();
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_part_with_a_bad_sector_is_damaged_and_can_be_repaired() {
    let lab = Lab::new();
    lab.run("store", 40.0, "--window 20");
    let spikes = lab.stdout("spikes store");
    for folder in ["store/spikes", "store/state"] {
        let part = first_file(&lab, folder);
        let verify = |error, options| verify(&lab, &part, error, options);
        let (is_sound, message) = verify("ETIMEDOUT", "");
        assert!(!is_sound && !message.contains("damaged"), "{message}");
        let (is_sound, message) = verify("EIO", "");
        assert!(!is_sound && message.contains("damaged: "), "{message}");
        let (is_sound, message) = verify("EIO", "--repair");
        assert!(is_sound && !part.exists(), "{message}");
    }
    assert_eq!(lab.stdout("spikes store"), spikes);
    lab.finish_and_compare("store", "");
}

/// The tracer knows a file by its name, so the reads of the new one fail too.
#[test]
fn so_is_a_checkpoint_or_a_list_whatever_the_file_system_calls_the_loss() {
    let lab = lab_with_list();
    lab.run("store", 20.0, "--window 1");
    for (folder, error) in [("log-checkpoints", "EBADMSG"), ("connection-lists", "EUCLEAN")] {
        let file = first_file(&lab, &format!("store/{folder}"));
        let (_, message) = verify(&lab, &file, error, "");
        let verdict = if folder == "log-checkpoints" { "note:" } else { "damaged:" };
        assert!(message.contains(&format!("{verdict} {folder}/")), "{message}");

        // The second name tells whether it has been replaced.
        fs::hard_link(&file, lab.path(folder)).unwrap();
        let (_, message) = verify(&lab, &file, error, "--repair");
        assert_eq!(lab.path(folder).metadata().unwrap().nlink(), 1, "{folder}: {message}");
        lab.stdout("verify store");
    }
}

#[test]
fn a_header_or_a_record_with_a_bad_sector_is_named_as_one_to_restore() {
    let lab = Lab::new();
    lab.run("store", 10.0, "");
    for record in [first_file(&lab, "store/headers"), first_file(&lab, "store/log")] {
        let (is_sound, message) = verify(&lab, &record, "EIO", "--repair");
        assert!(!is_sound && message.contains("input/output error; restore it from a backup"), "{message}");
    }
}
