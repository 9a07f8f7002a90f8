//! Requests to the APIs of Gitea, GitHub and GitLab.

use crate::file::read_key;
use crate::{Forge, Pipeline, Post, PullRequest, Result, State};
use reqwest::{Client, Method, RequestBuilder, Response, StatusCode, Url};
use serde_json::{Value, json};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(20);
const REDIRECTS_MAX: usize = 3;
/// GitHub's limit.
const DESCRIPTION_CHARACTERS_MAX: usize = 140;
/// GitLab's.
const NAME_CHARACTERS_MAX: usize = 255;

#[derive(Debug, Default)]
pub struct Trouble {
    pub why: String,
    /// It got no answer, or only a proxy's.
    pub may_be_carried_out: bool,
    /// For which the forge wants no request at all.
    pub pause_seconds: Option<f64>,
}

#[derive(Debug)]
pub enum Answer {
    Taken,
    /// No other try would go better.
    Rejected(String),
    Failed(Trouble),
}

/// One of the last list of open pull requests. GitHub counts no request for a page that hasn't changed.
#[derive(Clone)]
pub struct Page {
    etag: Option<String>,
    pulls: Vec<PullRequest>,
    is_last: bool,
}

/// For one pipeline's repository.
pub struct Api<'a> {
    http: &'a Client,
    forge: Forge,
    url: &'a Url,
    token: Option<String>,
}

fn header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

impl<'a> Api<'a> {
    pub(crate) fn url_of(forge: Forge, repository: &Url) -> Option<Url> {
        let path = repository.path().trim_matches('/');
        let (origin, path) = (repository.origin().ascii_serialization(), path.strip_suffix(".git").unwrap_or(path));
        let (owners, name) = path.rsplit_once('/')?;
        let url = match forge {
            // It may be served below a path.
            Forge::Gitea => {
                let (start, owner) = owners.split_at(owners.rfind('/').map_or(0, |slash| slash + 1));
                format!("{origin}/{start}api/v1/repos/{owner}/{name}")
            }
            Forge::GitHub if origin == "https://github.com" || origin.ends_with(".ghe.com") => {
                format!("{}/repos/{path}", origin.replacen("://", "://api.", 1))
            }
            Forge::GitHub => format!("{origin}/api/v3/repos/{path}"),
            Forge::GitLab => format!("{origin}/api/v4/projects/{}", path.replace('/', "%2F")),
        };
        url.parse().ok()
    }

    /// `http` must follow no redirect, which would turn a POST into a GET.
    pub fn new(http: &'a Client, pipeline: &'a Pipeline) -> Result<Self> {
        let (forge, url) =
            pipeline.forge.zip(pipeline.api_url.as_ref()).ok_or("the pipeline has no `forge` and `api_url`")?;
        Ok(Self { http, forge, url, token: pipeline.token_file.as_deref().map(read_key).transpose()? })
    }

    fn request(&self, method: Method, url: &str) -> RequestBuilder {
        let request = self.http.request(method, url).timeout(ANSWER_TIME_MAX).header("user-agent", "offshoot");
        match (&self.token, self.forge) {
            (None, _) => request,
            (Some(token), Forge::Gitea) => request.header("authorization", format!("token {token}")),
            (Some(token), Forge::GitHub) => request.bearer_auth(token).header("accept", "application/vnd.github+json"),
            (Some(token), Forge::GitLab) => request.header("private-token", token),
        }
    }

    /// It follows a repository that has been renamed, but never takes the token to another server.
    async fn send(
        &self,
        method: Method,
        path: &str,
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, Trouble> {
        let (mut url, mut redirects) = (format!("{}/{path}", self.url.as_str().trim_end_matches('/')), 0);
        loop {
            let response = fill(self.request(method.clone(), &url)).send().await.map_err(|error| {
                let cause = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source()).last();
                let why =
                    format!("cannot reach `{}`: {}", self.url, cause.map(ToString::to_string).unwrap_or_default());
                Trouble { why, may_be_carried_out: !error.is_connect(), pause_seconds: None }
            })?;
            let has_moved = matches!(response.status().as_u16(), 301 | 307 | 308) && redirects < REDIRECTS_MAX;
            let next = header(&response, "location").and_then(|place| response.url().join(place).ok());
            let Some(next) = next.filter(|next| has_moved && next.origin() == self.url.origin()) else {
                return Ok(response);
            };
            (url, redirects) = (next.into(), redirects + 1);
        }
    }

