//! The files that an editor has open. Their text comes before what is on the disk.

use offshoot_lang::limits::SOURCE_BYTES_MAX;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use url::Url;

/// By their URIs.
#[derive(Default)]
pub struct Documents(BTreeMap<String, Open>);

pub struct Open {
    pub uri: String,
    /// Its URI, if it is no file.
    pub path: String,
    pub text: String,
    pub version: Value,
    real_path: PathBuf,
}

/// One of them, from which the others can be reached.
pub struct Document<'a> {
    pub own: &'a Open,
    all: &'a Documents,
}

fn uri_in(params: &Value) -> Option<&str> {
    params["textDocument"]["uri"].as_str()
}

fn real_path(path: &str) -> PathBuf {
    Path::new(path).canonicalize().unwrap_or_else(|_| path.into())
}

impl Documents {
    /// Each change has the whole text.
    pub fn update(&mut self, params: &Value) {
        let latest = params["contentChanges"].as_array().and_then(|all| all.last()).unwrap_or(&params["textDocument"]);
        let (Some(uri), Some(text)) = (uri_in(params), latest["text"].as_str()) else { return };
        let file = Url::parse(uri).ok().filter(|url| url.scheme() == "file").and_then(|url| url.to_file_path().ok());
        let path = file.map_or(uri.into(), |path| path.to_string_lossy().into_owned());
        let (version, real_path) = (params["textDocument"]["version"].clone(), real_path(&path));
        self.0.insert(uri.into(), Open { uri: uri.into(), path, text: text.into(), version, real_path });
    }

    pub fn close(&mut self, params: &Value) {
        uri_in(params).map(|uri| self.0.remove(uri));
    }

    pub fn named_in(&self, params: &Value) -> Option<Document<'_>> {
        Some(Document { own: self.0.get(uri_in(params)?)?, all: self })
    }

    pub fn all(&self) -> impl Iterator<Item = Document<'_>> {
        self.0.values().map(|own| Document { own, all: self })
    }
}

impl Document<'_> {
    fn open_at(&self, path: &str) -> Option<&Open> {
        let real_path = real_path(path);
        [self.own].into_iter().chain(self.all.0.values()).find(|open| open.path == path || open.real_path == real_path)
    }

    pub fn load(&self, path: &str) -> io::Result<Vec<u8>> {
        if let Some(Open { text, .. }) = self.open_at(path) {
            // An editor that sends a byte order mark counts it as a column.
            return Ok(text.strip_prefix('\u{feff}').map_or(text.clone(), |rest| format!(" {rest}")).into());
        }
        // A path that is half typed may name a pipe, or the editor's own end of this conversation.
        if !std::fs::metadata(path)?.is_file() {
            return Err(io::Error::other("it isn't a file"));
        }
        let mut bytes = Vec::new();
        File::open(path)?.take(SOURCE_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// As the editor spells it, if the file is open.
    pub fn uri_of(&self, path: &str) -> Option<String> {
        // Parsing it again takes each `..` out.
        let on_disk = || Url::parse(Url::from_file_path(path).ok()?.as_str()).ok().map(String::from);
        self.open_at(path).map(|open| open.uri.clone()).or_else(on_disk)
    }
}
