//! Sends one signed request until it has a whole answer.
//!
//! Every request here may be repeated after it has arrived. Whoever makes a conditional put or completes an upload
//! looks at the object if that is refused.
//!
//! Every body goes with its MD5, the one checksum that all stores verify. An answer that is a whole object is compared
//! with the store's checksum.

use crate::answers::{Trouble, UPLOAD_ID, expected_document, judge, refusal};
use crate::checksum::{CHECKSUM_MODE, Checksum, Compared, etag_mismatch};
use crate::confirming::Repeat;
use crate::error::{Error, explain};
use crate::settings::Settings;
use crate::signer::{Signer, is_signed};
use crate::uplink::{Outflow, Uplink};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG, IF_MATCH, RANGE};
use http::request::Parts;
use http::{HeaderValue, Method, Response, StatusCode};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use offshoot_web::patience::{self, CHECK_PERIOD};
use parking_lot::Mutex;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// A page of a thousand keys, each of the greatest length and all in escapes, is under half of this.
const DOCUMENT_BYTES_MAX: usize = 16 << 20;
/// A body is handed over in pieces of this size, each of which counts as progress.
const PIECE_BYTES_MAX: usize = 16 << 10;
/// A larger body is hashed on a thread of its own, beside the others.
const HASHED_IN_PLACE_BYTES_MAX: u64 = 256 << 10;
const PIECES_HASHED_AT_ONCE_MAX: usize = 64;
const CONTENT_MD5: &str = "content-md5";

static UPLINK: LazyLock<Uplink> = LazyLock::new(Uplink::default);
static REPEATED_BEGINS: AtomicU32 = AtomicU32::new(0);

/// How often this process has repeated a request to begin an upload. Each may have left one whose id nobody knows.
pub fn repeated_begins() -> u32 {
    REPEATED_BEGINS.load(Relaxed)
}

/// `body` gives `len` bytes, anew for each try. A lasting refusal is an answer, whose body is its reason.
/// `note_doubt` is called after each failed try that may yet take effect.
pub async fn exchange<S>(
    mut request: Parts,
    signer: &Signer,
    len: u64,
    body: impl Fn() -> S,
    note_doubt: impl Fn(),
) -> Result<Response<Bytes>, Error>
where
    S: Stream<Item = io::Result<Bytes>> + Send + 'static,
{
    if is_signed(&request) && len > 0 {
        request
            .headers
            .insert(CONTENT_MD5, content_md5(len, body()).await.map_err(|error| Error::other(error.to_string()))?);
    }
    let request = &request;
    let note_doubt = &note_doubt;
    let is_repeat = AtomicBool::new(false);
    let once = |silence| {
        let (body, is_repeat) = (body(), is_repeat.swap(true, Relaxed));
        async move {
            if is_repeat && expected_document(request) == Some(UPLOAD_ID) {
                REPEATED_BEGINS.fetch_add(1, Relaxed);
            }
            let signed = if is_signed(request) { signer.sign(request, len > 0).await } else { Ok(request.clone()) };
            let signed = signed.map_err(|error| Trouble::Unsigned(error.into()))?;
            let outcome = try_once(&signed, len, body, silence).await;
            if let Err(Trouble::Passing(_) | Trouble::Silence) = outcome {
                note_doubt();
            }
            let mut answer = outcome?;
            if is_whole_object(request, &answer) && answer.status() == StatusCode::PARTIAL_CONTENT {
                compare_with_head(request, signer, &mut answer, silence).await?;
            }
            Ok(answer)
        }
    };
    patience::retry(once, Trouble::setback).await.map_err(Trouble::into_error)
}

