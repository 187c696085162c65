//! Multipart upload, for objects that are too large to send in one request.
//!
//! S3 calls the pieces of an upload "parts"; here they are *pieces*, since a part is one of the store's files.
//!
//! The service keeps the pieces of an upload that is never completed, but lists them nowhere among the objects.
//! So while pieces are being sent, a small *marker* object holds the upload's id. It is named like any unfinished
//! write, so garbage collection finds it, and deleting it aborts the upload.

use std::os::unix::fs::FileExt;
use std::{fs::File, io, sync::Arc};

use bytes::Bytes;
use futures::future::ready;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::multipart::{MultipartStore, PartId};
use object_store::{MultipartId, ObjectStoreExt, PutPayload, path::Path};

use super::{S3, if_found};
use crate::backend::FileCheck;
use crate::layout::{TEMP_MARK, target_of};
use crate::{Backend, BackendError};

/// The most that goes in one request, and so the most that is sent again when a gateway fails.
/// S3 allows 5 MiB to 5 GiB.
pub const PIECE_BYTES: usize = 64 << 20;

/// S3's limit. An object of more than 625 GiB gets larger pieces.
const MOST_PIECES: usize = 10_000;

const PIECES_IN_FLIGHT: usize = 4;

const MARKER_SUFFIX: &str = ".upload";

/// The pieces of an object, in order. A piece of a file is read only when its turn comes.
type Pieces<'a> = BoxStream<'a, Result<PutPayload, BackendError>>;

impl S3 {
    /// Uploads an object that is in memory.
    pub(super) async fn put_multipart(&self, key: &str, payload: PutPayload) -> Result<(), BackendError> {
        let bytes = payload.content_length();
        self.put_pieces(key, bytes, stream::iter(cut(payload, piece_bytes(bytes))).map(Ok).boxed()).await
    }

    /// Uploads a file of any size, and has only the pieces that are being sent in memory.
    pub(super) async fn put_file(
        &self,
        key: &str,
        path: &std::path::Path,
        check: &FileCheck<'_>,
    ) -> Result<(), BackendError> {
        let unreadable = |error| BackendError::unreadable(path, &error);
        let file = &Arc::new(File::open(path).map_err(unreadable)?);
        let bytes = file.metadata().map_err(unreadable)?.len() as usize;
        let piece_bytes = piece_bytes(bytes);
        let read_piece = |start: usize| async move {
            read_at(file.clone(), start, piece_bytes.min(bytes - start)).await.map_err(unreadable)
        };
        if bytes <= piece_bytes {
            let whole = read_piece(0).await?;
            check()?;
            return self.put(key, vec![whole]).await;
        }
        let pieces = stream::iter((0..bytes).step_by(piece_bytes)).then(read_piece);
        // A failed check ends the pieces with an error, so the upload is aborted.
        let failure = stream::once(async { check().err().map(Err) }).filter_map(ready);
        self.put_pieces(key, bytes, pieces.map_ok(PutPayload::from).chain(failure).boxed()).await
    }

    /// Like a single PUT, this shows the whole object or nothing. Each piece fails over by itself.
    async fn put_pieces(&self, key: &str, bytes: usize, pieces: Pieces<'_>) -> Result<(), BackendError> {
        let path = self.path(key);
        let id = self.call(0, |s3| s3.create_multipart(&path)).await?;
        let marker = format!("{key}{TEMP_MARK}{:016x}{MARKER_SUFFIX}", fastrand::u64(..));
        let pieces = match self.send_pieces(&path, &id, &marker, pieces).await {
            Ok(pieces) => pieces,
            Err(error) => {
                // A store that is full must not wait for a commit to get this space back. If the abort
                // fails too, the marker stays for the collector.
                if self.abort(&path, &id).await.is_ok() {
                    let _ = self.delete_object(&marker).await;
                }
                return Err(error);
            }
        };
        // Without its marker nobody aborts the upload. A completion can take effect long after its call
        // has failed, and an abort that raced with it could take away the pieces of a committed part.
        self.delete_object(&marker).await?;
        self.call(bytes as u64, |s3| s3.complete_multipart(&path, &id, pieces.clone())).await.map(drop)
    }

    async fn send_pieces(
        &self,
        path: &Path,
        id: &MultipartId,
        marker: &str,
        pieces: Pieces<'_>,
    ) -> Result<Vec<PartId>, BackendError> {
        let marker = self.path(marker);
        self.call(0, |s3| s3.put(&marker, id.clone().into())).await?;
        let sends = pieces.enumerate().map(|(index, piece)| async move {
            let piece = piece?;
            self.call(piece.content_length() as u64, |s3| s3.put_part(path, id, index, piece.clone())).await
        });
        sends.buffered(PIECES_IN_FLIGHT).try_collect().await
    }

    /// If `key` is the marker of an upload, has the service discard the upload's pieces.
    pub(super) async fn abort_if_marker(&self, key: &str) -> Result<(), BackendError> {
        if !(key.contains(TEMP_MARK) && key.ends_with(MARKER_SUFFIX)) {
            return Ok(());
        }
        let Some(id) = self.get(key).await? else { return Ok(()) };
        self.abort(&self.path(target_of(key)), &String::from_utf8_lossy(&id).into_owned()).await
    }

    async fn abort(&self, path: &Path, id: &MultipartId) -> Result<(), BackendError> {
        self.call(0, |s3| async move { if_found(s3.abort_multipart(path, id).await) }).await.map(drop)
    }
}

async fn read_at(file: Arc<File>, start: usize, length: usize) -> io::Result<Bytes> {
    let read = move || {
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, start as u64).map(|()| bytes.into())
    };
    tokio::task::spawn_blocking(read).await?
}

fn piece_bytes(object_bytes: usize) -> usize {
    object_bytes.div_ceil(MOST_PIECES).max(PIECE_BYTES)
}

/// Copies no data. All pieces but the last are equally long, as some services demand.
fn cut(payload: PutPayload, piece_bytes: usize) -> Vec<PutPayload> {
    let mut pieces: Vec<Vec<Bytes>> = Vec::new();
    let mut room = 0;
    for mut chunk in payload {
        while !chunk.is_empty() {
            if room == 0 {
                pieces.push(Vec::new());
                room = piece_bytes;
            }
            let head = chunk.split_to(room.min(chunk.len()));
            room -= head.len();
            pieces.last_mut().expect("a piece was begun above").push(head);
        }
    }
    pieces.into_iter().map(PutPayload::from_iter).collect()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pieces_are_the_bytes_in_order_wherever_the_chunks_end(
            chunks in vec(vec(any::<u8>(), 0..40), 0..8),
            piece_bytes in 1..50usize,
        ) {
            let whole = chunks.concat();
            let pieces = cut(chunks.into_iter().map(Bytes::from).collect(), piece_bytes);
            let pieces: Vec<_> = pieces.into_iter().map(Bytes::from).collect();
            prop_assert_eq!(pieces, whole.chunks(piece_bytes).collect::<Vec<_>>());
        }
    }

    #[test]
    fn objects_of_up_to_five_tebibytes_keep_within_the_limits_of_s3() {
        for object_bytes in [(64 << 20) + 1, 6 << 30, (625 << 30) + 1, 5 << 40] {
            let piece_bytes = piece_bytes(object_bytes);
            assert!((5 << 20..=5 << 30).contains(&piece_bytes), "{piece_bytes}");
            assert!(object_bytes.div_ceil(piece_bytes) <= 10_000, "{object_bytes}");
        }
    }
}
