//! The options for a run on several machines.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::host::address;

/// No service is registered for these.
const DYNAMIC_PORTS: RangeInclusive<u16> = 49152..=65535;

/// The options that matter only if several machines take part.
#[derive(Clone, Debug, Default)]
pub struct ClusterOptions {
    /// The run waits rather than go on with fewer.
    pub min_machines: u32,
    /// Whether this machine takes part only as the replacement for another.
    pub spare: bool,
    /// How long a machine or a process may be silent.
    pub timeout: Option<Duration>,
    /// The interface to listen on, if no address is given.
    pub interface: Option<String>,
    /// The address to listen on.
    pub address: Option<IpAddr>,
    /// The ports to choose from.
    pub ports: Option<RangeInclusive<u16>>,
}

impl ClusterOptions {
    /// Where the launch with this random `id` answers knocks, if it runs alone.
    pub(super) fn knock_address(&self, id: u64) -> Option<SocketAddr> {
        let named = self.address.or_else(|| address::of_interface(self.interface.as_ref()?).ok());
        let mut ports = self.ports.clone().unwrap_or(DYNAMIC_PORTS);
        let port = ports.nth((id as usize).checked_rem(ports.len())?)?;
        Some(SocketAddr::new(named.unwrap_or_else(address::of_default_route), port))
    }
}
