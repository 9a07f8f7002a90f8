//! One attempt at a command in a slot: from taking it, through bringing the folders back and saving them, to leaving.

use crate::blobs::{Carrier, damaged};
use crate::choice::{self, Choice};
use crate::protocol::{Digest, Line, Opened, Reply, Request, unexpected};
use crate::scan::{Hashes, about, on_disk};
use crate::slot::{self, Slot};
use crate::tree::{Content, Entry, Tree, ancestors, parent};
use crate::version::{Draft, Version};
use crate::{dating, restore};
use bytes::Bytes;
use offshoot_blobs::{Stash, Store};
use offshoot_filetree::{check_relative, remove_tree};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// How many attempts at one step may have a slot on one machine at once.
const SLOTS_MAX: u32 = 64;
/// About what a file takes in memory, over the manifests and hashes that are held together.
const ENTRY_BYTES: u64 = 1024;
/// What an engine needs besides those.
const OTHER_BYTES: u64 = 24 << 20;
/// The copies of a step's blobs on a host may take as much as its folders, and this much more.
const STASH_EXTRA_BYTES: u64 = 64 << 20;

/// The machine that an engine runs on.
#[derive(Clone)]
pub struct Host {
    /// Where slots may be kept. The first that can be written to is used, so the first should outlast the engine.
    pub bases: Vec<PathBuf>,
    pub store: Store,
    pub memory_bytes: u64,
}

/// What a command asks for.
#[derive(Clone)]
pub struct Wish {
    /// From the command's own folder, in order. None is inside another.
    folders: Vec<Bytes>,
    /// Every folder that was named, with whether it holds dependencies.
    named: BTreeMap<Bytes, bool>,
    same_path: bool,
    command: Digest,
    step_name: String,
}

impl Wish {
    /// `folders` are as the program writes them, and `dependencies` are among them.
    /// `command` is a hash of what is run, and with what `env`.
    pub fn new(
        step_name: String,
        [folders, dependencies]: [&[Bytes]; 2],
        same_path: bool,
        command: Digest,
    ) -> Result<Self, String> {
        let place = |written: &Bytes| {
            let path = written.strip_suffix(b"/").unwrap_or(written);
            let (top, path) = path.strip_prefix(b"~/").map_or(("work/", path), |rest| ("home/", rest));
            let path = path.strip_prefix(b"./").unwrap_or(path);
            let option = if dependencies.contains(written) { "dependency_folders" } else { "cache_folders" };
            check_relative(path).map_err(|why| format!("in `{option}`, {why}"))?;
            if path.contains(&b'*') {
                return Err(format!("`{option}` takes the names of folders, and no wildcards"));
            }
            Ok(Bytes::from([top.as_bytes(), path].concat()))
        };
        let mut named = BTreeMap::new();
        for folder in folders {
            *named.entry(place(folder)?).or_insert(true) &= dependencies.contains(folder);
        }
        let is_outermost = |path: &&Bytes| !ancestors(path).skip(1).any(|it| named.contains_key(&it));
        Ok(Self { folders: named.keys().filter(is_outermost).cloned().collect(), named, same_path, command, step_name })
    }

    pub fn folders(&self) -> &BTreeMap<Bytes, bool> {
        &self.named
    }

    fn dependencies(&self) -> impl Iterator<Item = &Bytes> {
        self.named.iter().filter(|(_, holds_dependencies)| **holds_dependencies).map(|(path, _)| path)
    }

    /// What stays of `kept` although one of the `inputs` that it was made with has gone. The innermost named folder decides.
    fn dependencies_in(&self, kept: &Tree, inputs: &Tree) -> Tree {
        let ways = Vec::from_iter(self.dependencies().flat_map(ancestors));
        let stays = |(path, entry): &(&Bytes, &Entry)| {
            let is_dependency = ancestors(path).find_map(|it| self.named.get(&it)) == Some(&true);
            match entry.content {
                Content::Folder => is_dependency || ways.contains(path),
                _ => is_dependency && inputs.get(path).is_none(),
            }
        };
        kept.iter().filter(stays).map(|(path, entry)| (path.clone(), entry.clone())).collect()
    }
}

