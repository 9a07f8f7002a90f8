//! The API's client. Every request that it makes can be repeated, so it waits out a restart of the service.

mod cache;
mod following;
mod logs;
mod repeats;
mod upload;

pub use following::Printing;

use crate::download::Delivery;
use crate::model::{About, Decision, Fetched, Origin, Problem, Resumption, Run, Submission, TakeOver};
use crate::{Error, Result, blocking, random_hex};
use backon::{ExponentialBuilder, Retryable};
use offshoot_run::approvals::Approval;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
/// Longer than the service takes to answer. A followed file that stays silent this long is asked for again.
const SILENCE_MAX: Duration = Duration::from_secs(90);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);
/// The jitter may double each.
const PAUSES: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(25))
    .with_max_delay(Duration::from_secs(1))
    .with_jitter()
    .without_max_times();
/// How long a service that has never answered is tried, and how long one that has a run of ours.
const FIRST_OUTAGE_MAX: Duration = Duration::from_secs(5);
const OUTAGE_MAX: Duration = Duration::from_secs(600);
/// A service that can't read an output breaks off at the same place each time.
const VAIN_DOWNLOADS_MAX: u32 = 10;
const REPEAT_ADVICE: &str = "It is safe to repeat";
const KEY_BYTES: usize = 16;
/// Counts the finished outputs that a download leaves out.
pub(crate) const ELSEWHERE_HEADER: &str = "offshoot-outputs-elsewhere";
/// Names the outputs in a download.
pub(crate) const RECEIPT_HEADER: &str = "offshoot-receipt";
/// The length that a run's file had when it was asked for.
pub(crate) const LENGTH_HEADER: &str = "offshoot-file-bytes";
/// The offset in the run's output at which a file starts.
pub(crate) const START_HEADER: &str = "offshoot-first-offset";
/// How much a run that has succeeded has printed, on all machines.
pub(crate) const PRINTED_HEADER: &str = "offshoot-printed-bytes";
/// The offset in the run's output at which a run that is under way was last resumed.
pub(crate) const RESUMED_HEADER: &str = "offshoot-resumed-offset";
/// The first asks for the BLAKE3 hash of `START..END` of `stdout`, and the second gives it.
pub(crate) const DIGEST_RANGE_HEADER: &str = "offshoot-digest-range";
pub(crate) const DIGEST_HEADER: &str = "offshoot-digest";
/// A submission's `umask`, in octal. Earlier releases would refuse the field.
pub(crate) const UMASK_HEADER: &str = "offshoot-umask";
/// The same for its `origin`, in JSON with percent signs as in a URL.
pub(crate) const ORIGIN_HEADER: &str = "offshoot-origin";

/// A file that a run's roots write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunFile {
    Events,
    Stdout,
    Stderr,
}

impl RunFile {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Events => "events",
            Self::Stdout => "stdout",
            Self::Stderr => "stderr",
        }
    }
}

/// A service's URL, to which a token can be sent safely.
#[derive(Clone, Debug)]
pub struct Destination(Url);

impl Destination {
    pub fn is_this_machine(&self) -> bool {
        let host = self.0.host_str().unwrap_or_default().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

impl std::str::FromStr for Destination {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "expected https://HOST:PORT or http://127.0.0.1:PORT";
        let destination = Self(text.parse().map_err(|_| FORM)?);
        match destination.0.scheme() {
            "http" if !destination.is_this_machine() => Err("the token would cross the network unencrypted: use https"),
            "http" | "https" => Ok(destination),
            _ => Err(FORM),
        }
    }
}

pub(crate) fn builder_for(url: &Url, authorities: Option<&Path>) -> Result<reqwest::ClientBuilder> {
    let tls = offshoot_trust::web_client_config(authorities).map_err(|error| Error::Failed(error.to_string()))?;
    let builder = reqwest::Client::builder().connect_timeout(CONNECT_TIME_MAX).tls_backend_preconfigured(tls);
    Ok(if Destination(url.clone()).is_this_machine() { builder.no_proxy() } else { builder })
}

pub struct Client {
    http: reqwest::Client,
    url: Url,
    token: String,
}

impl Client {
    /// With `authority`, a PEM file, only its certificates and those that they have signed are trusted.
    pub fn new(destination: Destination, token: String, authority: Option<&Path>) -> Result<Self> {
        let builder = builder_for(&destination.0, authority)?.read_timeout(SILENCE_MAX);
        Ok(Self { http: builder.build().map_err(explain)?, url: destination.0, token })
    }

    /// Without a key it makes one, so that its own retries give one run.
    pub async fn submit(&self, submission: &Submission, key: Option<String>) -> Result<Run> {
        self.create("runs", &Submission { origin: Origin::default(), ..submission.clone() }, &submission.origin, key)
            .await
    }

    pub async fn about(&self) -> Result<About> {
        self.json_from(|| self.request(Method::GET, &["about"]), FIRST_OUTAGE_MAX).await
    }

