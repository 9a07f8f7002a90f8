//! Takes a snapshot of each checkpoint as soon as it is heard of, and goes on listening meanwhile.

use super::recent::{Origin, Recent};
use super::renames::{Heard, Listener};
use super::{Saver, Taken};
use crate::resources::on_thread;
use offshoot_checkpoints::{Interruption, KeptFiles, Match, Order, Site, Snapshot};
use offshoot_filetree::Glob;
use offshoot_os::supervise::RenameWatch;
use offshoot_os::{file_identity, path_bytes};
use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::SetOnce;
use tokio::task::JoinSet;

/// A snapshot gives way to a rename that comes this soon, which may belong with it, but only so many in a row do.
const GIVING_WAY_MAX: Duration = Duration::from_secs(2);
const INTERRUPTIONS_MAX: u32 = 8;
/// How many snapshots may be waiting to be removed.
const REMOVALS_MAX: usize = 2;

pub struct Taker<'a> {
    saver: &'a Saver,
    listener: Listener<'a>,
    recent: Recent,
    /// Those of the checkpoint with this serial number.
    kept: Option<(u64, Arc<KeptFiles>)>,
    /// The matches of the snapshot being taken that nothing has been renamed over.
    unreplaced: HashSet<PathBuf>,
    /// Those that were removed before any further rename, and so not for a later checkpoint's sake.
    given_up: HashSet<PathBuf>,
    has_heard_rename: bool,
    /// Of that snapshot, and until when it may be raised.
    interruption: Option<(Interruption, Instant)>,
    interruptions: u32,
    removals: JoinSet<()>,
}

impl<'a> Taker<'a> {
    pub fn new(saver: &'a Saver, recent: Recent) -> Self {
        let (kept, unreplaced, interruption, interruptions, removals) = Default::default();
        Self {
            saver,
            listener: saver.renames.listen(),
            recent,
            kept,
            unreplaced,
            given_up: HashSet::new(),
            has_heard_rename: false,
            interruption,
            interruptions,
            removals,
        }
    }

    /// The next checkpoint, or why it is passed over. `None` once the command has ended and made no more.
    pub async fn next(&mut self, has_ended: &SetOnce<bool>) -> io::Result<Option<(PathBuf, io::Result<Taken>)>> {
        loop {
            let had_ended = has_ended.initialized();
            self.hear(had_ended).await?;
            if let Some((matches, printed)) = self.recent.take_due() {
                let path = matches.last().expect("the newest is among them").path.clone();
                match self.take(matches, printed).await? {
                    Err(_) if self.recent.is_due => {}
                    taken => return Ok(Some((path, taken))),
                }
            } else if had_ended {
                let kept = self.kept.take();
                self.remove(kept).await?;
                while self.removals.join_next().await.is_some() {}
                return Ok(None);
            } else {
                tokio::select! {
                    stirred = self.listener.stirred() => stirred?,
                    _ = has_ended.wait() => {}
                }
            }
        }
    }

    /// The outer error is the listener's.
    async fn take(&mut self, matches: Vec<Match>, printed: Option<[u64; 2]>) -> io::Result<io::Result<Taken>> {
        let (saver, serial, previous_ns) = (self.saver, self.recent.serial, self.recent.placed_ns[0]);
        self.unreplaced = matches.iter().map(|it| it.path.clone()).collect();
        (self.given_up, self.has_heard_rename) = Default::default();
        let outdated = self.kept.take_if(|(of, _)| *of != serial);
        self.remove(outdated).await?;
        let (site, globs, kept) = (self.next_site(), saver.kept.clone(), self.kept.clone().map(|(_, kept)| kept));
        let seen_work = saver.attempt.as_seen(site.work.clone());
        let take = move || {
            let order = Order { matches, kept, previous_ns, now_ns: disk_time_ns(&site.work)? };
            Snapshot::take(&site, &seen_work, &globs, order)
        };
        let snapshot = match self.listen_during(on_thread(take)).await? {
            Ok(snapshot) => snapshot,
            Err(error) => return Ok(Err(error)),
        };
        let may_be_mixed = snapshot.kept.has_matches || !snapshot.lacking.iter().all(|it| self.given_up.contains(it));
        let is_overtaken = !snapshot.paths.iter().all(|it| self.unreplaced.contains(it))
            || may_be_mixed && (self.recent.is_due || self.recent.serial != serial);
        let mut verdict = if is_overtaken { Err(io::Error::other("it was replaced too soon")) } else { Ok(()) };
        if verdict.is_ok() && self.kept.as_ref().is_none_or(|(_, kept)| !Arc::ptr_eq(kept, &snapshot.kept)) {
            let kept = snapshot.kept.clone();
            verdict = self.listen_during(on_thread(move || kept.finish())).await?;
            let outdated = std::mem::replace(&mut self.kept, verdict.is_ok().then(|| (serial, snapshot.kept.clone())));
            self.remove(outdated).await?;
        }
        let unclear = "it printed both just before and just after the rename, and the two can't be told apart";
        let mut place = verdict.and_then(|()| printed.ok_or_else(|| io::Error::other(unclear)));
        if place.is_ok() {
            place = self.listen_during(saver.vet()).await?.and(place);
        }
        Ok(match place {
            Ok(printed) => Ok(Taken { snapshot, printed }),
            Err(error) => {
                self.remove(Some(snapshot)).await?;
                Err(error)
            }
        })
    }

