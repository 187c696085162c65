//! Gives `snow` the X25519, AES-256-GCM and SHA-256 of AWS-LC, which is in the program already and is faster than the
//! implementations that `snow` comes with (journal/encrypted-connections.md).

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::digest::{Context, SHA256};
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};

use crate::{KeyPair, PublicKey};

/// What AES-GCM adds to a message.
pub const TAG_BYTES: usize = 16;

pub struct AwsLc;

impl CryptoResolver for AwsLc {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SystemRandom))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(X25519(KeyPair { private: [0; 32], public: PublicKey([0; 32]) })))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Sha256(Context::new(&SHA256))))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(AesGcm(None)))
    }
}

struct SystemRandom;

impl Random for SystemRandom {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        getrandom::fill(bytes).map_err(|_| Error::Rng)
    }
}

struct X25519(KeyPair);

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, private: &[u8]) {
        self.0 = KeyPair::new(private.try_into().expect("it is that of a key pair"));
    }

    fn generate(&mut self, _: &mut dyn Random) -> Result<(), Error> {
        self.0 = KeyPair::generate().map_err(|_| Error::Rng)?;
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.0.public.0
    }

    fn privkey(&self) -> &[u8] {
        &self.0.private
    }

    fn dh(&self, other: &[u8], out: &mut [u8]) -> Result<(), Error> {
        out[..32].copy_from_slice(&self.0.agree(&other[..32]).ok_or(Error::Dh)?);
        Ok(())
    }
}

struct Sha256(Context);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        self.0 = Context::new(&SHA256);
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, out: &mut [u8]) {
        out[..32].copy_from_slice(self.0.clone().finish().as_ref());
    }
}

struct AesGcm(Option<LessSafeKey>);

impl AesGcm {
    /// The key, and the nonce that the Noise specification gives the message with this number.
    fn for_message(&self, number: u64) -> (&LessSafeKey, Nonce) {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&number.to_be_bytes());
        (self.0.as_ref().expect("snow sets a key first"), Nonce::assume_unique_for_key(nonce))
    }
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; 32]) {
        self.0 = Some(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it has the right length")));
    }

    fn encrypt(&self, number: u64, associated: &[u8], plain: &[u8], out: &mut [u8]) -> usize {
        let ((key, nonce), (text, rest)) = (self.for_message(number), out.split_at_mut(plain.len()));
        text.copy_from_slice(plain);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(associated), text);
        rest[..TAG_BYTES].copy_from_slice(tag.expect("a Noise message is short enough").as_ref());
        plain.len() + TAG_BYTES
    }

    fn decrypt(&self, number: u64, associated: &[u8], text: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let ((key, nonce), (text, tag)) =
            (self.for_message(number), text.split_last_chunk::<TAG_BYTES>().ok_or(Error::Decrypt)?);
        let plain = &mut out[..text.len()];
        key.open_separate_gather(nonce, Aad::from(associated), text, tag, plain)
            .map_err(|_| Error::Decrypt)?;
        Ok(text.len())
    }
}

#[cfg(test)]
mod tests {
    use snow::Builder;

    use super::*;
    use crate::handshake::{BY_KEY_PAIRS, BY_SHARED_KEY};

    #[test]
    fn they_talk_with_the_implementations_that_come_with_snow() {
        let [first, second] = [1, 2].map(|byte| KeyPair::new([byte; 32]));
        for pattern in [BY_SHARED_KEY, BY_KEY_PAIRS] {
            let ours = Builder::with_resolver(pattern.parse().unwrap(), Box::new(AwsLc));
            let theirs = Builder::new(pattern.parse().unwrap());
            let [ours, theirs] = match pattern {
                BY_SHARED_KEY => [ours, theirs].map(|it| it.psk(0, &[7; 32])),
                _ => [
                    ours.local_private_key(&first.private).unwrap().remote_public_key(&second.public.0),
                    theirs.local_private_key(&second.private),
                ],
            }
            .map(Result::unwrap);
            let (mut ours, mut theirs) = (ours.build_initiator().unwrap(), theirs.build_responder().unwrap());
            let (mut message, mut plain) = ([0; 200], [0; 200]);
            let length = ours.write_message(&[], &mut message).unwrap();
            theirs.read_message(&message[..length], &mut plain).unwrap();
            let length = theirs.write_message(&[], &mut message).unwrap();
            ours.read_message(&message[..length], &mut plain).unwrap();
            let mut ends = [ours, theirs].map(|it| it.into_transport_mode().unwrap());
            for number in 0..6 {
                let length = ends[0].write_message(&[number; 50], &mut message).unwrap();
                let length = ends[1].read_message(&message[..length], &mut plain).unwrap();
                assert_eq!(plain[..length], [number; 50]);
                ends.reverse();
            }
        }
    }
}
