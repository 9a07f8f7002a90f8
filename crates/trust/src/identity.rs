//! The certificate that a server shows.

use crate::{provider, read_certificates, read_pem};
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

const REREAD_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Identity(Mutex<Arc<CertifiedKey>>);

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().clone())
    }
}

/// Shows the last sound pair that the files have held. `warn` is told once of each trouble with a later one.
pub fn server_config(chain: &Path, key: &Path, warn: impl Fn(&str) + Send + 'static) -> io::Result<ServerConfig> {
    let identity = Arc::new(Identity(Mutex::new(read_pair(chain, key)?)));
    let (watched, chain, key) = (Arc::downgrade(&identity), chain.to_owned(), key.to_owned());
    // On a thread of its own, so that no handshake waits for a disk.
    thread::Builder::new().name("certificate".into()).spawn(move || renew(&watched, &chain, &key, warn))?;
    let builder = ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&rustls::version::TLS13]);
    Ok(builder.map_err(io::Error::other)?.with_no_client_auth().with_cert_resolver(identity))
}

fn renew(identity: &Weak<Identity>, chain: &Path, key: &Path, warn: impl Fn(&str)) {
    let mut last_trouble = None;
    loop {
        thread::sleep(REREAD_PERIOD);
        let Some(identity) = identity.upgrade() else { return };
        let trouble = read_pair(chain, key).map(|pair| *identity.0.lock() = pair).err().map(|error| error.to_string());
        if let Some(trouble) = trouble.as_ref().filter(|_| trouble != last_trouble) {
            warn(&format!("{trouble}. The earlier certificate stays in use"));
        }
        last_trouble = trouble;
    }
}

fn read_pair(chain: &Path, key: &Path) -> io::Result<Arc<CertifiedKey>> {
    let (certificates, mut keys) = (read_certificates(chain)?, read_pem::<PrivateKeyDer>(key, "a key")?);
    CertifiedKey::from_der(certificates, keys.remove(0), &provider()).map(Arc::new).map_err(|error| {
        let why = match error {
            rustls::Error::InconsistentKeys(_) => {
                format!("`{}` isn't the key of the first certificate in `{}`", key.display(), chain.display())
            }
            other => other.to_string(),
        };
        io::Error::other(format!("cannot use the certificate with this key: {why}"))
    })
}
