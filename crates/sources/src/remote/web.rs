//! `read` of an `https://` URL.
//!
//! It carries on after a break with a range request that names the first answer's ETag. From a server without those,
//! or whose range is of no use, it reads again from the start, and compares the part that it has already had.
//!
//! Other steps, and later roots, must get the same content. So the root keeps whatever the server says of its version.
//! Only a strong ETag from the URL itself vouches for the bytes. Without one, they are given in *stretches*: the first
//! step to reach an offset tells the root the length and hash of what it has from there, and the others compare theirs.

use super::looks::{self, Look, NARROW_WINDOW_BYTES, Turn, WideWindow};
use bytes::{Buf, Bytes};
use offshoot_s3::explain;
use offshoot_state::access::Access;
use offshoot_state::encoding::{decode_state, encode, key_of};
use offshoot_state::error::{Result, fail};
use offshoot_state::prefix::Prefix;
use offshoot_state::reads::identities::changed;
use offshoot_state::remote::questions::{Question, ask};
use offshoot_state::remote::wait;
use offshoot_state::root::Root;
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use offshoot_web::patience::{self, FIRST_SILENCE_MAX, LONG_SILENCE_MAX, OUTAGE_MAX, Setback, is_passing};
use reqwest::header::{
    ACCEPT_ENCODING, CONTENT_RANGE, ETAG, HeaderName, IF_MATCH, LAST_MODIFIED, RANGE, TRANSFER_ENCODING,
};
use reqwest::{Client, Response, StatusCode, Url, Version};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// A stretch takes what comes in this time, up to this length. Each costs the root a journal entry.
const STRETCH_TIME_MAX: Duration = Duration::from_millis(100);
const STRETCH_BYTES_MAX: usize = 512 << 10;
/// The root knows a stretch by one number, whose lowest bits are its length.
const STRETCH_LEN_MASK: u64 = 2 * STRETCH_BYTES_MAX as u64 - 1;
/// What an open answer may take in the HTTP library's buffers.
pub(super) const ANSWER_BYTES_MAX: usize = 1 << 20;

fn client(is_narrow: bool) -> Result<&'static Client> {
    static CLIENTS: [OnceLock<std::result::Result<Client, String>>; 2] = [OnceLock::new(), OnceLock::new()];
    let client = CLIENTS[usize::from(is_narrow)].get_or_init(|| {
        let builder = offshoot_web::client_builder().map_err(|error| error.to_string())?;
        // On a shared HTTP/2 connection, downloads that wait their turn would leave no room for the one that is wanted.
        let window = if is_narrow { NARROW_WINDOW_BYTES } else { ANSWER_BYTES_MAX };
        let builder = builder.pool_max_idle_per_host(0).http2_initial_stream_window_size(window as u32);
        let builder = builder.connect_timeout(FIRST_SILENCE_MAX).read_timeout(LONG_SILENCE_MAX);
        builder.build().map_err(|error| explain(&error))
    });
    client.as_ref().map_err(|why| Fault::Failed(format!("can't make web requests: {why}")))
}

fn get(url: &str, is_narrow: bool) -> Result<reqwest::RequestBuilder> {
    request(reqwest::Method::GET, url, is_narrow)
}

pub fn request(method: reqwest::Method, url: &str, is_narrow: bool) -> Result<reqwest::RequestBuilder> {
    Url::parse(url).iter().try_for_each(offshoot_web::check_url).map_err(closed)?;
    Ok(client(is_narrow)?.request(method, url))
}

