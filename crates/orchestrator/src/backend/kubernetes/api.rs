//! Requests to one namespace of an API server, as a service account.

use reqwest::{Certificate, Method, RequestBuilder, Response, StatusCode};
use serde_json::Value;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub(super) const CALL_TIME_MAX: Duration = Duration::from_secs(30);

pub(super) struct Api {
    client: reqwest::Client,
    namespace_url: String,
    token_file: PathBuf,
}

impl Api {
    pub fn new(url: &str, account: &Path) -> io::Result<Self> {
        let authority = read_text(&account.join("ca.crt"))?;
        let client = Certificate::from_pem_bundle(authority.as_bytes()).and_then(|roots| {
            reqwest::Client::builder().tls_certs_only(roots).https_only(true).no_proxy().timeout(CALL_TIME_MAX).build()
        });
        let namespace = read_text(&account.join("namespace"))?;
        Ok(Self {
            client: client.map_err(|error| io::Error::other(describe(error)))?,
            namespace_url: format!("{}/api/v1/namespaces/{namespace}", url.trim_end_matches('/')),
            token_file: account.join("token"),
        })
    }

    /// The token is read each time, since Kubernetes replaces it about once an hour.
    pub fn request(&self, method: Method, path: &str) -> Result<RequestBuilder, String> {
        let token = read_text(&self.token_file).map_err(|error| error.to_string())?;
        Ok(self.client.request(method, format!("{}/{path}", self.namespace_url)).bearer_auth(token))
    }

    pub async fn send(&self, request: RequestBuilder) -> Result<Response, String> {
        check(request.send().await.map_err(describe)?).await
    }

    pub async fn call(&self, request: RequestBuilder) -> Result<Value, String> {
        self.send(request).await?.json().await.map_err(describe)
    }

    /// It is no error if the object doesn't exist.
    pub async fn call_if_found(&self, request: RequestBuilder) -> Result<(), String> {
        let response = request.send().await.map_err(describe)?;
        if response.status() != StatusCode::NOT_FOUND {
            check(response).await?.bytes().await.map_err(describe)?;
        }
        Ok(())
    }
}

async fn check(response: Response) -> Result<Response, String> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body: Value = response.json().await.unwrap_or_default();
    Err(format!("Kubernetes answered {status}: {}", body["message"].as_str().unwrap_or("no reason given")))
}

/// The cause is at the end of the chain.
pub(super) fn describe(error: reqwest::Error) -> String {
    let chain = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    chain.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

pub(super) fn read_text(path: &Path) -> io::Result<String> {
    let text = std::fs::read_to_string(path);
    let text = text.map_err(|error| io::Error::other(format!("cannot read {}: {error}", path.display())))?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}
