//! A repository with its pull requests, and the people who change it.

use fastrand::Rng;
use offshoot_pipelines::{Hint, Listing, PullRequest};
use std::collections::BTreeMap;

pub const MAIN: &str = "refs/heads/main";
const BRANCHES: [&str; 3] = [MAIN, "refs/heads/a", "refs/heads/b"];
/// It leads to a tree.
pub const ODD_TAG: &str = "refs/tags/tree";

/// Each file has the number of the commit that wrote it, and whether it is broken.
pub type Tree = [(usize, bool); 3];
/// A commit, and a pull request's target.
pub type Tip = (String, Option<String>);

pub struct Forge {
    /// Each with its parent. A commit's id is its place here.
    commits: Vec<(usize, Tree)>,
    pub refs: BTreeMap<String, String>,
    pub pulls: Vec<PullRequest>,
    /// All that each ref has been.
    pub history: BTreeMap<String, Vec<Tip>>,
}

pub fn pull_ref(pull: &PullRequest) -> String {
    format!("refs/pull/{}/head", pull.number)
}

impl Forge {
    pub fn new() -> Self {
        let refs = [(MAIN.into(), "0".into())].into();
        Self { commits: vec![(0, [(0, false); 3])], refs, pulls: Vec::new(), history: BTreeMap::new() }
    }

    pub fn tree(&self, commit: &str) -> Tree {
        self.commits[commit.parse::<usize>().unwrap()].1
    }

    pub fn merge_base(&self, one: &str, other: &str) -> String {
        let [mut one, mut other] = [one, other].map(|id| id.parse::<usize>().unwrap());
        while one != other {
            (one, other) = (self.commits[one.max(other)].0, one.min(other));
        }
        one.to_string()
    }

    pub fn listing(&self) -> Listing {
        Listing { default: Some(MAIN.into()), commits: self.refs.clone() }
    }

    /// Those that should have runs.
    pub fn tips(&self) -> BTreeMap<String, Tip> {
        let pushed = self.refs.iter().filter(|(name, _)| !name.starts_with("refs/pull/") && *name != ODD_TAG);
        let pulled = self.pulls.iter().filter(|pull| pull.is_open);
        (pushed.map(|(name, commit)| (name.clone(), (commit.clone(), None))))
            .chain(pulled.map(|pull| (pull_ref(pull), (pull.commit.clone(), Some(pull.target.clone())))))
            .collect()
    }

    /// Gives the hooks for the change.
    pub fn change(&mut self, rng: &mut Rng) -> Vec<Hint> {
        let [branch, other] = [(); 2].map(|()| rng.choice(BRANCHES).unwrap().to_owned());
        let tip = self.refs.get(&branch).unwrap_or(&self.refs[MAIN]).clone();
        let (before, at) = ((self.refs.clone(), self.pulls.clone()), rng.usize(..self.pulls.len().max(1)));
        match rng.u8(..16) {
            0..7 => {
                let (mut tree, file) = (self.tree(&tip), rng.usize(..3));
                // It may be a revert.
                let earlier = self.commits[self.commits[tip.parse::<usize>().unwrap()].0].1[file];
                tree[file] = if rng.u8(..3) == 0 { earlier } else { (self.commits.len(), rng.u8(..4) == 0) };
                self.refs.insert(branch, self.commits.len().to_string());
                self.commits.push((tip.parse().unwrap(), tree));
            }
            7 => _ = self.refs.insert(branch, self.commits[tip.parse::<usize>().unwrap()].0.to_string()),
            8 => _ = self.refs.insert(branch, rng.usize(..self.commits.len()).to_string()),
            9 if branch != MAIN => _ = self.refs.remove(&branch),
            10 => _ = self.refs.insert(rng.choice(["refs/tags/v1", ODD_TAG]).unwrap().into(), tip),
            11..14 if self.pulls.len() < 4 && branch != MAIN => {
                let (number, source) = (self.pulls.len() as u64, Some(branch));
                self.pulls.push(PullRequest {
                    number,
                    is_open: true,
                    is_fork: false,
                    target: other,
                    source,
                    commit: tip,
                });
            }
            14 if at < self.pulls.len() => self.pulls[at].target = other,
            _ if at < self.pulls.len() => self.pulls[at].is_open ^= true,
            _ => {}
        }
        for pull in self.pulls.iter_mut().filter(|pull| pull.is_open) {
            pull.commit = pull.source.as_ref().and_then(|it| self.refs.get(it)).unwrap_or(&pull.commit).clone();
            self.refs.insert(pull_ref(pull), pull.commit.clone());
        }
        for (name, tip) in self.tips() {
            let history = self.history.entry(name).or_default();
            history.extend((history.last() != Some(&tip)).then_some(tip));
        }
        let pushed =
            self.refs.iter().filter(|(name, it)| !name.starts_with("refs/pull/") && before.0.get(*name) != Some(it));
        let pulled = self.pulls.iter().filter(|pull| !before.1.contains(pull));
        pushed.map(|(name, _)| Hint::Push(name.clone())).chain(pulled.cloned().map(Hint::PullRequest)).collect()
    }
}
