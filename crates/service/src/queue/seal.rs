//! Tells a queue without replicas from a copy of it, which may be older than what its runs have done.
//!
//! The data folder holds an empty file, its *seal*, and the database says what that is called, and when and where it was made.
//! No copy can keep those. It gets a new name whenever something happens that no restore may take back, so a database or a
//! folder that is put back over the original shows too.

use super::database::{Database, Db, from_json};
use super::opening::{set, setting};
use super::rows::{self, States};
use super::{ID_BYTES, restores};
use crate::folder::RunFolder;
use crate::policy::Policy;
use crate::{Error, Result, blocking, random_hex};
use offshoot_graph::Release;
use offshoot_os::file_identity;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::UNIX_EPOCH;

const SETTING: &str = "seal";
const FOLDER: &str = "seal";
/// The name of a seal that no database may have heard of.
const NEW: &str = "new";
/// Release 0.4.0 gave each run that hadn't begun a file in here, which holds its own identity.
const RUNS_FOLDER: &str = "seals";
const OUTDATED: &str = "a later release has had this queue\n";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Noted {
    name: String,
    /// The file still has this name if the service died before it could change that.
    last_name: String,
    identity: String,
    /// When it got this name, on a disk that has no times of birth, where a copy may be given the same inode.
    named_ns: Option<i64>,
}

pub struct Seal {
    data: PathBuf,
    noted: tokio::sync::Mutex<Noted>,
    /// How many renewals have been asked for, and how many of those have been covered.
    asked: AtomicU64,
    covered: AtomicU64,
}

impl Seal {
    pub async fn open(data: &Path, policy: Policy, database: &Database) -> Result<Self> {
        let place = data.to_owned();
        let noted = database.write(move |db| Noted::examine(db, &place, &policy)).await?;
        noted.remove_others(data)?;
        let seal = Self { data: data.into(), noted: noted.into(), asked: 0.into(), covered: 0.into() };
        _ = seal.renew(database).await.inspect_err(super::log_failure);
        Ok(seal)
    }

    /// Makes every backup from before this call show as one. It needs no room on the disk.
    pub async fn renew(&self, database: &Database) -> Result {
        let turn = self.asked.fetch_add(1, SeqCst);
        let mut noted = self.noted.lock().await;
        let asked = self.asked.load(SeqCst);
        let Some(next) = noted.next(&self.data)?.filter(|_| self.covered.load(SeqCst) <= turn) else { return Ok(()) };
        *noted = next;
        let (saved, mut renamed, data) = (noted.clone(), noted.clone(), self.data.clone());
        database.write(move |db| saved.save(db)).await?;
        *noted = blocking(move || renamed.rename(&data).map(|()| renamed)).await?;
        if noted.named_ns.is_some() {
            let saved = noted.clone();
            database.write(move |db| saved.save(db)).await?;
        }
        self.covered.store(asked, SeqCst);
        Ok(())
    }
}

impl Noted {
    /// If the queue is a copy, its open runs are [stopped](restores::meet), and it counts as an original from then on.
    pub fn examine(db: &dyn Db, data: &Path, policy: &Policy) -> Result<Self> {
        let noted = setting(db, SETTING)?.as_deref().map(from_json::<Self>).transpose()?;
        let doubted_until = match noted {
            Some(noted) if noted.find(&data.join(FOLDER)).is_some() => return Ok(noted),
            Some(_) => Some(f64::MAX),
            None => unsealed_copy_time(db, data)?,
        };
        if let Some(time) = doubted_until {
            log!("the queue in `{}` is a copy or a restored backup, so its open runs go no further", data.display());
            restores::meet(db, policy, States::Local, time)?;
        }
        let identity = make(&data.join(FOLDER)).map_err(Error::cannot_write("seal the queue"))?;
        let noted = Self { name: NEW.into(), last_name: NEW.into(), identity, named_ns: None };
        noted.save(db).map(|()| noted)
    }

    /// Or else the database that one of them belongs to would pass for the original.
    pub fn remove_others(&self, data: &Path) -> Result {
        let mut others =
            files_in(data, FOLDER).filter(|file| !file.ends_with(&self.name) && !file.ends_with(&self.last_name));
        others
            .try_for_each(fs::remove_file)
            .and_then(|()| outdate_those_of_runs(data))
            .map_err(Error::cannot("seal the queue"))
    }

    /// It is to be saved, and then [renamed](Self::rename). If the seal has gone, the next start finds a copy in any case.
    pub fn next(&self, data: &Path) -> Result<Option<Self>> {
        let (name, identity) = (random_hex(ID_BYTES)?, self.identity.clone());
        Ok(self.find(&data.join(FOLDER)).map(|last_name| Self { name, last_name, identity, named_ns: None }))
    }

