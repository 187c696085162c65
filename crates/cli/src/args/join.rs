//! The options of `ranvier join`.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use clap::{Args, value_parser};

use super::values::{bytes, ports};

#[derive(Debug, Args)]
pub struct JoinArgs {
    /// The simulation's store: a directory or an s3:// URL
    pub store: String,
    /// Processes on this machine [default: as the script says]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub ranks: Option<u32>,
    /// Threads in each process [default: as the script says]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub threads: Option<u32>,
    /// Memory to use on this machine, such as 48GiB [default: as the script says]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    pub memory: Option<u64>,
    /// Stand by, and take the place of a machine that fails
    //
    // It is off for the same reason as for `ranvier run`.
    #[arg(long)]
    pub spare: bool,
    /// Listen on this network interface [default: as the script says]
    #[arg(long, value_name = "NAME", conflicts_with = "address")]
    pub interface: Option<String>,
    /// Listen on this address
    #[arg(long, value_name = "IP")]
    pub address: Option<IpAddr>,
    /// Listen on these ports, one for each rank [default: as the script says]
    #[arg(long, value_name = "LOW-HIGH", value_parser = ports)]
    pub ports: Option<RangeInclusive<u16>>,
}
