//! Gathers a program's files, by following `use` through the caller's loader.

use crate::diagnostics::{Diagnostic, Diagnostics, Span};
use crate::limits::{FILES_MAX, SOURCE_BYTES_MAX};
use crate::syntax::{ast, parse_file};
use std::io;
use std::path::{Component, Path, PathBuf};

struct Loader<'a> {
    load: &'a dyn Fn(&str) -> io::Result<Vec<u8>>,
    diagnostics: &'a mut Diagnostics,
    seen: Vec<Seen>,
    /// The chain of `use`s that leads to the file being read.
    open: Vec<PathBuf>,
    bytes: usize,
    files: Vec<ast::File>,
}

struct Seen {
    identity: PathBuf,
    /// As it was asked for.
    path: PathBuf,
    number: usize,
}

/// Every file once, with the one at `path` last. `None` if one is missing, since names would then be too.
pub fn load_program(
    path: &str,
    load: &dyn Fn(&str) -> io::Result<Vec<u8>>,
    diagnostics: &mut Diagnostics,
) -> Option<Vec<ast::File>> {
    let mut loader = Loader { load, diagnostics, seen: Vec::new(), open: Vec::new(), bytes: 0, files: Vec::new() };
    loader.file(Path::new(path), None)?;
    Some(loader.files)
}

impl Loader<'_> {
    /// Gives the file's number.
    fn file(&mut self, path: &Path, used_at: Option<Span>) -> Option<usize> {
        let (name, identity) = (path.to_string_lossy(), without_dots(path));
        if let Some(seen) = self.seen.iter().find(|seen| seen.identity == identity && !self.open.contains(&identity)) {
            let (first, load) = (seen.path.to_string_lossy(), self.load);
            let differ = || matches!((load(&first), load(&name)), (Ok(one), Ok(other)) if one != other);
            if let Some(span) = used_at.filter(|_| seen.path != path && self.diagnostics.wants_lints() && differ()) {
                let error = Diagnostic::at(span, format!("`{name}` and `{first}` differ, since a `..` follows a link"));
                self.diagnostics
                    .report(error.help("a program's files are known by their paths without `..`: rename one"));
                return None;
            }
            return Some(seen.number);
        }
        let text = self.read(&name, &identity).map_err(|problem| {
            let error = used_at.map_or_else(|| Diagnostic::unplaced(&problem), |span| Diagnostic::at(span, &problem));
            self.diagnostics.report(error);
        });
        let mut file = parse_file(&name, &text.ok()?, self.diagnostics);
        let number = file.number;
        self.seen.push(Seen { identity: identity.clone(), path: path.into(), number });
        self.open.push(identity);
        for used in &file.uses {
            file.used.push(self.file(&path.parent().unwrap_or(path).join(&*used.text), Some(used.span))?);
        }
        self.open.pop();
        self.files.push(file);
        Some(number)
    }

    fn read(&mut self, name: &str, identity: &Path) -> Result<String, String> {
        if let Some(first) = self.open.iter().position(|open| open == identity) {
            let cycle: Vec<_> = self.open[first..].iter().map(|path| path.to_string_lossy()).collect();
            return Err(format!("files can't use each other: {} -> {}", cycle.join(" -> "), cycle[0]));
        }
        if self.seen.len() >= FILES_MAX {
            return Err(format!("a program may have at most {FILES_MAX} files"));
        }
        let bytes = (self.load)(name).map_err(|error| format!("can't read `{name}`: {error}"))?;
        self.bytes += bytes.len();
        check_size(self.bytes)
            .and_then(|()| decode(&bytes))
            .map_err(|problem| format!("can't read `{name}`: {problem}"))
    }
}

pub fn check_size(bytes: usize) -> Result<(), String> {
    match bytes <= SOURCE_BYTES_MAX {
        true => Ok(()),
        false => Err(format!("a program's files may hold at most {} MiB together", SOURCE_BYTES_MAX >> 20)),
    }
}

fn decode(bytes: &[u8]) -> Result<String, String> {
    if bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff") {
        return Err("it is UTF-16; save it as UTF-8".into());
    }
    check_line_ends(bytes)?;
    str::from_utf8(bytes).map(normalize).map_err(|error| {
        let line = 1 + bytes[..error.valid_up_to()].iter().filter(|&&byte| byte == b'\n').count();
        format!("line {line} isn't UTF-8; save it as UTF-8")
    })
}

/// Such a file would read as one line, most of it a comment.
pub fn check_line_ends(bytes: &[u8]) -> Result<(), String> {
    let text = bytes.trim_ascii_end();
    match text.contains(&b'\r') && !text.contains(&b'\n') {
        true => Err("its lines end in CR alone; save it with LF or CRLF".into()),
        false => Ok(()),
    }
}

/// Drops what an editor adds, so that a script in a raw string means the same however the file was saved.
pub fn normalize(text: &str) -> String {
    text.strip_prefix('\u{feff}').unwrap_or(text).replace("\r\n", "\n")
}

/// Only for telling files apart: the loader gets the path as written, where `..` may follow a link.
fn without_dots(path: &Path) -> PathBuf {
    let mut clean = PathBuf::new();
    for part in path.components() {
        match part {
            Component::CurDir => {}
            Component::ParentDir if clean.file_name().is_some() => _ = clean.pop(),
            _ => clean.push(part),
        }
    }
    clean
}
