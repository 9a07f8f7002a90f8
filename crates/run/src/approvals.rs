//! The approvals that a run has asked for, and their answers. They are notes in its state, so they go wherever it goes.
//!
//! Each note is written once, and the first writer wins. So an approval, a rejection and a timeout that come together
//! leave one answer, which every later root finds too. Every call blocks.

use crate::folder::{self, APPROVALS};
use offshoot_s3::notes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

const ANNOUNCEMENTS: &str = ".offshoot/answers";
const ASKED: &str = ".asked";
const ANSWERED: &str = ".answered";
const COMMENT_BYTES_MAX: usize = 1000;

/// Times are Unix seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Approval {
    pub name: String,
    /// The names that may answer, with secrets masked. If there are none, any may.
    pub by: Vec<String>,
    /// Those names as they are, if any is masked. Only its [note](Asked) has them.
    #[serde(skip)]
    unmasked_by: Option<Vec<String>>,
    pub asked_at: f64,
    pub deadline: f64,
    pub answer: Option<Answer>,
    /// The path of the step that asks. Before 0.4.0 there was none, and all steps that gave one name shared its answer.
    #[serde(default)]
    step: Option<Vec<u64>>,
    /// The [mark](offshoot_storage::Store::mark) of the journal that it was asked from.
    #[serde(default, skip_serializing_if = "is_unmarked")]
    mark: u64,
    /// How the names of its notes start.
    #[serde(skip)]
    key: String,
}

#[derive(Serialize, Deserialize)]
struct Asked {
    #[serde(flatten)]
    approval: Approval,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unmasked_by: Option<Vec<String>>,
}

impl From<&Approval> for Asked {
    fn from(approval: &Approval) -> Self {
        Self { approval: approval.clone(), unmasked_by: approval.unmasked_by.clone() }
    }
}

impl Approval {
    /// To compare names with, and never to show.
    pub fn allowed(&self) -> &[String] {
        self.unmasked_by.as_ref().unwrap_or(&self.by)
    }
}

fn is_unmarked(mark: &u64) -> bool {
    *mark == 0
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub verdict: Verdict,
    /// Empty for a timeout.
    pub by: String,
    pub comment: String,
    pub at: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Approved,
    Rejected,
    TimedOut,
}

impl std::fmt::Display for Approval {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = &self.name;
        let Some(Answer { verdict, by, comment, .. }) = &self.answer else {
            let by = if self.by.is_empty() { String::new() } else { format!(" by {}", self.by.join(" or ")) };
            return write!(out, "the approval of `{name}`{by}");
        };
        match verdict {
            Verdict::Approved => write!(out, "{by} has approved `{name}`"),
            Verdict::Rejected => write!(out, "{by} has rejected `{name}`"),
            Verdict::TimedOut => write!(out, "nobody has approved `{name}` within its timeout"),
        }?;
        if comment.is_empty() { Ok(()) } else { write!(out, ": {comment}") }
    }
}

/// Call it before a run of replicas is given an answer. They look only at the runs that have such a note.
pub fn announce(state: &str) -> io::Result<()> {
    notes::write(&announcement(state), Vec::new()).map_err(io::Error::other)
}

/// The ids of those runs. `prefix` is the service's `--state`.
pub fn announced(prefix: &str) -> io::Result<Vec<String>> {
    notes::list(&format!("{prefix}/{ANNOUNCEMENTS}")).map_err(io::Error::other)
}

pub fn withdraw(state: &str) -> io::Result<()> {
    notes::remove(&announcement(state)).map_err(io::Error::other)
}

fn announcement(state: &str) -> String {
    let (prefix, run) = state.trim_end_matches('/').rsplit_once('/').unwrap_or_default();
    format!("{prefix}/{ANNOUNCEMENTS}/{run}")
}

pub enum Approvals {
    Folder(PathBuf),
    Store(String),
}

impl Approvals {
    pub fn of(state: &Path) -> Self {
        folder::note_url(state, APPROVALS).map_or_else(|| Self::Folder(state.join(APPROVALS)), Self::Store)
    }

    /// Asks by the first of `names` that no other step has taken. One that this step has asked for before keeps its
    /// deadline and its answer.
    pub fn ask(
        &self,
        run_id: &str,
        step: &[u64],
        names: &[String],
        (allowed, shown): (&[String], &[String]),
        seconds: f64,
        mark: impl Fn() -> io::Result<u64>,
    ) -> io::Result<Approval> {
        for name in names {
            let (key, asked_at) = (format!("{run_id}-{}", &blake3::hash(name.as_bytes()).to_hex()[..32]), now());
            if self.read::<Approval>(&key, ASKED)?.is_none() {
                let (name, by, deadline, step) = (name.clone(), shown.into(), asked_at + seconds, Some(step.into()));
                let (unmasked_by, mark, key) = ((allowed != shown).then(|| allowed.into()), mark()?, key.clone());
                let asked = Approval { name, by, unmasked_by, asked_at, deadline, answer: None, step, mark, key };
                self.write_if_new(&asked.key, ASKED, &Asked::from(&asked))?;
            }
            let first = self.get(&key)?;
            if first.step.as_ref().is_none_or(|first| first == step) {
                return Ok(first);
            }
        }
        Err(io::Error::other("another approval has its name"))
    }

