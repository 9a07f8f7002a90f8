//! One attempt at a command in a slot: from taking it, through bringing the folders back and saving them, to leaving.

use crate::blobs::{Carrier, damaged};
use crate::choice::{self, Choice};
use crate::products::{self, Caution, Expected};
use crate::protocol::{Digest, Line, Opened, Reply, Request, unexpected};
use crate::scan::{Hashes, about, on_disk, shown};
use crate::secrets::Secrets;
use crate::slot::{self, SLOTS_MAX, Slot};
use crate::tree::{Content, Entry, Tree, ancestors, parent};
use crate::version::{Draft, Maker, Version};
use crate::wish::Wish;
use crate::{dating, origins, restore, strays};
use bytes::Bytes;
use offshoot_blobs::{Stash, Store};
use offshoot_filetree::remove_tree;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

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
    /// The same on all of a run's engines.
    pub run: Digest,
    /// The longest wait for a `same_path`.
    pub deadline: std::time::Duration,
}

/// All of its methods block, and so does dropping it.
pub struct Visit {
    slot: Slot,
    wish: Wish,
    maker: Maker,
    /// A hash of the step and the path that its command sees.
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
    has_checks: bool,
    /// Whether what the command started from may have been dropped since. A save finds that out.
    pub is_dropped: bool,
    /// Whether the command was stopped, so that somebody waits for it to be gone.
    pub is_hurried: bool,
    kept_bytes: u64,
}

struct Restored {
    bytes: u64,
    report: String,
    checks: Checks,
    /// Those that the folders may hold once the command has had them.
    secrets: Secrets,
}

/// What a success must bear out.
#[derive(Default, Serialize, Deserialize)]
struct Checks {
    expected: Vec<Expected>,
    /// As from [`dating::untied`]. None may have been made anew.
    untied: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
struct Lists {
    checks: Checks,
    /// As the command got them, once they are dated.
    inputs: Tree,
    input_hashes: Hashes,
}

fn has_content(root: &Path, path: &Bytes, content: &Content) -> bool {
    let now = Hashes::default().scan(root, std::slice::from_ref(path), 1);
    now.is_ok_and(|now| now.get(path).is_some_and(|now| now.content == *content))
}

/// Whether it still has its kind, and its mode or target.
fn has_form(root: &Path, path: &Bytes, entry: &Entry) -> bool {
    let place = on_disk(root, path);
    let is_kind = match &entry.content {
        Content::Link { target } => return place.read_link().is_ok_and(|now| offshoot_os::path_bytes(&now) == target),
        Content::File { .. } => fs::Metadata::is_file,
        Content::Folder => fs::Metadata::is_dir,
    };
    place.symlink_metadata().is_ok_and(|now| is_kind(&now) && offshoot_os::file_mode(&now) == entry.mode)
}

impl Visit {
    /// `step` stands in for the cache's key if that gives none. With a [`Holder`], the command must wait for its path.
    pub fn begin(host: &Host, wish: &Wish, step: &Digest, line: Box<Line>) -> io::Result<Result<Self, crate::Holder>> {
        let unreadable =
            |reply: io::Result<Reply>| format!("the cache can't be read: {}", reply.err().unwrap_or_else(unexpected));
        let (key, drops, named) = match line(Request::Name) {
            Ok(Reply::Named(key, drops, origin)) => {
                origins::note_origin(&host.store, drops, &origin);
                (key, drops, Ok(()))
            }
            other => (*step, Default::default(), Err(unreadable(other))),
        };
        slot::sweep(&host.store, &host.bases, drops);
        let take =
            |base: &Path| (0..SLOTS_MAX).find_map(|number| Slot::take(base, &key, number).transpose()).transpose();
        let taken = match wish.same_path {
            true => Slot::take_first(&offshoot_os::disk_temp_dir(), &key, &host.run)?,
            false => {
                let mut tries = host.bases.iter().map(|base| take(base));
                let first = tries.next().unwrap_or(Ok(None));
                let slot = first.or_else(|error| tries.find(Result::is_ok).unwrap_or(Err(error)))?;
                Ok(slot.ok_or_else(|| io::Error::other("too many commands are using them"))?)
            }
        };
        let slot = match taken {
            Ok(slot) => slot,
            Err(holder) => return Ok(Err(holder)),
        };
        slot.note_drops(drops)?;
        let seen = if wish.command.has_container { PathBuf::new() } else { slot.folder.canonicalize()? };
        let path = blake3::keyed_hash(&key, offshoot_os::path_bytes(&seen)).into();
        let cache = named.and_then(|()| match line(Request::Open { path }) {
            _ if let Some(why) = wish.command.ambiguity => Err(why.into()),
            Ok(Reply::Opened(opened)) => opened,
            other => Err(unreadable(other)),
        });
        Ok(Ok(Self {
            slot,
            wish: wish.clone(),
            maker: Maker {
                command: blake3::keyed_hash(&key, &wish.command.hash).into(),
                has_streams: wish.command.has_streams,
                patterns: wish.command.products.patterns,
                secrets: Secrets::new(&key, &wish.command.secrets),
                strays: None,
            },
            path,
            line,
            store: host.store.for_copies_after(drops),
            entries_max: (host.memory_bytes.saturating_sub(OTHER_BYTES) / ENTRY_BYTES) as usize,
            cache,
            parent: None,
            has_folders: false,
            has_checks: false,
            is_dropped: false,
            is_hurried: false,
            kept_bytes: 0,
        }))
    }