    fn next_site(&mut self) -> Site {
        let was_interrupted = self.interruption.take().is_some_and(|(it, _)| it.check().is_err());
        self.interruptions = if was_interrupted { self.interruptions + 1 } else { 0 };
        let interruption = Interruption::default();
        if self.interruptions < INTERRUPTIONS_MAX {
            self.interruption = Some((interruption.clone(), Instant::now() + GIVING_WAY_MAX));
        }
        Site { interruption, ..self.saver.site.clone() }
    }

    /// Drops it on another thread.
    pub async fn remove(&mut self, unneeded: Option<impl Send + 'static>) -> io::Result<()> {
        let Some(unneeded) = unneeded else { return Ok(()) };
        let mut removals = std::mem::take(&mut self.removals);
        removals.spawn_blocking(move || drop(unneeded));
        if removals.len() > REMOVALS_MAX {
            self.listen_during(removals.join_next()).await?;
        }
        self.removals = removals;
        Ok(())
    }

    /// It has heard of all that came before the work's end.
    async fn listen_during<T>(&mut self, work: impl Future<Output = T>) -> io::Result<T> {
        let mut work = Box::pin(work);
        loop {
            let done = tokio::select! {
                done = &mut work => Some(done),
                stirred = self.listener.stirred() => stirred.map(|()| None)?,
            };
            self.hear(false).await?;
            if let Some((interruption, until)) = &self.interruption
                && self.recent.is_due
                && Instant::now() < *until
            {
                interruption.raise();
            }
            if let Some(done) = done {
                return Ok(done);
            }
        }
    }

    async fn hear(&mut self, has_ended: bool) -> io::Result<()> {
        let work = &self.saver.site.work;
        let all = match self.listener.take(has_ended) {
            Err(error) if RenameWatch::has_overflowed(&error) => {
                let (work, folders, glob) = (work.clone(), self.saver.folders.clone(), self.saver.renames.glob.clone());
                let (found, _) = on_thread(move || list_matches(&work, &folders, &glob)).await?;
                self.recent.start_again(found, Origin::Found);
                self.unreplaced.clear();
                return Ok(());
            }
            all => all?,
        };
        for heard in all {
            if let Heard::Left { path, rename: None } = &heard
                && !self.has_heard_rename
            {
                self.given_up.extend(self.unreplaced.get(path).cloned());
            }
            if let Heard::Renamed(rename) = &heard {
                self.has_heard_rename = true;
                self.unreplaced.remove(&rename.path);
                if let Some(other) = self.recent.reversed_by(rename).map(|it| work.join(it))
                    && on_thread(move || other.symlink_metadata().is_ok()).await
                {
                    self.recent.note_exchange();
                    continue;
                }
                if let Some((source, work)) = self.recent.unproven_source(rename).map(|it| (it, work.clone()))
                    && on_thread(move || source.is_rewritten(&work)).await
                {
                    self.recent.forget_source(rename);
                }
            }
            // The watch keeps the folder in memory, so this doesn't wait for the disk.
            let folder_of = |path: &Path| work.join(path.parent()?).metadata().ok();
            self.recent.note(heard, |path| folder_of(path).map_or(i64::MAX, |it| file_identity(&it).changed_ns));
        }
        Ok(())
    }
}

/// Oldest first, and with the disk's time.
pub fn list_matches(work: &Path, folders: &[PathBuf], glob: &Glob) -> io::Result<(Vec<Match>, i64)> {
    let mut found = std::collections::BTreeSet::new();
    for folder in folders {
        for entry in work.join(folder).read_dir()? {
            let entry = entry?;
            let path = folder.join(entry.file_name());
            if glob.matches(path_bytes(&path)) {
                found.extend(entry.metadata().map(|it| (file_identity(&it).modified_ns, path)));
            }
        }
    }
    let placed_ns = disk_time_ns(work)?;
    Ok((found.into_iter().map(|(_, path)| Match { path, placed_ns, has_left: false }).collect(), placed_ns))
}

fn disk_time_ns(work: &Path) -> io::Result<i64> {
    Ok(file_identity(&tempfile::tempfile_in(work.parent().unwrap_or(work))?.metadata()?).changed_ns)
}
