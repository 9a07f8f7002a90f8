//! The keys that make an engine a member of one run.

use std::fmt;

use aws_lc_rs::signature::Ed25519KeyPair;
use serde::{Deserialize, Serialize};

/// The name in every run's certificate. Runs are told apart by key, and engines by their greeting.
pub(crate) const CERTIFICATE_NAME: &str = "offshoot";

/// The secret that makes a process a member of one run: a self-signed certificate and its key, in DER.
///
/// Both ends of a connection present this certificate and trust no other.
#[derive(Clone, Serialize, Deserialize)]
pub struct RunKeys {
    pub(crate) certificate: Vec<u8>,
    pub(crate) private_key: Vec<u8>,
}

impl RunKeys {
    pub fn generate() -> RunKeys {
        Self::try_generate().expect("a fixed, valid certificate can always be made")
    }

    // The default validity, 1975 to 4096, is wanted: the keys end with the run, and no wrong clock may split it.
    fn try_generate() -> Result<RunKeys, Box<dyn std::error::Error>> {
        let seed = crate::random::secret().map_err(rustls::Error::from)?;
        let key = rcgen::KeyPair::try_from(Ed25519KeyPair::from_seed_unchecked(&seed)?.to_pkcs8v1()?.as_ref())?;
        let certificate = rcgen::CertificateParams::new([CERTIFICATE_NAME.to_owned()])?.self_signed(&key)?;
        Ok(RunKeys { certificate: certificate.der().to_vec(), private_key: key.serialize_der() })
    }
}

impl fmt::Debug for RunKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RunKeys(..)")
    }
}
