//! Signs each try at a request, so that its signature is fresh and covers the checksum that is added to it.

use http::header::AUTHORIZATION;
use http::request::Parts;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpRequest, HttpRequestBody};
use std::sync::{Arc, OnceLock};

const TOKEN: &str = "x-amz-security-token";

/// The source of keys, and the region. The library needs a signer before it gives the former.
#[derive(Clone, Debug, Default)]
pub struct Signer(Arc<OnceLock<(AwsCredentialProvider, String)>>);

/// Whether it goes to the store. The library also asks sources of keys, and signs nothing for those.
pub fn is_signed(request: &Parts) -> bool {
    request.headers.get(AUTHORIZATION).is_some_and(|it| it.as_bytes().starts_with(b"AWS4"))
}

impl Signer {
    pub fn set(&self, keys: AwsCredentialProvider, region: String) {
        _ = self.0.set((keys, region));
    }

    /// `Content-MD5` stands for a body, which spares it a second hash.
    pub async fn sign(&self, request: &Parts, has_body: bool) -> object_store::Result<Parts> {
        let (keys, region) = self.0.get().expect("it is set before the first request to the store");
        let keys = keys.get_credential().await?;
        let mut signed = HttpRequest::from_parts(request.clone(), HttpRequestBody::empty());
        signed.headers_mut().remove(AUTHORIZATION);
        signed.headers_mut().remove(TOKEN);
        AwsAuthorizer::new(&keys, "s3", region).with_sign_payload(!has_body).try_authorize(&mut signed, None)?;
        Ok(signed.into_parts().0)
    }
}
