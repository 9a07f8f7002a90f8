//! Requests to one repository of a registry, with the login or the token that it asks for.

use crate::login::Login;
use oci_spec::distribution::Reference;
use offshoot_web::patience::{Setback, briefly, is_passing};
use parking_lot::Mutex;
use reqwest::header::{HeaderMap, WWW_AUTHENTICATE};
use reqwest::{Client, Response, StatusCode, Url};
use serde_json::Value;
use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

const USER_AGENT: &str = concat!("offshoot/", env!("CARGO_PKG_VERSION"));
/// Of an answer that holds a token or an error.
const NOTE_BYTES_MAX: usize = 256 << 10;

pub struct Failure {
    pub error: io::Error,
    pub setback: Setback,
}

impl Failure {
    fn new(setback: Setback, why: String) -> Self {
        Self { error: io::Error::other(why), setback }
    }
}

impl From<io::Error> for Failure {
    /// What isn't the disk's error is a body that was cut off or spoilt.
    fn from(error: io::Error) -> Self {
        Self { setback: if error.raw_os_error().is_none() { Setback::Broken } else { Setback::Lasting }, error }
    }
}

#[derive(Clone)]
enum Proof {
    Nothing,
    Login,
    Token(String),
}

pub struct Session {
    client: Client,
    reference: Reference,
    /// It ends with a slash.
    repository: Url,
    login: Login,
    /// `None` until the registry has said what it wants.
    proof: Mutex<Option<Proof>>,
}

/// One try at a request.
pub struct Try<'a> {
    session: &'a Session,
    silence_max: Duration,
}

impl Session {
    pub fn new(reference: Reference) -> io::Result<Self> {
        let host = reference.registry().split(':').next().unwrap_or_default();
        let is_local = host == "localhost" || host.parse().is_ok_and(|address: Ipv4Addr| address.is_loopback());
        let scheme = if is_local { "http" } else { "https" };
        let repository = format!("{scheme}://{}/v2/{}/", reference.resolve_registry(), reference.repository());
        let builder = offshoot_web::client_builder()?;
        Ok(Self {
            client: builder.user_agent(USER_AGENT).build().map_err(io::Error::other)?,
            repository: repository.parse().map_err(io::Error::other)?,
            login: Login::find(reference.registry(), reference.repository())?,
            reference,
            proof: Mutex::default(),
        })
    }

    pub fn bearing(&self, silence_max: Duration) -> Try<'_> {
        Try { session: self, silence_max }
    }
}

