//! How Gitea, GitHub and GitLab name and describe pull requests.

use crate::is_commit_id;
use serde::Deserialize;
use serde_json::Value;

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
    /// The name of its own branch, at GitLab.
    pub source: Option<String>,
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
            source: json["source_branch"].as_str().map(String::from),
            commit: commit?.as_str().filter(|id| is_commit_id(id))?.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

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
