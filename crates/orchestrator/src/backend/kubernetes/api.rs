//! Requests to one namespace of an API server, as a service account.

use super::refusal::judge;
use crate::backend::remote::Refusal;
use backon::{ConstantBuilder, Retryable};
use reqwest::header::RETRY_AFTER;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde_json::Value;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub(super) const CALL_TIME_MAX: Duration = Duration::from_secs(30);
/// All calls share a connection. It is pinged after this much silence, and dropped after as much again.
const PING_TIME: Duration = Duration::from_secs(10);
/// For a server that is shedding load.
const RETRIES_MAX: usize = 10;
const PAUSE_MAX: Duration = Duration::from_secs(10);

pub(super) struct Api {
    client: reqwest::Client,
    namespace_url: String,
    token_file: PathBuf,
}

impl Api {
    pub fn new(url: &str, account: &Path) -> io::Result<Self> {
        let tls = offshoot_trust::web_client_config(Some(&account.join("ca.crt")))?;
        let builder = reqwest::Client::builder().tls_backend_preconfigured(tls);
        let builder = builder.http2_keep_alive_interval(PING_TIME).http2_keep_alive_timeout(PING_TIME);
        let client = builder.https_only(true).no_proxy().timeout(CALL_TIME_MAX).build();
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
        check(send_patiently(request).await?).await
    }

    pub async fn call(&self, request: RequestBuilder) -> Result<Value, String> {
        self.send(request).await?.json().await.map_err(describe)
    }

    /// A field that the server doesn't know is refused, and not dropped.
    pub async fn create(&self, kind: &str, object: &Value) -> Result<Value, Refusal> {
        let request = self.request(Method::POST, kind)?.query(&[("fieldValidation", "Strict")]);
        let response = send_patiently(request.json(object)).await?;
        let status = response.status();
        Ok(check(response).await.map_err(|reason| judge(status, reason))?.json().await.map_err(describe)?)
    }

    /// It is no error if the object doesn't exist.
    pub async fn call_if_found(&self, request: RequestBuilder) -> Result<(), String> {
        let response = send_patiently(request).await?;
        if response.status() != StatusCode::NOT_FOUND {
            check(response).await?.bytes().await.map_err(describe)?;
        }
        Ok(())
    }
}

/// A 429 means that the request wasn't carried out, so even a create may be repeated.
async fn send_patiently(request: RequestBuilder) -> Result<Response, String> {
    let once = || async {
        let copy = request.try_clone().expect("its body is in memory");
        match copy.send().await {
            Ok(response) if response.status() == StatusCode::TOO_MANY_REQUESTS => Err(response),
            sent => Ok(sent.map_err(describe)),
        }
    };
    // The jitter keeps calls that were turned away together from coming back together.
    let pause = |refusal: &Response, has_tries: Option<Duration>| {
        let seconds = refusal.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        has_tries.map(|_| Duration::from_secs(seconds.unwrap_or(1)).min(PAUSE_MAX).mul_f64(1.0 + fastrand::f64() / 2.0))
    };
    once.retry(ConstantBuilder::new().with_max_times(RETRIES_MAX)).adjust(pause).await.unwrap_or_else(Ok)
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

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

    /// The status that a call ends with, if the server turns it away this many times first.
    async fn status_after(refusals: usize) -> StatusCode {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            for status in std::iter::repeat_n(429, refusals).chain([201]) {
                let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
                while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
                let answer = format!("HTTP/1.1 {status} Scripted\r\nretry-after: 0\r\nconnection: close\r\n\r\n");
                let _ = lines.get_mut().write_all(answer.as_bytes()).await;
            }
        });
        send_patiently(reqwest::Client::builder().no_proxy().build().unwrap().post(url)).await.unwrap().status()
    }

    #[tokio::test]
    async fn a_call_that_is_turned_away_is_repeated_up_to_a_limit() {
        assert_eq!(status_after(RETRIES_MAX).await, StatusCode::CREATED);
        assert_eq!(status_after(RETRIES_MAX + 1).await, StatusCode::TOO_MANY_REQUESTS);
    }
}