impl Try<'_> {
    /// Gives only an answer that has the content, or a range of it.
    pub async fn get(&self, path: &str, headers: HeaderMap) -> Result<Response, Failure> {
        let url =
            self.session.repository.join(path).map_err(|error| Failure::new(Setback::Lasting, error.to_string()))?;
        let proof = self.proof().await?;
        let mut answer = self.send(url.clone(), headers.clone(), &proof).await?;
        if self.is_challenge(&answer) {
            let proof = self.meet_challenge(answer.headers()).await?;
            *self.session.proof.lock() = Some(proof.clone());
            answer = self.send(url, headers, &proof).await?;
        }
        self.accept(answer).await
    }

    /// Some registries ask for a login only at `/v2/`, and hide or refuse all else.
    async fn proof(&self) -> Result<Proof, Failure> {
        if let Some(known) = self.session.proof.lock().clone() {
            return Ok(known);
        }
        let entrance = self.session.repository.join("/v2/").expect("it is a path");
        let answer = self.send(entrance, HeaderMap::new(), &Proof::Nothing).await?;
        let proof = match answer.status() {
            _ if self.is_challenge(&answer) => self.meet_challenge(answer.headers()).await?,
            status if is_passing(status) => self.accept(answer).await.map(|_| Proof::Nothing)?,
            _ => Proof::Nothing,
        };
        Ok(self.session.proof.lock().insert(proof).clone())
    }

    /// A server that the registry redirects to has no say in where the login goes.
    fn is_challenge(&self, answer: &Response) -> bool {
        answer.status() == StatusCode::UNAUTHORIZED && answer.url().origin() == self.session.repository.origin()
    }

    /// Reads no further once it has more than `bytes_max`.
    pub async fn start_of(&self, mut answer: Response, bytes_max: usize) -> Result<Vec<u8>, Failure> {
        let mut text = Vec::new();
        while text.len() <= bytes_max
            && let Some(bytes) = self.watch(answer.chunk()).await?
        {
            text.extend_from_slice(&bytes);
        }
        Ok(text)
    }

    pub async fn watch<T>(&self, work: impl Future<Output = reqwest::Result<T>>) -> Result<T, Failure> {
        let done = briefly(self.silence_max, work).await;
        done.ok_or_else(|| self.failed(Setback::Silence, "the server doesn't answer"))?.map_err(|error| {
            let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
            self.failed(Setback::of_error(&error), causes.last().unwrap_or(&error))
        })
    }

    fn failed(&self, setback: Setback, cause: impl std::fmt::Display) -> Failure {
        Failure::new(setback, format!("a request to {} failed: {cause}", self.session.reference.registry()))
    }

    async fn send(&self, url: Url, headers: HeaderMap, proof: &Proof) -> Result<Response, Failure> {
        // Whether a run may use the registry itself is for its root to say.
        if url.origin() != self.session.repository.origin() {
            offshoot_web::check_url(&url).map_err(|why| self.failed(Setback::Lasting, why))?;
        }
        let request = self.session.client.get(url).headers(headers);
        let request = match (proof, &self.session.login.auth) {
            (Proof::Token(token), _) => request.bearer_auth(token),
            (Proof::Login, Some((user, password))) => request.basic_auth(user, Some(password)),
            _ => request,
        };
        self.watch(request.send()).await
    }

    async fn meet_challenge(&self, headers: &HeaderMap) -> Result<Proof, Failure> {
        let Some(url) = self.token_url(headers) else { return Ok(Proof::Login) };
        let answer = self.accept(self.send(url, HeaderMap::new(), &Proof::Login).await?).await?;
        let grant: Value = serde_json::from_slice(&self.start_of(answer, NOTE_BYTES_MAX).await?).unwrap_or_default();
        let token = ["token", "access_token"].iter().find_map(|name| grant[name].as_str().filter(|it| !it.is_empty()));
        token
            .map(|token| Proof::Token(token.into()))
            .ok_or_else(|| self.failed(Setback::Broken, "its token server gave no token"))
    }

    fn token_url(&self, headers: &HeaderMap) -> Option<Url> {
        let lists = headers.get_all(WWW_AUTHENTICATE).iter();
        let mut challenges = lists.filter_map(|list| http_auth::parse_challenges(list.to_str().ok()?).ok()).flatten();
        let bearer = challenges.find(|challenge| challenge.scheme.eq_ignore_ascii_case("bearer"))?;
        let parameter = |wanted| {
            bearer.params.iter().find(|(name, _)| name.eq_ignore_ascii_case(wanted)).map(|(_, it)| it.to_unescaped())
        };
        let scope = ("scope", format!("repository:{}:pull", self.session.reference.repository()));
        let service = parameter("service").map(|service| ("service", service));
        Url::parse_with_params(&parameter("realm")?, [scope].into_iter().chain(service)).ok()
    }

    async fn accept(&self, answer: Response) -> Result<Response, Failure> {
        let (status, registry) = (answer.status(), self.session.reference.registry());
        if let StatusCode::OK | StatusCode::PARTIAL_CONTENT = status {
            return Ok(answer);
        }
        let setback = Setback::of_answer(&answer);
        let text = self.start_of(answer, NOTE_BYTES_MAX).await.unwrap_or_default();
        let envelope: Value = serde_json::from_slice(&text).unwrap_or_default();
        let said = match envelope["errors"].as_array() {
            Some(errors) => Vec::from_iter(errors.iter().filter_map(|error| error["message"].as_str())).join(", "),
            None => String::from_utf8_lossy(&text).into(),
        };
        let why = match status {
            StatusCode::UNAUTHORIZED => {
                format!("{registry} refused access, or has no such image. {}", self.session.login.advice)
            }
            StatusCode::FORBIDDEN => format!("{registry} refused access: {said:.300}. {}", self.session.login.advice),
            _ => format!("{registry} answered {status}: {said:.300}"),
        };
        Err(Failure::new(setback, why))
    }
}