/// All of its methods block, and so does dropping it.
pub struct Visit {
    slot: Slot,
    wish: Wish,
    /// As in [`Version::command`].
    command: Digest,
    /// A hash of the step and the slot's path.
    path: Digest,
    line: Box<Line>,
    store: Store,
    entries_max: usize,
    /// Or why the cache isn't used.
    cache: Result<Opened, String>,
    /// The version that the folders were to start from, and whether it turned out to be damaged.
    parent: Option<(Digest, bool)>,
    /// Whether the command has the folders. Meanwhile its [`Lists`] are on the disk.
    has_folders: bool,
    kept_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct Lists {
    /// As the command got them, once they are dated.
    inputs: Tree,
    input_hashes: Hashes,
}

impl Visit {
    /// `step` stands in for the cache's key if that gives none. `None` means that the command must wait for its path.
    pub fn begin(host: &Host, wish: &Wish, step: &Digest, line: Box<Line>) -> io::Result<Option<Self>> {
        let unreadable =
            |reply: io::Result<Reply>| format!("the cache can't be read: {}", reply.err().unwrap_or_else(unexpected));
        let (key, named) = match line(Request::Name) {
            Ok(Reply::Named(key)) => (key, Ok(())),
            other => (*step, Err(unreadable(other))),
        };
        let take =
            |base: &Path, count| (0..count).find_map(|number| Slot::take(base, &key, number).transpose()).transpose();
        let taken = match wish.same_path {
            true => take(&offshoot_os::disk_temp_dir(), 1),
            false => {
                let mut tries = host.bases.iter().map(|base| take(base, SLOTS_MAX));
                let first = tries.next().unwrap_or(Ok(None));
                first.or_else(|error| tries.find(Result::is_ok).unwrap_or(Err(error)))
            }
        };
        let Some(slot) = taken? else {
            return if wish.same_path { Ok(None) } else { Err(io::Error::other("too many commands are using them")) };
        };
        let path = blake3::keyed_hash(&key, offshoot_os::path_bytes(&slot.folder.canonicalize()?)).into();
        let cache = named.and_then(|()| match line(Request::Open { path }) {
            Ok(Reply::Opened(opened)) => opened.ok_or("the run has --no-cache".into()),
            other => Err(unreadable(other)),
        });
        Ok(Some(Self {
            slot,
            wish: wish.clone(),
            command: blake3::keyed_hash(&key, &wish.command).into(),
            path,
            line,
            store: host.store.clone(),
            entries_max: (host.memory_bytes.saturating_sub(OTHER_BYTES) / ENTRY_BYTES) as usize,
            cache,
            parent: None,
            has_folders: false,
            kept_bytes: 0,
        }))
    }

    fn carrier(&self) -> Carrier<'_> {
        let bucket = self.cache.as_ref().ok().and_then(|cache| cache.bucket.clone());
        Carrier { line: &self.line, bucket, stash: Stash::take(&self.store, &self.path), moved_bytes: 0.into() }
    }

    /// Where the command's `work` and `home` go.
    pub fn root(&self) -> PathBuf {
        self.slot.at()
    }

    /// A path outside that, on the same disk, which is cleared with it.
    pub fn aside(&self) -> PathBuf {
        self.slot.aside()
    }

    /// The folder that holds its slot.
    pub fn base(&self) -> &Path {
        self.slot.folder.parent().expect("it was made in one")
    }

    /// Follows the laying out of the inputs. It says what it did, for the log. After an error the command can't run.
    pub fn bring_back(&mut self) -> io::Result<String> {
        let (root, mut input_hashes) = (self.root(), Hashes::default());
        let inputs = self.cache.clone().map_err(io::Error::other);
        let mut inputs = match inputs.and_then(|_| input_hashes.scan(&root, &["work".into()], self.entries_max)) {
            Ok(inputs) => inputs,
            Err(why) => return Ok(format!("they start empty, since {why}")),
        };
        let (given, now) = (inputs.clone(), self.slot.now()?);
        let mut chosen = None;
        let restored = self.restore(&mut inputs, &mut chosen, now);
        self.parent = chosen.map(|id| (id, restored.as_ref().is_err_and(|why| why.kind() == damaged().kind())));
        let report = match restored {
            Ok((bytes, report)) => {
                self.kept_bytes = bytes;
                report
            }
            Err(why) => {
                if let Err(why) = remove_tree(&self.slot.kept()) {
                    return Ok(format!("they start empty, and won't be saved, since the last can't be removed: {why}"));
                }
                inputs = given.clone();
                dating::date(&mut inputs, None, &mut Tree::default(), now);
                format!("they start empty, since {why}")
            }
        };
        if let Some(scope) = self.cache.as_ref().ok().and_then(|cache| cache.scopes.first()) {
            self.slot.note_scope(scope)?;
        }
        // One file has one time, and is changed if any of its names is.
        for names in input_hashes.hard_links() {
            let latest = names.iter().map(|&name| inputs[name].time).max().expect("it has names");
            names.iter().for_each(|&name| inputs.get_mut(name).expect("it was scanned").time = latest);
        }
        for folder in &self.wish.folders {
            move_folder(&self.slot.kept(), &root, folder).map_err(about(folder))?;
        }
        for (path, input) in inputs.iter() {
            if input.time != given[path].time || input.content == Content::Folder {
                let dated = offshoot_os::set_modified(&on_disk(&root, path), input.time).map_err(about(path));
                dated.or_else(|error| if let Content::Link { .. } = input.content { Ok(()) } else { Err(error) })?;
            }
        }
        // Only now, since dating a file touches its other names too.
        for (path, input) in inputs.iter() {
            if let Content::File { hashes, .. } = &input.content {
                input_hashes.note(&root, path, hashes, false)?;
            }
        }
        drop(given);
        let lists = postcard::to_stdvec(&Lists { inputs, input_hashes }).map_err(io::Error::other)?;
        fs::write(self.slot.lists(), lists)?;
        self.has_folders = true;
        Ok(report)
    }

