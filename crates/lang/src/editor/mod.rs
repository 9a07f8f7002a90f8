//! What an editor asks about a file. The answers come from the checker, which takes notes as it goes.

mod completion;

pub use completion::{Completion, CompletionKind, complete};

use crate::check::check;
use crate::diagnostics::{Diagnostics, Span};
use crate::load::load_program;
use offshoot_treatment::Registry;
use std::collections::BTreeMap;
use std::io;

type Load<'a> = &'a dyn Fn(&str) -> io::Result<Vec<u8>>;

/// Counted from 0, with columns in UTF-16 units. LF, CRLF and CR each end a line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub line: usize,
    pub column: usize,
}

impl Position {
    /// Each character's offset and position, and then those of the end. The text has had its CRLFs replaced.
    fn all(text: &str) -> impl Iterator<Item = (usize, Self)> {
        text.char_indices().chain([(text.len(), '\n')]).scan(Self::default(), |next, (offset, letter)| {
            let after = match letter {
                '\n' | '\r' => Self { line: next.line + 1, column: 0 },
                _ => Self { column: next.column + letter.len_utf16(), ..*next },
            };
            Some((offset, std::mem::replace(next, after)))
        })
    }

    fn of(offset: usize, text: &str) -> Self {
        Self::all(text).take_while(|(own, _)| *own <= offset).last().unwrap_or_default().1
    }

    /// A column past the end of its line stands for that end.
    fn offset_in(self, text: &str) -> usize {
        Self::all(text).take_while(|(_, own)| *own <= self).last().unwrap_or_default().0
    }

    pub fn end_of(source: &str) -> Self {
        Self::of(usize::MAX, &source.replace("\r\n", "\n"))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Location {
    pub path: String,
    pub start: Position,
    pub end: Position,
}

pub struct Problem {
    /// Always in the file that was asked about. One in a file that it uses is shown at that `use`.
    pub location: Location,
    pub message: String,
    pub related: Vec<(Location, String)>,
}

/// What a name stands for.
#[derive(Clone, Debug)]
pub struct Meaning {
    /// As a program would declare it.
    pub declaration: String,
    /// In Markdown.
    pub doc: &'static str,
    pub(crate) definition: Option<Span>,
}

/// About the first file alone.
#[derive(Clone, Default)]
pub(crate) struct Notes {
    pub meanings: BTreeMap<Span, Meaning>,
    /// The offset for which `completions` are wanted.
    pub cursor: Option<usize>,
    /// `None` until the checker has come to the cursor.
    pub completions: Option<Vec<Completion>>,
}

pub struct Analysis {
    path: String,
    diagnostics: Diagnostics,
    notes: Notes,
    /// Each `use` in the first file, with the number of the file that it names.
    uses: Vec<(Span, usize)>,
}

/// Like [`crate::compile`], but the file needs no `main`.
pub fn analyze(path: &str, load: Load, registry: &Registry) -> Analysis {
    analyze_at(None, path, load, registry)
}

fn analyze_at(cursor: Option<usize>, path: &str, load: Load, registry: &Registry) -> Analysis {
    let (mut diagnostics, mut notes, mut uses) = (Diagnostics::default(), Notes { cursor, ..Notes::default() }, vec![]);
    if let Some(files) = load_program(path, load, &mut diagnostics) {
        for (name, &file) in files.last().into_iter().flat_map(|own| own.uses.iter().zip(&own.used)) {
            let (declaration, definition) = (format!("use {:?}", name.text), Some(Span { file, start: 0, end: 0 }));
            notes.meanings.insert(name.span, Meaning { declaration, doc: "", definition });
            uses.push((name.span, file));
        }
        check(&files, path, registry, &mut diagnostics, Some(&mut notes));
    }
    Analysis { path: path.into(), diagnostics, notes, uses }
}

impl Analysis {
    fn locate(&self, span: Span) -> Location {
        let (path, text) = self.diagnostics.file(span.file).unwrap_or((&self.path, ""));
        Location { path: path.into(), start: Position::of(span.start, text), end: Position::of(span.end, text) }
    }

    pub fn problems(&self) -> Vec<Problem> {
        let problems = self.diagnostics.errors().iter().map(|error| {
            let (mut span, mut message) = (error.span.unwrap_or_default(), error.in_words());
            let mut related = Vec::from_iter(error.related.clone().map(|(span, label)| (self.locate(span), label)));
            if span.file != 0 {
                let location = self.locate(span);
                message = format!("in `{}`, line {}: {message}", location.path, location.start.line + 1);
                related.insert(0, (location, "here".into()));
                // Files are numbered as they are first met, so those that a `use` leads to follow its own.
                let leading = self.uses.iter().filter(|(_, file)| *file <= span.file).max_by_key(|(_, file)| file);
                span = leading.map(|(at, _)| *at).unwrap_or_default();
            }
            Problem { location: self.locate(span), message, related }
        });
        problems.collect()
    }

    /// Of the name at this position, or just before it.
    pub fn meaning_at(&self, position: Position) -> Option<(Location, &Meaning)> {
        let offset = position.offset_in(self.diagnostics.file(0)?.1);
        let (span, meaning) = self.notes.meanings.range(..Span { file: 0, start: offset + 1, end: 0 }).next_back()?;
        (offset <= span.end).then(|| (self.locate(*span), meaning))
    }

    pub fn definition_at(&self, position: Position) -> Option<Location> {
        Some(self.locate(self.meaning_at(position)?.1.definition?))
    }
}
