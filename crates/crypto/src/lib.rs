//! All of Ranvier's encryption. It does no I/O, so blocking, polling and asynchronous callers share it.
//!
//! A connection begins with a handshake of the [Noise protocol](https://noiseprotocol.org/noise.html), by the library `snow`:
//! a [`Call`] on one side and an [`Answer`] on the other. That gives each side a [`Session`] with keys that no other connection
//! has, and which turns a stream of bytes into encrypted records. A [`KeyPair`] can also wrap a key for the owner of another.

mod handshake;
mod key_pair;
mod primitives;
mod records;

pub use handshake::{Answer, Call, KeyPairHello, SharedKeyHello, Welcome};
pub use key_pair::{KeyPair, PublicKey, WrappedKey};
pub use records::{Decryptor, Encryptor, RECORD_BYTES, Session};

/// Bytes from the operating system's generator.
pub fn random_bytes<const N: usize>() -> std::io::Result<[u8; N]> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).map_err(|error| std::io::Error::other(error.to_string()))?;
    Ok(bytes)
}
