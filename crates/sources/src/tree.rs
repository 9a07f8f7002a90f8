//! `read_files`: the files of a local folder.

use crate::file::{OpenFile, identity_in};
use crate::files::{self, Listing, Match};
use crate::{SourceAccess, ahead};
use bytes::Bytes;
use offshoot_filetree::{self as filetree, Glob, TreeReader, Walk};
use offshoot_graph::file::digested_part;
use offshoot_graph::{FileForm, FileKind, FileLayout, Value};
use offshoot_os::{file_identity, path_bytes, path_from_bytes};
use offshoot_state::claims::Claims;
use offshoot_state::enclosure::{Enclosure, Guard};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result};
use offshoot_state::footprint::{self, Paths};
use offshoot_state::journal::Entry;
use offshoot_state::locators::{Locator, extra_argument};
use offshoot_state::paths::{canonical_so_far, is_absent};
use offshoot_state::reads::globs::{NotedGlob, unfilled_key};
use offshoot_state::reads::identities::{Matches, changed, listing_changed};
use offshoot_state::reads::pattern::{Pattern, is_optional};
use offshoot_state::reads::unmatched;
use offshoot_state::root::Root;
use offshoot_state::syncs::folder_of;
use offshoot_treatment::{Memory, Start, Treatment};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

const UNRECORDED_MAX: usize = 1024;

/// The glob of a call, and where it starts on disk.
pub struct LocalGlob {
    pattern: Pattern,
    glob: Glob,
    given_base: PathBuf,
    /// Canonical, as far as it exists.
    base: PathBuf,
    /// The one path that it names, if it has no wildcard.
    only: Option<PathBuf>,
    guard: Arc<Guard>,
}

impl LocalGlob {
    pub fn new(root: &Root, args: &[Value]) -> Result<Self> {
        let mut pattern = Pattern::local(root, args)?;
        let given = root.locate_for_reading(path_bytes(&pattern.base))?;
        let base = canonical_so_far(&given);
        // A walk passes over these anyway, but the run may then write beside them.
        for own in root.folder.own_paths() {
            if let Ok(below) = own.strip_prefix(&base) {
                let folder = below.parent().filter(|folder| !folder.as_os_str().is_empty());
                pattern.exclude_literally(path_bytes(folder.unwrap_or(below)));
            }
        }
        let links_to =
            args.get(3).into_iter().flat_map(Value::as_slice).map(|it| linked_folder(root, &base, it.as_bytes()));
        let glob = pattern.to_glob()?.with_links_to(links_to.collect::<Result<_>>()?);
        Enclosure::check_glob(root, &pattern.base, &glob)?;
        glob.check_readings_in(&base).or_else(offshoot_state::error::fail)?;
        let only = pattern.is_literal().then(|| root.locate(args[0].as_bytes()));
        let guard = Arc::new(Guard(Enclosure::of(root)?.cloned()));
        Ok(Self { pattern, glob, given_base: given, base, only, guard })
    }

    /// Whether the path that it names, or else its base, is missing.
    pub fn is_absent(&self) -> bool {
        self.only.as_ref().map_or_else(|| is_absent(&self.base), |only| !only.is_symlink() && is_absent(only))
    }

    /// The plain file that is all it can match, by its canonical path.
    fn only_file(&self) -> Option<PathBuf> {
        let name =
            self.only.as_ref().filter(|only| only.symlink_metadata().is_ok_and(|it| it.is_file()))?.file_name()?;
        self.glob.matches(offshoot_os::os_str_bytes(name)).then(|| self.base.join(name))
    }

    /// Fails if a link among its fixed folders has been turned since the run first went through it.
    fn note_base(&self, root: &Root) -> Result<()> {
        if self.given_base == self.base { Ok(()) } else { note_link(root, &self.given_base, &self.base) }
    }

    pub fn base(&self) -> &Path {
        &self.base
    }

    pub fn noted(&self) -> NotedGlob {
        NotedGlob::new(&self.base, self.pattern.clone())
    }

    pub fn walk(&self, after: Option<&[u8]>) -> Walk {
        self.glob.walk(&self.base, after).guarded_by(self.guard.clone())
    }
}