    pub fn rename(&mut self, data: &Path) -> Result {
        let renamed = rename(&data.join(FOLDER), &self.last_name, &self.name);
        renamed.map(|ns| self.named_ns = ns).map_err(Error::cannot_write("seal the queue"))
    }

    /// The name that the seal has now.
    fn find(&self, folder: &Path) -> Option<String> {
        let is_seal = |name: &&String| {
            let path = folder.join(name);
            let was_named_at = |ns| path.metadata().is_ok_and(|file| file_identity(&file).changed_ns == ns);
            identity(&path).is_ok_and(|found| found == self.identity) && self.named_ns.is_none_or(was_named_at)
        };
        [&self.name, &self.last_name].into_iter().find(is_seal).cloned()
    }

    pub fn save(&self, db: &dyn Db) -> Result {
        set(db, SETTING, &serde_json::json!(self).to_string())
    }
}

/// For a database that names no seal, which is new or of an earlier release. If it is a copy, gives the time up to which its
/// runs may have gone on in another.
fn unsealed_copy_time(db: &dyn Db, data: &Path) -> Result<Option<f64>> {
    let unbegun = rows::all(db, "SELECT * FROM runs WHERE turns = 0", &[])?;
    // Nothing tells whether these are from a backup.
    for row in unbegun.iter().filter(|row| row.edition < Release::V0_4) {
        rows::mark_as_maybe_begun(db, &row.run.id)?;
    }
    // A power loss may have left one without its content.
    let differs = |file: PathBuf| {
        fs::read_to_string(&file)
            .is_ok_and(|noted| noted.ends_with('\n') && noted != OUTDATED && identity(&file).ok() != Some(noted))
    };
    // Outside a group, a state's own seal holds back what must not be repeated.
    let open = db.column::<String>("SELECT id FROM runs WHERE finished_at IS NULL AND group_name IS NOT NULL", &[])?;
    let has_copied_state =
        |id: &String| offshoot_storage::is_copied_state(&RunFolder::in_service(data, id).local_state);
    if files_in(data, RUNS_FOLDER).any(differs) || open.iter().any(has_copied_state) {
        return Ok(Some(f64::MAX));
    }
    // A later release has had the folder, but knows nothing of the runs that came after it last renewed its seal.
    let seals = files_in(data, FOLDER).filter(|file| !file.ends_with(NEW));
    let renewed = |file: PathBuf| file.metadata().map_or(f64::MAX, |it| file_identity(&it).changed_ns as f64 / 1e9);
    Ok(seals.map(renewed).reduce(f64::max))
}

fn files_in(data: &Path, folder: &str) -> impl Iterator<Item = PathBuf> + use<> {
    data.join(folder).read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Or else release 0.4.0 would take its last database for the original, if that were put back. It believes only a file
/// that was born after its run was queued, so each is made anew.
fn outdate_those_of_runs(data: &Path) -> io::Result<()> {
    let mut valid = files_in(data, RUNS_FOLDER).filter(|file| fs::read(file).is_ok_and(|it| it != OUTDATED.as_bytes()));
    valid.try_for_each(|file| offshoot_os::replace_private_file(&file, OUTDATED.as_bytes()))
}

/// Earlier seals stay, since the database may yet fail to take this one. Gives its identity.
fn make(folder: &Path) -> io::Result<String> {
    offshoot_os::create_private_dir(folder)?;
    _ = fs::remove_file(folder.join(NEW));
    File::create_new(folder.join(NEW))?.sync_all()?;
    folder.ancestors().take(2).try_for_each(offshoot_os::sync_dir)?;
    identity(&folder.join(NEW))
}

/// Gives its time of change, if it has no time of birth.
fn rename(folder: &Path, from: &str, to: &str) -> io::Result<Option<i64>> {
    let path = folder.join(to);
    fs::rename(folder.join(from), &path).and(offshoot_os::sync_dir(folder))?;
    let file = path.metadata()?;
    if born_ns(&file) != 0 {
        return Ok(None);
    }
    File::open(path)?.sync_all().map(|()| Some(file_identity(&file).changed_ns))
}

/// Its inode, and its time of birth if the disk has those.
fn identity(path: &Path) -> io::Result<String> {
    let file = path.metadata()?;
    Ok(format!("{} {}\n", file_identity(&file).inode, born_ns(&file)))
}

fn born_ns(file: &fs::Metadata) -> u128 {
    file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_nanos()
}

pub fn remove_that_of_run(data: &Path, id: &str) {
    _ = fs::remove_file(data.join(RUNS_FOLDER).join(id));
}