async fn content_md5(
    len: u64,
    body: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> io::Result<HeaderValue> {
    let (mut hasher, mut body) = (Md5::new(), std::pin::pin!(body.ready_chunks(PIECES_HASHED_AT_ONCE_MAX)));
    // The body may be read by blocking jobs, and none may wait for another.
    while let Some(pieces) = body.next().await {
        let hash = move || pieces.into_iter().try_fold(hasher, |it, data| data.map(|data| it.chain_update(data)));
        hasher = match len {
            ..=HASHED_IN_PLACE_BYTES_MAX => hash()?,
            _ => tokio::task::spawn_blocking(hash).await??,
        };
    }
    Ok(BASE64_STANDARD.encode(hasher.finalize()).try_into().expect("it is ASCII"))
}

async fn try_once(
    request: &Parts,
    len: u64,
    body: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    silence: Duration,
) -> Result<Response<Bytes>, Trouble> {
    let (progress, outflow) = (Progress::default(), Arc::new(Mutex::new(Outflow::default())));
    let mut builder = client()?.request(request.method.clone(), request.uri.to_string());
    if len > 0 {
        let (progress, outflow) = (progress.clone(), outflow.clone());
        let note = move |piece: &Bytes| {
            progress.note();
            UPLINK.note_taken(&mut outflow.lock(), piece.len(), Instant::now());
        };
        builder = builder.body(reqwest::Body::wrap_stream(body.map_ok(pieces).try_flatten().inspect_ok(note)));
    }
    let mut headers = request.headers.clone();
    if len > 0 || matches!(request.method, Method::PUT | Method::POST) {
        headers.insert(CONTENT_LENGTH, len.into());
    }
    let mut answer = progress.watch(builder.headers(headers).send(), || silence + UPLINK.draining_time(len)).await?;

    let is_content = answer.status().is_success() && expected_document(request).is_none();
    let mut content = Vec::with_capacity((answer.content_length().unwrap_or(0) as usize).min(DOCUMENT_BYTES_MAX));
    while let Some(chunk) = progress.watch(answer.chunk(), || silence).await? {
        content.extend_from_slice(&chunk);
        if !is_content && content.len() > DOCUMENT_BYTES_MAX {
            return Err(Trouble::Lasting(format!("the answer is over {} MiB", DOCUMENT_BYTES_MAX >> 20)));
        }
    }
    let mut answer = judge(request, Response::from(answer).map(|_| content.into()))?;
    if answer.status().is_success() && compares_checksums() {
        compare_checksums(request, &mut answer)?;
    }
    Ok(answer)
}

fn compares_checksums() -> bool {
    Settings::get().is_ok_and(|settings| settings.compares_checksums)
}

fn compare_checksums(request: &Parts, answer: &mut Response<Bytes>) -> Result<(), Trouble> {
    let headers = answer.headers();
    if let (&Method::PUT, Some(sent)) = (&request.method, request.headers.get(CONTENT_MD5))
        && Checksum::in_etag(headers).is_some_and(|stored| stored.contradicts(sent.as_bytes()))
    {
        return Err(Trouble::Lasting(etag_mismatch("what the store has got")));
    }
    compare(Checksum::of(headers).filter(|_| is_whole_object(request, answer)), answer)
}

fn compare(checksum: Option<Checksum>, answer: &mut Response<Bytes>) -> Result<(), Trouble> {
    let Some(mut comparison) = checksum.map(Checksum::compare) else { return Ok(()) };
    comparison.add(answer.body());
    answer.extensions_mut().insert(Compared);
    comparison.finish().map_err(Trouble::Passing)
}

fn is_whole_object(request: &Parts, answer: &Response<Bytes>) -> bool {
    let len = answer.body().len();
    let is_all = |range: &HeaderValue| *range == format!("bytes 0-{}/{len}", len.saturating_sub(1));
    request.method == Method::GET
        && request.headers.contains_key(CHECKSUM_MODE.0)
        && answer.headers().get(CONTENT_RANGE).map_or(answer.status() == StatusCode::OK, is_all)
}

/// Stores give no checksum with a range, even with one that is all of the object. So unless its ETag serves, it is asked for.
async fn compare_with_head(
    request: &Parts,
    signer: &Signer,
    answer: &mut Response<Bytes>,
    silence: Duration,
) -> Result<(), Trouble> {
    if Checksum::of(answer.headers()).is_some() || !compares_checksums() {
        return Ok(());
    }
    let mut question = request.clone();
    question.method = Method::HEAD;
    question.headers.remove(RANGE);
    let signed = signer.sign(&question, false).await.map_err(|error| Trouble::Unsigned(error.into()))?;
    let head = try_once(&signed, 0, stream::empty(), silence).await?;
    let etag = |it: &Response<Bytes>| Some(it.headers().get(ETAG)?.to_str().ok()?.trim_matches('"').to_owned());
    let is_same = head.status().is_success() && etag(&head) == etag(answer);
    compare(Checksum::of(head.headers()).filter(|_| is_same), answer)
}

/// When a request last moved.
#[derive(Clone)]
struct Progress(Arc<Mutex<Instant>>);

impl Default for Progress {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }
}