    async fn refusal(&self, response: Response, subject: &str) -> Trouble {
        let (code, number) = (response.status(), |name| header(&response, name)?.trim().parse::<u32>().ok());
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let until_reset = |[left, reset]: [&'static str; 2]| {
            number(reset).filter(|_| number(left) == Some(0)).map(|reset| (f64::from(reset) - now).max(1.0))
        };
        let told = (number("retry-after").map(f64::from))
            .or(until_reset(["x-ratelimit-remaining", "x-ratelimit-reset"]))
            .or(until_reset(["ratelimit-remaining", "ratelimit-reset"]));
        let pause_seconds = match (code.as_u16(), self.forge) {
            (403 | 429 | 503, _) if told.is_some() => told,
            // Its documents ask for a minute.
            (403, Forge::GitHub) => response.text().await.is_ok_and(|it| it.contains("rate limit")).then_some(60.0),
            (429, Forge::GitHub) => Some(60.0),
            (429, _) => Some(1.0),
            _ => None,
        };
        let advice = match (pause_seconds, code.as_u16()) {
            (Some(seconds), _) => &format!(", and wants no request for {seconds:.0}s"),
            (_, 300..=399) => ". Has the repository moved?",
            (_, 401 | 403 | 404) => ". Check the pipeline's `token_file`, and that token's rights",
            _ => "",
        };
        let why = format!("`{}` answered {code} for {subject}{advice}", self.url);
        Trouble { why, may_be_carried_out: code.is_server_error() && code.as_u16() != 503, pause_seconds }
    }

