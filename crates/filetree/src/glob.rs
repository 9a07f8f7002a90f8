//! A list of patterns, and how far each has matched on the way down a tree.

mod readings;

use crate::confine::parts;
use crate::listing::Wanted;
use crate::own::is_own_name;
use crate::{Walk, shown, wildcard};
use readings::TwoReadings;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// As for a path. Matching a name takes time that grows with the square of this.
const PATTERN_BYTES_MAX: usize = 4096;

/// Chooses files by path.
///
/// - Within a name: `*`, `?`, `[a-z]`, `[!a-z]`, and `\` before a literal character. Names that start with `.` match.
/// - A part `**` is any number of folders. In last place it is everything below, empty folders included. The name
///   before it must be a folder's.
/// - A last part without wildcards that names a folder gives everything below it too.
/// - A pattern that starts with `!` excludes what it matches, and all below that, wherever it stands in the list.
/// - Where a folder has a part's very spelling as its name, as `Show [2020]` has, the part stands for that alone. So does
///   a file, if the part has no `*`.
#[derive(Clone, Debug)]
pub struct Glob {
    base: PathBuf,
    /// Every pattern's steps, one pattern after another. Each pattern ends in `Include` or `Exclude`. Last comes a step
    /// that takes a whole tree.
    steps: Arc<[Step]>,
    starts: Vec<usize>,
    /// Where the steps of each list after the first begin. An exclusion holds only in its own list.
    later_lists: Vec<usize>,
    two_readings: Vec<TwoReadings>,
    /// Whether no link is ever followed. Otherwise a linked folder is entered as a shell would.
    pub(crate) confined: bool,
    pub(crate) links_to: Arc<[PathBuf]>,
    /// Whether wildcards leave out what looks like Offshoot's own.
    pub(crate) hides_own: bool,
}

#[derive(Clone, Copy)]
enum Purpose<'a> {
    Source(IsFolder<'a>),
    Confined,
    Kept,
}

#[derive(Clone, Debug)]
enum Step {
    Name {
        pattern: Vec<u8>,
        is_literal: bool,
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

/// Where the patterns stand in one folder.
pub(crate) struct Position {
    /// The steps that the next name may match.
    steps: Vec<usize>,
    /// Those of them that stand for their own spelling here.
    spelt_out: Vec<usize>,
}

type IsFolder<'a> = &'a dyn Fn(&[u8]) -> bool;

struct Pattern<'a> {
    text: &'a [u8],
    excluding: bool,
    /// An absolute pattern starts with an empty part.
    parts: Vec<&'a [u8]>,
}

impl Glob {
    /// Patterns that may be anywhere. Paths are relative to their fixed leading folders, [`Glob::base`]. An exclusion
    /// may be written with those folders or relative to them, and applies both ways if it can be read both ways.
    /// `is_folder` says whether a path that starts a pattern is a folder's, so that it is fixed whatever it holds.
    pub fn new(
        patterns: impl IntoIterator<Item = impl AsRef<[u8]>>,
        is_folder: impl Fn(&[u8]) -> bool,
    ) -> Result<Self, String> {
        Self::compile(&patterns.into_iter().collect::<Vec<_>>(), Purpose::Source(&is_folder))
    }