    /// Withdraws the questions that the journal doesn't know, as after its restore. What they were about may be made anew, so
    /// only a rejection stands.
    pub fn forget_after(&self, last_mark: u64) -> io::Result<()> {
        let is_rejected = |it: &Approval| it.answer.as_ref().is_some_and(|it| it.verdict == Verdict::Rejected);
        let unknown = self.all()?.into_iter().filter(|it| it.mark > last_mark && !is_rejected(it));
        unknown.into_iter().try_for_each(|it| [ANSWERED, ASKED].iter().try_for_each(|end| self.remove(&it.key, end)))
    }

    /// Looks for its answer, which is a timeout once the deadline has passed.
    pub fn refresh(&self, approval: &mut Approval) -> io::Result<()> {
        if now() >= approval.deadline {
            let timeout =
                Answer { verdict: Verdict::TimedOut, by: "".into(), comment: "".into(), at: approval.deadline };
            self.write_if_new(&approval.key, ANSWERED, &timeout)?;
        }
        self.read(&approval.key, ANSWERED).map(|answer| approval.answer = answer)
    }

    /// Oldest first.
    pub fn all(&self) -> io::Result<Vec<Approval>> {
        let names = match self {
            Self::Store(url) => notes::list(url).map_err(io::Error::other)?,
            Self::Folder(path) if !path.try_exists()? => Vec::new(),
            Self::Folder(path) => {
                path.read_dir()?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect::<io::Result<_>>()?
            }
        };
        let keys = names.iter().filter_map(|name| name.strip_suffix(ASKED));
        let mut all = keys.map(|key| self.get(key)).collect::<io::Result<Vec<_>>>()?;
        all.sort_by(|one, other| one.asked_at.total_cmp(&other.asked_at));
        Ok(all)
    }

    /// It can be repeated. The inner error says why the answer doesn't count.
    pub fn answer(
        &self,
        name: &str,
        verdict: Verdict,
        by: &str,
        comment: &str,
    ) -> io::Result<Result<Approval, String>> {
        let Some(mut approval) = self.all()?.into_iter().rfind(|approval| approval.name == name) else {
            return Ok(Err(format!("the run hasn't asked for the approval of `{name}`")));
        };
        if !approval.by.is_empty() && !approval.allowed().iter().any(|allowed| allowed == by) {
            return Ok(Err(format!("only {} may answer for `{name}`, and you are {by}", approval.by.join(" or "))));
        } else if comment.len() > COMMENT_BYTES_MAX || comment.contains(char::is_control) {
            return Ok(Err(format!("a comment is one line of at most {COMMENT_BYTES_MAX} bytes")));
        }
        self.refresh(&mut approval)?;
        self.write_if_new(
            &approval.key,
            ANSWERED,
            &Answer { verdict, by: by.into(), comment: comment.into(), at: now() },
        )?;
        self.refresh(&mut approval)?;
        let stands = approval.answer.as_ref().is_some_and(|first| first.verdict == verdict);
        Ok(if stands { Ok(approval) } else { Err(format!("it is too late: {approval}")) })
    }

    pub fn copy_to(&self, other: &Self) -> io::Result<()> {
        self.all()?.iter().try_for_each(|approval| {
            other.write_if_new(&approval.key, ASKED, &Asked::from(approval))?;
            approval.answer.iter().try_for_each(|answer| other.write_if_new(&approval.key, ANSWERED, answer))
        })
    }

    fn get(&self, key: &str) -> io::Result<Approval> {
        let Asked { approval, unmasked_by } = self.read(key, ASKED)?.ok_or(io::ErrorKind::NotFound)?;
        Ok(Approval { answer: self.read(key, ANSWERED)?, key: key.into(), unmasked_by, ..approval })
    }

    fn read<T: DeserializeOwned>(&self, key: &str, suffix: &str) -> io::Result<Option<T>> {
        let json = match self {
            Self::Store(url) => notes::read(&format!("{url}/{key}{suffix}")).map_err(io::Error::other)?,
            Self::Folder(path) => match std::fs::read(path.join(format!("{key}{suffix}"))) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                read => Some(read?),
            },
        };
        Ok(json.map(|json| serde_json::from_slice(&json)).transpose()?)
    }

    fn remove(&self, key: &str, suffix: &str) -> io::Result<()> {
        match self {
            Self::Store(url) => notes::remove(&format!("{url}/{key}{suffix}")).map_err(io::Error::other)?,
            Self::Folder(folder) => {
                _ = std::fs::remove_file(folder.join(format!("{key}{suffix}")));
                offshoot_os::sync_dir(folder)?;
            }
        }
        let stays = self.read::<serde::de::IgnoredAny>(key, suffix)?.is_some();
        if stays { Err(io::Error::other(format!("`{key}{suffix}` can't be removed"))) } else { Ok(()) }
    }

    fn write_if_new(&self, key: &str, suffix: &str, content: &impl Serialize) -> io::Result<()> {
        let json = serde_json::to_vec(content)?;
        let folder = match self {
            Self::Store(url) => {
                return notes::write_if_new(&format!("{url}/{key}{suffix}"), json).map_err(io::Error::other);
            }
            Self::Folder(folder) => folder,
        };
        offshoot_os::create_private_dir(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(&json).and_then(|()| file.as_file().sync_data())?;
        match file.persist_noclobber(folder.join(format!("{key}{suffix}"))) {
            Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
            _ => folder.ancestors().take(2).try_for_each(offshoot_os::sync_dir),
        }
    }
}

fn now() -> f64 {
    crate::outcome::seconds(std::time::SystemTime::now())
}