    fn pulls_path(&self) -> &'static str {
        if self.forge == Forge::GitLab { "merge_requests" } else { "pulls" }
    }

    async fn read<T>(
        &self,
        response: Response,
        subject: &str,
        read: impl Fn(Value) -> Option<T>,
    ) -> Result<T, Trouble> {
        if !response.status().is_success() {
            return Err(self.refusal(response, subject).await);
        }
        let why = format!("`{}` gave no description of {subject}", self.url);
        response.json().await.ok().and_then(read).ok_or(Trouble { why, ..Trouble::default() })
    }

    /// `None` if there is no such one.
    pub async fn pull_request(&self, number: u64) -> Result<Option<PullRequest>, Trouble> {
        let response = self.send(Method::GET, &format!("{}/{number}", self.pulls_path()), |it| it).await?;
        if response.status() == StatusCode::NOT_FOUND {
            // So is a repository that the token may not see.
            return self.page(1, None).await.map(|_| None);
        }
        let read = |json| self.forge.read_pull_request(&json).filter(|it| it.number == number);
        self.read(response, &format!("pull request {number}"), read).await.map(Some)
    }

    pub async fn open_pull_requests(&self, pages: &mut Vec<Page>) -> Result<Vec<PullRequest>, Trouble> {
        let mut fresh = Vec::<Page>::new();
        while !fresh.last().is_some_and(|page| page.is_last) {
            fresh.push(self.page(fresh.len() + 1, pages.get(fresh.len())).await?);
        }
        *pages = fresh;
        Ok(pages.iter().flat_map(|page| page.pulls.clone()).collect())
    }

    async fn page(&self, number: usize, known: Option<&Page>) -> Result<Page, Trouble> {
        let query = match self.forge {
            Forge::Gitea => "state=open&limit=50",
            Forge::GitHub => "state=open&per_page=100",
            Forge::GitLab => "state=opened&per_page=100",
        };
        let etag = known.and_then(|page| page.etag.as_ref());
        let fill = |request| etag.iter().fold(request, |it: RequestBuilder, etag| it.header("if-none-match", *etag));
        let response = self.send(Method::GET, &format!("{}?{query}&page={number}", self.pulls_path()), fill).await?;
        if let Some(known) = known.filter(|_| response.status() == StatusCode::NOT_MODIFIED) {
            return Ok(known.clone());
        }
        let has_more = header(&response, "link").is_some_and(|links| links.contains("rel=\"next\""));
        let etag = header(&response, "etag").map(String::from);
        let read = |json: Value| {
            let all = json.as_array()?;
            let pulls = all.iter().filter_map(|it| self.forge.read_pull_request(it)).collect();
            Some(Page { etag: etag.clone(), pulls, is_last: !has_more || all.is_empty() })
        };
        self.read(response, "the open pull requests", read).await
    }

    pub async fn post(&self, commit: &str, Post { slot, status, .. }: &Post, link: &str) -> Answer {
        let state = match (self.forge, status.state) {
            (_, State::Succeeded) => "success",
            (Forge::GitLab, State::Running) => "running",
            (_, State::Queued | State::Running) => "pending",
            (Forge::GitLab, State::Failed) => "failed",
            (Forge::GitLab, State::Stopped) => "canceled",
            (_, State::Failed) => "failure",
            (_, State::Stopped) => "error",
        };
        // GitHub takes no character of four bytes.
        let plain = |it: char| if it.is_control() || it.len_utf8() > 3 { ' ' } else { it };
        let line = status.description.lines().next().unwrap_or_default();
        let description = String::from_iter(line.chars().map(plain).take(DESCRIPTION_CHARACTERS_MAX));
        let mut body = json!({ "state": state, "description": description, "target_url": link });
        match &slot.short_ref {
            Some(short_ref) => (body["name"], body["ref"]) = (json!(shortened(&slot.name)), json!(short_ref)),
            None => body["context"] = json!(slot.name),
        }
        let response = match self.send(Method::POST, &format!("statuses/{commit}"), |it| it.json(&body)).await {
            Ok(response) => response,
            Err(trouble) => return Answer::Failed(trouble),
        };
        let subject = format!("the status `{}`", slot.name);
        match response.status().as_u16() {
            200..300 => Answer::Taken,
            // It takes no step from a state to itself, or back from `running`.
            400 if self.forge == Forge::GitLab && status.state.is_open() => Answer::Taken,
            400 | 422 => Answer::Rejected(self.refusal(response, &subject).await.why),
            _ => Answer::Failed(self.refusal(response, &subject).await),
        }
    }
}

fn shortened(name: &str) -> String {
    if name.chars().count() <= NAME_CHARACTERS_MAX {
        return name.into();
    }
    let hash = &blake3::hash(name.as_bytes()).to_hex()[..16];
    format!("{}~{hash}", String::from_iter(name.chars().take(NAME_CHARACTERS_MAX - hash.len() - 1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_api_is_found_from_the_repository() {
        for (forge, repository, api) in [
            (Forge::Gitea, "http://h:3000/a/b.git", "http://h:3000/api/v1/repos/a/b"),
            (Forge::Gitea, "https://h/git/a/b/", "https://h/git/api/v1/repos/a/b"),
            (Forge::GitHub, "https://github.com/a/b.git", "https://api.github.com/repos/a/b"),
            (Forge::GitHub, "https://acme.ghe.com/a/b.git", "https://api.acme.ghe.com/repos/a/b"),
            (Forge::GitHub, "https://h/a/b", "https://h/api/v3/repos/a/b"),
            (Forge::GitLab, "https://h/a/b/c.git", "https://h/api/v4/projects/a%2Fb%2Fc"),
        ] {
            assert_eq!(Api::url_of(forge, &repository.parse().unwrap()).unwrap().as_str(), api);
        }
    }
}
