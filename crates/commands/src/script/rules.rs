//! What a script and the texts that it includes pass on to the next of those, as letters in a variable of the shell.

use super::Part;
use bytes::Bytes;
use offshoot_bash::{self as scan, Outline, Refusal, has};

const STATUSES: &str = "PIPESTATUS";

#[derive(Clone, Copy, Default)]
pub(super) struct Rules {
    signals_jobs: bool,
    has_job_pipeline: bool,
    /// A variable that names a command may hold `eval` or `source`.
    pub includes_by_variable: bool,
    /// From then on, `PIPESTATUS` is kept as bash would have it.
    pub names_statuses: bool,
    /// Some text from before that has a pipeline, whose relays are in `PIPESTATUS`.
    shows_relays: bool,
    /// The script has itself asked for `-e` in every `$(...)`.
    inherits_errexit: bool,
}

impl Rules {
    pub fn of_environment(env: &[(String, Bytes)]) -> Self {
        let any = |test: fn(&[u8]) -> bool| env.iter().any(|(_, value)| test(value));
        Self {
            includes_by_variable: any(scan::starts_with_inclusion),
            // Bash reads that file by itself, out of sight.
            names_statuses: any(|value| has(value, STATUSES) > 0) || env.iter().any(|(name, _)| name == "BASH_ENV"),
            inherits_errexit: any(asks_to_inherit_errexit),
            ..Self::default()
        }
    }

    /// Fails if this text can't go with those before it.
    pub fn take_in(&mut self, text: &[u8], outline: &Outline, part: Part) -> Result<(), String> {
        self.signals_jobs |= scan::signals_jobs(text, &outline.inert);
        self.has_job_pipeline |= outline.job_pipeline().is_some();
        self.includes_by_variable |= outline.passes_inclusion || assigns_inclusion(text);
        self.names_statuses |= has(text, STATUSES) > 0;
        self.inherits_errexit |= asks_to_inherit_errexit(text);
        if self.signals_jobs && self.has_job_pipeline {
            let Refusal { why, help } = Refusal::of_signalled_pipeline("a background pipeline");
            return Err(format!("{why}: {help}"));
        }
        if matches!(part, Part::Included) && self.shows_relays && reads_callers_statuses(text, outline) {
            return Err(format!(
                "included text reads the {STATUSES} of a pipeline outside it: name {STATUSES} in the script too, as in a comment"
            ));
        }
        self.shows_relays |= !self.names_statuses && !outline.pipelines.is_empty();
        Ok(())
    }

    fn flags(&mut self) -> [(char, &mut bool); 6] {
        [
            ('s', &mut self.signals_jobs),
            ('p', &mut self.has_job_pipeline),
            ('v', &mut self.includes_by_variable),
            ('n', &mut self.names_statuses),
            ('r', &mut self.shows_relays),
            ('i', &mut self.inherits_errexit),
        ]
    }

    pub fn letters(mut self) -> String {
        self.flags().into_iter().filter_map(|(letter, holds)| holds.then_some(letter)).collect()
    }
}

impl From<&str> for Rules {
    fn from(letters: &str) -> Self {
        let mut rules = Self::default();
        rules.flags().into_iter().for_each(|(letter, holds)| *holds = letters.contains(letter));
        rules
    }
}

fn asks_to_inherit_errexit(text: &[u8]) -> bool {
    has(text, "inherit_errexit") + has(text, "-o posix") > 0
}

/// As `load=source` and `${load:-.}` do.
fn assigns_inclusion(text: &[u8]) -> bool {
    let starts_value = |&at: &usize| text[..at].ends_with(b"=") || text[..at].ends_with(b":-");
    (0..text.len()).filter(starts_value).any(|at| scan::starts_with_inclusion(&text[at..]))
}

/// Whether it names that with no pipeline of its own since its start, or its function's. One in a substitution that has
/// closed by then has left no statuses.
fn reads_callers_statuses(text: &[u8], outline: &Outline) -> bool {
    let is_code = |at: &usize| !outline.inert.iter().any(|part| part.contains(at));
    (0..text.len()).filter(|&at| text[at..].starts_with(STATUSES.as_bytes())).filter(is_code).any(|at| {
        let start = outline.functions.iter().map(|name| name.end).filter(|&end| end <= at).max().unwrap_or(0);
        let is_closed = |end: usize| {
            let mut insides = outline.unchecked_captures.iter().chain(&outline.substitutions);
            matches!(text[end..].trim_ascii_start().first(), Some(b')' | b'`'))
                || insides.any(|inside| inside.start < end && end <= inside.end && inside.end < at)
        };
        !outline.pipelines.iter().any(|it| (start..=at).contains(&it.text.end) && !is_closed(it.text.end))
    })
}
