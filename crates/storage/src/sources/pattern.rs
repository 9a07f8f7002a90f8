//! The arguments of `read_files`.

use crate::error::Result;
use bytes::Bytes;
use globset::{GlobBuilder, GlobSet};
use offshoot_filetree::Glob;
use offshoot_os::{path_bytes, path_from_bytes};
use offshoot_treatment::Fault;
use std::path::PathBuf;
use std::sync::OnceLock;

/// Whatever any run has staged.
const STAGING: &str = "**/.*offshoot-????????????????-????????????????";

pub struct Pattern {
    glob: Bytes,
    excluded: Vec<Bytes>,
    /// The glob's fixed leading folders.
    pub base: PathBuf,
    /// What is included and what is excluded, compiled when first needed.
    matchers: OnceLock<(GlobSet, GlobSet)>,
}

impl Pattern {
    pub fn new(glob: Bytes, excluded: impl IntoIterator<Item = Bytes>) -> Result<Self> {
        let excluded = excluded.into_iter().chain([STAGING.into()]).collect();
        let mut pattern = Self { glob, excluded, base: PathBuf::new(), matchers: OnceLock::new() };
        pattern.base = pattern.to_glob()?.base().to_owned();
        Ok(pattern)
    }

    pub fn exclude_literally(&mut self, path: &[u8]) {
        self.excluded
            .push(path.iter().flat_map(|&byte| is_special(byte).then_some(b'\\').into_iter().chain([byte])).collect());
    }

    /// Whether it names one path, which then has to exist.
    pub fn is_literal(&self) -> bool {
        !self.glob.iter().copied().any(is_special)
    }

    pub fn to_glob(&self) -> Result<Glob> {
        let excluded = self.excluded.iter().map(|text| [b"!", &text[..]].concat());
        Glob::new([self.glob.to_vec()].into_iter().chain(excluded)).map_err(Fault::Failed)
    }

    /// Whether it takes a file at this path below the base, for paths that can't be walked to.
    pub fn matches(&self, path: &[u8]) -> bool {
        let (included, excluded) = self.matchers.get_or_init(|| {
            (self.compile(std::slice::from_ref(&self.glob), false), self.compile(&self.excluded, true))
        });
        let path = path_from_bytes(path);
        included.is_match(&path) && !excluded.is_match(&path)
    }

    fn compile(&self, texts: &[Bytes], is_excluding: bool) -> GlobSet {
        let base = parts(path_bytes(&self.base));
        let variants = texts.iter().flat_map(|text| {
            let mut parts = parts(text);
            if text.ends_with(b"/") {
                parts.push("**".into());
            }
            let has_base = !is_excluding || parts.starts_with(&base);
            let own = parts[if has_base { base.len().min(parts.len()) } else { 0 }..].join("/");
            let takes_tree = is_excluding || parts.last().is_some_and(|last| !last.bytes().any(is_special));
            let own = own.replace('{', "\\{").replace('}', "\\}");
            takes_tree.then(|| format!("{own}/**")).into_iter().chain([own])
        });
        let compile =
            |text: String| GlobBuilder::new(&text).literal_separator(true).backslash_escape(true).build().ok();
        GlobSet::new(variants.filter_map(compile)).unwrap_or_default()
    }
}

fn is_special(byte: u8) -> bool {
    b"*?[\\".contains(&byte)
}

fn parts(path: &[u8]) -> Vec<String> {
    String::from_utf8_lossy(path).split('/').filter(|part| !matches!(*part, "" | ".")).map(String::from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matching_agrees_with_walking() {
        let folder = tempfile::tempdir().unwrap();
        let files = ["in/a.ts", "in/.b.ts", "in/{c}.txt", "in/sub/d.ts", "in/sub/deep/e.txt", "in/sub2/f.ts", "g.ts"];
        for file in files.map(|file| folder.path().join(file)) {
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, "").unwrap();
        }
        let globs =
            ["**", "*.ts", "in/*.ts", "./in//**/*.ts", "in/sub", "in/", "in/*/[d-e].*", "in/{c}.*", "in/*", "in/?.ts"];
        for (glob, exclude) in globs.iter().flat_map(|glob| ["x", "in/sub", "sub", "**/*.txt"].map(|text| (glob, text)))
        {
            let pattern = Pattern::new(Bytes::from(*glob), [exclude.into()]).unwrap();
            let base = folder.path().join(&pattern.base);
            let walked: Vec<_> = pattern.to_glob().unwrap().walk(&base, None).map(|file| file.unwrap().1).collect();
            for file in files.map(|file| folder.path().join(file)) {
                let is_matched = file.strip_prefix(&base).is_ok_and(|path| pattern.matches(path_bytes(path)));
                assert_eq!(is_matched, walked.contains(&file), "{glob} without {exclude}: {}", file.display());
            }
        }
    }
}
