//! `read` of an `https://` URL.
//!
//! It carries on after a break with a range request that names the first answer's ETag. From a server without those,
//! it reads again from the start, and compares the part that it has already given.

use super::{CONNECT_TIMEOUT, SILENCE_MAX, explain, is_passing, wait};
use crate::encoding::{decode_state, encode, key_of};
use crate::error::{Result, fail};
use crate::prefix::Prefix;
use crate::sources::changed;
use crate::store::Store;
use bytes::{Buf, Bytes};
use offshoot_treatment::{Fault, Input, Output, Start, Treatment, Want};
use reqwest::header::{CONTENT_RANGE, ETAG, IF_MATCH, RANGE, RETRY_AFTER, TRANSFER_ENCODING};
use reqwest::redirect::Policy;
use reqwest::{Client, Response, StatusCode, Url, Version};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

/// Tries in a row that bring no new byte. The pause doubles after each.
const TRIES_MAX: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const REDIRECTS_MAX: usize = 10;

pub(super) fn client() -> Result<&'static Client> {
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
        builder.referer(false).connect_timeout(CONNECT_TIMEOUT).read_timeout(SILENCE_MAX).build()
    });
    CLIENT.as_ref().map_err(|error| Fault::Failed(format!("can't make web requests: {}", explain(error))))
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    given: Prefix,
    /// The strong ETag and the length of the first answer.
    version: Option<(Option<String>, Option<u64>)>,
    has_ended: bool,
}

pub fn read(store: &Arc<Store>, start: Start) -> Result<Box<dyn Treatment>> {
    let url =
        Url::parse(&start.args[0].to_text()).map_err(|error| Fault::Failed(format!("can't read a URL: {error}")))?;
    // A password or a query may be a secret.
    let name = format!("{}{}", url.origin().ascii_serialization(), url.path());
    let state = decode_state(start.state)?.unwrap_or_default();
    Ok(Box::new(Download { store: store.clone(), url, name, state, answer: None, held: Bytes::new() }))
}

struct Download {
    store: Arc<Store>,
    url: Url,
    name: String,
    state: State,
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
        let (offset, mut request) = (self.state.given.len, client()?.get(self.url.clone()));
        if let Some((Some(etag), _)) = self.state.version.as_ref().filter(|_| offset > 0) {
            // One byte early, since a range that starts at the very end is refused.
            request = request.header(RANGE, format!("bytes={}-", offset - 1)).header(IF_MATCH, etag);
        }
        let mut answer = request.send().await?;
        let header = |name| answer.headers().get(name).and_then(|value| value.to_str().ok());
        let etag = header(ETAG).filter(|etag| etag.starts_with('"')).map(String::from);
        let has_clear_end = answer.content_length().is_some() || header(TRANSFER_ENCODING).is_some();
        let is_rest =
            header(CONTENT_RANGE).is_some_and(|range| range.starts_with(&format!("bytes {}-", offset.max(1) - 1)));
        match answer.status() {
            StatusCode::OK if !has_clear_end && answer.version() < Version::HTTP_2 && self.url.scheme() == "http" => {
                fail(format!("can't read `{}`: it has no length, so a broken download would look whole", self.name))?;
            }
            StatusCode::OK => {
                self.pin((etag, answer.content_length()))?;
                if self.skip(&mut answer, offset).await? != self.state.given {
                    changed(&self.name)?;
                }
            }
            StatusCode::PARTIAL_CONTENT
                if is_rest && self.state.version.as_ref().is_some_and(|first| first.0 == etag) =>
            {
                self.skip(&mut answer, 1).await?;
            }
            StatusCode::PARTIAL_CONTENT | StatusCode::PRECONDITION_FAILED => changed(&self.name)?,
            status if is_passing(status) => {
                let pause = header(RETRY_AFTER).and_then(|seconds| seconds.parse().ok()).map(Duration::from_secs);
                return Err(Trouble::Passing(format!("the server answers {status}"), pause));
            }
            status => fail(format!("can't read `{}`: the server answers {status}", self.name))?,
        }
        Ok(answer)
    }

    fn pin(&mut self, version: (Option<String>, Option<u64>)) -> Result<()> {
        let is_known = match self.store.root() {
            Ok(root) => {
                root.identities.lock().is_unchanged(&root.journal, key_of(&self.url.as_str()), key_of(&version))?
            }
            Err(_) => true,
        };
        if is_known && *self.state.version.get_or_insert(version.clone()) == version {
            Ok(())
        } else {
            changed(&self.name)
        }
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
                let len = self.state.version.as_ref().and_then(|version| version.1);
                self.state.has_ended = len.is_none_or(|len| len == self.state.given.len);
                return if self.state.has_ended {
                    Ok(())
                } else {
                    Err(Trouble::Passing("the answer is too short".into(), None))
                };
            };
            self.held = chunk;
        }
        self.answer = Some(answer);
        Ok(())
    }

    async fn fill_with_retries(&mut self) -> Result<()> {
        let mut tries = 1;
        loop {
            match self.fill().await {
                Ok(()) => return Ok(()),
                Err(Trouble::Final(fault)) => return Err(fault),
                Err(Trouble::Passing(why, _)) if tries == TRIES_MAX => {
                    return fail(format!("can't read `{}`: {why}", self.name));
                }
                Err(Trouble::Passing(_, asked)) => {
                    let asked = asked.unwrap_or_default().min(SILENCE_MAX);
                    tokio::time::sleep(asked.max(FIRST_PAUSE * (1 << (tries - 1)))).await;
                }
            }
            tries += 1;
        }
    }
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
