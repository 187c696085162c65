//! Choosing the address on which a machine's ranks listen.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;
use ranvier_epoch::NetworkStack;

use super::system;
use crate::Error;

/// A name server that is down must not hold up the launch for long.
const NAME_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// This machine's addresses, the likeliest for others to reach first: the one that its name resolves to, since that
/// is how a cluster's machines find each other, then that of the default route, then the rest.
pub fn candidates() -> Vec<IpAddr> {
    in_order(addresses_of_name)
}

/// The likeliest that can be found without a name server.
pub fn of_default_route() -> IpAddr {
    in_order(Vec::new)[0]
}

fn in_order(addresses_of_name: fn() -> Vec<IpAddr>) -> Vec<IpAddr> {
    let mut addresses = addresses();
    addresses.retain(|(_, address)| !address.is_loopback());
    let routes = procfs::net::route().unwrap_or_default();
    let default = routes.iter().filter(|route| route.mask.is_unspecified()).min_by_key(|route| route.metrics);
    let named = if addresses.len() > 1 { addresses_of_name() } else { Vec::new() };
    addresses.sort_by_key(|(interface, address)| {
        let is_default = default.is_some_and(|route| route.iface == *interface);
        (!named.contains(address), address.is_ipv6(), !is_default)
    });
    let candidates: Vec<_> = addresses.into_iter().map(|(_, address)| address).collect();
    if candidates.is_empty() { vec![Ipv4Addr::LOCALHOST.into()] } else { candidates }
}

/// The address of the interface that the user named.
pub fn of_interface(wanted: &str) -> Result<IpAddr, Error> {
    let found = addresses().into_iter().find(|(name, _)| name == wanted).map(|(_, address)| address);
    found.ok_or_else(|| {
        Error::Refused(format!("--interface: {wanted} has no address here; choose from {}", interfaces()))
    })
}

/// The interfaces with their addresses, for a message.
pub fn interfaces() -> String {
    let known: Vec<_> = addresses().iter().map(|(name, address)| format!("{name} ({address})")).collect();
    known.join(", ")
}

/// Identifies this machine's network namespace, so that two machines with the same private address can be told apart.
pub fn network_stack() -> NetworkStack {
    let boot = procfs::sys::kernel::random::boot_id().ok();
    let id = boot.zip(fs::read_link("/proc/self/ns/net").ok());
    let mut hasher = DefaultHasher::new();
    addresses().hash(&mut hasher);
    NetworkStack {
        id: id
            .map(|(boot, namespace)| format!("{}/{}", boot.trim(), namespace.display()))
            .unwrap_or_default(),
        addresses_hash: hasher.finish(),
        shared_addresses: Vec::new(),
    }
}

fn addresses_of_name() -> Vec<IpAddr> {
    let (answer, answered) = mpsc::channel();
    // Without a thread there is no answer either.
    _ = thread::Builder::new().spawn(move || {
        let found = (system::name(), 0).to_socket_addrs().into_iter().flatten();
        answer.send(found.map(|address| address.ip()).collect()).ok()
    });
    answered.recv_timeout(NAME_LOOKUP_TIMEOUT).unwrap_or_default()
}

/// The addresses of the interfaces that are up, IPv4 first.
fn addresses() -> Vec<(String, IpAddr)> {
    let up = getifaddrs().into_iter().flatten().filter(|entry| entry.flags.contains(InterfaceFlags::IFF_UP));
    let mut addresses: Vec<_> = up
        .filter_map(|entry| {
            let address = entry.address?;
            let v4 = address.as_sockaddr_in().map(|v4| IpAddr::V4(v4.ip()));
            let v6 = address.as_sockaddr_in6().map(|v6| v6.ip()).filter(|v6| !v6.is_unicast_link_local());
            Some((entry.interface_name, v4.or(v6.map(IpAddr::V6))?))
        })
        .collect();
    addresses.sort_by_key(|(_, address)| address.is_ipv6());
    addresses
}
