//! A bit that flips between two ranks costs only time.

use std::fs;
use std::process::Command;

use crate::lab::{Lab, results};

/// Runs the model under `launcher` once for each of the `flips`, which are how many messages to spare and which
/// byte to damage. See `flip_a_bit.c`.
pub fn outlives_flips(
    compiler: &str,
    launcher: impl Fn(&Lab, &[String]) -> Lab,
    options: &str,
    flips: &[(u32, i32)],
) {
    let lab = Lab::new();
    let reference = lab.run("reference", 100.0, "");
    fs::write(lab.path("flip.c"), include_str!("flip_a_bit.c")).unwrap();
    let compile = format!("{compiler} -shared -fPIC flip.c -o flip.so -ldl");
    assert!(Command::new("sh").args(["-c", &compile]).current_dir(lab.path("")).status().unwrap().success());
    for (store, (spared, byte)) in flips.iter().enumerate() {
        let mark = lab.path(&format!("flipped-{store}"));
        let variables = [
            format!("LD_PRELOAD={}", lab.path("flip.so").display()),
            format!("FLIP_MARK={}", mark.display()),
            format!("FLIP_AFTER={spared}"),
            format!("FLIP_BYTE={byte}"),
        ];
        let summary = launcher(&lab, &variables).run(&store.to_string(), 100.0, options);
        assert!(mark.exists());
        assert_eq!(results(&summary), results(&reference), "byte {byte} after {spared} messages");
    }
}

#[test]
fn a_bit_that_flips_in_a_socket_costs_only_time() {
    let with = |lab: &Lab, variables: &[String]| lab.under(&format!("env {}", variables.join(" ")));
    // The handshake, a length, its tag, the tag of a body, and spikes.
    let flips = [(0, 5), (12, 2), (12, 5), (12, 9), (30, -2), (50, -2), (70, -3), (70, 22)];
    outlives_flips("cc", with, "--ranks 2 --no-shared-memory", &flips);
}