    /// Makes the slot's copy that of the nearest version, and works out the inputs' times. Gives its bytes, and a report.
    fn restore(&self, inputs: &mut Tree, chosen: &mut Option<Digest>, now: i64) -> io::Result<(u64, String)> {
        let Opened { versions: heads, project, scopes, .. } =
            self.cache.as_ref().map_err(|why| io::Error::other(why.clone()))?;
        let Some((_, newest)) = heads.first() else {
            let project = if project.is_empty() { String::new() } else { format!(", in the project `{project}`") };
            return Err(io::Error::other(format!("the cache has none of this step at this path{project}")));
        };
        *chosen = Some(newest.id);
        let (carrier, kept, folders) = (self.carrier(), self.slot.kept(), &self.wish.folders);
        let versions = heads.iter().map(|(_, head)| postcard::from_bytes(&head.body).map_err(|_| damaged()));
        let versions: Vec<Version> = versions.collect::<io::Result<_>>()?;
        let Choice { index, objection, changes } =
            choice::nearest(&versions, inputs, &self.command, |page| carrier.page(page))?.ok_or_else(damaged)?;
        let ((scope, head), version) = (&heads[index], &versions[index]);
        *chosen = Some(head.id);
        if let (Some(why), None) = (&objection, self.wish.dependencies().next()) {
            *chosen = None;
            return Err(io::Error::other(why.clone()));
        }
        let mut whole = Some(carrier.tree(&version.kept)?).filter(|it| it.is_within(folders)).ok_or_else(damaged)?;
        let earlier = carrier.tree(&Vec::from_iter(version.inputs.iter().map(|(page, _)| *page)))?;
        // `make` doesn't notice other flags, so to another command every input is new.
        let (is_same_command, none) = (version.command == self.command, Tree::default());
        dating::date(inputs, Some(if is_same_command { &earlier } else { &none }), &mut whole, now);
        let dependencies = objection.is_some().then(|| self.wish.dependencies_in(&whole, &earlier));
        drop(earlier);
        let (wanted, mut hashes) = (dependencies.as_ref().unwrap_or(&whole), self.slot.hashes());
        if self.slot.last_scope().is_none_or(|last| !scopes.contains(&last)) {
            self.slot.sift(&mut hashes)?;
        }
        let found = match hashes.scan_kept(&kept, folders, self.entries_max.saturating_sub(inputs.len())) {
            Ok(found) => found,
            Err(_) => remove_tree(&kept).map(|()| Tree::default())?,
        };
        folders.iter().filter_map(parent).try_for_each(|above| fs::create_dir_all(on_disk(&kept, &above)))?;
        restore::restore(&kept, found, [wanted, &whole], &mut hashes, &carrier)?;
        if !self.slot.await_tick() {
            hashes.count_all_as_touched();
        }
        self.slot.keep_hashes(&hashes)?;

        let scope = if scope.is_empty() { String::new() } else { format!(", of the scope `{scope}`") };
        let how = match objection {
            Some(why) => format!("all but the dependencies start empty, since {why}"),
            None if is_same_command => format!("{changes} of the inputs differ from the nearest version{scope}"),
            None => "all inputs are dated now, since the command or `env` changed".into(),
        };
        let (bytes, fetched) = (wanted.bytes(), carrier.moved_bytes.into_inner());
        Ok((bytes, format!("{how}. {bytes} bytes are back, for {fetched} fetched")))
    }

