//! Reads S3's answers before the library does, where Amazon asks for more than the library checks.
//!
//! The library takes any XML after a status of 200 for a listing, takes some passing refusals as final, and quotes a
//! refusal whole, which shows the session token.

use crate::error::{Error, ErrorKind};
use crate::signer::is_signed;
use bytes::Bytes;
use http::header::{CONTENT_RANGE, RANGE};
use http::request::Parts;
use http::{HeaderMap, HeaderName, Method, Response, StatusCode};
use offshoot_web::patience::{Setback, is_passing};

/// These may come with a status that otherwise means a lasting refusal, or with 200. Some are the token service's.
const PASSING_CODES: [&str; 16] = [
    "BadDigest",
    CONFLICT,
    "IDPCommunicationError",
    "InternalError",
    "OperationAborted",
    "PriorRequestNotComplete",
    "RequestLimitExceeded",
    "RequestThrottled",
    "RequestThrottledException",
    "RequestTimeout",
    "ServiceUnavailable",
    "SlowDown",
    "ThrottledException",
    "Throttling",
    "ThrottlingException",
    "TooManyRequestsException",
];
/// Stands for the body of a lasting refusal that has none, as after a `HEAD`.
const NO_REASON: &str = "it gives no reason";
/// All that counts of the answer that begins an upload.
pub const UPLOAD_ID: &str = "UploadId";
const COMPLETION: &str = "CompleteMultipartUploadResult";
pub const CONFLICT: &str = "ConditionalRequestConflict";
pub const COPY_SOURCE: &str = "x-amz-copy-source";

/// Why one try has no answer to give.
pub enum Trouble {
    /// The same request may get a better answer later.
    Passing(String),
    /// The same, and this try is over: it wasn't sent, or the store has turned it away.
    Declined(String),
    Silence,
    Lasting(String),
    /// It has no keys. Their source has been waited for already.
    Unsigned(Error),
}

/// The store's word for a refusal, among the extensions of its answer.
#[derive(Clone)]
struct Code(String);

impl Trouble {
    pub fn setback(&self) -> Setback {
        match self {
            Self::Passing(_) | Self::Declined(_) => Setback::Outage(None),
            Self::Silence => Setback::Silence,
            Self::Lasting(_) | Self::Unsigned(_) => Setback::Lasting,
        }
    }

    /// For the last try.
    pub fn into_error(self) -> Error {
        match self {
            Self::Passing(why) | Self::Declined(why) => Error { is_outage: true, ..Error::other(why) },
            Self::Silence => Error { is_outage: true, ..Error::other("the server doesn't answer") },
            Self::Lasting(why) => Error::other(why),
            Self::Unsigned(error) => error,
        }
    }
}

/// For an answer that [`judge`] has given, and that is no success.
pub fn refusal(answer: &Response<Bytes>) -> Error {
    let kind = match answer.status() {
        StatusCode::NOT_FOUND => ErrorKind::Missing,
        StatusCode::PRECONDITION_FAILED => ErrorKind::Changed,
        StatusCode::FORBIDDEN | StatusCode::UNAUTHORIZED => ErrorKind::Denied,
        _ => ErrorKind::Other,
    };
    let message = format!("the server answers {}: {}", answer.status(), String::from_utf8_lossy(answer.body()));
    Error { kind, message, code: answer.extensions().get().map(|Code(code)| code.clone()), is_outage: false }
}

