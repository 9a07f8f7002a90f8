//! Finds each `<(...)` that its script is sure to kill. Any other must be waited for, or its failure would be lost.

use super::has;
use super::jobs::is_sender;
use super::scan::is_in_name;

const ENDING_OPTIONS: [&str; 7] = ["--", "-9", "-15", "-KILL", "-TERM", "-SIGKILL", "-SIGTERM"];

/// The substitutions that one list of commands can name, by where they start.
#[derive(Default)]
pub(super) struct Handles {
    /// That of `$!`.
    pub newest: Option<usize>,
    variables: Vec<(String, usize)>,
}

impl Handles {
    /// Takes the list's next pipeline and the script behind it, and gives those that it kills.
    pub fn follow(&mut self, pipeline: &[u8], rest: &[u8], may_be_skipped: bool) -> Vec<usize> {
        let text = String::from_utf8_lossy(pipeline).replace(['"', '\'', '{', '}'], "");
        self.variables.retain(|(name, _)| !text.contains(&format!("{name}=")));
        if !may_be_skipped {
            self.variables.extend(assigned_newest(&text).zip(self.newest));
        }
        let targets = if may_be_skipped { Vec::new() } else { targets(&text, rest) };
        let named = self.variables.iter().map(|(name, start)| (&name[..], *start));
        let named = named.chain(self.newest.map(|start| ("!", start)));
        let killed = named.filter(|(name, _)| targets.contains(name)).map(|(_, start)| start).collect();
        if may_leave(&text) {
            *self = Self::default();
        }
        killed
    }
}

/// Whether the list's next pipeline is a function's body, which may never run.
pub(super) fn is_function_head(pipeline: &[u8]) -> bool {
    let text = pipeline.trim_ascii();
    text.starts_with(b"function ") || text.ends_with(b"()") && !text.ends_with(b"=()")
}

/// The variable of `pid=$!` or `pids+=($!)`.
fn assigned_newest(text: &str) -> Option<String> {
    let word = text.split_whitespace().find(|word| !["local", "declare", "export", "readonly"].contains(word))?;
    let (name, value) = word.split_once('=')?;
    ["$!", "($!)"].contains(&value).then(|| name.trim_end_matches('+').into())
}

/// The variables whose processes it ends, now or as the first command of the script's last trap.
fn targets<'t>(text: &'t str, rest: &[u8]) -> Vec<&'t str> {
    let trapped = text.strip_prefix("trap ").filter(|it| it.contains(" EXIT") && has(rest, "trap") == 0);
    let command = trapped.unwrap_or(text).trim_start().split(['\n', ';', '&', '|', '#']).next().unwrap_or_default();
    let words = command.split_whitespace();
    let only_ends = words.clone().all(|word| !word.starts_with('-') || ENDING_OPTIONS.contains(&word));
    let names = words.filter_map(|word| word.strip_prefix('$')).map(|name| name.trim_end_matches("[@]"));
    if only_ends && is_sender(command.as_bytes()) { names.collect() } else { Vec::new() }
}

/// Whether it may skip the rest of its list without failing the script.
fn may_leave(text: &str) -> bool {
    let is_in_word = |letter: char| letter.is_ascii() && is_in_name(letter as u8);
    ["exit", "exec", "return", "break", "continue"].iter().flat_map(|word| text.match_indices(word)).any(
        |(at, word)| {
            let after = &text[at + word.len()..];
            let stays = match word {
                "exit" => after.trim_start().starts_with(|it| matches!(it, '1'..='9')),
                "exec" => after.trim_start().starts_with(|it| matches!(it, '0'..='9' | '<' | '>')),
                _ => false,
            };
            !stays && !text[..at].ends_with(is_in_word) && !after.starts_with(is_in_word)
        },
    )
}