    /// Follows the command's success. It says what it did, for the log, if there was anything to do.
    pub fn save(&mut self) -> Option<String> {
        let sent = std::mem::take(&mut self.has_folders).then(|| self.send())?;
        Some(sent.unwrap_or_else(|why| format!("they are not saved, since {why}")))
    }

    fn send(&mut self) -> io::Result<String> {
        let Lists { mut inputs, input_hashes } =
            postcard::from_bytes(&fs::read(self.slot.lists())?).map_err(io::Error::other)?;
        let root = self.root();
        // What was built from an input that the command rewrote isn't built from that input.
        for (path, input) in inputs.iter_mut() {
            if let Content::File { hashes, .. } = &mut input.content
                && input_hashes.is_touched(&root, path)
            {
                *hashes = [Digest::default()].into();
            }
        }
        self.put_away()?;
        drop(input_hashes);
        let mut hashes = self.slot.hashes();
        let kept =
            hashes.scan_kept(&self.slot.kept(), &self.wish.folders, self.entries_max.saturating_sub(inputs.len()))?;
        self.slot.keep_hashes(&hashes)?;
        drop(hashes);
        self.kept_bytes = kept.bytes();
        if self.cache.as_ref().is_ok_and(|cache| self.kept_bytes > cache.bytes_max) {
            return Err(io::Error::other(format!("their {} bytes are over --cache-limit", self.kept_bytes)));
        }
        let mut carrier = self.carrier();
        carrier.stash.bytes_max = self.kept_bytes + STASH_EXTRA_BYTES;
        let [parent, damaged] =
            [false, true].map(|is_damaged| self.parent.filter(|it| it.1 == is_damaged).map(|it| it.0));
        let (root, path, step_name, command) = (&self.slot.kept(), self.path, &self.wish.step_name, self.command);
        carrier.save(&Draft { root, path, step_name, command, inputs, kept, parent, damaged })?;
        Ok(format!("{} bytes are saved, for {} sent", self.kept_bytes, carrier.moved_bytes.into_inner()))
    }

    fn put_away(&self) -> io::Result<()> {
        remove_tree(&self.slot.kept())?;
        fs::create_dir(self.slot.kept())?;
        self.wish.folders.iter().try_for_each(|it| move_folder(&self.root(), &self.slot.kept(), it).map_err(about(it)))
    }
}

impl Drop for Visit {
    /// What a failed command leaves stays too, since most of it is as the next attempt will want it.
    fn drop(&mut self) {
        let is_put_away = !self.has_folders || self.put_away().is_ok();
        let bytes_max = self.cache.as_ref().map_or(0, |cache| cache.bytes_max);
        let stays = is_put_away && !self.wish.folders.is_empty() && bytes_max > 0 && self.kept_bytes <= bytes_max;
        if !stays || self.slot.clear_command().and_then(|()| self.slot.leave(self.kept_bytes)).is_err() {
            self.slot.remove();
        } else {
            slot::trim(self.base(), bytes_max);
        }
    }
}

/// Moves a folder to the same path below another root, if it is a real one and no link is on its way in either.
fn move_folder(from: &Path, to: &Path, path: &Bytes) -> io::Result<()> {
    let is_folder = |place: &Path| place.symlink_metadata().is_ok_and(|it| it.is_dir());
    let way: Vec<Bytes> = ancestors(path).collect();
    if !way.iter().all(|path| is_folder(&on_disk(from, path))) {
        return Ok(());
    }
    for above in way[1..].iter().rev().map(|path| on_disk(to, path)) {
        match fs::create_dir(&above) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists && !is_folder(&above) => return Ok(()),
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
    }
    merge(&on_disk(from, path), &on_disk(to, path))
}

/// What is there already is an input, and wins.
fn merge(from: &Path, to: &Path) -> io::Result<()> {
    let own = from.symlink_metadata()?;
    let Ok(other) = to.symlink_metadata() else {
        // Only a folder that can be written to can be moved.
        let mode = Some(offshoot_os::file_mode(&own)).filter(|mode| own.is_dir() && mode & 0o200 == 0);
        mode.map_or(Ok(()), |_| offshoot_os::set_file_mode(from, 0o700))?;
        fs::rename(from, to)?;
        return mode.map_or(Ok(()), |mode| offshoot_os::set_file_mode(to, mode));
    };
    let children: Vec<_> = if own.is_dir() && other.is_dir() { from.read_dir()?.collect() } else { Vec::new() };
    children.into_iter().try_for_each(|child| child.and_then(|child| merge(&child.path(), &to.join(child.file_name()))))
}
