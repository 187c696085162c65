//! The MPI transport between real processes. The test starts copies of itself under Open MPI's `mpirun`.

use std::env;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use mpi::traits::Communicator;
use ranvier_exchange::mpi::Endpoint;
use ranvier_exchange::{MAX_FRAME_BYTES, Transport};

const RANKS: u32 = 3;
/// Around the end of a piece, and enough of the largest to overflow MPI's buffer if nothing held them back.
const LENGTHS: [usize; 7] = [0, 1, 3991, 3992, 3993, 7992, MAX_FRAME_BYTES];
const FRAMES: usize = 100 * LENGTHS.len();

fn frame(epoch: u64, from: u32, number: usize) -> Bytes {
    let salt = epoch as usize + 7 * from as usize + 31 * number;
    (0..LENGTHS[number % LENGTHS.len()]).map(|index| ((index + salt) % 251) as u8).collect()
}

#[test]
fn floods_arrive_whole_in_order_and_in_their_own_epoch() {
    if env::var_os("OMPI_COMM_WORLD_RANK").is_some() {
        return take_part();
    }
    let mut mpirun = Command::new("mpirun");
    mpirun.args(["--allow-run-as-root", "--oversubscribe", "--timeout", "300", "-n", &RANKS.to_string()]);
    assert!(mpirun.arg(env::current_exe().unwrap()).status().unwrap().success());
}

fn take_part() {
    let (universe, _) = mpi::initialize_with_threading(mpi::Threading::Funneled).unwrap();
    let process = universe.world().rank() as u32;
    let mut endpoint = Endpoint::new(universe);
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
    endpoint.close();
}
