//! TLS with certificates that an operator manages. Their files may be replaced while the process runs.

mod identity;
mod refusal;
mod verifier;

pub use identity::server_config;
pub use refusal::Untrusted;
pub use verifier::{client_config, client_config_adding};

use rustls::ClientConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

/// As [`client_config`], and it offers HTTP/2.
pub fn web_client_config(authorities: Option<&Path>) -> io::Result<ClientConfig> {
    let mut config = client_config(authorities)?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(config)
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn read_certificates(file: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    read_pem(file, "certificates")
}

/// Gives at least one.
fn read_pem<T: PemObject>(file: &Path, what: &str) -> io::Result<Vec<T>> {
    let failed = |why: String| io::Error::other(format!("cannot read {what} from `{}`: {why}", file.display()));
    let text = fs::read(file).map_err(|error| failed(error.to_string()))?;
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
    match T::pem_slice_iter(text).collect::<Result<Vec<_>, _>>() {
        Ok(items) if items.is_empty() => Err(failed("it has none in unencrypted PEM".into())),
        Ok(items) => Ok(items),
        Err(pem::Error::MissingSectionEnd { .. }) => Err(failed("it is cut short".into())),
        Err(error) => Err(failed(error.to_string())),
    }
}
