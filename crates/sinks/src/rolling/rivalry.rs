//! How a rolling sink notices that another run writes its paths, or that its own has gone further than its state knows.

use super::{GROUP_FILES_MAX, Outlet, Record, Rolling};
use crate::remote::completion::at_once;
use crate::root::SinkRoot;
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, diverged, outdated};
use offshoot_state::footprint::replaced;
use offshoot_state::journal::OpenSink;
use offshoot_state::lost_disks::LostDisks;
use offshoot_state::sink_state::{Kind, Roll, SinkState};
use std::ops::Range;
use std::path::Path;

/// A file or an object at one of a sink's paths.
pub struct Sight {
    /// The run that wrote it, if it says so.
    pub run: Option<u64>,
    /// Its place in this sink's stream, if it is of that.
    pub index: Option<u64>,
    /// When it was written, by the clock and in the units of its disk or store.
    pub time: i64,
}

impl Sight {
    fn is_of_another_run(&self, root: &SinkRoot) -> bool {
        self.run.is_some_and(|run| run != root.run_id)
    }

    /// For a path that the sink is about to write. A file from before its first is only an old one.
    pub fn check_is_no_newer(&self, root: &SinkRoot, sink: u64, place: &Path) -> Result<()> {
        if self.is_of_another_run(root) && began(root, sink)?.is_some_and(|began| self.time > began) {
            return outdated(format!(
                "another run has written `{}` since this one began to write there, so their outputs would be mixed. \
                 Start a new run, or give each its own folder",
                place.display()
            ));
        }
        Ok(())
    }

    /// For a path that the sink has written. An older file has come with its folder.
    pub fn check_is_no_rivals(&self, root: &SinkRoot, sink: u64, place: &Path) -> Result<()> {
        let is_rivals = self.is_of_another_run(root) && began(root, sink)?.is_none_or(|began| self.time >= began);
        if is_rivals { replaced("another run", place) } else { Ok(()) }
    }
}

/// Names the time of the first file that a sink has shown.
fn beginning(sink: u64) -> u64 {
    key_of(&("first shown", sink))
}

fn began(root: &SinkRoot, sink: u64) -> Result<Option<i64>> {
    Ok(root.identities.lock().get(beginning(sink))?.map(u64::cast_signed))
}

/// Fails if what an unfinished sink retains has been replaced by another run, or has gone with its disk.
pub fn check_on_resume(root: &SinkRoot, sink: &OpenSink, lost: &LostDisks) -> Result<()> {
    let OpenSink { acknowledged, published, .. } = sink;
    if !matches!(published.kind, Kind::Rolling(_)) || published.is_first() {
        return Ok(());
    }
    let shown = Roll::of(acknowledged).kept_from..published.log.len;
    Rolling::new(root, acknowledged)?.for_each(shown, |outlet, record| {
        let place = outlet.place(record)?;
        outlet.check_unlabelled(root, record)?;
        match outlet.look(root, record)? {
            Some(sight) => sight.check_is_no_rivals(root, published.id, &place),
            None => lost
                .check(root, &place, |_| true)
                .and(offshoot_state::remote::endpoints::check_missing(root, &place.to_string_lossy())),
        }
    })
}

impl Rolling {
    /// Call it with a record that has just been shown.
    pub(super) fn note_beginning(&self, root: &SinkRoot, record: &Record) -> Result<()> {
        if began(root, self.sink)?.is_none()
            && let Some(first) = self.outlet.look(root, record)?
        {
            root.identities.lock().first_seen(&root.journal, beginning(self.sink), first.time.cast_unsigned())?;
        }
        Ok(())
    }

    /// For a stream that has ended. A newer state of this run may have shown more of it.
    pub(super) fn check_nothing_is_ahead(&mut self, root: &SinkRoot, whole: &SinkState) -> Result<()> {
        self.for_each(Roll::of(whole).kept_from..whole.log.len, |outlet, record| {
            outlet.check_unlabelled(root, record)?;
            match outlet.look(root, record)?.and_then(|sight| sight.index) {
                Some(index) if index >= whole.files() => diverged(outlet.place(record)?.display()),
                _ => Ok(()),
            }
        })
    }

    /// For each record in a part of the list.
    fn for_each(
        &mut self,
        mut part: Range<u64>,
        work: impl Fn(&dyn Outlet, &Record) -> Result<()> + Sync,
    ) -> Result<()> {
        while !part.is_empty() {
            let next = || (!part.is_empty()).then(|| self.read(&mut part.start));
            let group = std::iter::from_fn(next).take(GROUP_FILES_MAX).collect::<Result<Vec<_>>>()?;
            let outlet = &*self.outlet;
            at_once(&group, |record| work(outlet, record))?;
        }
        Ok(())
    }
}
