//! Prints the CPU time of a handshake and of records of several sizes, for both ends together, as one JSON object.
//!
//! `cargo run --release -p ranvier-crypto --example encryption_cost`

use std::hint::black_box;

use nix::time::ClockId;
use ranvier_crypto::{Answer, Call, KeyPair, Session, random_bytes};

/// The least of five rounds, in ns for each call.
fn cpu_ns(calls: u32, mut work: impl FnMut()) -> u128 {
    let now = || std::time::Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("Linux has it"));
    let round = |_| {
        let began = now();
        (0..calls).for_each(|_| work());
        ((now() - began) / calls).as_nanos()
    };
    (0..5).map(round).min().expect("there are rounds")
}

fn connect_ranks(key: &[u8; 32]) -> Option<[Session; 2]> {
    let (call, hello) = Call::with_shared_key(key, b"", 1).ok()?;
    let (welcome, answerer) = Answer::with_shared_key(key, b"", &hello)?.0.accept().ok()?;
    Some([call.finish(&welcome)?, answerer])
}

fn connect_to_script(machine: &KeyPair, script: &KeyPair) -> Option<[Session; 2]> {
    let (call, hello) = Call::with_key_pair(machine, &script.public(), b"").ok()?;
    let (welcome, answerer) = Answer::with_key_pair(script, b"", &hello)?.0.accept().ok()?;
    Some([call.finish(&welcome)?, answerer])
}

fn main() -> std::io::Result<()> {
    let (key, machine, script) = (random_bytes()?, KeyPair::generate()?, KeyPair::generate()?);
    let of_ranks = cpu_ns(200, || assert!(connect_ranks(&key).is_some()));
    let of_script = cpu_ns(200, || assert!(connect_to_script(&machine, &script).is_some()));
    print!(r#"{{"handshake_of_ranks_ns": {of_ranks}, "handshake_with_script_ns": {of_script}"#);
    let [mut sender, mut receiver] = connect_ranks(&key).expect("both know the key");
    let (mut records, mut received) = (Vec::new(), Vec::new());
    for (bytes, calls) in [(16, 50_000), (256, 50_000), (4096, 10_000), (1 << 20, 50)] {
        let frame = Vec::from_iter(key.into_iter().cycle().take(bytes));
        let ns = cpu_ns(calls, || {
            records.clear();
            received.clear();
            sender.encryptor.encrypt(black_box(&frame), &mut records);
            receiver.decryptor.decrypt(&records, &mut received).expect("nothing has changed it");
        });
        assert!(received == frame);
        print!(r#", "frame_of_{bytes}_bytes_ns": {ns}"#);
    }
    println!("}}");
    Ok(())
}
