//! Signs a request anew if it is repeated after its keys or its signature have aged.

use http::header::AUTHORIZATION;
use http::request::Parts;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpRequest, HttpRequestBody};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// Amazon takes a signature for 15 minutes.
const SIGNATURE_AGE_MAX: Duration = Duration::from_secs(5 * 60);
const TOKEN: &str = "x-amz-security-token";

/// The source of keys, and the region. The library needs a signer before it gives the former.
#[derive(Clone, Debug, Default)]
pub struct Signer(Arc<OnceLock<(AwsCredentialProvider, String)>>);

impl Signer {
    pub fn set(&self, keys: AwsCredentialProvider, region: String) {
        _ = self.0.set((keys, region));
    }

    /// `None` if it is good as it is, or no better can be had.
    pub async fn renew(&self, request: &Parts, age: Duration) -> Option<Parts> {
        let (keys, region) = self.0.get().filter(|_| request.headers.contains_key(AUTHORIZATION))?;
        let keys = keys.get_credential().await.ok()?;
        let token = request.headers.get(TOKEN).and_then(|token| token.to_str().ok());
        if token == keys.token.as_deref() && age < SIGNATURE_AGE_MAX {
            return None;
        }
        let mut renewed = HttpRequest::from_parts(request.clone(), HttpRequestBody::empty());
        renewed.headers_mut().remove(AUTHORIZATION);
        renewed.headers_mut().remove(TOKEN);
        AwsAuthorizer::new(&keys, "s3", region).with_sign_payload(false).try_authorize(&mut renewed, None).ok()?;
        Some(renewed.into_parts().0)
    }
}