impl Progress {
    fn note(&self) {
        *self.0.lock() = Instant::now();
    }

    async fn watch<T>(
        &self,
        work: impl Future<Output = reqwest::Result<T>>,
        silence: impl Fn() -> Duration,
    ) -> Result<T, Trouble> {
        let mut work = std::pin::pin!(work);
        self.note();
        loop {
            match timeout(CHECK_PERIOD, &mut work).await {
                Ok(Err(error)) if error.is_connect() => return Err(Trouble::Declined(explain(&error.without_url()))),
                Ok(result) => return result.map_err(|error| Trouble::Passing(explain(&error.without_url()))),
                Err(_) if patience::silence_max(silence()) <= self.0.lock().elapsed() => return Err(Trouble::Silence),
                Err(_) => {}
            }
        }
    }
}

fn client() -> Result<&'static reqwest::Client, Trouble> {
    static CLIENT: LazyLock<Result<reqwest::Client, String>> = LazyLock::new(|| {
        let tls =
            offshoot_trust::client_config_adding(Settings::get().map_err(|error| error.message)?.ca_bundle.clone())
                .map_err(|error| error.to_string())?;
        let builder = reqwest::Client::builder().user_agent("offshoot").redirect(reqwest::redirect::Policy::none());
        // Over HTTP/2 all transfers would share one connection.
        let builder = builder.http1_only().tls_backend_preconfigured(tls);
        builder.no_gzip().no_brotli().no_zstd().no_deflate().build().map_err(|error| explain(&error))
    });
    CLIENT.as_ref().map_err(|why| Trouble::Lasting(why.clone()))
}

/// Takes the library's requests.
#[derive(Clone, Debug)]
pub struct Connector(pub Signer);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut request, body) = request.into_parts();
        let is_read = is_signed(&request) && request.method == Method::GET && request.uri.query().is_none();
        if is_read && request.extensions.get::<Repeat>().is_none() {
            request.headers.insert(CHECKSUM_MODE.0, HeaderValue::from_static(CHECKSUM_MODE.1));
        }
        let whole = || body.clone().into_data_stream().map_err(io::Error::other);
        let (is_for_store, is_replacement) =
            (is_signed(&request), request.method == Method::PUT && request.headers.contains_key(IF_MATCH));
        // The library would keep only the words of a refusal. It is left those that answer a condition.
        let keep_code = |answer: Response<Bytes>| match answer.status() {
            StatusCode::CONFLICT | StatusCode::PRECONDITION_FAILED => Ok(answer),
            StatusCode::NOT_FOUND if is_replacement => Ok(answer),
            status if is_for_store && status.as_u16() >= 400 => Err(refusal(&answer)),
            _ => Ok(answer),
        };
        let answer = exchange(request, &self.0, body.content_length() as u64, whole, || {}).await;
        let answer = answer.and_then(keep_code).map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        Ok(answer.map(Into::into))
    }
}

fn pieces(mut data: Bytes) -> impl Stream<Item = io::Result<Bytes>> {
    stream::iter(std::iter::from_fn(move || {
        (!data.is_empty()).then(|| Ok(data.split_to(data.len().min(PIECE_BYTES_MAX))))
    }))
}
