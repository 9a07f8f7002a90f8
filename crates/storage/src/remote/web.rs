//! `read` of an `https://` URL.
//!
//! It carries on after a break with a range request that names the first answer's ETag. From a server without those,
//! or whose range is of no use, it reads again from the start, and compares the part that it has already given.
//!
//! Other steps, and later roots, must get the same content. So the root keeps whatever the server says of its version,
//! and the CRC of the whole once any step has read to the end.

use super::registrar::{Question, ask};
use super::wait;
use crate::encoding::{decode_state, encode, key_of};
use crate::error::{Result, fail};
use crate::prefix::Prefix;
use crate::root::Root;
use crate::sources::changed;
use crate::store::Store;
use backon::Retryable;
use bytes::{Buf, Bytes};
use offshoot_s3::explain;
use offshoot_s3::limits::{FIRST_SILENCE_MAX, LAST_SILENCE_MAX, PAUSES, is_passing};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use reqwest::header::{
    ACCEPT_ENCODING, CONTENT_RANGE, ETAG, HeaderName, IF_MATCH, LAST_MODIFIED, RANGE, RETRY_AFTER, TRANSFER_ENCODING,
};
use reqwest::redirect::Policy;
use reqwest::{Client, Response, StatusCode, Url, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

/// In a row that bring no new byte. Fewer than for object storage, since each may download much again.
const RETRIES_MAX: usize = 6;
const REDIRECTS_MAX: usize = 10;

fn client() -> Result<&'static Client> {
    static CLIENT: LazyLock<reqwest::Result<Client>> = LazyLock::new(|| {
        let redirects = Policy::custom(|next| {
            let was_secure = next.previous().iter().any(|url| url.scheme() == "https");
            match next.url().scheme() {
                "http" if was_secure => next.error("it redirects to an address without TLS"),
                _ if next.previous().len() > REDIRECTS_MAX => next.error("it redirects too often"),
                _ => next.follow(),
            }
        });
        let builder =
            Client::builder().user_agent("offshoot").redirect(redirects).no_gzip().no_brotli().no_zstd().no_deflate();
        // A `Referer` would show the query, which may be a secret, to whichever server it is redirected to.
        builder.referer(false).connect_timeout(FIRST_SILENCE_MAX).read_timeout(LAST_SILENCE_MAX).build()
    });
    CLIENT.as_ref().map_err(|error| Fault::Failed(format!("can't make web requests: {}", explain(error))))
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    given: Prefix,
    version: Option<Edition>,
    has_ended: bool,
}

/// What tells one content of a URL from another. A server may give the length in one answer and not in the next.
#[derive(Clone, Serialize, Deserialize)]
struct Edition {
    /// Only a strong one.
    etag: Option<String>,
    len: Option<u64>,
}

impl Edition {
    /// Gives whether `later` can be the same content, and keeps its length.
    fn absorb(&mut self, later: &Self) -> bool {
        self.len = self.len.or(later.len);
        self.etag == later.etag && later.len.is_none_or(|len| self.len == Some(len))
    }
}

pub fn read(store: &Arc<Store>, url: &str, start: Start) -> Result<Box<dyn Treatment>> {
    let url = Url::parse(url).map_err(|error| Fault::Failed(format!("can't read a URL: {error}")))?;
    let (name, known_as) = (name_of(url.as_str()), url.to_string());
    download(store, url, name, known_as, start)
}

/// The root knows it by the secret's place, so that a signature can be renewed.
pub fn read_secret(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    let place = start.args[0].to_text();
    download(store, secret_url(store, &place)?, place.clone(), format!("the secret {place}"), start)
}

pub fn secret_url(store: &Store, place: &str) -> Result<Url> {
    let text = store.root()?.secrets.get().and_then(|secrets| str::from_utf8(secrets.get(place.as_bytes())?).ok());
    let url = text.and_then(|text| Url::parse(text).ok()).filter(|url| matches!(url.scheme(), "https" | "http"));
    url.map_or_else(|| fail(format!("the secret `{place}` must be a URL that starts with `https://`")), Ok)
}

impl Store {
    /// Gives the root its secrets, by their places.
    pub fn set_secrets(&self, secrets: BTreeMap<Bytes, Bytes>) {
        _ = self.root().map(|root| root.secrets.set(secrets));
    }
}

fn download(store: &Arc<Store>, url: Url, name: String, known_as: String, start: Start) -> Result<Box<dyn Treatment>> {
    wait(ask(store.clone(), Question::Downloads { name: name.clone(), is_whole: name == known_as }))?;
    let (store, state, held) = (store.clone(), decode_state(start.state)?.unwrap_or_default(), Bytes::new());
    Ok(Box::new(Download { store, url, name, known_as, state, asks_for_ranges: true, answer: None, held }))
}

