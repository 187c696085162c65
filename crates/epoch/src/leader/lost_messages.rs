//! Finding out that an MPI fabric has lost messages. Unlike TCP, it tells nobody, and has no hosts to probe.

use ranvier_plan::Carrier;

use super::view::LeaderView;
use crate::detector::Liveness;
use crate::{Error, Standstill, Waiter};

/// A fabric that is only congested gets as long as a thread that is blocked.
const STANDSTILL_TIMEOUTS: u32 = 16;

/// A new epoch would be of no use, since MPI delivers nothing after a message that is missing.
pub(crate) fn check_for_lost_messages(view: &LeaderView) -> Result<(), Error> {
    let is_mpi = view.settings.carrier == Carrier::Mpi;
    is_mpi.then(|| complaint(view)).flatten().map_or(Ok(()), |words| Err(Error::LocalRanks(words)))
}

fn complaint(view: &LeaderView) -> Option<String> {
    let epoch = view.epoch?.while_handing_over(view.committed);
    let (mut slowest, mut of_all) = (epoch.until, None::<Standstill>);
    for member in epoch.workers() {
        let is_alive = view.liveness(member.process.id) == Liveness::Alive;
        let heartbeat =
            view.heartbeat(member.process.id).filter(|it| is_alive && it.epoch == epoch.number)?;
        slowest = slowest.min(heartbeat.step?);
        of_all = Some(of_all.map_or(heartbeat.standstill, |others| others.with(heartbeat.standstill)));
    }
    let long = STANDSTILL_TIMEOUTS * view.intervals.timeouts.store;
    let Waiter { rank, peer, .. } = of_all?.victim_of_loss(slowest, long)?;
    let [host, peer_host] = [rank, peer].map(|rank| Some(&epoch.member_with(rank)?.process.host));
    Some(format!(
        "MPI has lost messages: all ranks have only waited for {long:.0?}, the slowest being rank {rank} on {}, \
         for rank {peer} on {}; that ends an MPI job, and the same command resumes",
        host?, peer_host?
    ))
}
