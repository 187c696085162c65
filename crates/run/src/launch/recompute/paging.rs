//! Computing a network that is larger than this machine's memory, by keeping it in a file that the kernel pages in and out.

use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use ranvier_engine::{Config, SynapseMode, footprint};
use ranvier_model::Network;

use crate::{LayoutRequest, host};

/// Loading and saving hold parts of the state beside the network, and the file never gives room back.
const ROOM_OVER_FOOTPRINT: u64 = 2;
/// No network is refused for so much memory.
const UNLIMITED_BYTES: u64 = 1 << 46;

/// While this lives, all that the process allocates lies in a file below `TMPDIR`.
pub struct Paging(());

impl Paging {
    /// Says what stands in the way if that folder cannot hold the `network`.
    pub fn begin(network: &Network) -> Result<Self, String> {
        let neurons = Vec::from_iter(network.populations.iter().map(|it| it.neurons.clone()));
        let needed = ROOM_OVER_FOOTPRINT * footprint(network, &neurons, &Config::default()).drawn_bytes;
        let folder = host::paging_folder();
        let place = format!("TMPDIR ({})", folder.display());
        let disk = statfs(&folder).map_err(|error| format!("{place} cannot be used: {error}"))?;
        let free = disk.blocks_available().saturating_mul(disk.block_size().unsigned_abs());
        if disk.filesystem_type() == TMPFS_MAGIC {
            return Err(format!("{place} lies in memory too"));
        }
        if free < needed {
            return Err(format!("{place} has room for {} of {} MiB", free >> 20, needed >> 20));
        }
        host::set_paging(true).map_err(|error| format!("{place} cannot be used: {error}"))?;
        Ok(Self(()))
    }

    /// The `usual` layout, but with room for any network. It stores no synapse that can be drawn.
    pub fn layout(usual: &LayoutRequest) -> LayoutRequest {
        LayoutRequest { memory_bytes: Some(UNLIMITED_BYTES), synapses: SynapseMode::Drawn, ..usual.clone() }
    }
}

impl Drop for Paging {
    fn drop(&mut self) {
        _ = host::set_paging(false);
    }
}