/// Where a folder of `links_to` is. An empty name, as from a parameter that was left out, mustn't open up `.`.
fn linked_folder(root: &Root, base: &Path, name: &[u8]) -> Result<PathBuf> {
    if name.is_empty() {
        return offshoot_state::error::fail("`links_to` has an empty name. For the working directory, write `.`");
    }
    let path = root.locate_for_reading(name)?;
    // Whoever wrote the tree would choose what the name opens up.
    let is_trees_link = |part: &Path| {
        part.components().as_path().is_symlink()
            && part.parent().is_some_and(|it| canonical_so_far(it).starts_with(base))
    };
    if path.ancestors().any(is_trees_link) {
        let name = String::from_utf8_lossy(name);
        return offshoot_state::error::fail(format!(
            "`links_to` names `{name}`, which goes through a link in the glob's own folders. Name the folder that the link leads to"
        ));
    }
    Ok(canonical_so_far(&path))
}

/// Fails if the run has known this folder to lead elsewhere.
fn note_link(root: &Root, folder: &Path, target: &Path) -> Result<()> {
    let (given, canonical, mut known) = (path_bytes(folder), path_bytes(target), root.sources());
    known.note_once(&root.journal, &Entry::GlobBase { given, canonical })?;
    let is_unchanged = known.is_unchanged(&root.journal, key_of(&("base", given)), key_of(&canonical))?;
    if is_unchanged { Ok(()) } else { changed(folder.display()) }
}

pub fn start(store: &Arc<dyn SourceAccess>, start: Start) -> Result<Box<dyn Treatment>> {
    let (root, name) = (store.root()?, start.args[0].to_text());
    let (source, key) = (LocalGlob::new(root, start.args)?, key_of(&&start.args[..2]));
    let is_absent = source.is_absent();
    if is_absent && !is_optional(start.args) {
        let missing = source.only.as_ref().unwrap_or(&source.base);
        missing.symlink_metadata().and_then(|_| missing.metadata()).cant(&format!("read `{name}` in"), missing)?;
    }
    source.note_base(root)?;
    match source.only_file() {
        // Unlike a glob, this takes no memory, and a program may read any number of files one by one.
        Some(file) => root.claims.lock().read(&file)?,
        None => {
            root.claims.lock().read_glob(&source.base, key, source.glob.clone());
            let noted = NotedGlob { base: path_bytes(&source.base).into(), key, pattern: source.pattern.clone() };
            root.sources().note_once(&root.journal, &Entry::Glob(noted))?;
        }
    }
    let sizes = || source.walk(None).with_memory_bytes(0).map_while(Result::ok).map(|found| found.metadata.len());
    if let Some(snapshot) = crate::snapshot::start(store, &start, || Ok(crate::snapshot::is_heavy(sizes())))? {
        return Ok(snapshot);
    }
    files::start(&start, |position| list(store, start.args, &source, start.value_bytes_max, position))
}

pub(super) fn matches_of(args: &[Value], first: u64) -> Matches {
    Matches::new(key_of(&(key_of(&&args[..2]), false)), first)
}

pub fn list(
    store: &Arc<dyn SourceAccess>,
    args: &[Value],
    source: &LocalGlob,
    value_bytes_max: usize,
    position: &files::Position,
) -> Result<LocalListing> {
    let (name, form, key) = (args[0].to_text(), FileForm::of_arguments(args), key_of(&&args[..2]));
    let (key_bytes_max, is_absent) = (filetree::KEY_BYTES_MAX.min(value_bytes_max), source.is_absent());
    let walk = source.walk(position.after.as_deref()).with_memory_bytes(key_bytes_max);
    let asked = store.clone();
    let walk = walk.remembering(Arc::new(move |path, place| {
        let Ok(root) = asked.root() else { return false };
        let was_empty = root.sources().is_known(empty_key(key, path)) == Ok(true);
        was_empty || root.identities.lock().get(unfilled_key(place)) == Ok(Some(1))
    }));
    let reader = (!is_absent).then(|| TreeReader::new(walk, form, key));
    let (store, body, first) = (store.clone(), Body::Held(Bytes::new()), position.files);
    // Both keys are in the journal. Each form has other headers.
    let matches = matches_of(args, first);
    let (glob_key, key) = (key, key_of(&(key, form as u32)));
    Ok(LocalListing {
        store,
        key,
        glob_key,
        name,
        is_located: extra_argument(args, 4).is_some(),
        reader,
        listing_bytes: if source.only_file().is_some() { 0 } else { key_bytes_max },
        body,
        base: source.base.clone(),
        given_base: source.given_base.clone(),
        last_folder: Vec::new(),
        is_behind_link: false,
        first,
        matches,
        unrecorded: Vec::new(),
        opened: Paths::default(),
    })
}

