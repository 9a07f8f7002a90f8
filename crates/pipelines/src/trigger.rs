//! What has started a run, and all that follows from it.

use crate::{Pipeline, Result};
use offshoot_graph::{Program, Type};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeMap;

/// Of the groups and cache scopes of pipelines' runs. No other run may have such a one.
pub const RESERVED_PREFIX: &str = "(pipeline) ";
/// A longer name of a ref is cut, so that groups and statuses can hold it.
const SHOWN_BYTES_MAX: usize = 80;
/// With the other parameters, it fits in what the service takes.
const CHANGED_BYTES_MAX: usize = 4_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Push,
    PullRequest,
    Tag,
    Schedule,
}

/// Only the service makes one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trigger {
    pub pipeline: String,
    pub kind: Kind,
    pub repository: String,
    #[serde(rename = "ref")]
    pub ref_name: String,
    pub commit: String,
    /// The commit that it is compared with.
    pub base: Option<String>,
    /// The commits that have had runs since `base`, or else since the last success. Those may have acted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tried: Vec<String>,
    /// These three are a pull request's. Only GitLab's has the last, which is the name of its branch.
    pub number: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
    /// Its code is a stranger's.
    pub is_fork: bool,
    /// It gets the pipeline's secrets, places and approvers.
    pub is_protected: bool,
}

fn short(name: &str) -> &str {
    name.strip_prefix("refs/heads/").or(name.strip_prefix("refs/tags/")).unwrap_or(name)
}

/// Distinct refs give distinct texts, which have no comma.
fn shown(name: &str) -> String {
    let name = short(name);
    let is_plain = |it: char| it != ',' && !it.is_control() && !it.is_whitespace() && it.len_utf8() < 4;
    let start = String::from_iter(name[..name.floor_char_boundary(SHOWN_BYTES_MAX)].chars().filter(|&it| is_plain(it)));
    // No ref has a `~`.
    if start == name { start } else { format!("{start}~{}", &blake3::hash(name.as_bytes()).to_hex()[..32]) }
}

impl Trigger {
    /// No branch has a blank in its name, so none can pose as anything else.
    fn lane(&self) -> String {
        match self.kind {
            Kind::Push => shown(&self.ref_name),
            Kind::PullRequest => format!("pull request {}", self.number.unwrap_or_default()),
            Kind::Tag => format!("tag {}", shown(&self.ref_name)),
            Kind::Schedule => format!("schedule {}", shown(&self.ref_name)),
        }
    }

    pub fn run_name(&self) -> String {
        format!("{} ({})", self.pipeline, self.lane())
    }

    /// A branch's pushes and its schedule share one, so that neither deploys over the other's later commit.
    pub fn group(&self) -> String {
        let lane = if self.kind == Kind::Schedule { shown(&self.ref_name) } else { self.lane() };
        format!("{RESERVED_PREFIX}{} {lane}", self.pipeline)
    }

    pub fn pipeline_key(&self) -> String {
        crate::file::key_of(&self.pipeline, &self.repository)
    }

    /// The ref to which GitLab is to tie its statuses. A fork's branch isn't in the repository.
    pub(crate) fn short_ref(&self) -> String {
        self.source.as_deref().filter(|_| !self.is_fork).unwrap_or(short(&self.ref_name)).into()
    }

    pub fn context_of_pulls(pipeline: &str) -> String {
        format!("{pipeline} (pull request)")
    }

    /// The name of its status. That of all pull requests is the same, so that a forge can require it.
    pub fn context(&self) -> String {
        if self.kind == Kind::PullRequest { Self::context_of_pulls(&self.pipeline) } else { self.run_name() }
    }

    pub fn labels(&self) -> BTreeMap<String, String> {
        [("pipeline".into(), self.pipeline.clone()), ("commit".into(), self.commit.clone())].into()
    }

    pub fn options(&self, pipeline: &Pipeline, main_ref: &str) -> BTreeMap<String, String> {
        let (scope, main) = (self.group(), format!("{RESERVED_PREFIX}{} {}", self.pipeline, shown(main_ref)));
        let mut options = pipeline.options.clone();
        options.extend(Some(("cache-from".into(), main)).filter(|(_, main)| *main != scope));
        options.extend([("cache-scope".into(), scope), ("cache-project".into(), self.pipeline.clone())]);
        options
    }