    /// Patterns that must stay inside the folder that is walked, and follow no link. The base is that folder.
    pub fn confined(patterns: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Self, String> {
        Self::compile(&patterns.into_iter().collect::<Vec<_>>(), Purpose::Confined)
    }

    /// The same for `keep`, where a folder that a wildcard matches comes with all below it, as for `cp -r`.
    pub fn kept(patterns: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Self, String> {
        Self::compile(&patterns.into_iter().collect::<Vec<_>>(), Purpose::Kept)
    }

    /// What [`Self::kept`] gives for any of these lists.
    pub fn kept_by_any<L: IntoIterator<Item: AsRef<[u8]>>>(lists: impl IntoIterator<Item = L>) -> Result<Self, String> {
        let mut all = Self::kept([""; 0])?;
        for list in lists {
            let (next, offset) = (Self::kept(list)?, all.steps.len());
            all.later_lists.push(offset);
            all.starts.extend(next.starts.iter().map(|start| start + offset));
            all.steps = all.steps.iter().chain(&*next.steps).cloned().collect();
        }
        Ok(all)
    }

    /// The steps of the list that this one is in.
    fn list_around(&self, at: usize) -> std::ops::Range<usize> {
        let (before, after) = self.later_lists.split_at(self.later_lists.partition_point(|&start| start <= at));
        before.last().copied().unwrap_or(0)..after.first().copied().unwrap_or(self.steps.len())
    }

    /// All of a folder in which no run keeps anything, so that no name is passed over. It follows no link.
    pub fn everything() -> Self {
        Self::confined(["**"]).expect("it is a glob").hiding_nothing()
    }

    /// Lets wildcards match what looks like Offshoot's own.
    pub fn hiding_nothing(self) -> Self {
        Self { hides_own: false, ..self }
    }

    pub(crate) fn hides(&self, name: &[u8]) -> bool {
        self.hides_own && is_own_name(name)
    }

    /// Lets links give what is in these canonical `folders`, as well as what is in the base.
    pub fn with_links_to(self, folders: Vec<PathBuf>) -> Self {
        Self { links_to: folders.into(), ..self }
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
        self.matches_as(path, false)
    }

    /// Whether a walk would take what is at this path, or look in it if it were a folder.
    pub fn may_reach(&self, path: &[u8]) -> bool {
        let end = parts(path).try_fold(self.start(), |from, name| self.advance_as(&from, name, || true));
        end.is_some_and(|end| self.takes_file(&end) || self.may_match_below(&end))
    }

    /// The same as [`Self::matches`] for a file or for an empty folder, though a walk gives that only where it takes whole
    /// trees.
    pub fn matches_as(&self, path: &[u8], is_folder: bool) -> bool {
        self.matches_among(path, is_folder, |_| false)
    }

    /// The same where a name that exists beats a wildcard without `*`. `exists` is asked about the paths that decide it,
    /// with a `/` after those that must be folders.
    pub fn matches_among(&self, path: &[u8], is_folder: bool, exists: impl FnMut(&[u8]) -> bool) -> bool {
        self.follows(path, is_folder, &[], exists)
    }

    /// As [`Self::matches`], where the folders at these levels above the file are links. Its own is level 1.
    pub fn matches_through(&self, path: &[u8], links: &[usize]) -> bool {
        self.follows(path, false, links, |_| false)
    }

    fn follows(&self, path: &[u8], is_folder: bool, links: &[usize], mut exists: impl FnMut(&[u8]) -> bool) -> bool {
        let depth = parts(path).count();
        let end = parts(path).zip(1..).try_fold(self.start(), |mut from, (name, level)| {
            for spelling in self.spellings(&from).into_iter().filter(|spelling| !spelling.contains(&b'*')) {
                let ending = (level < depth).then_some(&b""[..]);
                let beside = || Vec::from_iter(parts(path).take(level - 1).chain([spelling]).chain(ending)).join(&b'/');
                if (name == spelling || wildcard::matches(spelling, name)) && exists(&beside()) {
                    self.spell_out(&mut from, spelling, || false);
                }
            }
            let next = match links.contains(&(depth - level)) {
                true => self.advance_through_link(&from, name),
                false => self.advance_as(&from, name, || is_folder || level < depth),
            };
            next.filter(|_| !self.hides(name) || self.names(&from, name))
        });
        end.is_some_and(|end| self.takes_file(&end))
    }

    fn compile(texts: &[impl AsRef<[u8]>], purpose: Purpose) -> Result<Self, String> {
        let patterns = texts.iter().map(|text| Pattern::parse(text.as_ref())).collect::<Result<Vec<_>, _>>()?;
        let (base, names) = match purpose {
            Purpose::Source(is_folder) => shared_folders(&patterns, is_folder),
            Purpose::Confined | Purpose::Kept => (&[][..], Vec::new()),
        };
        let is_source = matches!(purpose, Purpose::Source(_));
        let keeps_folders = matches!(purpose, Purpose::Kept);
        let (mut steps, mut starts, confined) = (Vec::new(), Vec::new(), !is_source);
        let mut two_readings = Vec::new();
        for &Pattern { text, excluding, ref parts } in &patterns {
            let stays_inside = |parts: &&[&[u8]]| !parts.iter().any(|part| matches!(*part, b"" | b".."));
            let from_above = excluding.then(|| rests_below(parts, &names));
            let from_above = Vec::from_iter(from_above.into_iter().flatten().filter(stays_inside));
            let below = Some(parts.strip_prefix(base).unwrap_or(parts)).filter(stays_inside);
            let Some(below) = below.or(from_above.first().copied()) else {
                let folder = if is_source { "its fixed leading folders" } else { "its folder" };
                return Err(format!("the glob {} leaves {folder}", shown(text)));
            };
            if excluding {
                check_exclusion(text, below)?;
            }
            let has_two_readings = excluding && parts != below;
            let as_written = Some(&parts[..]).filter(|parts| has_two_readings && stays_inside(parts));
            let (whole, mut readings) = (&parts[..], [Vec::new(), Vec::new()]);
            for parts in [below].into_iter().chain(as_written).chain(from_above) {
                readings[usize::from(parts != whole)].push(steps.len());
                starts.push(steps.len());
                steps.extend(parts.iter().map(|&part| match part {
                    b"**" => Step::AnyDepth { excluding },
                    _ => {
                        Step::Name { pattern: part.to_vec(), is_literal: wildcard::literal(part).is_some(), excluding }
                    }
                }));
                let tree = keeps_folders
                    || parts.last().is_none_or(|&last| last == b"**" || wildcard::literal(last).is_some());
                steps.push(if excluding { Step::Exclude } else { Step::Include { tree } });
            }
            // One that starts with `**` means the same from anywhere.
            if readings.iter().all(|starts| !starts.is_empty()) && whole[0] != b"**" {
                two_readings.push(TwoReadings { text: text[1..].into(), starts: readings });
            }
        }
        steps.push(Step::Include { tree: true });
        let base = match base {
            [] => ".".into(),
            [b""] => "/".into(),
            _ => offshoot_os::path_from_bytes(&names.join(&b'/')),
        };
        Ok(Self {
            base,
            steps: steps.into(),
            starts,
            later_lists: Vec::new(),
            two_readings,
            confined,
            links_to: Arc::default(),
            hides_own: true,
        })
    }

    pub(crate) fn start(&self) -> Position {
        let mut steps = Vec::new();
        self.starts.iter().for_each(|&at| self.reach(at, &mut steps));
        Position { steps, spelt_out: Vec::new() }
    }

    /// What the first name in each match's path starts with.
    pub fn fixed_start(&self) -> &[u8] {
        match self.wanted(&self.start()) {
            Wanted::Starting(start) => start,
            Wanted::Named(names) if names.len() == 1 => names[0],
            Wanted::Named(_) | Wanted::All => &[],
        }
    }

    pub(crate) fn wanted(&self, position: &Position) -> Wanted<'_> {
        let mut patterns = Vec::new();
        for &at in &position.steps {
            match &self.steps[at] {
                Step::Name { pattern, excluding: false, .. } => patterns.push(&pattern[..]),
                Step::AnyDepth { excluding: false } | Step::Include { tree: true } => return Wanted::All,
                _ => {}
            }
        }
        patterns.sort_unstable();
        patterns.dedup();
        // No listing has `..`.
        let is_name = |pattern: &&[u8]| wildcard::fixed_start(pattern) == *pattern && *pattern != b"..";
        match patterns[..] {
            _ if patterns.iter().all(is_name) => Wanted::Named(patterns),
            [only] if !wildcard::fixed_start(only).is_empty() => Wanted::Starting(wildcard::fixed_start(only)),
            _ => Wanted::All,
        }
    }

    /// The parts that [`Self::spell_out`] could note here.
    pub(crate) fn spellings(&self, position: &Position) -> Vec<&[u8]> {
        let spelling = |&at: &usize| match &self.steps[at] {
            Step::Name { pattern, .. } if wildcard::may_be_a_name(pattern) => Some(&pattern[..]),
            _ => None,
        };
        position.steps.iter().filter_map(spelling).collect()
    }

    /// Notes the parts that stand for their own spelling in a folder, since it has this entry. Says whether any is new.
    pub(crate) fn spell_out(&self, position: &mut Position, name: &[u8], is_folder: impl Fn() -> bool) -> bool {
        let known = position.spelt_out.len();
        for &at in &position.steps {
            if matches!(&self.steps[at], Step::Name { pattern, .. } if pattern == name)
                && wildcard::may_be_a_name(name)
                && !position.spelt_out.contains(&at)
                && (!name.contains(&b'*') || is_folder())
            {
                position.spelt_out.push(at);
            }
        }
        position.spelt_out.len() > known
    }

    /// Where the patterns stand in the folder `name`, or `None` if it is excluded.
    pub(crate) fn advance(&self, from: &Position, name: &[u8]) -> Option<Position> {
        self.advance_as(from, name, || true)
    }

    /// The same after any entry. A link counts as a folder if it leads to one.
    pub(crate) fn advance_as(&self, from: &Position, name: &[u8], is_folder: impl Fn() -> bool) -> Option<Position> {
        let needs_folder = |at: usize| matches!(self.steps[at..], [Step::Name { .. }, Step::AnyDepth { .. }, ..]);
        self.advance_by(from, name, |at| !needs_folder(at) || is_folder())
    }

    /// Where they stand inside a linked folder, if it is entered. As in a shell, `**` doesn't lead into one.
    pub(crate) fn advance_through_link(&self, from: &Position, name: &[u8]) -> Option<Position> {
        let leads_in = |at: usize| match &self.steps[at] {
            Step::Name { excluding, .. } => *excluding || !matches!(self.steps[at + 1], Step::Include { .. }),
            step => matches!(step, Step::AnyDepth { excluding: true }),
        };
        self.advance_by(from, name, leads_in).filter(|inside| !self.confined && self.may_match_below(inside))
    }

    /// Whether a pattern has this very name next, so that no wildcard is needed to reach it.
    pub(crate) fn names(&self, from: &Position, name: &[u8]) -> bool {
        self.any(from, |step| {
            matches!(step, Step::Name { pattern, is_literal: true, excluding: false } if wildcard::matches(pattern, name))
        })
    }

    fn advance_by(&self, from: &Position, name: &[u8], may_take: impl Fn(usize) -> bool) -> Option<Position> {
        let mut reached = Vec::with_capacity(2 * from.steps.len());
        for &at in from.steps.iter().filter(|&&at| may_take(at)) {
            match &self.steps[at] {
                Step::Name { pattern, .. } if from.spelt_out.contains(&at) => match self.steps[at + 1] {
                    _ if pattern != name => {}
                    // A last part that names a folder gives all below it, as if it had no wildcard.
                    Step::Include { .. } => self.reach(self.list_around(at).end - 1, &mut reached),
                    _ => self.reach(at + 1, &mut reached),
                },
                Step::Name { pattern, .. } if wildcard::matches(pattern, name) => self.reach(at + 1, &mut reached),
                Step::AnyDepth { .. } | Step::Include { tree: true } => self.reach(at, &mut reached),
                Step::Name { .. } | Step::Include { tree: false } | Step::Exclude => {}
            }
        }
        let mut is_excluded = false;
        while let Some(&exclusion) = reached.iter().find(|&&at| matches!(self.steps[at], Step::Exclude)) {
            let list = self.list_around(exclusion);
            reached.retain(|at| !list.contains(at));
            is_excluded = true;
        }
        let position = Position { steps: reached, spelt_out: Vec::new() };
        (!is_excluded || self.takes_file(&position) || self.may_match_below(&position)).then_some(position)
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
        position.steps.iter().any(|&at| test(&self.steps[at]))
    }

    /// Adds a step to a sorted list, and what follows it if it is `**`, which may stand for no folder at all.
    fn reach(&self, at: usize, reached: &mut Vec<usize>) {
        // Steps come nearly in order, so a repeat is among the last.
        for at in at..=at + usize::from(matches!(self.steps[at], Step::AnyDepth { .. })) {
            let place = reached.iter().rposition(|&known| known <= at).map_or(0, |place| place + 1);
            if place == 0 || reached[place - 1] != at {
                reached.insert(place, at);
            }
        }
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

    /// The name of each leading part that stands for one folder.
    fn fixed_folders(&self, is_folder: IsFolder) -> Vec<Vec<u8>> {
        let mut names: Vec<Vec<u8>> = Vec::new();
        for &part in &self.parts[..self.parts.len().saturating_sub(1)] {
            let as_spelt = || names.iter().map(|name| &name[..]).chain([part]).collect::<Vec<_>>().join(&b'/');
            let is_spelt_out = wildcard::may_be_a_name(part) && is_folder(&as_spelt());
            let Some(name) = is_spelt_out.then(|| part.to_vec()).or_else(|| wildcard::literal(part)) else { break };
            names.push(name);
        }
        names
    }
}

/// What may be left of an exclusion that is written from above the fixed `folders`, as `site/**/*.key` is for
/// `site/public`. It must name one of them, or `*/*` would take everything. Nor does it take one of them whole. One that
/// has `**` before any name must name the last, since it means something below them too, wherever they lie.
fn rests_below<'a>(parts: &'a [&'a [u8]], folders: &[Vec<u8>]) -> Vec<&'a [&'a [u8]]> {
    // How many parts have been used, and whether one of those has named a folder.
    let mut reached = BTreeSet::from([(0, false)]);
    let is_name = |part: &[u8]| wildcard::literal(part).is_some() || folders.iter().any(|name| name == part);
    for name in folders {
        if parts.iter().take_while(|part| !is_name(part)).any(|part| *part == b"**") {
            reached = reached.into_iter().map(|(at, _)| (at, false)).collect();
        }
        let past_stars =
            reached.iter().filter(|&&(at, _)| parts.get(at) == Some(&&b"**"[..])).map(|&(at, named)| (at + 1, named));
        let step = |(at, named): (usize, bool)| match *parts.get(at)? {
            b"**" => Some((at, named)),
            part => (part == name || !matches!(&name[..], b"" | b"..") && wildcard::matches(part, name))
                .then(|| (at + 1, named || part == name || wildcard::literal(part).is_some())),
        };
        reached = reached.iter().copied().chain(past_stars).filter_map(step).collect();
    }
    let rests = reached.into_iter().filter(|&(_, named)| named).map(|(at, _)| &parts[at..]);
    rests.filter(|rest| !matches!(rest, [] | [b"**"])).collect()
}

/// An exclusion may match nothing, so one that was written for another tool would leave its files in without a word.
fn check_exclusion(text: &[u8], parts: &[&[u8]]) -> Result<(), String> {
    if text.starts_with(b"!!") {
        let exclusion = shown(&text[1..]);
        Err(format!(
            "the exclusion {exclusion} starts with `!`, but nothing is taken back. For that character, start with `./!`"
        ))
    } else {
        refuse_braces(&parts.join(&b'/'))
    }
}

/// Fails if a shell would read alternatives in it.
pub fn refuse_braces(pattern: &[u8]) -> Result<(), String> {
    if wildcard::has_alternatives(pattern) {
        return Err(format!(
            "a glob has no `{{a,b}}`, as in {}: write one for each, or `[{{]` for a brace",
            shown(pattern)
        ));
    }
    Ok(())
}

/// The leading parts that all patterns but exclusions share and that each stand for one folder, and those folders' names.
fn shared_folders<'a>(patterns: &'a [Pattern<'a>], is_folder: IsFolder) -> (&'a [&'a [u8]], Vec<Vec<u8>>) {
    let mut including = patterns.iter().filter(|pattern| !pattern.excluding);
    let Some(first) = including.next() else { return (&[], Vec::new()) };
    let mut names = first.fixed_folders(is_folder);
    for other in including {
        let shared = first.parts.iter().zip(&other.parts).take_while(|(left, right)| left == right).count();
        names.truncate(shared.min(other.parts.len().saturating_sub(1)));
    }
    (&first.parts[..names.len()], names)
}

/// The start of a pattern, up to the end of its last part with a brace, if that part is a folder's name.
pub fn braced_folder(pattern: &[u8]) -> Option<&[u8]> {
    let brace = pattern.iter().rposition(|&byte| byte == b'}')?;
    Some(&pattern[..brace + pattern[brace..].iter().position(|&byte| byte == b'/')?])
}
