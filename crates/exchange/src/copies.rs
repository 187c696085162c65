//! Copies of kept spikes on their way from a rank to its keeper.

use std::collections::BTreeMap;
use std::mem;

use bytes::Bytes;
use ranvier_plan::{ChannelId, Rank};

use crate::wire::Violation;
use crate::{Chunk, MAX_FRAME_BYTES};

/// A frame that begins with this in place of a channel holds some of a copy, and nothing else.
const COPY_CHANNEL: ChannelId = ChannelId::MAX - 1;
/// That number as frames have it.
const COPY_MARK: [u8; 5] = [0xfe, 0xff, 0xff, 0xff, 0x0f];

#[derive(Default)]
pub struct Copies {
    keeper: Option<Rank>,
    /// For each rank whose keeper this one is, what has come of its next chunk.
    wards: BTreeMap<Rank, Vec<u8>>,
    pub arrived: Vec<Chunk>,
}

impl Copies {
    pub fn new(keeper: Option<Rank>, wards: &[Rank]) -> Self {
        Self { keeper, wards: wards.iter().map(|&ward| (ward, Vec::new())).collect(), arrived: Vec::new() }
    }

    pub fn has_peer(&self, rank: Rank) -> bool {
        self.keeper == Some(rank) || self.wards.contains_key(&rank)
    }

    /// The frames that carry a `chunk` to the keeper, if there is one.
    pub fn frames(&self, chunk: &Chunk) -> Vec<(Rank, Bytes)> {
        let Some(keeper) = self.keeper else { return Vec::new() };
        let message = postcard::to_stdvec(chunk).expect("a chunk is plain data");
        let pieces = message.chunks(MAX_FRAME_BYTES - COPY_MARK.len() - 1);
        let last = pieces.len() - 1;
        let frame =
            |(nth, piece)| (keeper, [&COPY_MARK[..], &[u8::from(nth == last)], piece].concat().into());
        pieces.enumerate().map(frame).collect()
    }

    /// Takes in a `frame` if it holds some of a copy, and says whether it does.
    #[inline]
    pub fn handle(&mut self, from: Rank, frame: &[u8]) -> Result<bool, Violation> {
        let Some(rest) = frame.strip_prefix(&COPY_MARK) else { return Ok(false) };
        let message = self.wards.get_mut(&from).ok_or(Violation::UnknownChannel(COPY_CHANNEL))?;
        let (&is_last, piece) = rest.split_first().ok_or(Violation::Malformed)?;
        message.extend_from_slice(piece);
        if is_last != 0 {
            self.arrived.push(postcard::from_bytes(&mem::take(message)).map_err(|_| Violation::Malformed)?);
        }
        Ok(true)
    }
}