    /// Fetches the finished outputs that are in the run's own folder, and says how many others there are.
    pub async fn download(&self, id: &str, folder: &Path) -> Result<u64> {
        let inputs = self.inputs(id).await?;
        let (mut delivery, mut furthest, mut vain_tries) = (Delivery::new(folder, &inputs), 0, 0);
        loop {
            let request = || self.request_with(Method::GET, &["runs", id, "outputs"], Some("top=true"));
            let mut response = self.send(request, OUTAGE_MAX).await?;
            let elsewhere =
                response.headers().get(ELSEWHERE_HEADER).and_then(|count| count.to_str().ok()?.parse().ok());
            let receipt = response.headers().get(RECEIPT_HEADER).and_then(|it| it.to_str().ok()).map(String::from);
            let runtime = tokio::runtime::Handle::current();
            let attempt = blocking(move || {
                let (mut bytes, mut is_cut) = (0, false);
                let mut next = || {
                    let chunk =
                        runtime.block_on(response.chunk()).map_err(|error| std::io::Error::other(explain(error)));
                    bytes += chunk.iter().flatten().map(|chunk| chunk.len()).sum::<usize>();
                    is_cut |= chunk.is_err();
                    chunk.transpose()
                };
                let delivered = delivery.deliver(std::iter::from_fn(&mut next));
                is_cut |= delivered.as_ref().is_err_and(|error| error.kind() == std::io::ErrorKind::UnexpectedEof);
                Ok((delivery, delivered, is_cut.then_some(bytes)))
            });
            let (delivered, cut_at);
            (delivery, delivered, cut_at) = attempt.await?;
            match cut_at {
                Some(bytes) if bytes > furthest => (furthest, vain_tries) = (bytes, 0),
                Some(_) if vain_tries < VAIN_DOWNLOADS_MAX => vain_tries += 1,
                _ => {
                    delivered.map_err(Error::cannot("download the outputs"))?;
                    if let Some(fetched) = receipt.map(|receipt| Fetched { receipt }) {
                        // The files are here, and a failure only keeps the run for longer.
                        let request = || self.request(Method::POST, &["runs", id, "fetched"]).json(&fetched);
                        _ = self.send(request, FIRST_OUTAGE_MAX).await;
                    }
                    return Ok(elsewhere.unwrap_or_default());
                }
            }
            sleep(RETRY_PAUSE_MAX.mul_f64(fastrand::f64())).await;
        }
    }

    async fn inputs(&self, id: &str) -> Result<Vec<PathBuf>> {
        let names: Vec<String> =
            match self.json_from(|| self.request(Method::GET, &["runs", id, "inputs"]), OUTAGE_MAX).await {
                // An earlier release doesn't tell. Any other refusal goes for the outputs too.
                Err(Error::Invalid(_)) => Vec::new(),
                names => names?,
            };
        Ok(names.iter().map(|name| offshoot_os::path_from_bytes(&Vec::from_iter(percent_decode_str(name)))).collect())
    }

    pub async fn take_over(&self, state: String, key: Option<String>) -> Result<Run> {
        self.create("take-overs", &TakeOver { state }, &Origin::default(), key).await
    }

    pub async fn resume(&self, id: &str, again: Vec<String>) -> Result<Run> {
        let resumption = Resumption { again };
        let request = || self.request(Method::POST, &["runs", id, "resume"]).json(&resumption);
        match resumption.again.is_empty() {
            true => self.order(request, REPEAT_ADVICE).await,
            // Sent twice, the request could let a command run twice more.
            false => self.json_from(request, Duration::ZERO).await,
        }
    }

    pub async fn cancel(&self, id: &str) -> Result<Run> {
        self.order(|| self.request(Method::POST, &["runs", id, "cancel"]), REPEAT_ADVICE).await
    }

    pub async fn run(&self, id: &str) -> Result<Run> {
        self.json_from(|| self.request(Method::GET, &["runs", id]), OUTAGE_MAX).await
    }

    /// The same from a service that may not be there at all.
    pub async fn glance(&self, id: &str) -> Result<Run> {
        self.json_from(|| self.request(Method::GET, &["runs", id]), FIRST_OUTAGE_MAX).await
    }

    pub async fn status(&self, id: &str, as_json: bool) -> Result<String> {
        let request = || self.request_with(Method::GET, &["runs", id, "status"], (!as_json).then_some("text=true"));
        self.exchange(request, FIRST_OUTAGE_MAX, async |response: Response| response.text().await).await
    }

    pub async fn approvals(&self, id: &str) -> Result<Vec<Approval>> {
        self.json_from(|| self.request(Method::GET, &["runs", id, "approvals"]), FIRST_OUTAGE_MAX).await
    }

    pub async fn answer(&self, id: &str, decision: &Decision) -> Result<Approval> {
        self.order(|| self.request(Method::POST, &["runs", id, "approvals"]).json(decision), REPEAT_ADVICE).await
    }