fn closed(why: impl std::fmt::Display) -> Fault {
    Fault::Trouble(format!("can't read a URL: {why}"))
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

pub fn read(store: &Arc<dyn Access>, url: &str, start: Start) -> Result<Box<dyn Treatment>> {
    let url = Url::parse(url).map_err(|error| Fault::Failed(format!("can't read a URL: {error}")))?;
    let (name, known_as) = (name_of(url.as_str()), url.to_string());
    download(store, url, name, known_as, start)
}

/// The root knows it by the secret's place, so that a signature can be renewed.
pub fn read_secret(store: &Arc<dyn Access>, start: Start) -> Result<Box<dyn Treatment>> {
    let place = start.args[0].to_text();
    download(store, secret_url(store, &place)?, place.clone(), secret_name(&place), start)
}

pub fn secret_name(place: &str) -> String {
    format!("the secret {place}")
}

pub fn secret_url(store: &Arc<dyn Access>, place: &str) -> Result<Url> {
    let text = store.root()?.secrets.get().and_then(|secrets| str::from_utf8(secrets.get(place.as_bytes())?).ok());
    let url = text.and_then(|text| Url::parse(text).ok()).filter(|url| matches!(url.scheme(), "https" | "http"));
    url.map_or_else(|| fail(format!("the secret `{place}` must be a URL that starts with `https://`")), Ok)
}

fn download(
    store: &Arc<dyn Access>,
    url: Url,
    name: String,
    known_as: String,
    start: Start,
) -> Result<Box<dyn Treatment>> {
    wait(ask(store.clone(), Question::Downloads { name: name.clone(), is_whole: name == known_as }))?;
    let state: State = decode_state(start.state)?.unwrap_or_default();
    let mut download = Download {
        is_first_request: true,
        store: store.clone(),
        url,
        name,
        known_as,
        received: state.given,
        state,
        is_vouched: true,
        asks_for_ranges: true,
        source: None,
        has_source_failed: false,
        answer: None,
        is_received: false,
        held: VecDeque::new(),
        agreed: Prefix::default(),
        stretch: Bytes::new(),
    };
    if download.state.version.is_some() {
        wait(download.note_source(false))?;
        download.received = if download.is_vouched { download.received } else { Prefix::default() };
    }
    Ok(Box::new(download))
}

/// Fails if the server now gives another version. Gives false if it can't be told. `url` has no password or query.
pub async fn check_unchanged(root: &Root, url: &str) -> Result<bool> {
    let answer = patience::briefly(OUTAGE_MAX, look(url, url, true)).await.and_then(Result::ok);
    let was_missing = root.sources().is_missing(key_of(&url))?;
    let Some(answer) = answer.filter(|answer| answer.status() == StatusCode::OK) else {
        return Ok(was_missing);
    };
    if was_missing {
        return offshoot_state::reads::identities::came_or_went(url, true);
    }
    let strong = etag_of(&answer).filter(|etag| etag.starts_with('"'));
    let strong = strong.map(|etag| (key_of(&url), key_of(&(Some(etag), None::<u64>))));
    let weak = weak_tags(&answer).into_iter().map(|(what, value)| (key_of(&(url, what)), value));
    let Some((key, value)) = strong.into_iter().chain(weak).next() else { return Ok(false) };
    let first = root.sources().get(key)?;
    if first.is_some_and(|first| first != value) { changed(url) } else { Ok(first.is_some()) }
}

/// Whether the server says that there is nothing there. A refusal or an outage fails the run, before any `ok` is true.
pub fn is_absent(url: &str, name: &str, start: &Start) -> Result<bool> {
    let _turn = Turn::wait_within(start.value_bytes_max);
    let window = WideWindow::within(start.value_bytes_max);
    let answer = wait(look(url, name, window.is_none()))?;
    match answer.status() {
        StatusCode::NOT_FOUND | StatusCode::GONE => Ok(true),
        StatusCode::OK => {
            _ = Url::parse(url).map(|url| looks::keep(url, Look { answer, _window: window }, start.value_bytes_max));
            Ok(false)
        }
        status if status.is_success() => Ok(false),
        status => fail(format!("can't read `{name}`: the server answered {status}")),
    }
}

/// The head of an answer. Not every server takes `HEAD`, and a signed URL doesn't.
async fn look(url: &str, name: &str, is_narrow: bool) -> Result<Response> {
    let once = || async {
        let answer = get(url, is_narrow)?.header(ACCEPT_ENCODING, "identity").send().await?;
        if is_passing(answer.status()) { Err(Trouble::of_answer(&answer)) } else { Ok(answer) }
    };
    with_retries(name, once).await
}

async fn with_retries<T, F: Future<Output = Result<T, Trouble>>>(name: &str, mut once: impl FnMut() -> F) -> Result<T> {
    patience::retry(|_| once(), Trouble::setback).await.or_else(|trouble| match trouble {
        Trouble::Final(fault) => Err(fault),
        Trouble::Servers(why, _) => fail(format!("can't read `{name}`: {why}")),
    })
}

/// For messages: a password or a query may be a secret.
pub fn name_of(url: &str) -> String {
    Url::parse(url).map_or("a URL".into(), |url| format!("{}{}", url.origin().ascii_serialization(), url.path()))
}

struct Download {
    store: Arc<dyn Access>,
    url: Url,
    /// For messages.
    name: String,
    /// The key of what the root remembers of it.
    known_as: String,
    state: State,
    /// Until the server gives one that is of no use.
    asks_for_ranges: bool,
    is_vouched: bool,
    /// Where its last whole answer came from, after any redirects. An ETag means nothing elsewhere.
    source: Option<Url>,
    /// If so, the next try asks the URL itself where to go.
    has_source_failed: bool,
    /// If so, what a `try` was answered serves as its answer.
    is_first_request: bool,
    answer: Option<Response>,
    /// What has come from the server, and whether that is all.
    received: Prefix,
    is_received: bool,
    /// The last of that, which is in no stretch yet.
    held: VecDeque<Bytes>,
    /// The stretches before the present one, if they are compared.
    agreed: Prefix,
    /// What follows `given`.
    stretch: Bytes,
}

pub enum Trouble {
    Servers(String, Setback),
    Final(Fault),
}

impl Trouble {
    /// For one that isn't a success.
    pub fn of_answer(answer: &Response) -> Self {
        Self::Servers(format!("the server answers {}", answer.status()), Setback::of_answer(answer))
    }

    pub fn broken(why: impl Into<String>) -> Self {
        Self::Servers(why.into(), Setback::Broken)
    }

    pub fn setback(&self) -> Setback {
        if let Self::Servers(_, setback) = self { *setback } else { Setback::Lasting }
    }
}

impl From<Fault> for Trouble {
    fn from(fault: Fault) -> Self {
        Self::Final(fault)
    }
}

impl From<reqwest::Error> for Trouble {
    fn from(error: reqwest::Error) -> Self {
        let (is_closed, setback) = (offshoot_web::is_closed_address(&error), Setback::of_error(&error));
        let why = explain(&error.without_url());
        if is_closed { Self::Final(closed(why)) } else { Self::Servers(why, setback) }
    }
}

impl Download {
    async fn connect(&mut self) -> Result<Response, Trouble> {
        // One byte early, since a range that starts at the very end is refused.
        let elsewhere = self.source.clone().filter(|source| !is_same_page(source, &self.url));
        let from = self
            .received
            .len
            .checked_sub(1)
            .filter(|_| self.asks_for_ranges && (self.is_vouched || elsewhere.is_some()));
        let range = from.zip(self.state.version.as_ref().and_then(|edition| edition.etag.clone()));
        let redirected = elsewhere.clone().filter(|_| range.is_some() && !self.has_source_failed);
        self.has_source_failed = redirected.is_some();
        let url = redirected.clone().unwrap_or_else(|| self.url.clone());
        // Without this header a server may compress as it likes.
        let mut request = get(url.as_str(), false)?.header(ACCEPT_ENCODING, "identity");
        if let Some((from, etag)) = &range {
            request = request.header(RANGE, format!("bytes={from}-")).header(IF_MATCH, etag);
        }
        let looked = std::mem::take(&mut self.is_first_request).then(|| looks::take(&self.url)).flatten();
        let mut answer = match looked.map(|look| look.answer) {
            Some(answer) => answer,
            None => request.send().await?,
        };
        let etag = etag_of(&answer).filter(|etag| etag.starts_with('"')).map(String::from);
        match (answer.status(), range) {
            (StatusCode::OK, _) => {
                self.check_framing(&answer)?;
                self.pin(Edition { etag, len: self.stated_len(&answer)? }, weak_tags(&answer)).await?;
                if self.received.len == 0 {
                    self.note_source(!is_same_page(answer.url(), &self.url)).await?;
                }
                let received = self.received;
                if self.skip(&mut answer, received.len).await? != received {
                    changed(&self.name)?;
                }
                self.source = Some(answer.url().clone());
            }
            (StatusCode::PARTIAL_CONTENT | StatusCode::RANGE_NOT_SATISFIABLE, Some((from, _))) => {
                let is_of_same = is_same_page(answer.url(), elsewhere.as_ref().unwrap_or(&url));
                if !is_of_same && elsewhere.is_some() {
                    self.source = None;
                    return Err(Trouble::broken("it redirects to another place"));
                }
                let Some(len) = whole_len(&answer, from).filter(|_| is_of_same && etag.is_some()) else {
                    self.asks_for_ranges = false;
                    return Err(Trouble::broken("the server gives another range"));
                };
                self.pin(Edition { etag, len: Some(len) }, Vec::new()).await?;
                self.skip(&mut answer, 1).await?;
            }
            (StatusCode::PRECONDITION_FAILED, Some(_)) => changed(&self.name)?,
            (status, _) if redirected.is_some() && !is_passing(status) => {
                // Its signature may have run out, so the next try asks for a new one.
                return Err(Trouble::broken(format!("the server answers {status}")));
            }
            (status, _) if is_passing(status) => return Err(Trouble::of_answer(&answer)),
            (status, _) => fail(format!("can't read `{}`: the server answers {status}", self.name))?,
        }
        self.has_source_failed = false;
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

    /// Some servers answer 200 with a part, which only its `Content-Range` gives away.
    fn stated_len(&self, answer: &Response) -> Result<Option<u64>> {
        let Some(range) = header(answer, CONTENT_RANGE) else { return Ok(answer.content_length()) };
        let is_all = |&len: &u64| match answer.content_length() {
            Some(sent) => sent == len,
            None => range == format!("bytes 0-{}/{len}", len.saturating_sub(1)),
        };
        match whole_len(answer, 0).filter(is_all) {
            None => fail(format!(
                "can't read `{}`: the server answers 200, but its `Content-Range` is `{range}`, and not the whole file",
                self.name
            )),
            len => Ok(len),
        }
    }

    async fn pin(&mut self, edition: Edition, weak_tags: Vec<(&str, u64)>) -> Result<()> {
        if self.state.version.as_mut().is_some_and(|first| !first.absorb(&edition)) {
            return changed(&self.name);
        }
        // Older runs gave the root the length along with a missing ETag.
        let Edition { etag, len } = self.state.version.get_or_insert(edition).clone();
        let [with_len, without] = [len, None].map(|len| key_of(&(&etag, len)));
        let first = ask(self.store.clone(), Question::FirstRead { key: key_of(&self.known_as), value: without });
        if ![with_len, without].contains(&first.await?) {
            return changed(&self.name);
        }
        for (what, value) in weak_tags.into_iter().chain(len.map(|len| ("length", len))) {
            self.agree(what, value).await?;
        }
        Ok(())
    }

    /// Settles whether the ETag vouches for the bytes. If one step compares its stretches, later ones must too.
    async fn note_source(&mut self, is_redirected: bool) -> Result<()> {
        let is_tagged = self.state.version.as_ref().is_some_and(|edition| edition.etag.is_some());
        self.is_vouched =
            is_tagged && self.first_seen("redirected", is_redirected.into()).await? == 0 && !is_redirected;
        Ok(())
    }

    async fn first_seen(&self, what: impl Serialize, value: u64) -> Result<u64> {
        ask(self.store.clone(), Question::FirstRead { key: key_of(&(&self.known_as, what)), value }).await
    }

    /// Fails if the run has seen another value for this URL.
    async fn agree(&self, what: &str, value: u64) -> Result<()> {
        if self.first_seen(what, value).await? == value { Ok(()) } else { changed(&self.name) }
    }

    /// Reads up to `count` bytes, and holds what came with the last of them.
    async fn skip(&mut self, answer: &mut Response, count: u64) -> reqwest::Result<Prefix> {
        let mut skipped = Prefix::default();
        while skipped.len < count
            && let Some(mut chunk) = answer.chunk().await?
        {
            skipped = skipped.then(&chunk.split_to((count - skipped.len).min(chunk.len() as u64) as usize));
            self.hold(chunk);
        }
        Ok(skipped)
    }

    fn hold(&mut self, chunk: Bytes) {
        self.received = self.received.then(&chunk);
        self.held.extend(Some(chunk).filter(|chunk| !chunk.is_empty()));
    }

    fn held_bytes(&self) -> usize {
        (self.received.len - self.agreed.len) as usize
    }

    /// Takes the open answer's next chunk, or its end. It loses nothing if it is dropped while it waits.
    async fn read_on(&mut self) -> Result<(), Trouble> {
        let Some(answer) = &mut self.answer else { return Ok(()) };
        let chunk = answer.chunk().await;
        self.answer.take_if(|_| !matches!(chunk, Ok(Some(_))));
        match chunk? {
            Some(chunk) => self.hold(chunk),
            None if self.state.version.as_ref().and_then(|it| it.len).is_some_and(|len| len != self.received.len) => {
                return Err(Trouble::broken("the answer is too short"));
            }
            None => self.is_received = true,
        }
        Ok(())
    }

    /// Gets more to hold, or the end.
    async fn fill(&mut self) -> Result<(), Trouble> {
        let before = self.received.len;
        if self.answer.is_none() {
            self.answer = Some(self.connect().await?);
        }
        while self.received.len == before && !self.is_received {
            self.read_on().await?;
        }
        Ok(())
    }

    /// What may be given next, which is empty only at the end.
    async fn next_stretch(&mut self) -> Result<Bytes> {
        loop {
            if self.held.is_empty() && !self.is_received {
                self.fill_with_retries().await?;
            }
            if self.is_vouched {
                return Ok(self.held.pop_front().unwrap_or_default());
            }
            // After a restart, it first passes the stretches that it has given.
            let (mut stretch, given) = (self.agree_on_stretch().await?, self.state.given);
            let (before, is_end) = (self.agreed, stretch.is_empty());
            self.agreed = before.then(&stretch);
            if self.agreed.len > given.len || is_end {
                let passed = stretch.split_to(((given.len - before.len) as usize).min(stretch.len()));
                return if before.then(&passed) == given { Ok(stretch) } else { changed(&self.name) };
            }
        }
    }

    async fn agree_on_stretch(&mut self) -> Result<Bytes> {
        let until = tokio::time::Instant::now() + STRETCH_TIME_MAX;
        while self.answer.is_some() && self.held_bytes() < STRETCH_BYTES_MAX {
            // An answer that breaks is asked for again when more is needed.
            if tokio::time::timeout_at(until, self.read_on()).await.is_err() {
                break;
            }
        }
        let name_of = |data: &[u8]| key_of(blake3::hash(data).as_bytes()) & !STRETCH_LEN_MASK | data.len() as u64;
        let mut stretch = self.take_held(STRETCH_BYTES_MAX);
        let own = name_of(&stretch);
        let first = self.first_seen(("from", self.agreed.len), own).await?;
        if first != own {
            let len = (first & STRETCH_LEN_MASK) as usize;
            self.held.push_front(stretch);
            while self.held_bytes() < len && !self.is_received {
                self.fill_with_retries().await?;
            }
            // An empty stretch is the end, which another step has met here.
            stretch = self.take_held(len.max(1));
            if name_of(&stretch) != first {
                return changed(&self.name);
            }
        }
        Ok(stretch)
    }

    fn take_held(&mut self, bytes_max: usize) -> Bytes {
        let mut taken = Vec::with_capacity(self.held_bytes().min(bytes_max));
        while taken.len() < bytes_max
            && let Some(chunk) = self.held.front_mut()
        {
            taken.extend_from_slice(&chunk.split_to(chunk.len().min(bytes_max - taken.len())));
            self.held.pop_front_if(|chunk| chunk.is_empty());
        }
        taken.into()
    }

    async fn fill_with_retries(&mut self) -> Result<()> {
        let (name, download) = (self.name.clone(), futures::lock::Mutex::new(self));
        with_retries(&name, || async { download.lock().await.fill().await }).await
    }
}

/// A request's URL loses its password on the way.
fn is_same_page(one: &Url, other: &Url) -> bool {
    (one.origin(), one.path(), one.query()) == (other.origin(), other.path(), other.query())
}

/// What stands for the version when there is no strong ETag.
fn weak_tags(answer: &Response) -> Vec<(&'static str, u64)> {
    let etag = etag_of(answer);
    let tags = [("weak ETag", etag), ("date", header(answer, LAST_MODIFIED).filter(|_| etag.is_none()))];
    let tags = tags.into_iter().filter_map(|(name, text)| Some((name, key_of(&text?))));
    tags.filter(|_| etag.is_none_or(|etag| !etag.starts_with('"'))).collect()
}

/// An empty ETag is no ETag.
fn etag_of(answer: &Response) -> Option<&str> {
    header(answer, ETAG).filter(|etag| !offshoot_s3::is_empty_etag(etag))
}

fn header(answer: &Response, name: HeaderName) -> Option<&str> {
    answer.headers().get(name)?.to_str().ok()
}

/// The length of the whole content, if the answer gives it and starts at `from`. The answer may stop before the end.
fn whole_len(answer: &Response, from: u64) -> Option<u64> {
    let rest = header(answer, CONTENT_RANGE)?.strip_prefix(&format!("bytes {from}-"))?;
    rest.split_once('/')?.1.parse().ok()
}

impl Treatment for Download {
    fn wants(&self) -> Want {
        if self.state.has_ended { Want::Nothing } else { Want::Room }
    }

    fn step(&mut self, _input: Input, out: &mut Output) -> Result<()> {
        if self.stretch.is_empty() {
            self.stretch = wait(self.next_stretch())?;
        }
        if self.stretch.is_empty() {
            wait(self.agree("content", key_of(&self.state.given)))?;
            self.state.has_ended = true;
        }
        // A slice would keep the connection's whole buffer in memory for as long as it is queued.
        let data = Bytes::copy_from_slice(&self.stretch[..self.stretch.len().min(out.room())]);
        self.stretch.advance(data.len());
        self.state.given = self.state.given.then(&data);
        out.data(data);
        Ok(())
    }

    fn memory(&self, _: usize) -> Memory {
        let most = ANSWER_BYTES_MAX + 2 * STRETCH_BYTES_MAX;
        let len = self
            .state
            .version
            .as_ref()
            .and_then(|edition| edition.len)
            .map_or(most, |len| len.min(most as u64) as usize);
        if self.source.is_some() || self.answer.is_some() || !self.stretch.is_empty() {
            Memory::held(len)
        } else {
            Memory::held_up_to(0, most)
        }
    }

    fn save(&self) -> Option<Vec<u8>> {
        Some(encode(&self.state))
    }
}