/// Known for each folder that a glob has given as empty.
fn empty_key(glob_key: u64, path: &[u8]) -> u64 {
    key_of(&("empty", glob_key, path))
}

pub struct LocalListing {
    store: Arc<dyn SourceAccess>,
    key: u64,
    /// That of every call with this glob.
    glob_key: u64,
    name: String,
    /// Whether it gives records in place of bodies.
    is_located: bool,
    /// `None` if there is no such folder.
    reader: Option<TreeReader>,
    /// The most that listing its folders takes.
    listing_bytes: usize,
    body: Body,
    base: PathBuf,
    given_base: PathBuf,
    /// That of the last match, by the way that the glob took.
    last_folder: Vec<u8>,
    /// Whether that way has a link.
    is_behind_link: bool,
    /// The index of the first of `unrecorded`.
    first: u64,
    /// A hash of each match since the last step, and then of the end.
    unrecorded: Vec<u32>,
    matches: Matches,
    /// The files among them.
    opened: Paths<footprint::Read>,
}

enum Body {
    File(Box<OpenFile>, FileLayout),
    Held(Bytes),
}

impl LocalListing {
    /// Gives its length.
    fn hold(&mut self, body: Bytes) -> u64 {
        let len = body.len() as u64;
        self.body = Body::Held(body);
        len
    }

    /// Notes the innermost link that the glob has gone through to a match, whose target depends on all before it.
    fn note_way_to(&mut self, path: &[u8]) -> Result<()> {
        let folder = &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)];
        if folder == self.last_folder {
            return Ok(());
        }
        folder.clone_into(&mut self.last_folder);
        let place = self.base.join(path_from_bytes(path));
        let mut below = folder_of(&place).ancestors().take_while(|it| it.starts_with(&self.base) && *it != self.base);
        let link = below.find(|folder| folder.is_symlink());
        self.is_behind_link = link.is_some();
        let Some(link) = link else { return Ok(()) };
        note_link(self.store.root()?, link, &fs::canonicalize(link).cant("read", link)?)
    }

    /// Claims a match, and gives the version of its content if it has any.
    fn claim(&mut self, filetree::Entry { header, body }: &filetree::Entry) -> Result<Option<u64>> {
        self.note_way_to(&header.path)?;
        let root = self.store.root()?;
        if header.kind == FileKind::Folder {
            root.sources().first_seen(&root.journal, empty_key(self.glob_key, &header.path), 0)?;
        }
        if header.kind == FileKind::Symlink || self.is_behind_link || self.given_base != self.base {
            unmatched::note_ways(root, &self.given_base.join(path_from_bytes(&header.path)))?;
        }
        let filetree::Body::OnDisk(path, metadata) = body else { return Ok(None) };
        // The glob's own claim doesn't reach where a link leads.
        let claim = if header.kind == FileKind::Symlink { Claims::read } else { Claims::check_unwritten };
        claim(&mut root.claims.lock(), path)?;
        unmatched::check_read(root, path)?;
        let version = identity_in(root, path, metadata);
        root.sources().check_version(path, version as u32)?;
        Ok(Some(version))
    }

    fn accept(&mut self, found: Option<io::Result<filetree::Entry>>) -> Result<Option<filetree::Entry>> {
        let found = found.transpose().cant("read", self.name.as_ref())?;
        if found.is_none() {
            self.note_listed(None)?;
        }
        Ok(found)
    }

    /// Gives the match's identity.
    fn note(&mut self, filetree::Entry { header, body }: &filetree::Entry, version: Option<u64>) -> Result<u64> {
        if let filetree::Body::OnDisk(path, _) = body {
            self.opened.push(path, version.map(|version| version as u32));
        }
        let content = version.unwrap_or_else(|| key_of(&(&Bytes::new(), header.mode)));
        let identity = key_of(&(content, digested_part(header.to_piece().parts().1)));
        self.note_listed(Some((&header.path, identity))).map(|()| identity)
    }

    /// `None` is the end.
    fn note_listed(&mut self, file: Option<(&Bytes, u64)>) -> Result<()> {
        let (hash, index) = (key_of(&file) as u32, self.first + self.unrecorded.len() as u64);
        if self.store.root()?.sources().listed(self.key, index)?.is_some_and(|known| known != hash) {
            return listing_changed(&self.name, file.map(|(path, _)| &path[..]));
        }
        self.unrecorded.push(hash);
        self.matches.push(file.map(|(path, _)| path));
        Ok(())
    }

    /// For a snapshot, which reads few of the files.
    pub fn unopened(mut self) -> io::Result<impl Iterator<Item = Result<offshoot_blobs::Found>>> {
        let mut matches = self.reader.take().map(ahead::read).transpose()?.into_iter().flatten();
        // After an error, the walk's end must not be noted as the listing's.
        let mut goes_on = true;
        let taken = std::iter::from_fn(move || {
            let found = goes_on.then(|| self.take_unopened(matches.next()))?;
            goes_on = matches!(found, Ok(Some(_)));
            found.transpose()
        });
        ahead::take(taken, |found| found.as_ref().map_or(0, |it| it.header.path.len()))
    }

    fn take_unopened(&mut self, found: Option<io::Result<filetree::Entry>>) -> Result<Option<offshoot_blobs::Found>> {
        let Some(entry) = self.accept(found)? else { return self.record().map(|()| None) };
        let version = self.claim(&entry)?;
        self.note(&entry, version)?;
        if self.unrecorded.len() >= UNRECORDED_MAX {
            self.record()?;
        }
        let file = if let filetree::Body::OnDisk(_, file) = &entry.body { Some(file_identity(file)) } else { None };
        let body = file.zip(version).map(|(file, version)| offshoot_blobs::Body::File(file, version));
        Ok(Some(offshoot_blobs::Found { header: entry.header, body }))
    }

    /// Gives the length of its body.
    fn open(&mut self, filetree::Entry { header, body }: &filetree::Entry, version: Option<u64>) -> Result<u64> {
        let (filetree::Body::OnDisk(path, _), Some(identity)) = (body, version) else {
            return Ok(self.hold(Bytes::new()));
        };
        let file = OpenFile::open(self.store.root()?, path, identity)?;
        let (len, holes) = (file.len - header.layout.hole_bytes(), header.layout.holes.clone());
        if self.is_located {
            let path = Bytes::copy_from_slice(path_bytes(offshoot_state::own_folder::portable(path)));
            return Ok(self.hold(Locator::File { path, identity, holes, range: 0..len }.to_record()));
        }
        self.body = Body::File(Box::new(file), FileLayout { holes, ..FileLayout::default() });
        Ok(len)
    }
}

