//! The two messages that begin a connection: the caller's hello, and the answerer's welcome.
//!
//! Both sides must give the same `context`, which is Noise's prologue. It has to include a random challenge that the answerer has
//! sent on this connection, since a hello could be replayed otherwise.

use std::io::{self, ErrorKind};

use snow::{Builder, HandshakeState};

use crate::primitives::{AwsLc, TAG_BYTES};
use crate::{KeyPair, PublicKey, Session};

/// Both sides know one key. A hello without it is refused before any Diffie-Hellman is computed.
pub(crate) const BY_SHARED_KEY: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// The caller knows the answerer's public key, and tells its own.
pub(crate) const BY_KEY_PAIRS: &str = "Noise_IK_25519_AESGCM_SHA256";

/// An ephemeral public key, and the caller's number, encrypted.
pub type SharedKeyHello = [u8; 32 + size_of::<u32>() + TAG_BYTES];
/// An ephemeral public key, the caller's own public key, encrypted, and a tag.
pub type KeyPairHello = [u8; 32 + 32 + 2 * TAG_BYTES];
/// An ephemeral public key, and a tag.
pub type Welcome = [u8; 32 + TAG_BYTES];

/// The caller's side, once it has made its hello.
pub struct Call(Box<HandshakeState>);

/// The answerer's side, once it has found a hello genuine.
pub struct Answer(Box<HandshakeState>);

impl Call {
    /// Calls somebody who knows the `key`, and tells them the `caller`'s number.
    pub fn with_shared_key(
        key: &[u8; 32],
        context: &[u8],
        caller: u32,
    ) -> io::Result<(Self, SharedKeyHello)> {
        Self::begin(builder(BY_SHARED_KEY, context).and_then(|it| it.psk(0, key)), &caller.to_le_bytes())
    }

    /// Calls the owner of the `answerer`'s key, as the owner of the `own` pair.
    pub fn with_key_pair(
        own: &KeyPair,
        answerer: &PublicKey,
        context: &[u8],
    ) -> io::Result<(Self, KeyPairHello)> {
        let builder = builder(BY_KEY_PAIRS, context);
        Self::begin(
            builder.and_then(|it| it.local_private_key(&own.private)?.remote_public_key(&answerer.0)),
            &[],
        )
    }

    fn begin<const N: usize>(
        builder: Result<Builder, snow::Error>,
        payload: &[u8],
    ) -> io::Result<(Self, [u8; N])> {
        let (mut state, mut hello) = (builder.and_then(Builder::build_initiator).map_err(failed)?, [0; N]);
        state.write_message(payload, &mut hello).map_err(failed)?;
        Ok((Self(state.into()), hello))
    }

    /// `None` if the `welcome` was changed, or is not from the one who was called.
    pub fn finish(mut self, welcome: &Welcome) -> Option<Session> {
        self.0.read_message(welcome, &mut []).ok()?;
        self.0.into_stateless_transport_mode().ok().map(Session::new)
    }
}

impl Answer {
    /// Gives the caller's number too. `None` unless the `hello` was made with this `key` and `context`.
    pub fn with_shared_key(key: &[u8; 32], context: &[u8], hello: &SharedKeyHello) -> Option<(Self, u32)> {
        let mut state =
            builder(BY_SHARED_KEY, context).and_then(|it| it.psk(0, key)?.build_responder()).ok()?;
        let mut caller = [0; size_of::<u32>()];
        state.read_message(hello, &mut caller).ok()?;
        Some((Self(state.into()), u32::from_le_bytes(caller)))
    }

    /// Gives the public key that the caller has proved to own. Anybody can call, so that key must be checked. `None`
    /// unless the `hello` was made for the `own` pair and this `context`.
    pub fn with_key_pair(own: &KeyPair, context: &[u8], hello: &KeyPairHello) -> Option<(Self, PublicKey)> {
        let builder = builder(BY_KEY_PAIRS, context);
        let mut state = builder.and_then(|it| it.local_private_key(&own.private)?.build_responder()).ok()?;
        state.read_message(hello, &mut []).ok()?;
        let caller = PublicKey(state.get_remote_static()?.try_into().ok()?);
        Some((Self(state.into()), caller))
    }

    /// Accepts the caller, who must be sent the welcome before any record.
    pub fn accept(mut self) -> io::Result<(Welcome, Session)> {
        let mut welcome = [0; size_of::<Welcome>()];
        self.0.write_message(&[], &mut welcome).map_err(failed)?;
        Ok((welcome, Session::new(self.0.into_stateless_transport_mode().map_err(failed)?)))
    }
}

fn builder<'a>(pattern: &str, context: &'a [u8]) -> Result<Builder<'a>, snow::Error> {
    Builder::with_resolver(pattern.parse()?, Box::new(AwsLc)).prologue(context)
}

fn failed(error: snow::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the handshake failed: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_each_bit_flipped<const N: usize>(message: [u8; N]) -> impl Iterator<Item = [u8; N]> {
        (0..8 * N)
            .map(move |bit| std::array::from_fn(|at| message[at] ^ u8::from(at == bit / 8) << (bit % 8)))
    }

    #[test]
    fn a_hello_is_good_for_one_shared_key_and_context() {
        let (_, hello) = Call::with_shared_key(&[7; 32], b"context", 42).unwrap();
        let caller =
            |key, context: &[u8], hello| Some(Answer::with_shared_key(&[key; 32], context, &hello)?.1);
        assert_eq!(caller(7, b"context", hello), Some(42));
        assert_eq!([caller(8, b"context", hello), caller(7, b"another", hello)], [None; 2]);
        assert!(with_each_bit_flipped(hello).all(|changed| caller(7, b"context", changed).is_none()));
    }

    #[test]
    fn a_hello_is_good_for_one_answerer_and_context_and_names_only_a_key_that_its_caller_owns() {
        let [caller, answerer, other] = [1, 2, 3].map(|byte| KeyPair::new([byte; 32]));
        let hello = |own| Call::with_key_pair(own, &answerer.public, b"context").unwrap().1;
        let heard = |own, context: &[u8], hello| Some(Answer::with_key_pair(own, context, &hello)?.1);
        assert_eq!(heard(&answerer, b"context", hello(&caller)), Some(caller.public));
        assert_eq!(heard(&other, b"context", hello(&caller)), None);
        assert_eq!(heard(&answerer, b"another", hello(&caller)), None);
        assert!(with_each_bit_flipped(hello(&caller)).all(|it| heard(&answerer, b"context", it).is_none()));
        let pretender = KeyPair { public: caller.public, ..other.clone() };
        assert_eq!(heard(&answerer, b"context", hello(&pretender)), Some(other.public));
    }

    #[test]
    fn a_welcome_is_good_for_one_call() {
        let call = || Call::with_shared_key(&[7; 32], b"context", 0).unwrap();
        let (first, hello) = call();
        let (welcome, _) = Answer::with_shared_key(&[7; 32], b"context", &hello).unwrap().0.accept().unwrap();
        assert!(call().0.finish(&welcome).is_none());
        assert!(first.finish(&welcome).is_some());
    }
}
