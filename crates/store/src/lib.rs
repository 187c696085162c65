//! The store holds all that lasts of a run: a numbered log, and the data files (*parts*) that its records make visible.
//!
//! A rank encodes its [`RankOutput`] in [`Piece`]s. Its machine [packs](ShareBuilder) those into parts and
//! [writes](Store::write) them, which gives the machine's [`Share`] of a window. The leader then
//! [appends](Store::append) a [`Commit`] of all shares. Readers fold the log into a [`LogSummary`], and read only the
//! parts that the log names. A second log says which [`Runs`] the store holds.
//! `docs/store-format.md` describes the bytes.
//!
//! Above the [`Backend`] nothing spawns a task or reads the wall clock, so all of it can be simulated.
//! Nothing there retries either, unless it is [asked to](Store::with_patience): after a [transient](StoreError::is_transient) error, make the same call again.

pub mod backend;
mod buffer;
mod collect;
mod copy;
mod coverage;
mod creator;
mod enclosed;
mod ends;
mod error;
mod failures;
mod finding;
mod fork;
mod guests;
mod heartbeats;
mod identity;
mod inputs;
mod last_inputs;
mod layout;
mod lists;
mod log;
mod mending;
mod note;
mod old;
mod part;
mod piece;
mod provenance;
mod reader;
mod repair;
mod room;
mod runs;
mod seal;
mod secret;
mod self_test;
mod share;
mod sparse_activity;
mod state;
mod store;
mod stretches;
mod twins;
mod verify;
mod waypoint;
mod workers;

pub use backend::{Backend, BackendError, Creation, FileSystem};
pub use buffer::{BufferReuse, PooledBuffer};
pub use collect::EndedEpochs;
pub use coverage::Coverage;
pub use enclosed::{EnclosedOutput, gather_enclosed_output};
pub use error::{LogViolation, Result, StoreError};
pub use failures::Failure;
pub use finding::FoundStores;
pub use fork::{CopyProgress, StateCopy};
pub use identity::{ExpectedRun, RunId};
pub use inputs::{EditSummary, Input, digest_of_bytes};
pub use last_inputs::LastInputs;
pub use layout::{Author, SILENT_MARK};
pub use lists::Downloads;
pub use log::*;
pub use part::{EncodedPart, RecordedEvent};
pub use piece::{Piece, RankOutput, STATE_SECTION_BYTES};
pub use provenance::{BatchJob, GitState, LaunchRecord, Provenance};
pub use reader::{Batch, Pieces, Query, Reader, SpikeSpread, WindowOutput};
pub use repair::StateRepair;
pub use runs::{Consent, Kept, RetiredRun, Runs};
pub use self_test::{SelfTest, Transfer};
pub use share::{PART_BYTES, ShareBuilder};
pub use state::{SavedState, StateReader};
pub use store::Store;
pub use stretches::StretchCounts;
pub use verify::{Damage, PartContent, Verification};
pub use waypoint::Waypoint;
pub use workers::{Buckets, Workers};
