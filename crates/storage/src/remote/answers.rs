//! Reads S3's answers before the library does, where Amazon asks for more than the library checks.
//!
//! The library takes any XML after a status of 200 for a listing, tries few requests again after a break, takes some
//! passing refusals as final, and quotes a refusal whole, which shows the session token.

use super::explain;
use futures::TryStreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
    ReqwestConnector,
};
use reqwest::header::{HeaderMap, HeaderName};
use reqwest::{Method, StatusCode};
use std::error::Error;

/// A page of a thousand keys, each of the greatest length and all in escapes, is under half of this.
const DOCUMENT_BYTES_MAX: usize = 16 << 20;
/// These may come with a status that otherwise means a lasting refusal, or with 200.
const PASSING_CODES: [&str; 7] = [
    "ConditionalRequestConflict",
    "InternalError",
    "OperationAborted",
    "PriorRequestNotComplete",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
];
/// Stands for the body of a lasting refusal that has none, as after a `HEAD`.
pub const NO_REASON: &str = "it gives no reason";

pub struct Refusal {
    pub reason: String,
    /// Whether the same request may get a better answer later.
    pub is_passing: bool,
}

impl Refusal {
    /// Keeps only the code and the message. The other elements may quote the session token or the signed request.
    pub fn read(status: StatusCode, body: &str) -> Self {
        let code = element(body, "Code");
        let reason = match (code, element(body, "Message")) {
            (Some(code), Some(message)) => format!("{code:.100}: {message:.300}"),
            (Some(code), None) => format!("{code:.100}"),
            (None, _) if status.is_client_error() => NO_REASON.into(),
            (None, _) => String::new(),
        };
        Self { reason, is_passing: super::is_passing(status) || code.is_some_and(|code| PASSING_CODES.contains(&code)) }
    }
}

/// The text of the first element of that name. A `<` in a key or a message is always escaped.
fn element<'a>(document: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = document.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0.trim()).filter(|text| !text.is_empty())
}

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Checked(HttpClient);

#[async_trait::async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let expected = expected_document(&request);
        let (mut head, body) = self.0.execute(request).await.map_err(repeatable)?.into_parts();
        drop_foreign_text(&mut head.headers);
        if head.status.is_success() && expected.is_none() {
            return Ok(HttpResponse::from_parts(head, body));
        }
        let region = head.headers.get("x-amz-bucket-region").and_then(|region| region.to_str().ok());
        if let (StatusCode::MOVED_PERMANENTLY, Some(region)) = (head.status, region) {
            return Err(lasting(format!("the bucket is in the region {region:.100}, so AWS_REGION must name that")));
        }
        let mut text = read_document(body).await?;
        if let Some(name) = expected.filter(|_| head.status.is_success() && !text.contains("<Error")) {
            check_whole(&text, name)?;
        } else {
            let refusal = Refusal::read(head.status, &text);
            // The library goes by the status alone.
            head.status = match (refusal.is_passing, head.status) {
                (true, status) if !super::is_passing(status) => StatusCode::SERVICE_UNAVAILABLE,
                (false, status) if status.is_success() => StatusCode::BAD_REQUEST,
                (_, status) => status,
            };
            text = refusal.reason;
        }
        Ok(HttpResponse::from_parts(head, text.into()))
    }
}

/// The outermost element of a successful answer, for the requests whose status isn't the last word.
fn expected_document(request: &HttpRequest) -> Option<&'static str> {
    let has = |name| request.uri().query().unwrap_or("").split('&').any(|pair| pair.split('=').next() == Some(name));
    match *request.method() {
        Method::GET if has("list-type") => Some("ListBucketResult"),
        Method::POST if has("uploads") => Some("InitiateMultipartUploadResult"),
        Method::POST if has("uploadId") => Some("CompleteMultipartUploadResult"),
        _ => None,
    }
}

fn check_whole(document: &str, name: &str) -> Result<(), HttpError> {
    if !document.contains(&format!("</{name}>")) {
        Err(passing(format!("the answer is cut short, or isn't a {name}")))
    } else if element(document, "IsTruncated") == Some("true") && element(document, "NextContinuationToken").is_none() {
        Err(lasting("the server lists only some keys, and doesn't say how to go on: it must support ListObjectsV2"))
    } else {
        Ok(())
    }
}

async fn read_document(body: HttpResponseBody) -> Result<String, HttpError> {
    let (mut chunks, mut document) = (body.bytes_stream(), Vec::new());
    while let Some(chunk) = chunks.try_next().await.map_err(repeatable)? {
        document.extend_from_slice(&chunk);
        if document.len() > DOCUMENT_BYTES_MAX {
            return Err(lasting(format!("the answer is over {} MiB", DOCUMENT_BYTES_MAX >> 20)));
        }
    }
    Ok(String::from_utf8_lossy(&document).into_owned())
}

/// The library refuses an object whose metadata isn't ASCII, such as a file name in `Content-Disposition`.
fn drop_foreign_text(headers: &mut HeaderMap) {
    let foreign = headers.iter().filter(|(_, value)| value.to_str().is_err());
    for name in foreign.map(|(name, _)| name.clone()).collect::<Vec<HeaderName>>() {
        headers.remove(name);
    }
}

/// Every request here may be repeated after it has arrived. Whoever makes a conditional put or completes an upload
/// looks at the object if that is refused.
fn repeatable(error: HttpError) -> HttpError {
    match error.source() {
        Some(cause) if error.kind() != HttpErrorKind::InvalidRequest => passing(explain(cause)),
        _ => error,
    }
}

fn passing(why: String) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Request, why.into())
}

fn lasting(why: impl Into<String>) -> HttpError {
    HttpError::new_boxed(HttpErrorKind::InvalidRequest, why.into().into())
}
