//! A disk that can no longer read a file.

use crate::lab::Lab;
use crate::lists::first_file;

#[test]
fn a_part_with_a_bad_sector_is_damaged_and_can_be_repaired() {
    let lab = Lab::new();
    lab.run("store", 40.0, "--window 20");
    let spikes = lab.stdout("spikes store");
    for folder in ["store/spikes", "store/state"] {
        let part = first_file(&lab, folder);
        let verify = |error: &str, options: &str| {
            let tracer = format!("strace -fo /dev/null -P {} -e inject=read:error={error}", part.display());
            let output = lab.wrapped(&tracer, &format!("verify store {options}")).output().unwrap();
            (output.status.success(), String::from_utf8(output.stderr).unwrap())
        };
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
