//! A list of patterns, and how far each has matched on the way down a tree.

use crate::confine::parts;
use crate::{Walk, shown, wildcard};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// As for a path. Matching a name takes time that grows with the square of this.
const PATTERN_BYTES_MAX: usize = 4096;

/// Chooses files by path.
///
/// - Within a name: `*`, `?`, `[a-z]`, `[!a-z]`, and `\` before a literal character. Names that start with `.` match.
/// - A part `**` is any number of folders. In last place it is everything below, empty folders included.
/// - A last part without wildcards that names a folder gives everything below it too.
/// - A pattern that starts with `!` excludes what it matches, and all below that, wherever it stands in the list.
#[derive(Clone, Debug)]
pub struct Glob {
    base: PathBuf,
    /// Every pattern's steps, one pattern after another. Each pattern ends in `Include` or `Exclude`.
    steps: Arc<[Step]>,
    starts: Vec<usize>,
    /// Whether a link that leaves the folder is an error.
    pub(crate) confined: bool,
}

#[derive(Debug)]
enum Step {
    Name {
        pattern: Vec<u8>,
        excluding: bool,
    },
    AnyDepth {
        excluding: bool,
    },
    /// With `tree`, the match also takes an empty folder and everything below a full one.
    Include {
        tree: bool,
    },
    Exclude,
}

/// The steps that the next name may match.
pub(crate) struct Position(Vec<usize>);

struct Pattern<'a> {
    text: &'a [u8],
    excluding: bool,
    /// An absolute pattern starts with an empty part.
    parts: Vec<&'a [u8]>,
}

