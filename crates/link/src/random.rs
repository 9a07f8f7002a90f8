//! Every secret comes straight from the kernel's generator.
//!
//! AWS-LC's own generator spends 25 ms of each process on gathering CPU jitter. Only a variable at build time turns
//! that off, and neither `cargo install --git` nor a crate that depends on this one would set it.

use aws_lc_rs::agreement::{PrivateKey, PublicKey, UnparsedPublicKey, X25519, agree};
use rustls::crypto::{ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved};

pub(crate) fn secret() -> Result<[u8; 32], GetRandomFailed> {
    let mut secret = [0; 32];
    Kernel.fill(&mut secret).map(|()| secret)
}

/// For rustls: a source of random bytes, and X25519 with a fresh key from it for each handshake.
#[derive(Debug)]
pub(crate) struct Kernel;

impl SecureRandom for Kernel {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(buffer).map_err(|_| GetRandomFailed)
    }
}

impl SupportedKxGroup for Kernel {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let private = PrivateKey::from_private_key(&X25519, &secret()?).map_err(|_| GetRandomFailed)?;
        let public = private.compute_public_key().map_err(|_| GetRandomFailed)?;
        Ok(Box::new(Exchange { private, public }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct Exchange {
    private: PrivateKey,
    public: PublicKey,
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, Error> {
        let refusal = PeerMisbehaved::InvalidKeyShare.into();
        agree(&self.private, UnparsedPublicKey::new(&X25519, peer), refusal, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}
