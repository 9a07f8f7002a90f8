//! Why a server's certificate is refused, in words that say what to do.

use rustls::{CertificateError, Error, OtherError};
use std::io;
use std::path::Path;
use std::sync::Arc;

/// Whether the server's own certificate says `CA:TRUE`, as that of `openssl req -x509` does.
pub(crate) fn is_for_being_an_authority(error: &Error) -> bool {
    matches!(error, Error::InvalidCertificate(CertificateError::Other(OtherError(cause)))
        if matches!(cause.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity)))
}

pub(crate) fn explain(error: Error, authorities: Option<&Path>) -> Error {
    let Error::InvalidCertificate(fault) = &error else { return error };
    // A bad signature comes of a trusted authority that has the issuer's name and another key.
    let is_unknown = matches!(fault, CertificateError::UnknownIssuer | CertificateError::BadSignature)
        || is_for_being_an_authority(&error);
    let why = match (fault, authorities) {
        (_, Some(file)) if is_unknown => format!("neither it nor its authority is in `{}`", file.display()),
        (_, None) if is_unknown => {
            "neither it nor its authority is among this machine's certificates, or those of SSL_CERT_FILE".into()
        }
        (CertificateError::NotValidForNameContext { expected, .. }, _) => {
            format!("its subjectAltName lacks `{}`", expected.to_str())
        }
        (CertificateError::ExpiredContext { .. }, _) => "it has expired, by this machine's clock".into(),
        (CertificateError::NotValidYetContext { .. }, _) => "it isn't valid yet, by this machine's clock".into(),
        _ => fault.to_string(),
    };
    failure(io::Error::other(format!("the server's certificate isn't trusted: {why}")))
}

pub(crate) fn failure(error: io::Error) -> Error {
    Error::Other(OtherError(Arc::new(error)))
}
