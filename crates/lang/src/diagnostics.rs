//! Source text, places in it, and the errors that point at them.

use crate::limits::ERRORS_MAX;
use annotate_snippets::{AnnotationKind, Group, Level, Renderer, Snippet};
use std::fmt;

/// A range of bytes in one source file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Span {
    pub file: usize,
    pub start: usize,
    pub end: usize,
}

impl Span {
    pub fn to(self, last: Self) -> Self {
        Self { end: last.end.max(self.end), ..self }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Diagnostic {
    title: String,
    pub span: Option<Span>,
    label: Option<String>,
    pub related: Option<(Span, String)>,
    help: Option<String>,
}

impl Diagnostic {
    pub fn at(span: Span, title: impl Into<String>) -> Self {
        Self { span: Some(span), ..Self::unplaced(title) }
    }

    pub fn unplaced(title: impl Into<String>) -> Self {
        Self { title: title.into(), span: None, label: None, related: None, help: None }
    }

    pub fn label(self, label: impl Into<String>) -> Self {
        Self { label: Some(label.into()), ..self }
    }

    pub fn related(self, span: Span, label: impl Into<String>) -> Self {
        Self { related: Some((span, label.into())), ..self }
    }

    pub fn help(self, help: impl Into<String>) -> Self {
        self.maybe_help(Some(help.into()))
    }

    /// Without its lines of the program.
    pub fn in_words(&self) -> String {
        let label = self.label.iter().map(|label| format!(": {label}"));
        let help = self.help.iter().map(|help| format!("\nhelp: {help}"));
        [self.title.clone()].into_iter().chain(label).chain(help).collect()
    }

    /// Keeps the earlier help if there is no new one.
    pub fn maybe_help(self, help: Option<String>) -> Self {
        Self { help: help.or(self.help), ..self }
    }
}

#[derive(Clone, Debug)]
struct SourceFile {
    path: String,
    text: String,
}

/// Everything that is wrong with a program. `Display` gives it without colour.
#[derive(Clone, Default)]
pub struct Diagnostics {
    files: Vec<SourceFile>,
    errors: Vec<Diagnostic>,
    is_recorded: bool,
}

impl Diagnostics {
    /// For a program that a run has recorded, and that can therefore no longer be changed.
    pub(crate) fn of_recorded() -> Self {
        Self { is_recorded: true, ..Self::default() }
    }

    /// Whether to refuse what has a meaning but is likely a mistake. A recorded program has passed the lints of its day.
    pub(crate) fn wants_lints(&self) -> bool {
        !self.is_recorded
    }

    pub(crate) fn add_file(&mut self, path: &str, text: &str) -> usize {
        self.files.push(SourceFile { path: path.into(), text: text.into() });
        self.files.len() - 1
    }

    /// Keeps one error for each place, since every copy of a generic treatment finds the same ones.
    pub(crate) fn report(&mut self, error: Diagnostic) {
        if !self.is_full() && !self.errors.iter().any(|known| known.span.is_some() && known.span == error.span) {
            self.errors.push(error);
        }
    }

    /// Its path and text.
    pub(crate) fn file(&self, number: usize) -> Option<(&str, &str)> {
        self.files.get(number).map(|file| (&*file.path, &*file.text))
    }

    pub(crate) fn errors(&self) -> &[Diagnostic] {
        &self.errors
    }

    pub(crate) fn is_full(&self) -> bool {
        self.errors.len() >= ERRORS_MAX
    }

    pub fn len(&self) -> usize {
        self.errors.len()
    }

    pub fn is_empty(&self) -> bool {
        self.errors.is_empty()
    }

    /// The errors in source order, each with its lines of the program.
    pub fn render(&self, colour: bool) -> String {
        let renderer = if colour { Renderer::styled() } else { Renderer::plain() };
        let mut errors: Vec<_> = self.errors.iter().collect();
        errors.sort_by_key(|error| error.span);
        let mut parts: Vec<_> = errors.into_iter().map(|error| renderer.render(&[self.group(error)])).collect();
        if self.is_full() {
            parts.push(format!("stopped after {ERRORS_MAX} errors"));
        }
        parts.join("\n\n")
    }

    fn group<'a>(&'a self, error: &'a Diagnostic) -> Group<'a> {
        let mut snippets = Vec::new();
        let snippet = |span: Span| Snippet::source(&self.files[span.file].text).path(&self.files[span.file].path);
        if let Some(span) = error.span {
            let mark = AnnotationKind::Primary.span(span.start..span.end).label(error.label.as_deref());
            snippets.push(snippet(span).annotation(mark));
        }
        if let Some((span, label)) = &error.related {
            let mark = AnnotationKind::Context.span(span.start..span.end).label(label);
            let same_file = snippets.pop_if(|_| error.span.is_some_and(|primary| primary.file == span.file));
            snippets.push(same_file.unwrap_or_else(|| snippet(*span)).annotation(mark));
        }
        Group::with_title(Level::ERROR.primary_title(&error.title))
            .elements(snippets)
            .elements(error.help.iter().map(|help| Level::HELP.message(help)))
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.render(false))
    }
}

impl fmt::Debug for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\n{self}")
    }
}

impl std::error::Error for Diagnostics {}

/// "did you mean ...?", if one of `known` is a likely spelling of `name`.
pub(crate) fn suggest<'a>(name: &str, known: impl IntoIterator<Item = &'a str>) -> Option<String> {
    /// Comparing two names costs the product of their lengths.
    const NAME_BYTES_MAX: usize = 64;
    if name.len() > NAME_BYTES_MAX {
        return None;
    }
    let (lower, edits_max) = (name.to_lowercase(), (name.len() / 3).max(1));
    let near = known.into_iter().filter(|known| known.len().abs_diff(name.len()) <= edits_max);
    let (edits, best) = near.map(|known| (strsim::osa_distance(&lower, &known.to_lowercase()), known)).min()?;
    (edits <= edits_max && edits < name.len()).then(|| format!("did you mean `{best}`?"))
}

/// A likely spelling of `name`, or else all that it could have been.
pub(crate) fn suggest_or_list(name: &str, known: &[&str], what: &str) -> String {
    suggest(name, known.iter().copied()).unwrap_or_else(|| match known {
        [] => format!("there are no {what}"),
        _ => format!("the {what} are `{}`", known.join("`, `")),
    })
}
