//! The MPI transport between real processes. The test starts copies of itself under Open MPI's `mpirun`.

use std::collections::HashSet;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use bytes::Bytes;
use mpi::traits::Communicator;
use ranvier_exchange::mpi::Endpoint;
use ranvier_exchange::{MAX_FRAME_BYTES, Transport};

const RANKS: u32 = 3;
/// Around the end of a piece, and enough of the largest to overflow MPI's buffer if nothing held them back.
const LENGTHS: [usize; 8] = [0, 1, 900, 3982, 3983, 3984, 7966, MAX_FRAME_BYTES];
const FRAMES: usize = 100 * LENGTHS.len();

fn frame(epoch: u64, from: u32, number: usize) -> Bytes {
    let salt = epoch as usize + 7 * from as usize + 31 * number;
    (0..LENGTHS[number % LENGTHS.len()]).map(|index| ((index + salt) % 251) as u8).collect()
}

/// Runs the calling test in each process of a job, with a folder that they share.
fn in_a_job(take_part: impl FnOnce(u32, &mut Endpoint, &Path)) {
    if let Some(folder) = env::var_os("SHARED_FOLDER") {
        let (universe, _) = mpi::initialize_with_threading(mpi::Threading::Funneled).unwrap();
        let process = universe.world().rank() as u32;
        let mut endpoint = Endpoint::new(universe);
        take_part(process, &mut endpoint, folder.as_ref());
        return endpoint.close();
    }
    let (folder, mut mpirun) = (tempfile::tempdir().unwrap(), Command::new("mpirun"));
    mpirun.args(["--allow-run-as-root", "--oversubscribe", "--timeout", "300", "-n", &RANKS.to_string()]);
    mpirun.arg(env::current_exe().unwrap()).args(["--exact", thread::current().name().unwrap()]);
    mpirun.env("SHARED_FOLDER", folder.path()).env("TMPDIR", folder.path());
    assert!(mpirun.status().unwrap().success());
}

/// Process 2 makes no call to MPI, as during a build, until process 1 has all its frames from process 0.
#[test]
fn a_peer_that_does_not_receive_holds_up_only_its_own_frames() {
    in_a_job(|process, endpoint, folder| {
        let received = |process: u32| folder.join(process.to_string());
        let peers: Vec<_> = (0..RANKS).map(|peer| (peer, peer as i32)).collect();
        let mut links = endpoint.connect(1, &peers, false);
        if process == 0 {
            for peer in [2, 1] {
                (0..FRAMES).for_each(|number| links.send(peer, frame(1, peer, number)).unwrap());
            }
            return;
        }
        while process == 2 && !received(1).exists() {
            thread::sleep(Duration::from_millis(10));
        }
        let mut count = 0;
        while count < FRAMES {
            let mut check = |_, bytes: &[u8]| {
                assert!(bytes == frame(1, process, count));
                count += 1;
            };
            links.receive(Duration::from_secs(1), &mut check).unwrap();
        }
        fs::write(received(process), "").unwrap();
    });
}

#[test]
fn floods_arrive_whole_in_order_and_in_their_own_epoch() {
    in_a_job(|process, endpoint, _| flood(process, endpoint));
}

fn flood(process: u32, endpoint: &mut Endpoint) {
    for epoch in 1..=3 {
        // Each epoch numbers the ranks anew.
        let rank_of = |process| (process + epoch as u32) % RANKS;
        let others = (0..RANKS).filter(|&other| other != process);
        let peers: Vec<_> = others.map(|other| (rank_of(other), other as i32)).collect();
        let mut links = endpoint.connect(epoch, &peers, false);
        for number in 0..FRAMES {
            let frame = frame(epoch, rank_of(process), number);
            peers.iter().for_each(|&(peer, _)| links.send(peer, frame.clone()).unwrap());
        }
        // One process leaves the first and the last epoch unheard: it is sent stale frames, and sends early ones.
        let mut heard = [0; RANKS as usize];
        while heard.iter().sum::<usize>() < FRAMES * peers.len() && (process > 0 || epoch == 2) {
            let mut check = |from: u32, bytes: &[u8]| {
                assert!(bytes == frame(epoch, from, heard[from as usize]));
                heard[from as usize] += 1;
            };
            links.receive(Duration::from_secs(1), &mut check).unwrap();
        }
    }
}

/// Frames of all lengths take turns, so that some go through shared memory and those between them through MPI.
#[test]
fn frames_keep_their_order_whoever_shares_memory() {
    in_a_job(|process, endpoint, _| {
        let peers: Vec<_> =
            (0..RANKS).filter(|&peer| peer != process).map(|peer| (peer, peer as i32)).collect();
        for (epoch, sharing) in [(1, RANKS), (2, 2), (3, 0)] {
            endpoint.set_shared_memory(process < sharing);
            let mut links = endpoint.connect(epoch, &peers, process == 0);
            let mut heard = [0; RANKS as usize];
            for number in 0..FRAMES {
                peers.iter().for_each(|&(peer, _)| links.send(peer, frame(epoch, process, number)).unwrap());
                let catches_up = number % 5 == 4;
                while catches_up && peers.iter().any(|&(peer, _)| heard[peer as usize] <= number) {
                    let mut check = |from: u32, bytes: &[u8]| {
                        assert!(bytes == frame(epoch, from, heard[from as usize]));
                        heard[from as usize] += 1;
                    };
                    links.receive(Duration::from_secs(1), &mut check).unwrap();
                }
                if number == 4 {
                    let maps = fs::read_to_string("/proc/self/maps").unwrap();
                    let mapped = maps.lines().filter_map(|line| line.split_once("/memfd:ranvier-"));
                    let segments: HashSet<_> = mapped.map(|(_, id)| id).collect();
                    assert_eq!(segments.len() as u32, if process < sharing { sharing } else { 0 });
                }
            }
        }
    });
}
