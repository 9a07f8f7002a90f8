//! What can be written at the cursor. A program that is being typed seldom parses, so it is mended first.

use super::{Load, Position, analyze_at};
use crate::load::normalize;
use crate::syntax::lexer::{Kind, Token, tokenize};
use offshoot_treatment::Registry;
use std::collections::HashSet;

/// It is written at the cursor, so that a name stands there, and one that nothing has.
const MARK: &str = "_cursor_";
/// What the statement or the brackets around the cursor may still lack.
const FILLERS: [&str; 3] = [" {}", " = 0", ": 0"];
/// Each is tried within this many of the innermost brackets.
const FILLED_LEVELS_MAX: usize = 5;

#[derive(Clone, Debug)]
pub struct Completion {
    pub name: String,
    pub kind: CompletionKind,
    /// Its type or signature.
    pub detail: String,
    /// In Markdown.
    pub doc: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CompletionKind {
    Callable,
    Value,
    Field,
    /// The name of an argument, which a colon follows.
    Label,
    Type,
    Keyword,
}

/// All that fits there, whatever letters have been typed: the editor narrows it down.
pub fn complete(path: &str, load: Load, registry: &Registry, position: Position) -> Vec<Completion> {
    let text = normalize(&String::from_utf8_lossy(&load(path).unwrap_or_default()));
    let cursor = position.offset_in(&text);
    let found = mended(&text, cursor).find_map(|text| {
        let load = |name: &str| if name == path { Ok(text.clone().into_bytes()) } else { load(name) };
        analyze_at(Some(cursor), path, &load, registry).notes.completions
    });
    let mut seen = HashSet::new();
    found.into_iter().flatten().filter(|it| seen.insert((it.name.clone(), it.kind))).collect()
}

/// The text as it is, and then with the rest of the cursor's definition replaced by each likely ending.
fn mended(text: &str, cursor: usize) -> impl Iterator<Item = String> {
    let (mut before, after) = (format!("{}{MARK}", &text[..cursor]), &text[cursor..]);
    let whole = format!("{before}{after}");
    let starts_definition = |line: &str| ["treatment ", "type ", "let ", "use "].iter().any(|it| line.starts_with(it));
    let next = after.match_indices('\n').find(|(at, _)| starts_definition(&after[at + 1..]));
    let rest = next.map_or("", |(at, _)| &after[at..]);
    let last_kind = |text: &str| tokenize(text, 0).iter().nth_back(1).map(|token| token.kind);
    if matches!(last_kind(&before), Some(Kind::Invalid(_))) {
        before += "}\"";
    }
    let closers = closers(&tokenize(&before, 0));
    let filled = (0..=closers.len().min(FILLED_LEVELS_MAX)).flat_map(|level| FILLERS.map(|filler| (level, filler)));
    let endings = [(0, "")].into_iter().chain(filled);
    let mend = move |(level, filler)| format!("{before}{}{filler}{}{rest}", &closers[..level], &closers[level..]);
    [whole].into_iter().chain(endings.map(mend))
}

/// What closes the brackets that are open at the end, innermost first.
fn closers(tokens: &[Token]) -> String {
    let mut open = Vec::new();
    for (before, token) in tokens.iter().zip(&tokens[1..]).filter(|(_, token)| token.kind == Kind::Symbol) {
        match token.text {
            "(" => open.push(")"),
            "[" => open.push("]"),
            "{" => open.push("}"),
            "<" if before.text.starts_with(char::is_uppercase) && before.span.end == token.span.start => open.push(">"),
            ">" => _ = open.pop_if(|last| *last == ">"),
            closer => open.truncate(open.iter().rposition(|own| *own == closer).unwrap_or(open.len())),
        }
        open.truncate(crate::limits::NESTING_MAX);
    }
    open.into_iter().rev().collect()
}