/// Fails if the server now gives another version. Gives false if it can't be told. `url` has no password or query.
pub(super) async fn check_unchanged(root: &Root, url: &str) -> Result<bool> {
    let Some(answer) = look(url).await?.filter(|answer| answer.status() == StatusCode::OK) else { return Ok(false) };
    let strong = header(&answer, ETAG).filter(|etag| etag.starts_with('"'));
    let strong = strong.map(|etag| (key_of(&url), key_of(&(Some(etag), None::<u64>))));
    let weak = weak_tags(&answer).into_iter().map(|(what, value)| (key_of(&(url, what)), value));
    let Some((key, value)) = strong.into_iter().chain(weak).next() else { return Ok(false) };
    let first = root.identities.lock().get(key)?;
    if first.is_some_and(|first| first != value) { changed(url) } else { Ok(first.is_some()) }
}

/// Whether the server says that there is nothing there. A refusal or an outage fails the run, before any `ok` is true.
pub fn is_absent(url: &str, name: &str) -> Result<bool> {
    match wait(look(url))?.map(|answer| answer.status()) {
        Some(StatusCode::NOT_FOUND | StatusCode::GONE) => Ok(true),
        Some(status) if status.is_success() => Ok(false),
        Some(status) => fail(format!("can't read `{name}`: the server answered {status}")),
        None => fail(format!("can't read `{name}`: the server can't be reached, or is out of service")),
    }
}

/// The head of an answer. Not every server takes `HEAD`, and a signed URL doesn't.
async fn look(url: &str) -> Result<Option<Response>> {
    let client = client()?;
    let once = || async {
        let answer = client.get(url).header(ACCEPT_ENCODING, "identity").send().await.map_err(drop)?;
        if is_passing(answer.status()) { Err(()) } else { Ok(answer) }
    };
    Ok(once.retry(PAUSES.with_max_times(RETRIES_MAX)).await.ok())
}

/// For messages: a password or a query may be a secret.
pub fn name_of(url: &str) -> String {
    Url::parse(url).map_or("a URL".into(), |url| format!("{}{}", url.origin().ascii_serialization(), url.path()))
}

struct Download {
    store: Arc<Store>,
    url: Url,
    /// For messages.
    name: String,
    /// The key of what the root remembers of it.
    known_as: String,
    state: State,
    /// Until the server gives one that is of no use.
    asks_for_ranges: bool,
    answer: Option<Response>,
    /// What follows `given`.
    held: Bytes,
}

enum Trouble {
    /// With the pause that the server asks for.
    Passing(String, Option<Duration>),
    Final(Fault),
}

impl From<Fault> for Trouble {
    fn from(fault: Fault) -> Self {
        Self::Final(fault)
    }
}

impl From<reqwest::Error> for Trouble {
    fn from(error: reqwest::Error) -> Self {
        Self::Passing(explain(&error.without_url()), None)
    }
}

impl Download {
    async fn connect(&mut self) -> Result<Response, Trouble> {
        // Without this header a server may compress as it likes.
        let mut request = client()?.get(self.url.clone()).header(ACCEPT_ENCODING, "identity");
        // One byte early, since a range that starts at the very end is refused.
        let from = self.state.given.len.checked_sub(1).filter(|_| self.asks_for_ranges);
        let range = from.zip(self.state.version.as_ref().and_then(|edition| edition.etag.clone()));
        if let Some((from, etag)) = &range {
            request = request.header(RANGE, format!("bytes={from}-")).header(IF_MATCH, etag);
        }
        let mut answer = request.send().await?;
        let etag = header(&answer, ETAG).filter(|etag| etag.starts_with('"')).map(String::from);
        match (answer.status(), range) {
            (StatusCode::OK, _) => {
                self.check_framing(&answer)?;
                self.pin(Edition { etag, len: answer.content_length() }, weak_tags(&answer)).await?;
                if self.skip(&mut answer, self.state.given.len).await? != self.state.given {
                    changed(&self.name)?;
                }
            }
            (StatusCode::PARTIAL_CONTENT | StatusCode::RANGE_NOT_SATISFIABLE, Some((from, _))) => {
                let Some(len) = whole_len(&answer, from) else {
                    self.asks_for_ranges = false;
                    return Err(Trouble::Passing("the server gives another range".into(), None));
                };
                self.pin(Edition { etag, len: Some(len) }, Vec::new()).await?;
                self.skip(&mut answer, 1).await?;
            }
            (StatusCode::PRECONDITION_FAILED, Some(_)) => changed(&self.name)?,
            (status, _) if is_passing(status) => {
                return Err(Trouble::Passing(format!("the server answers {status}"), asked_pause(&answer)));
            }
            (status, _) => fail(format!("can't read `{}`: the server answers {status}", self.name))?,
        }
        Ok(answer)
    }

    /// Refuses a body that isn't the content as it stands, or whose end looks like a broken connection.
    fn check_framing(&self, answer: &Response) -> Result<()> {
        let ends_by_closing = answer.content_length().is_none() && answer.version() < Version::HTTP_2;
        let fault = match header(answer, TRANSFER_ENCODING) {
            Some(coding) if coding.eq_ignore_ascii_case("chunked") => return Ok(()),
            Some(_) => "it comes in a transfer coding that wasn't asked for",
            None if ends_by_closing && answer.url().scheme() == "http" => {
                "it has no length, so a broken download would look whole"
            }
            None => return Ok(()),
        };
        fail(format!("can't read `{}`: {fault}", self.name))
    }