    /// Those that `main` declares. `changed` is called only if it wants that. The inner error is the commit's fault.
    pub fn parameters(
        &self,
        pipeline: &Pipeline,
        program: &Program,
        changed: impl FnOnce() -> Result<Vec<String>>,
    ) -> Result<Result<BTreeMap<String, String>>> {
        let type_of = |name: &str| program.parameters.iter().find(|it| it.name == name).map(|it| &it.ty);
        let is_secret = |ty: &Type| *ty == Type::Secret || *ty == Type::Option(Type::Secret.into());
        let plain = pipeline.parameters.iter().filter(|(name, _)| type_of(name).is_some_and(|ty| !is_secret(ty)));
        let secrets =
            pipeline.secrets.iter().filter(|(name, _)| self.is_protected && type_of(name).is_some_and(is_secret));
        let mut parameters = BTreeMap::from_iter(plain.chain(secrets).map(|(name, text)| (name.clone(), text.clone())));
        if let Some(Type::Record(fields)) = type_of("event") {
            let is_declared = |name: &str| fields.iter().any(|(field, _)| field == name);
            let mut changed = json!(if is_declared("changed") { changed()? } else { Vec::new() });
            if changed.to_string().len() > CHANGED_BYTES_MAX {
                if !fields.iter().any(|(field, ty)| field == "changed" && matches!(ty, Type::Option(_))) {
                    return Ok(Err(
                        "`changed` has over 4 MB of paths. Declare it as `Option<List<String>>`, which is then none"
                            .into(),
                    ));
                }
                changed.take();
            }
            let Self { kind, repository, ref_name, commit, base, number, .. } = self;
            let mut event = json!({ "kind": kind, "repository": repository, "ref": ref_name, "commit": commit,
                "base": base, "number": number, "changed": changed });
            event.as_object_mut().into_iter().for_each(|event| event.retain(|name, _| is_declared(name)));
            parameters.insert("event".into(), event.to_string());
        }
        Ok(Ok(parameters))
    }

    /// The values of the pipeline's own secrets that are among those `parameters`, by their places. It blocks.
    pub fn secrets(
        &self,
        pipeline: &Pipeline,
        parameters: &BTreeMap<String, String>,
    ) -> Result<BTreeMap<String, String>> {
        let given =
            pipeline.secrets.iter().filter(|(name, place)| self.is_protected && parameters.get(*name) == Some(place));
        given
            .map(|(_, place)| Ok((place.clone(), offshoot_run::secrets::read_text(place, &pipeline.folder)?)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn no_name_of_a_branch_gives_it_the_group_or_scope_of_anything_else() {
        let (pipeline, long) = (crate::file::tests::with(""), "é".repeat(300));
        let trigger = |kind, name: &str, number| Trigger {
            pipeline: "web".into(),
            kind,
            repository: String::new(),
            ref_name: name.into(),
            commit: String::new(),
            base: None,
            tried: Vec::new(),
            number,
            target: None,
            source: None,
            is_fork: false,
            is_protected: false,
        };
        let branches =
            ["main", "ma,in", "main\u{a0}", "7", "refs/tags/main", "refs/heads/main", &long, &format!("{long}x")];
        let mut all = Vec::from(branches.map(|name| trigger(Kind::Push, &format!("refs/heads/{name}"), None)));
        all.extend([
            trigger(Kind::Tag, "refs/tags/main", None),
            trigger(Kind::PullRequest, "refs/pull/7/head", Some(7)),
        ]);
        let options = Vec::from_iter(all.iter().map(|it| it.options(&pipeline, "refs/heads/main")));
        assert_eq!(BTreeSet::from_iter(options.iter().map(|it| &it["cache-scope"])).len(), all.len());
        assert!(options[1..].iter().all(|it| it["cache-from"] == options[0]["cache-scope"]));
        assert!(all.iter().all(|it| it.group().len() <= 200));
    }
}