/// Gives a success, or a lasting refusal whose body is its reason.
pub fn judge(request: &Parts, answer: Response<Bytes>) -> Result<Response<Bytes>, Trouble> {
    let (mut head, body) = answer.into_parts();
    drop_foreign_text(&mut head.headers);
    let expected = expected_document(request);
    if head.status.is_success() && expected.is_none() {
        // Some servers give a range with 200. The library compares it with the one that was asked for.
        if request.headers.contains_key(RANGE) && range_len(&head.headers) == Some(body.len() as u64) {
            head.status = StatusCode::PARTIAL_CONTENT;
        }
        return Ok(Response::from_parts(head, body));
    }
    let region = head.headers.get("x-amz-bucket-region").and_then(|region| region.to_str().ok());
    if let (StatusCode::MOVED_PERMANENTLY, Some(region)) = (head.status, region) {
        return Err(Trouble::Lasting(format!(
            "the bucket is in the region {region:.100}, so AWS_REGION must name that"
        )));
    }
    let text = String::from_utf8_lossy(&body);
    if let Some(name) = expected.filter(|_| head.status.is_success() && !text.contains("<Error")) {
        check_whole(&text, name)?;
        return Ok(Response::from_parts(head, body));
    }
    // The other elements may quote the session token or the signed request.
    let code = element(&text, "Code");
    let reason = match (code, element(&text, "Message")) {
        (Some(code), Some(message)) => format!("{code:.100}: {message:.300}"),
        (Some(code), None) => format!("{code:.100}"),
        (None, _) => NO_REASON.into(),
    };
    // A gateway that has lost its route answers 404 too. So may a source of keys, to which nothing signed is sent.
    let is_unproved = head.status == StatusCode::NOT_FOUND
        && is_signed(request)
        && request.method != Method::HEAD
        && !code.is_some_and(|code| code.starts_with("NoSuch"));
    // Such an upload must be begun again.
    let is_spoilt = code == Some(CONFLICT) && expected == Some(COMPLETION);
    if is_passing(head.status) || is_unproved || code.is_some_and(|code| PASSING_CODES.contains(&code)) && !is_spoilt {
        // A gateway's 503 has no code, and may follow a request that it has passed on.
        let is_declined = head.status == StatusCode::TOO_MANY_REQUESTS
            || head.status == StatusCode::SERVICE_UNAVAILABLE && code.is_some();
        let trouble = if is_declined { Trouble::Declined } else { Trouble::Passing };
        return Err(trouble(format!("the server answers {}: {reason}", head.status)));
    }
    if head.status.is_success() {
        // The library goes by the status alone.
        head.status = StatusCode::BAD_REQUEST;
    }
    head.extensions.insert(Code(code.unwrap_or_default().into()));
    Ok(Response::from_parts(head, reason.into()))
}

fn range_len(headers: &HeaderMap) -> Option<u64> {
    let range = headers.get(CONTENT_RANGE)?.to_str().ok()?.strip_prefix("bytes ")?.split('/').next()?;
    let (first, last) = range.split_once('-')?;
    last.parse::<u64>().ok()?.checked_sub(first.parse().ok()?)?.checked_add(1)
}

/// The text of the first element of that name. A `<` in a key or a message is always escaped.
pub fn element<'a>(document: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = document.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0.trim()).filter(|text| !text.is_empty())
}

/// An element that a successful answer has whole, for the requests whose status isn't the last word.
pub fn expected_document(request: &Parts) -> Option<&'static str> {
    let has = |name| request.uri.query().unwrap_or("").split('&').any(|pair| pair.split('=').next() == Some(name));
    let is_copy = request.headers.contains_key(COPY_SOURCE);
    match request.method {
        Method::GET if has("list-type") => Some("ListBucketResult"),
        Method::POST if has("uploads") => Some(UPLOAD_ID),
        Method::POST if has("uploadId") => Some(COMPLETION),
        Method::PUT if is_copy && has("uploadId") => Some("CopyPartResult"),
        Method::PUT if is_copy => Some("CopyObjectResult"),
        _ => None,
    }
}

fn check_whole(document: &str, name: &str) -> Result<(), Trouble> {
    if !document.contains(&format!("</{name}>")) {
        Err(Trouble::Passing(format!("the answer is cut short, or has no {name}")))
    } else if element(document, "IsTruncated") == Some("true") && element(document, "NextContinuationToken").is_none() {
        Err(Trouble::Lasting(
            "the server lists only some keys, and doesn't say how to go on: it must support ListObjectsV2".into(),
        ))
    } else if let Some(at) = document.find("<Key>/").filter(|_| name == "ListBucketResult") {
        // The library would drop the `/`, and take it for another key.
        let key = document[at..].split(['<', '>']).nth(2).unwrap_or_default();
        Err(Trouble::Lasting(format!("the key `{key:.300}` starts with `/`, so it can't be a file's path")))
    } else {
        Ok(())
    }
}

/// The library refuses an object whose metadata isn't ASCII, such as a file name in `Content-Disposition`.
fn drop_foreign_text(headers: &mut HeaderMap) {
    let foreign = headers.iter().filter(|(_, value)| value.to_str().is_err());
    for name in foreign.map(|(name, _)| name.clone()).collect::<Vec<HeaderName>>() {
        headers.remove(name);
    }
}

#[test]
fn a_busy_token_service_is_asked_again() {
    let (request, ()) = http::Request::post("/").body(()).unwrap().into_parts();
    for (code, passes) in [("Throttling", true), ("IDPCommunicationError", true), ("ExpiredTokenException", false)] {
        let body = format!("<ErrorResponse><Error><Code>{code}</Code></Error></ErrorResponse>");
        let answer = Response::builder().status(400).body(body.into()).unwrap();
        assert_eq!(matches!(judge(&request, answer), Err(Trouble::Passing(_))), passes, "{code}");
    }
}
