//! What an attempt tells of itself, so that its failure can be understood. No result of a run rests on any of it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings<Step = usize> {
    /// The one that failed the command, by its place or its name.
    pub failed_step: Option<Step>,
    pub tests: Option<Tests>,
    /// How long after its start it last had to wait for input. Only its engine knows that.
    pub input_micros: u64,
    /// Its time without its waits for input or for a reader. A lost engine never tells.
    pub worked_micros: Option<u64>,
}

/// What a command's `reports` say.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tests {
    pub passed: u64,
    pub failed: u64,
    pub skipped: u64,
    /// The first [`Self::LISTED_MAX`].
    pub failures: Vec<FailedTest>,
    /// As many of those that failed and then passed under one name, in one suite. Only their passes are counted.
    #[serde(default)]
    pub retried: Vec<FailedTest>,
    /// Equal for attempts that ran the same tests, whatever those gave. Release 0.5.0 recorded none.
    pub roster: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedTest {
    pub name: String,
    /// One line, which may be empty.
    pub message: String,
}

impl Tests {
    pub const LISTED_MAX: usize = 20;

    /// All in it that a command has chosen.
    pub fn texts_mut(&mut self) -> impl Iterator<Item = &mut String> {
        self.failures.iter_mut().chain(&mut self.retried).flat_map(|test| [&mut test.name, &mut test.message])
    }

    /// A sentence that names as many failed tests as leave room for the rest of a failure's message.
    pub fn failures_in_words(&self) -> Option<String> {
        const NAMES_BYTES_MAX: usize = 500;
        let mut bytes = 0;
        let fits = |name: &String| {
            bytes += name.len();
            bytes <= NAMES_BYTES_MAX
        };
        let names = Vec::from_iter(self.failures.iter().map(|test| format!("`{}`", test.name)).take_while(fits));
        let more = match self.failed.saturating_sub(names.len() as u64) {
            0 => String::new(),
            more => format!(" and {more} more"),
        };
        let (failed, all) = (self.failed, self.failed.saturating_add(self.passed));
        // Two tests may share a name.
        let retried = || Some(format!("`{}` failed, and then a test of that name passed", self.retried.first()?.name));
        (failed > 0).then(|| format!("{failed} of {all} tests failed: {}{more}", names.join(", "))).or_else(retried)
    }
}

/// A piece of a file for the run's state folder. An attempt sends one file after another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attachment {
    pub file: AttachedFile,
    pub offset: u64,
    pub data: Bytes,
    /// It closes a report or an artifact, which is kept only then.
    pub is_last: bool,
    /// Another file comes after the one that it closes, so the two may be synced together.
    pub is_followed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttachedFile {
    /// With its path in the working folder.
    Report(String),
    /// The folders of a command that has failed, as a `.tar`.
    Folders,
    /// What else a shell in those needs. It comes last, in one piece.
    Surroundings,
    /// With its path in the working folder.
    Artifact(String),
}