    async fn create(
        &self,
        path: &str,
        body: &impl serde::Serialize,
        origin: &Origin,
        key: Option<String>,
    ) -> Result<Run> {
        let key = key.map_or_else(|| random_hex(KEY_BYTES), Ok)?;
        let origin = utf8_percent_encode(&serde_json::json!(origin).to_string(), NON_ALPHANUMERIC).to_string();
        let umask = offshoot_os::own_umask();
        let request = || {
            let request = self
                .request(Method::POST, &[path])
                .header("idempotency-key", &key)
                .header(ORIGIN_HEADER, &origin)
                .json(body);
            umask.iter().fold(request, |request, umask| request.header(UMASK_HEADER, format!("{umask:o}")))
        };
        self.order(request, &format!("To get that run and no second one, repeat this with `--key {key}`")).await
    }

    /// For a request that changes something. Once it may have arrived, it is tried for as long as a run is followed.
    async fn order<T: DeserializeOwned>(&self, request: impl Fn() -> RequestBuilder, advice: &str) -> Result<T> {
        let (began, mut is_in_doubt) = (Instant::now(), false);
        let once = || try_once(request(), async |response: Response| response.bytes().await);
        let tries = once.retry(PAUSES).when(|(setback, _)| {
            is_in_doubt |= *setback == Setback::Unanswered;
            *setback != Setback::Refused && began.elapsed() <= if is_in_doubt { OUTAGE_MAX } else { FIRST_OUTAGE_MAX }
        });
        let error = match tries.await.map(|answer| understand(&answer)) {
            Ok(Ok(answer)) => return Ok(answer),
            Err((_, error)) if !is_in_doubt => return Err(error),
            Ok(Err(error)) | Err((_, error)) => error,
        };
        Err(Error::Failed(format!("{error}. The service may have carried the request out all the same. {advice}")))
    }

    fn request(&self, method: Method, path: &[&str]) -> RequestBuilder {
        self.request_with(method, path, None)
    }

    fn request_with(&self, method: Method, path: &[&str], query: Option<&str>) -> RequestBuilder {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push("v1").extend(path);
        url.set_query(query);
        self.http.request(method, url).bearer_auth(&self.token)
    }

    async fn json_from<T: DeserializeOwned>(
        &self,
        request: impl Fn() -> RequestBuilder,
        outage_max: Duration,
    ) -> Result<T> {
        let whole = async |response: Response| response.bytes().await;
        understand(&self.exchange(request, outage_max, whole).await?)
    }

    async fn send(&self, request: impl Fn() -> RequestBuilder, outage_max: Duration) -> Result<Response> {
        self.exchange(request, outage_max, async |response| Ok(response)).await
    }

    async fn exchange<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        request: impl Fn() -> RequestBuilder,
        outage_max: Duration,
        read: impl Fn(Response) -> F,
    ) -> Result<T> {
        let began = Instant::now();
        let once = || try_once(request(), &read);
        let tries =
            once.retry(PAUSES).when(|(setback, _)| *setback != Setback::Refused && began.elapsed() <= outage_max);
        tries.await.map_err(|(_, error)| error)
    }
}

/// What a try that has failed says of its request.
#[derive(PartialEq)]
enum Setback {
    /// Another would do no better.
    Refused,
    NotCarriedOut,
    /// It may have been carried out.
    Unanswered,
}

async fn try_once<T, F: Future<Output = reqwest::Result<T>>>(
    request: RequestBuilder,
    read: impl Fn(Response) -> F,
) -> Result<T, (Setback, Error)> {
    let response = request.send().await.map_err(|error| match error {
        _ if error.is_builder() => (Setback::Refused, explain(error)),
        _ if error.is_connect() => (Setback::NotCarriedOut, explain(error)),
        _ => (Setback::Unanswered, explain(error)),
    })?;
    let setback = match response.status() {
        status if status.is_success() => return read(response).await.map_err(|it| (Setback::Unanswered, explain(it))),
        status if status.is_client_error() => Setback::Refused,
        StatusCode::INTERNAL_SERVER_ERROR => Setback::NotCarriedOut,
        _ => Setback::Unanswered,
    };
    Err((setback, refusal(response).await))
}

fn understand<T: DeserializeOwned>(answer: &[u8]) -> Result<T> {
    serde_json::from_slice(answer).map_err(Error::cannot("understand the service's answer"))
}

async fn refusal(response: Response) -> Error {
    let status = response.status();
    let text = response.json().await.map_or_else(|_| format!("the server said {status}"), |Problem { error }| error);
    match status {
        StatusCode::TOO_MANY_REQUESTS => Error::Busy(text),
        _ if status.is_client_error() => Error::Invalid(text),
        _ => Error::Failed(text),
    }
}

fn explain(error: reqwest::Error) -> Error {
    let place = error.url().map(|url| format!(" at {}", url.origin().ascii_serialization())).unwrap_or_default();
    Error::Failed(format!("cannot reach the service{place}: {}", cause(&error)))
}

/// The library's own message leaves it out.
pub(crate) fn cause(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    causes.last().unwrap_or(error).to_string().trim_start_matches("other error: ").to_owned()
}
