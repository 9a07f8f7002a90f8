//! A cache's entries as a user sees them, for `offshoot cache`.

use crate::blobs::{BlobStore, Listed};
use crate::eviction::{Eviction, Role};
use crate::folders::Stored;
use crate::uses;
use offshoot_folders::parallel;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;
use std::time::SystemTime;

const ID_DIGITS: usize = 12;
/// Each entry takes a request to a bucket.
const READS_AT_ONCE_MAX: usize = 32;

/// Who made an entry, or has had it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    pub team: String,
    pub scope: String,
    pub project: String,
    pub program: String,
    pub step: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Result,
    Folders,
    /// It is damaged, or another release's.
    Unusable,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub id: String,
    pub kind: Kind,
    /// Versions of folders share most of theirs, and are compressed.
    pub bytes: u64,
    /// When it was written or, on a disk, last used. In seconds since 1970.
    pub used: u64,
    #[serde(flatten)]
    pub label: Label,
}

/// Every method blocks. Runs may use the cache meanwhile.
pub struct Catalogue {
    files: BlobStore,
    team: Option<String>,
}

/// All files of one step's obsolete folders are one entry.
fn id_of(name: &str) -> String {
    let part = name.split('/').next().filter(|_| Role::of(name) == Some(Role::Obsolete));
    blake3::hash(part.unwrap_or(name).as_bytes()).to_hex()[..ID_DIGITS].into()
}

impl Catalogue {
    /// `place` is what `--cache` names. With a `team`, it has only that one's entries.
    pub fn at(place: &Path, team: Option<String>) -> io::Result<Self> {
        crate::store::files_at(place).map(|files| Self { files, team })
    }

    /// The last used first. A result comes once for each step that has had it.
    pub fn entries(&self) -> io::Result<Vec<Entry>> {
        let mut listed = self.files.list_below("")?;
        listed.sort_unstable_by(|one, other| other.cmp(one));
        let mut entries = Vec::<Entry>::new();
        let mut places = HashMap::new();
        for entry in parallel::map_on(READS_AT_ONCE_MAX, &listed, |file| self.describe(file))?.into_iter().flatten() {
            match *places.entry(entry.id.clone()).or_insert(entries.len()) {
                at if at < entries.len() => entries[at].bytes += entry.bytes,
                _ => entries.push(entry),
            }
        }
        let result_of = |file: &Listed| places.get(&id_of(uses::entry_of(&file.name)?)).map(|&at| &entries[at]);
        let notes = Vec::from_iter(listed.iter().filter_map(|file| Some((file, result_of(file)?))));
        let users = parallel::map_on(READS_AT_ONCE_MAX, &notes, |&(note, result)| {
            let label = uses::label(&self.files, &note.name)?.filter(|label| *label != result.label);
            Ok(label.map(|label| Entry { label, ..result.clone() }))
        })?;
        entries.extend(users.into_iter().flatten());
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.used));
        Ok(entries)
    }

    fn describe(&self, Listed { time, name, len }: &Listed) -> io::Result<Option<Entry>> {
        let found = match Role::of(name) {
            Some(Role::Result) => crate::entry::label(&self.files, name)?.map(|label| (Kind::Result, *len, label)),
            Some(Role::Version(_)) => {
                Stored::read(&self.files, name)?.map(|it| (Kind::Folders, it.head.bytes, it.label))
            }
            Some(Role::Obsolete) => None,
            _ => return Ok(None),
        };
        let (kind, bytes, label) = found.unwrap_or((Kind::Unusable, *len, Label::default()));
        let used = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let is_shown = self.team.as_ref().is_none_or(|team| *team == label.team);
        Ok(is_shown.then(|| Entry { id: id_of(name), kind, bytes, used, label }))
    }

    /// Gives the bytes that this has freed. This machine's copies go too, from the usual place and from `scratch`.
    /// Other hosts' go when they next look at this cache.
    pub fn remove(&self, ids: &[String], scratch: Option<&Path>) -> io::Result<u64> {
        let (ids, listed) = (HashSet::<&str>::from_iter(ids.iter().map(String::as_str)), self.files.list_below("")?);
        let is_chosen = |file: &&Listed| ids.contains(&*id_of(&file.name));
        let mut eviction = Eviction::new(&self.files, &listed);
        let bytes_before = eviction.staying_bytes();
        let named = Vec::from_iter(listed.iter().filter(is_chosen));
        let own = parallel::map_on(READS_AT_ONCE_MAX, &named, |&file| {
            Ok(self.describe(file)?.map(|it| (file, it.label.team)))
        })?;
        let (chosen, teams): (HashSet<&Listed>, HashSet<String>) = own.into_iter().flatten().unzip();
        chosen.iter().try_for_each(|file| eviction.evict(&file.name))?;
        eviction.evict_strays();
        let freed = bytes_before - eviction.staying_bytes();
        eviction.finish()?;
        let parts = chosen
            .iter()
            .filter_map(|it| if let Role::Version(part) = Role::of(&it.name)? { Some(part) } else { None });
        for part in HashSet::<&str>::from_iter(parts) {
            self.files.write(&crate::folders::drop_note(part), offshoot_os::random_id().to_le_bytes().into(), true)?;
        }
        for team in teams {
            let drops = crate::drops::raise(&self.files, &team)?;
            for base in scratch.into_iter().chain([&*offshoot_os::disk_temp_dir()]) {
                offshoot_folders::sweep(&offshoot_blobs::Store::new(base, String::new(), None), &[], drops);
            }
        }
        match self.files.list_below("")?.iter().find(|file| chosen.contains(file)) {
            Some(left) => {
                Err(io::Error::other(format!("the entry {} is still there. May you write to it?", id_of(&left.name))))
            }
            None => Ok(freed),
        }
    }
}