impl Glob {
    /// Patterns that may be anywhere. Paths are relative to their fixed leading folders, [`Glob::base`]. An exclusion
    /// is written either with those folders or relative to them.
    pub fn new(patterns: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Self, String> {
        Self::compile(&patterns.into_iter().collect::<Vec<_>>(), false)
    }

    /// Patterns that must stay inside the folder that is walked, as must the links found. The base is that folder.
    pub fn confined(patterns: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Self, String> {
        Self::compile(&patterns.into_iter().collect::<Vec<_>>(), true)
    }

    /// The fixed leading folders that the patterns share, or `.` if there are none.
    pub fn base(&self) -> &Path {
        &self.base
    }

    /// The matches, sorted by the bytes of their paths, starting after the path `after`. `root` is where
    /// [`Glob::base`] is on disk, and paths are relative to it. Pipes, sockets and devices are passed over.
    pub fn walk(&self, root: impl AsRef<Path>, after: Option<&[u8]>) -> Walk {
        Walk::new(self.clone(), root.as_ref().to_owned(), after.unwrap_or_default().to_vec())
    }

    /// Whether a walk would take a file at this path, which is relative to [`Glob::base`].
    pub fn matches(&self, path: &[u8]) -> bool {
        parts(path)
            .try_fold(self.start(), |from, name| self.advance(&from, name))
            .is_some_and(|end| self.takes_file(&end))
    }

    fn compile(texts: &[impl AsRef<[u8]>], confined: bool) -> Result<Self, String> {
        let patterns = texts.iter().map(|text| Pattern::parse(text.as_ref())).collect::<Result<Vec<_>, _>>()?;
        let base = if confined { &[] } else { shared_folders(&patterns) };
        let (mut steps, mut starts) = (Vec::new(), Vec::new());
        for &Pattern { text, excluding, ref parts } in &patterns {
            let parts = parts.strip_prefix(base).unwrap_or(parts);
            if parts.iter().any(|part| matches!(*part, b"" | b"..")) {
                let folder = if confined { "its folder" } else { "its fixed leading folders" };
                return Err(format!("the glob {} leaves {folder}", shown(text)));
            }
            starts.push(steps.len());
            steps.extend(parts.iter().map(|&part| match part {
                b"**" => Step::AnyDepth { excluding },
                _ => Step::Name { pattern: part.to_vec(), excluding },
            }));
            let tree = parts.last().is_none_or(|&last| last == b"**" || wildcard::literal(last).is_some());
            steps.push(if excluding { Step::Exclude } else { Step::Include { tree } });
        }
        let names: Vec<_> = base.iter().filter_map(|part| wildcard::literal(part)).collect();
        let base = match base {
            [] => ".".into(),
            [b""] => "/".into(),
            _ => offshoot_os::path_from_bytes(&names.join(&b'/')),
        };
        Ok(Self { base, steps: steps.into(), starts, confined })
    }

    pub(crate) fn start(&self) -> Position {
        self.position(self.starts.iter().copied())
    }

    /// Where the patterns stand after `name`, or `None` if it is excluded.
    pub(crate) fn advance(&self, from: &Position, name: &[u8]) -> Option<Position> {
        let position = self.position(from.0.iter().filter_map(|&at| match &self.steps[at] {
            Step::Name { pattern, .. } => wildcard::matches(pattern, name).then_some(at + 1),
            Step::AnyDepth { .. } | Step::Include { tree: true } => Some(at),
            Step::Include { tree: false } | Step::Exclude => None,
        }));
        (!self.any(&position, |step| matches!(step, Step::Exclude))).then_some(position)
    }

    pub(crate) fn takes_file(&self, position: &Position) -> bool {
        self.any(position, |step| matches!(step, Step::Include { .. }))
    }

    pub(crate) fn takes_tree(&self, position: &Position) -> bool {
        self.any(position, |step| matches!(step, Step::Include { tree: true }))
    }

    pub(crate) fn may_match_below(&self, position: &Position) -> bool {
        self.takes_tree(position)
            || self.any(position, |step| {
                matches!(step, Step::Name { excluding: false, .. } | Step::AnyDepth { excluding: false })
            })
    }

    fn any(&self, position: &Position, test: impl Fn(&Step) -> bool) -> bool {
        position.0.iter().any(|&at| test(&self.steps[at]))
    }

    /// Adds what follows each `**`, which may stand for no folder at all.
    fn position(&self, reached: impl Iterator<Item = usize>) -> Position {
        let mut all = Vec::new();
        for mut at in reached {
            all.push(at);
            while matches!(self.steps[at], Step::AnyDepth { .. }) {
                at += 1;
                all.push(at);
            }
        }
        all.sort_unstable();
        all.dedup();
        Position(all)
    }
}

impl<'a> Pattern<'a> {
    fn parse(text: &'a [u8]) -> Result<Self, String> {
        let (excluding, path) = text.strip_prefix(b"!").map_or((false, text), |path| (true, path));
        if path.is_empty() || path.contains(&0) {
            return Err(format!("the glob {} is empty or has a zero byte", shown(text)));
        }
        if path.len() > PATTERN_BYTES_MAX {
            return Err(format!("the glob that starts {} is over {PATTERN_BYTES_MAX} bytes", shown(&text[..60])));
        }
        let root = (path[0] == b'/').then_some(&b""[..]);
        let below = matches!(path, [.., b'/'] | [.., b'/', b'.']).then_some(&b"**"[..]);
        let names = parts(path).filter(|part| !matches!(*part, b"" | b"."));
        let mut parts: Vec<_> = root.into_iter().chain(names).chain(below).collect();
        parts.dedup_by(|next, last| *next == b"**" && *last == b"**");
        Ok(Self { text, excluding, parts })
    }

    fn fixed_folders(&self) -> &[&'a [u8]] {
        let folders = &self.parts[..self.parts.len().saturating_sub(1)];
        &folders[..folders.iter().take_while(|part| wildcard::literal(part).is_some()).count()]
    }
}

fn shared_folders<'a>(patterns: &'a [Pattern<'a>]) -> &'a [&'a [u8]] {
    let shared = |left: &'a [&'a [u8]], right: &'a [&'a [u8]]| {
        &left[..left.iter().zip(right).take_while(|(left, right)| left == right).count()]
    };
    patterns.iter().filter(|pattern| !pattern.excluding).map(Pattern::fixed_folders).reduce(shared).unwrap_or_default()
}
