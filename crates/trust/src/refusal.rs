//! Why a server's certificate is refused, in words that say what to do.

use rustls::{CertificateError, Error, OtherError};
use std::io;
use std::path::Path;
use std::sync::Arc;

/// A certificate that has been refused.
#[derive(Debug)]
pub struct Untrusted {
    why: String,
    /// Whether it could help to name a file of authorities.
    pub lacks_authorities: bool,
}

impl std::fmt::Display for Untrusted {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.why)
    }
}

impl std::error::Error for Untrusted {}

impl Untrusted {
    /// Among a client's causes. Those of I/O and of TLS don't give theirs as a `source`.
    pub fn behind<'a>(error: &'a (dyn std::error::Error + 'static)) -> Option<&'a Self> {
        match (error.downcast_ref::<io::Error>(), error.downcast_ref()) {
            (Some(error), _) => Self::behind(error.get_ref()?),
            (_, Some(Error::Other(OtherError(cause)))) => Self::behind(&**cause),
            _ => error.downcast_ref().or_else(|| Self::behind(error.source()?)),
        }
    }
}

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
        (CertificateError::Other(OtherError(cause)), _) => match cause.downcast_ref() {
            Some(webpki::Error::UnsupportedCertVersion) => {
                "it is of version 1, which can't name a server. Sign it again with a subjectAltName".into()
            }
            _ => cause.to_string(),
        },
        _ => fault.to_string(),
    };
    failure(format!("the server's certificate isn't trusted: {why}"), is_unknown && authorities.is_none())
}

pub(crate) fn failure(why: String, lacks_authorities: bool) -> Error {
    Error::Other(OtherError(Arc::new(Untrusted { why, lacks_authorities })))
}

#[test]
fn a_certificate_of_version_1_is_refused_with_what_to_do() {
    let fault = CertificateError::Other(OtherError(Arc::new(webpki::Error::UnsupportedCertVersion)));
    let error = io::Error::other(explain(fault.into(), None));
    let untrusted = Untrusted::behind(&error).unwrap();
    assert!(untrusted.why.ends_with("Sign it again with a subjectAltName") && !untrusted.lacks_authorities);
}