    fn carrier(&self) -> Carrier<'_> {
        let bucket = self.cache.as_ref().ok().and_then(|cache| cache.bucket.clone());
        Carrier {
            line: &self.line,
            bucket,
            stash: Stash::take(&self.store, self.slot.stash_key.as_bytes()),
            moved_bytes: 0.into(),
        }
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
        let (given, mut chosen) = (inputs.clone(), None);
        let restored = self.restore(&mut inputs, &mut chosen);
        self.parent = chosen.map(|id| (id, restored.as_ref().is_err_and(|why| why.kind() == damaged().kind())));
        let (report, checks) = match restored {
            Ok(Restored { bytes, report, checks, secrets }) => {
                (self.kept_bytes, self.maker.secrets) = (bytes, secrets);
                self.has_checks = !checks.expected.is_empty() || !checks.untied.is_empty();
                (report, checks)
            }
            Err(why) => {
                if let Err(why) = remove_tree(&self.slot.kept()) {
                    return Ok(format!("they start empty, and won't be saved, since the last can't be removed: {why}"));
                }
                inputs = given.clone();
                dating::date(&mut inputs, &BTreeSet::new(), &Tree::default(), &mut Tree::default(), self.slot.clock()?);
                (format!("they start empty, since {why}"), Checks::default())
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
        for folder in &self.wish.names.roots_in(&self.slot.kept())? {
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
        let lists = postcard::to_stdvec(&Lists { checks, inputs, input_hashes }).map_err(io::Error::other)?;
        fs::write(self.slot.lists(), lists)?;
        self.has_folders = true;
        Ok(report)
    }

    /// The versions that this command may have, with their scopes and ids.
    fn versions(&self) -> io::Result<Vec<(&str, Digest, Version)>> {
        let Opened { versions: heads, project, scopes, .. } =
            self.cache.as_ref().map_err(|why| io::Error::other(why.clone()))?;
        let decoded = heads.iter().filter_map(|(scope, head)| {
            let version: Version = postcard::from_bytes(&head.body).ok()?;
            let is_allowed = self.maker.secrets.cover(&version.maker.secrets, scopes.first() == Some(scope));
            is_allowed.then_some((&**scope, head.id, version))
        });
        let versions = Vec::from_iter(decoded);
        let project = if project.is_empty() { String::new() } else { format!(", in the project `{project}`") };
        Err(io::Error::other(match () {
            _ if self.wish.caution == Some(Caution::StartEmpty) => "its last attempt may have needed that".into(),
            _ if heads.is_empty() => format!("the cache has none of this step at this path{project}"),
            _ if versions.is_empty() => "they were made with a secret that this command isn't given".into(),
            _ => return Ok(versions),
        }))
    }

    /// Makes the slot's copy that of the nearest version, and works out the inputs' times.
    fn restore(&self, inputs: &mut Tree, chosen: &mut Option<Digest>) -> io::Result<Restored> {
        let (names, versions): (Vec<_>, Vec<_>) =
            self.versions()?.into_iter().map(|(scope, id, version)| ((scope, id), version)).unzip();
        *chosen = Some(names[0].1);
        let (carrier, folders) = (self.carrier(), &self.wish.names);
        let Choice { index, mut objection, has_new_input, .. } =
            choice::nearest(&versions, inputs, &self.maker, |page| carrier.page(page))?.ok_or_else(damaged)?;
        let ((scope, id), version) = (names[index], &versions[index]);
        *chosen = Some(id);
        let mut start_empty_for = |objection: &Option<String>| match (objection, folders.has_dependencies()) {
            (Some(why), false) => {
                *chosen = None;
                Err(io::Error::other(why.clone()))
            }
            _ => Ok(()),
        };
        if self.wish.caution.is_some() {
            objection.get_or_insert("its last attempt may have needed that".into());
        }
        if self.wish.command.emits {
            objection.get_or_insert("`emit` would lack the files that aren't made again".into());
        }
        start_empty_for(&objection)?;
        let mut whole = Some(carrier.tree(&version.kept)?)
            .filter(|it| it.is_within(|path| folders.is_root(path)))
            .ok_or_else(damaged)?;
        let earlier = carrier.tree(&Vec::from_iter(version.inputs.iter().map(|(page, _)| *page)))?;
        let (products, made) = (&self.wish.command.products, carrier.tree(&version.given)?);
        let can_run_again = self.wish.command.can_run_again;
        let is_checked = objection.is_none() && can_run_again;
        let lacking = Expected::all(&made, inputs, &products.withheld_from(&whole, inputs, false), false);
        if let Some(path) = products.first_needed(&lacking) {
            let why = format!("they were made with {}, which doesn't come back", shown(path));
            if objection.is_none() && !self.wish.names.are_all_dependencies() {
                self.tell_root(format!("{why}. Build it inside them, and name it in full in `keep`"));
            }
            objection.get_or_insert(why);
            start_empty_for(&objection)?;
        }
        let lacks_report = !lacking.is_empty();
        drop(lacking);
        // `make` notices none of these.
        let novelty = match () {
            _ if objection.is_some() => Some("only the dependencies are back"),
            _ if version.maker.command != self.maker.command => Some("the command or `env` changed"),
            _ if !version.maker.is_same_as(&self.maker) => Some("its `stdin` or `pipes` may differ"),
            _ if has_new_input => Some("one of them is new"),
            _ if lacks_report => Some("its reports don't come back"),
            _ if can_run_again => None,
            _ => (!dating::untied(inputs, &dating::changed(inputs, Some(&earlier)), &earlier).is_empty())
                .then_some("some have one time, and must keep it"),
        };
        let changed = dating::changed(inputs, novelty.is_none().then_some(&earlier));
        let untied = dating::untied(inputs, &changed, &earlier);
        let start = dating::earliest_start(inputs, &changed, [&earlier, &whole], self.slot.clock()?);
        dating::date(inputs, &changed, &earlier, &mut whole, self.slot.await_time(start)?);
        let (has_changes, edits) = (!changed.is_empty(), dating::edited(inputs, Some(&earlier)).count());
        drop(changed);

        let mut wanted = products.withheld_from(&whole, inputs, false);
        let mut expected = Expected::all(&made, inputs, &wanted, has_changes);
        drop(made);
        if !self.wish.command.can_run_again && !expected.is_empty() {
            objection.get_or_insert("it can't run again if it leaves out a file that it is to give".into());
            start_empty_for(&objection)?;
        }
        if objection.is_some() {
            wanted = products.withheld_from(&whole, inputs, true);
            wanted = folders.dependencies_in(&wanted, &earlier, inputs);
            // An installer may not notice that a part of them is missing.
            let dependencies = folders.dependencies_in(&whole, &earlier, inputs);
            if wanted.len() < dependencies.len() {
                wanted = Tree::default();
            }
            expected.retain(|_| is_checked);
        }
        drop(earlier);
        let part = (wanted.len() < whole.len()).then_some(wanted);
        let wanted = part.as_ref().unwrap_or(&whole);
        self.lay_out([wanted, &whole], &carrier, self.entries_max.saturating_sub(inputs.len()))?;

        let scope = if scope.is_empty() { String::new() } else { format!(", of the scope `{scope}`") };
        let how = match (objection, novelty) {
            (Some(why), _) => format!("all but the dependencies start empty, since {why}"),
            (_, Some(why)) => format!("all inputs are dated now, since {why}"),
            _ => format!("{edits} of the inputs differ from the nearest version{scope}"),
        };
        let (bytes, fetched) = (wanted.bytes(), carrier.moved_bytes.into_inner());
        let report = format!("{how}. {bytes} bytes are back, for {fetched} fetched");
        Ok(Restored {
            bytes,
            report,
            checks: Checks { expected, untied },
            secrets: self.maker.secrets.after(&version.maker.secrets),
        })
    }

    /// As [`restore::restore`], in the slot.
    fn lay_out(&self, trees: [&Tree; 2], carrier: &Carrier<'_>, entries_max: usize) -> io::Result<()> {
        let (kept, names, mut hashes) = (self.slot.kept(), &self.wish.names, self.slot.hashes());
        let is_read = |last| self.cache.as_ref().is_ok_and(|cache| cache.scopes.contains(&last));
        self.slot.sift(&mut hashes, self.slot.last_scope().is_some_and(is_read))?;
        let found = match names.roots_in(&kept).and_then(|roots| hashes.scan_kept(&kept, &roots, entries_max)) {
            Ok(found) => found,
            Err(_) => remove_tree(&kept).map(|()| Tree::default())?,
        };
        let mut ways =
            trees[0].iter().filter_map(|(path, _)| parent(path).filter(|above| trees[0].get(above).is_none()));
        ways.try_for_each(|above| fs::create_dir_all(on_disk(&kept, &above)))?;
        restore::restore(&kept, found, trees, &mut hashes, carrier)?;
        if !self.slot.await_tick() {
            hashes = Hashes::default();
        }
        self.slot.keep_hashes(&hashes)
    }

    /// Follows the command's end. Says what another attempt should do without, and why, if this one is in doubt.
    pub fn doubt(&self) -> io::Result<Option<(Caution, String)>> {
        if !self.has_checks {
            return Ok(None);
        }
        let (Lists { checks, inputs, input_hashes }, root) = (self.lists()?, self.root());
        let is_remade = |path: &&Bytes| {
            input_hashes.is_touched(&root, path)
                && inputs.get(path).is_some_and(|input| !has_content(&root, path, &input.content))
        };
        Ok(products::doubt(&root, &checks.expected).or_else(|| {
            let path = shown(checks.untied.iter().find(is_remade)?);
            Some((Caution::DependenciesOnly, format!("it changed {path}, which may only have seemed out of date")))
        }))
    }

    fn lists(&self) -> io::Result<Lists> {
        postcard::from_bytes(&fs::read(self.slot.lists())?).map_err(io::Error::other)
    }

    /// Follows the command's success. It says what it did, for the log, if there was anything to do. `elsewhere` names
    /// what it has left in its containers.
    pub fn save(&mut self, elsewhere: impl FnOnce() -> Vec<String>) -> Option<String> {
        let sent = std::mem::take(&mut self.has_folders).then(|| self.send(elsewhere()))?;
        Some(sent.unwrap_or_else(|why| format!("they are not saved, since {why}")))
    }

    fn send(&mut self, elsewhere: Vec<String>) -> io::Result<String> {
        let Lists { mut inputs, input_hashes, .. } = self.lists()?;
        let root = self.root();
        for (path, input) in inputs.iter_mut() {
            let is_touched = input_hashes.is_touched(&root, path);
            if !has_form(&root, path, input) || is_touched && !has_content(&root, path, &input.content) {
                // Any of the folders may hold a note that this is done, and the next run gets a fresh input.
                let why = format!(
                    "they won't come back, since it changed the input {}, which they may count on. Have it change a \
                     copy inside them, or make the change in an earlier command",
                    shown(path)
                );
                self.tell_root(why.clone());
                return Ok(why);
            } else if is_touched && let Content::File { hashes, .. } = &mut input.content {
                *hashes = [Digest::default()].into();
            }
        }
        drop(input_hashes);
        let given = self.wish.command.products.list(&root, self.entries_max)?;
        let withheld = self.note_strays(&inputs, &given, elsewhere)?;
        if let (Some(why), false) = (&withheld, self.wish.names.has_dependencies()) {
            return Ok(why.clone());
        }
        let kept = self.put_away(Some(&inputs))?;
        if self.cache.as_ref().is_ok_and(|cache| self.kept_bytes > cache.bytes_max) {
            return Err(io::Error::other(format!("their {} bytes are over --cache-limit", self.kept_bytes)));
        }
        let mut carrier = self.carrier();
        carrier.stash.bytes_max = self.kept_bytes + STASH_EXTRA_BYTES;
        let [parent, damaged] =
            [false, true].map(|is_damaged| self.parent.filter(|it| it.1 == is_damaged).map(|it| it.0));
        let (root, path, step_name, maker) = (&self.slot.kept(), self.path, &self.wish.step_name, self.maker.clone());
        let last_drop = self.cache.as_ref().ok().and_then(|cache| cache.last_drop.clone());
        if !carrier.save(&Draft { root, path, step_name, maker, inputs, kept, given, parent, damaged, last_drop })? {
            carrier.stash.bytes_max = 0;
            drop(carrier);
            self.is_dropped = true;
            return Err(io::Error::other("`cache drop` has been used on this step meanwhile"));
        }
        let withheld = withheld.map(|why| format!(". But for the dependencies, {why}")).unwrap_or_default();
        Ok(format!("{} bytes are saved, for {} sent{withheld}", self.kept_bytes, carrier.moved_bytes.into_inner()))
    }

    /// Says why its `cache_folders` won't come back, if it has left any, and has the root say so too.
    fn note_strays(&mut self, inputs: &Tree, given: &Tree, elsewhere: Vec<String>) -> io::Result<Option<String>> {
        if self.wish.names.are_all_dependencies() || self.wish.command.emits {
            return Ok(None);
        }
        let checkpoints = self.wish.command.products.list_checkpoints(&self.root(), self.entries_max)?;
        self.maker.strays = strays::find(&self.root(), &self.wish, [inputs, given, &checkpoints], elsewhere)?;
        let Some(strays) = &self.maker.strays else { return Ok(None) };
        let why = format!(
            "they won't come back, since it left {strays}, which they may count on. Have it remove that, or list its folder: \
             in `dependency_folders` if it is only fetched, and otherwise in `cache_folders`"
        );
        self.tell_root(why.clone());
        Ok(Some(why))
    }

    /// Has `status` say why its `cache_folders` are withheld.
    fn tell_root(&self, why: String) {
        _ = (self.line)(Request::Withhold { step_name: self.wish.step_name.clone(), why });
    }

    /// Gives what the command has left in its folders. Only what is to be a version needs the `inputs`.
    fn put_away(&mut self, inputs: Option<&Tree>) -> io::Result<Tree> {
        // What can't be measured and synced doesn't stay.
        self.kept_bytes = u64::MAX;
        remove_tree(&self.slot.kept())?;
        fs::create_dir(self.slot.kept())?;
        let (names, entries_max) = (&self.wish.names, self.entries_max.saturating_sub(inputs.map_or(0, Tree::len)));
        let roots = inputs.map_or_else(|| names.roots_in(&self.root()), |it| names.roots_below(it, &self.root()))?;
        roots.iter().try_for_each(|it| move_folder(&self.root(), &self.slot.kept(), it).map_err(about(it)))?;
        let mut hashes = self.slot.hashes();
        let kept = hashes.scan_kept(&self.slot.kept(), &roots, entries_max)?;
        self.slot.hand_hashes_on(hashes, self.is_hurried)?;
        self.kept_bytes = kept.bytes();
        Ok(kept)
    }
}

impl Drop for Visit {
    /// What a failed command leaves stays too, since most of it is as the next attempt will want it.
    fn drop(&mut self) {
        let is_put_away = !self.has_folders || self.put_away(None).is_ok();
        let bytes_max = self.cache.as_ref().map_or(0, |cache| cache.bytes_max);
        let stays = is_put_away
            && !self.is_dropped
            && !self.wish.folders().is_empty()
            && bytes_max > 0
            && self.kept_bytes <= bytes_max;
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
        match beside(&above, || fs::create_dir(&above)) {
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
        beside(from, || beside(to, || fs::rename(from, to)))?;
        return mode.map_or(Ok(()), |mode| offshoot_os::set_file_mode(to, mode));
    };
    let children: Vec<_> = if own.is_dir() && other.is_dir() { from.read_dir()?.collect() } else { Vec::new() };
    children.into_iter().try_for_each(|child| child.and_then(|child| merge(&child.path(), &to.join(child.file_name()))))
}

/// Lets `change` make or remove `place` even if its folder is read-only.
fn beside(place: &Path, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let folder = place.parent().expect("it is below a root");
    let mode = offshoot_os::file_mode(&folder.symlink_metadata()?);
    if mode & 0o200 != 0 {
        return change();
    }
    offshoot_os::set_file_mode(folder, mode | 0o700)?;
    change().and(offshoot_os::set_file_mode(folder, mode))
}
