//! The compiler's answers, in the shapes of the Language Server Protocol.

use super::documents::Document;
use offshoot_lang::editor::{self, Analysis, Completion, CompletionKind, Location, Position, Problem};
use offshoot_treatment::Registry;
use serde_json::{Value, json};

const SYNC_WHOLE_TEXT: u8 = 1;
const SEVERITY_ERROR: u8 = 1;

pub fn capabilities() -> Value {
    json!({
        "positionEncoding": "utf-16",
        "textDocumentSync": { "openClose": true, "change": SYNC_WHOLE_TEXT, "save": true },
        "hoverProvider": true,
        "definitionProvider": true,
        "completionProvider": { "triggerCharacters": ["."] },
        "documentFormattingProvider": true,
    })
}

pub fn position_from(position: &Value) -> Option<Position> {
    let number = |name| usize::try_from(position[name].as_u64()?).ok();
    Some(Position { line: number("line")?, column: number("character")? })
}

fn range(start: Position, end: Position) -> Value {
    let [start, end] = [start, end].map(|it| json!({ "line": it.line, "character": it.column }));
    json!({ "start": start, "end": end })
}

fn location(document: &Document, Location { path, start, end }: Location) -> Option<Value> {
    Some(json!({ "uri": document.uri_of(&path)?, "range": range(start, end) }))
}

fn markdown(text: &str) -> Value {
    json!({ "kind": "markdown", "value": text.trim_end() })
}

fn analyze(document: &Document, registry: &Registry) -> Analysis {
    editor::analyze(&document.own.path, &|path| document.load(path), registry)
}

pub fn diagnostics(document: &Document, registry: &Registry) -> Value {
    let diagnostic = |Problem { location: at, message, related }| {
        let note =
            |(at, message): (_, String)| Some(json!({ "location": location(document, at)?, "message": message }));
        json!({
            "range": range(at.start, at.end),
            "severity": SEVERITY_ERROR,
            "source": "offshoot",
            "message": message,
            "relatedInformation": Value::from_iter(related.into_iter().filter_map(note)),
        })
    };
    let diagnostics = Value::from_iter(analyze(document, registry).problems().into_iter().map(diagnostic));
    json!({ "uri": document.own.uri, "version": document.own.version, "diagnostics": diagnostics })
}

pub fn hover(document: &Document, registry: &Registry, position: Position) -> Option<Value> {
    let analysis = analyze(document, registry);
    let (at, meaning) = analysis.meaning_at(position)?;
    // Longer than any run of backquotes in a field's name.
    let fence = "`".repeat(3 + meaning.declaration.matches('`').count());
    let text = format!("{fence}flow\n{}\n{fence}\n\n{}", meaning.declaration, meaning.doc);
    Some(json!({ "contents": markdown(&text), "range": range(at.start, at.end) }))
}

pub fn definition(document: &Document, registry: &Registry, position: Position) -> Option<Value> {
    location(document, analyze(document, registry).definition_at(position)?)
}

pub fn completion(document: &Document, registry: &Registry, position: Position) -> Option<Value> {
    let item = |Completion { name, kind, detail, doc }| {
        let is_word = name.chars().all(|it| it.is_alphanumeric() || it == '_') && !name.starts_with(char::is_numeric);
        let (kind, text) = match kind {
            CompletionKind::Callable => (3, name.clone()),
            CompletionKind::Field => (5, if is_word { name.clone() } else { format!("{name:?}").replace('{', "\\{") }),
            CompletionKind::Value => (6, name.clone()),
            CompletionKind::Label => (10, format!("{name}: ")),
            CompletionKind::Keyword => (14, name.clone()),
            CompletionKind::Type => (22, name.clone()),
        };
        let label = text.trim_end();
        json!({ "label": label, "kind": kind, "detail": detail, "documentation": markdown(doc), "insertText": text, "filterText": name })
    };
    Some(
        editor::complete(&document.own.path, &|path| document.load(path), registry, position)
            .into_iter()
            .map(item)
            .collect(),
    )
}

/// A file that doesn't parse is left alone. One with CRLF keeps it.
pub fn formatting(document: Document) -> Option<Value> {
    let text = &document.own.text;
    let formatted = offshoot_lang::format_named(&document.own.path, text).ok()?;
    let formatted = if text.contains("\r\n") { formatted.replace('\n', "\r\n") } else { formatted };
    let edit = json!({ "range": range(Position::default(), Position::end_of(text)), "newText": formatted });
    Some(Value::from_iter((formatted != *text).then_some(edit)))
}
