//! The APIs of Gitea, GitHub and GitLab.

use crate::file::read_key;
use crate::{Pipeline, Result, State, Status, is_commit_id};
use reqwest::{Client, Method, RequestBuilder, Response, StatusCode, Url};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(20);
/// GitHub's limit.
const DESCRIPTION_CHARACTERS_MAX: usize = 140;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Forge {
    Gitea,
    GitHub,
    GitLab,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PullRequest {
    pub number: u64,
    pub is_open: bool,
    /// Unless the forge says that both sides are in one repository.
    pub is_fork: bool,
    /// The ref that it is to be merged into.
    pub target: String,
    pub commit: String,
}

impl Forge {
    pub(crate) fn pull_prefix(self) -> &'static str {
        if self == Self::GitLab { "refs/merge-requests/" } else { "refs/pull/" }
    }

    pub fn pull_ref(self, number: u64) -> String {
        format!("{}{number}/head", self.pull_prefix())
    }

    pub fn pull_number(self, name: &str) -> Option<u64> {
        name.strip_prefix(self.pull_prefix())?.strip_suffix("/head")?.parse().ok()
    }

    /// As a hook or the API describes it.
    pub(crate) fn read_pull_request(self, json: &Value) -> Option<PullRequest> {
        let at = |pointer| json.pointer(pointer).filter(|value| !value.is_null());
        let (number, target, commit, [from, to]) = match self {
            Self::GitLab => {
                let commit = at("/last_commit/id").or(at("/sha"));
                (at("/iid"), at("/target_branch"), commit, ["/source_project_id", "/target_project_id"].map(at))
            }
            _ => (at("/number"), at("/base/ref"), at("/head/sha"), ["/head/repo/id", "/base/repo/id"].map(at)),
        };
        // With Gitea's AGit, anyone who may read can open one that is in the repository, and on none of its branches.
        let has_no_branch = self == Self::Gitea
            && ["/head/ref", "/head/label"]
                .map(at)
                .into_iter()
                .flatten()
                .filter_map(Value::as_str)
                .any(|name| name.is_empty() || self.pull_number(name).is_some());
        Some(PullRequest {
            number: number?.as_u64()?,
            is_open: !matches!(json["state"].as_str(), Some("closed" | "merged" | "locked")),
            is_fork: from.is_none() || from != to || has_no_branch,
            target: format!("refs/heads/{}", target?.as_str()?),
            commit: commit?.as_str().filter(|id| is_commit_id(id))?.into(),
        })
    }
}

/// For one pipeline's repository.
pub struct Api<'a> {
    http: &'a Client,
    forge: Forge,
    url: &'a Url,
    token: Option<String>,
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
            Forge::GitHub if origin == "https://github.com" => format!("https://api.github.com/repos/{path}"),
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

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("{}/{path}", self.url.as_str().trim_end_matches('/'));
        let request = self.http.request(method, url).timeout(ANSWER_TIME_MAX).header("user-agent", "offshoot");
        match (&self.token, self.forge) {
            (None, _) => request,
            (Some(token), Forge::Gitea) => request.header("authorization", format!("token {token}")),
            (Some(token), Forge::GitHub) => request.bearer_auth(token).header("accept", "application/vnd.github+json"),
            (Some(token), Forge::GitLab) => request.header("private-token", token),
        }
    }

    async fn send(&self, request: RequestBuilder) -> Result<Response> {
        request.send().await.map_err(|error| {
            let cause = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source()).last();
            format!("cannot reach `{}`: {}", self.url, cause.map(ToString::to_string).unwrap_or_default())
        })
    }

    fn refusal(&self, code: StatusCode, subject: &str) -> String {
        let advice = match code.as_u16() {
            300..=399 => ". Has the repository moved?",
            401 | 403 | 404 => ". Check the pipeline's `token_file`, and that token's rights",
            _ => "",
        };
        format!("`{}` answered {code} for {subject}{advice}", self.url)
    }

    pub async fn pull_request(&self, number: u64) -> Result<PullRequest> {
        let (kind, subject) =
            (if self.forge == Forge::GitLab { "merge_requests" } else { "pulls" }, format!("pull request {number}"));
        let response = self.send(self.request(Method::GET, &format!("{kind}/{number}"))).await?;
        if !response.status().is_success() {
            return Err(self.refusal(response.status(), &subject));
        }
        let found = response.json().await.ok().and_then(|json| self.forge.read_pull_request(&json));
        found.filter(|it| it.number == number).ok_or_else(|| format!("`{}` gave no description of {subject}", self.url))
    }

    /// The inner error is a refusal that no other try would change.
    pub async fn post(&self, commit: &str, context: &str, status: &Status, link: &str) -> Result<Result> {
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
        let name = if self.forge == Forge::GitLab { "name" } else { "context" };
        let body = json!({ "state": state, name: context, "description": description, "target_url": link });
        let code = self.send(self.request(Method::POST, &format!("statuses/{commit}")).json(&body)).await?.status();
        let refusal = || self.refusal(code, &format!("the status `{context}`"));
        match code.as_u16() {
            200..300 => Ok(Ok(())),
            // It takes no step from a state to itself, or back from `running`.
            400 if self.forge == Forge::GitLab && matches!(status.state, State::Queued | State::Running) => Ok(Ok(())),
            400 | 422 => Ok(Err(refusal())),
            _ => Err(refusal()),
        }
    }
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
            (Forge::GitHub, "https://h/a/b", "https://h/api/v3/repos/a/b"),
            (Forge::GitLab, "https://h/a/b/c.git", "https://h/api/v4/projects/a%2Fb%2Fc"),
        ] {
            assert_eq!(Api::url_of(forge, &repository.parse().unwrap()).unwrap().as_str(), api);
        }
    }

    #[test]
    fn a_pull_request_is_a_forks_unless_it_is_known_not_to_be() {
        let is_fork = |forge: Forge, head: Value, base: Value| {
            let head = json!({ "sha": "a".repeat(40), "ref": "main", "repo": head });
            forge
                .read_pull_request(&json!({ "number": 1, "head": head, "base": { "ref": "main", "repo": base } }))
                .unwrap()
                .is_fork
        };
        for forge in [Forge::Gitea, Forge::GitHub] {
            assert!(!is_fork(forge, json!({ "id": 1 }), json!({ "id": 1 })));
            assert!(is_fork(forge, json!({ "id": 2 }), json!({ "id": 1 })));
            assert!(is_fork(forge, Value::Null, json!({ "id": 1 })) && is_fork(forge, Value::Null, Value::Null));
        }
    }
}