impl Listing for LocalListing {
    fn next(&mut self) -> Result<Option<Match>> {
        let found = self.reader.as_mut().and_then(Iterator::next);
        let Some(entry) = self.accept(found)? else { return Ok(None) };
        let version = self.claim(&entry)?;
        let len = self.open(&entry, version)?;
        Ok(Some(Match { identity: self.note(&entry, version)?, len, header: entry.header }))
    }

    fn read(&mut self, offset: u64, room: usize) -> Result<Bytes> {
        match &self.body {
            Body::File(file, layout) => file.read_body(layout, offset, room),
            Body::Held(body) => Ok(body.slice(offset as usize..)),
        }
    }

    fn memory(&self) -> Memory {
        let (held, sheddable) = self.reader.as_ref().map_or((0, 0), TreeReader::held_and_sheddable_bytes);
        Memory { held, sheddable, working: if sheddable == 0 { self.listing_bytes } else { 0 }, growth: 0 }
    }

    fn has_folder(&self, path: &[u8]) -> bool {
        self.store.root().is_ok_and(|root| root.locate(path).is_dir())
    }

    fn shed(&mut self) {
        self.reader.iter_mut().for_each(|reader| reader.walk_mut().shed());
    }

    fn record(&mut self) -> Result<()> {
        let (root, first, identities) = (self.store.root()?, self.first, std::mem::take(&mut self.unrecorded));
        self.first += identities.len() as u64;
        let (opened, mut known) = (std::mem::take(&mut self.opened), root.sources());
        self.matches.check(&self.name, |key, first, paths| known.check_listed(&root.journal, key, first, paths))?;
        if !identities.is_empty() && known.listed(self.key, self.first - 1)?.is_none() {
            known.note_read(&root.journal, opened)?;
            let entry = Entry::Listed { key: self.key, first, identities };
            known.append(&root.journal, &entry)?;
            known.recall(&entry);
        }
        Ok(())
    }
}