    async fn pin(&mut self, edition: Edition, weak_tags: Vec<(&str, u64)>) -> Result<()> {
        if self.state.version.as_mut().is_some_and(|first| !first.absorb(&edition)) {
            return changed(&self.name);
        }
        // A strong ETag is enough for the root. It may hold the edition with or without its length.
        let edition = self.state.version.get_or_insert(edition);
        let [with_len, without] = [edition.len, None].map(|len| key_of(&(&edition.etag, len)));
        let (key, value) = (key_of(&self.known_as), if edition.etag.is_some() { without } else { with_len });
        if ![with_len, without].contains(&ask(self.store.clone(), Question::FirstSeen { key, value }).await?) {
            return changed(&self.name);
        }
        for (what, value) in weak_tags {
            self.agree(what, value).await?;
        }
        Ok(())
    }

    /// Fails if the run has seen another value for this URL.
    async fn agree(&self, what: &str, value: u64) -> Result<()> {
        let first = ask(self.store.clone(), Question::FirstSeen { key: key_of(&(&self.known_as, what)), value });
        if first.await? == value { Ok(()) } else { changed(&self.name) }
    }

    /// Reads up to `count` bytes, and holds what came with the last of them.
    async fn skip(&mut self, answer: &mut Response, count: u64) -> reqwest::Result<Prefix> {
        let mut skipped = Prefix::default();
        while skipped.len < count
            && let Some(mut chunk) = answer.chunk().await?
        {
            skipped = skipped.then(&chunk.split_to((count - skipped.len).min(chunk.len() as u64) as usize));
            self.held = chunk;
        }
        Ok(skipped)
    }

    /// Gets something to hold, or the end.
    async fn fill(&mut self) -> Result<(), Trouble> {
        let mut answer = match self.answer.take() {
            Some(answer) => answer,
            None => self.connect().await?,
        };
        while self.held.is_empty() {
            let Some(chunk) = answer.chunk().await? else {
                let len = self.state.version.as_ref().and_then(|edition| edition.len);
                self.state.has_ended = len.is_none_or(|len| len == self.state.given.len);
                if !self.state.has_ended {
                    return Err(Trouble::Passing("the answer is too short".into(), None));
                }
                return Ok(self.agree("content", key_of(&self.state.given)).await?);
            };
            self.held = chunk;
        }
        self.answer = Some(answer);
        Ok(())
    }

    async fn fill_with_retries(&mut self) -> Result<()> {
        let pause = |trouble: &Trouble, usual: Option<Duration>| match trouble {
            Trouble::Passing(_, asked) => usual.map(|usual| usual.max(asked.unwrap_or_default().min(LAST_SILENCE_MAX))),
            Trouble::Final(_) => None,
        };
        let download = futures::lock::Mutex::new(&mut *self);
        let fill = || async { download.lock().await.fill().await };
        fill.retry(PAUSES.with_max_times(RETRIES_MAX)).adjust(pause).await.or_else(|trouble| match trouble {
            Trouble::Final(fault) => Err(fault),
            Trouble::Passing(why, _) => fail(format!("can't read `{}`: {why}", self.name)),
        })
    }
}

/// What stands for the version when there is no strong ETag.
fn weak_tags(answer: &Response) -> Vec<(&'static str, u64)> {
    let etag = header(answer, ETAG);
    let tags = [("weak ETag", etag), ("date", header(answer, LAST_MODIFIED).filter(|_| etag.is_none()))];
    let tags = tags.into_iter().filter_map(|(name, text)| Some((name, key_of(&text?))));
    tags.filter(|_| etag.is_none_or(|etag| !etag.starts_with('"'))).collect()
}

fn header(answer: &Response, name: HeaderName) -> Option<&str> {
    answer.headers().get(name)?.to_str().ok()
}

/// The length of the whole content, if the answer gives it and starts at `from`. The answer may stop before the end.
fn whole_len(answer: &Response, from: u64) -> Option<u64> {
    let rest = header(answer, CONTENT_RANGE)?.strip_prefix(&format!("bytes {from}-"))?;
    rest.split_once('/')?.1.parse().ok()
}

/// `Retry-After` is a number of seconds or a date.
fn asked_pause(answer: &Response) -> Option<Duration> {
    let text = header(answer, RETRY_AFTER)?;
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}

impl Treatment for Download {
    fn wants(&self) -> Want {
        if self.state.has_ended { Want::Nothing } else { Want::Room }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        if self.held.is_empty() {
            wait(self.fill_with_retries())?;
        }
        // A slice would keep the connection's whole buffer in memory for as long as it is queued.
        let data = Bytes::copy_from_slice(&self.held[..self.held.len().min(out.room())]);
        self.held.advance(data.len());
        self.state.given = self.state.given.then(&data);
        out.data(data);
        Ok(())
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some(encode(&self.state))
    }
}
