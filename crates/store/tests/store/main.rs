//! The store through its public interface, on real directories and, with `tools/ceph/with-ceph.sh`, on Ceph.

mod absence;
mod backups;
mod changes;
mod checkpoints;
mod collection;
mod coverage;
mod damage;
mod fixture;
mod large_runs;
mod late_requests;
mod links;
mod lists;
mod log;
mod reading;
mod replacing;
mod rules;
mod runs;
mod s3;
mod state;
mod streaming;
mod suitability;
mod system_calls;
mod tap;
