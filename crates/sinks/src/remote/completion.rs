//! The root's half of a sink on object storage: it completes the uploads that an acknowledged state names.

use super::doubts::{Asked, Doubts, spoiling, vanishing};
use super::{keeping, roll_call, stragglers, unlisted};
use crate::Publisher;
use crate::repeats::Repeats;
use crate::root::SinkRoot;
use crate::sink::Sinks;
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{ErrorKind, Head, Object, Upload};
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Result, diverged, fail};
use offshoot_state::footprint::{Paths, replaced};
use offshoot_state::misses::Addition;
use offshoot_state::prefix::Prefix;
use offshoot_state::remote::batch::{self, Staged};
use offshoot_state::remote::facts::Fact;
use offshoot_state::remote::metadata::{has_numbered_stamp, run_of, stamp_of};
use offshoot_state::remote::{offers, wait};
use offshoot_state::sink_state::SinkState;
use offshoot_state::syncs::Syncs;
use offshoot_state::table::Table;
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Builder;
use std::time::{Duration, Instant};

/// How much of an object is in memory while it is compared.
const COMPARED_BYTES_MAX: u64 = 512 << 10;
/// Each takes a thread.
const SINKS_AT_ONCE_MAX: usize = 32;

pub struct Completion {
    target: Object,
    /// Whether this root has made the commit under way.
    is_own: bool,
}

impl Completion {
    pub fn new(state: &SinkState) -> Result<Self> {
        Ok(Self { target: Object::parse(&state.path)?, is_own: false })
    }

    /// Works on many at once, and then gives their batch to `after`. The uploads of repeats are left to the sweep.
    fn for_each(
        &self,
        root: &SinkRoot,
        (from, to): (&SinkState, &SinkState),
        work: impl AsyncFn(&Staged) -> Result<()>,
        after: impl Fn(&[Staged]) -> Result<()>,
    ) -> Result<()> {
        let (mut seen, repeats) = (0, Repeats::of(root, to)?);
        to.uploads.visit(
            |place| batch::read(root, &place),
            &self.target,
            from.files(),
            |batch| {
                seen += batch.len() as u64;
                let mut new = Vec::new();
                for staged in batch {
                    new.extend((!repeats.contains(root, staged.index)?).then(|| staged.clone()));
                }
                let work = stream::iter(&new).map(|staged| work(staged));
                wait(work.buffer_unordered(REQUESTS_MAX).try_collect()).and_then(|()| after(&new))
            },
        )?;
        // A state leaves out what was published when it was made.
        if from.files() + seen < to.boundaries / 2 { Err(Fault::StaleState) } else { Ok(()) }
    }

    /// Looks at a commit that an earlier root left unfinished. Its state is stale if the store has lost any of it. The
    /// object of an upload that has gone is looked for until `patience` ends.
    pub fn check_unfinished(
        &self,
        root: &SinkRoot,
        from: &SinkState,
        to: &SinkState,
        patience: Duration,
    ) -> Result<()> {
        let (is_whole, patience_end) = (AtomicBool::new(true), Instant::now() + patience);
        // Earlier releases noted no sightings, and nor does a root that may not read. Then only the clocks can tell.
        let has_looked = is_noted(root, looking(to, true))? && !is_noted(root, looking(to, false))?;
        let is_of_a_rival = |head: &Head, staged: &Staged| {
            let is_late = has_looked || head.modified_s > root.created_ns / 1_000_000_000;
            let has_come_since = was_completed(root, staged)? || is_late && !is_noted(root, sighting(head))?;
            Result::<_>::Ok(run_of(&head.metadata).is_some() && has_come_since)
        };
        let check = async |staged: &Staged| {
            let Some(upload) = staged.upload(&self.target)? else { return Ok(()) };
            // In this order, since the last root's completion may still be at work.
            let is_lost = upload.is_lost(staged.etags().len()).await || is_noted(root, vanishing(staged))?;
            let object = &upload.object;
            match object.head().await? {
                Some(head) if is_published(root, object, &head, staged).await? => note_completed(root, staged)?,
                Some(head) if is_of_a_rival(&head, staged)? => {
                    return replaced("another run", Path::new(&object.to_string()));
                }
                _ if !is_lost || was_completed(root, staged)? => {}
                _ if upload.appears_by(patience_end, |head| has_stamp(head, staged)).await? => {
                    note_completed(root, staged)?
                }
                _ => {
                    note(root, vanishing(staged))?;
                    if upload.abort_if_spoilt(staged.etags().len()).await {
                        note(root, spoiling(staged))?;
                    }
                    is_whole.store(false, Relaxed)
                }
            }
            Ok(())
        };
        self.for_each(root, (from, to), check, |_| Ok(()))?;
        if is_whole.into_inner() { Ok(()) } else { Err(Fault::StaleState) }
    }

    /// Follows `check_unfinished`.
    pub fn add_doubts(&self, root: &SinkRoot, from: &SinkState, to: &SinkState, doubts: &mut Doubts) -> Result<()> {
        self.visit(root, (from, to), |staged, name| doubts.add_if_any(root, staged, name))
    }

    /// Follows that, for a commit that is to be revoked. What has appeared of it must be given again.
    pub fn note_stranded(&self, root: &SinkRoot, from: &SinkState, to: &SinkState) -> Result<()> {
        self.visit(root, (from, to), |staged, name| {
            if !was_completed(root, staged)? {
                return Ok(());
            }
            note(root, showing(&name))?;
            root.identities.lock().first_seen(&root.journal, stranding(&name), key_of(&staged.content))?;
            Fact::Stranded(name).note_once(root)
        })
    }

    /// Gives `work` each upload of a commit, with its object's URL.
    fn visit(
        &self,
        root: &SinkRoot,
        (from, to): (&SinkState, &SinkState),
        mut work: impl FnMut(&Staged, String) -> Result<()>,
    ) -> Result<()> {
        let mut work =
            |it: &Staged| it.upload(&self.target)?.map_or(Ok(()), |upload| work(it, upload.object.to_string()));
        let read = |place| batch::read(root, &place);
        to.uploads.visit(read, &self.target, from.files(), |batch| batch.iter().try_for_each(&mut work))
    }

    fn explain(&self, fault: Fault) -> Result<()> {
        if fault == Fault::StaleState { lost(&self.target) } else { Err(fault) }
    }

    /// An upload that has expired must fail the commit before the journal has it.
    async fn prepare_upload(&self, root: &SinkRoot, sink: &SinkState, staged: &Staged, upload: Upload) -> Result<()> {
        let object = &upload.object;
        if is_stranded(root, object, staged)? {
            return Ok(());
        }
        let (head, is_lost) = futures::future::join(object.head(), upload.is_lost(staged.etags().len())).await;
        note(root, looking(sink, !head.as_ref().is_err_and(|error| error.kind == ErrorKind::Denied)))?;
        match unless_forbidden(root, head)? {
            Some(head) if is_published(root, object, &head, staged).await? => Ok(()),
            _ if is_lost => lost(object),
            Some(head) => {
                if run_of(&head.metadata).is_some() {
                    note(root, sighting(&head))?;
                    // A wrong guess from the times costs only a look, or leaves it to the end of the run.
                    if head.modified_s >= root.created_ns / 1_000_000_000 {
                        root.footprint.suspect_rival();
                    }
                }
                keeping::keep(root, object, &head).await
            }
            None => Addition::note(root, Path::new(&object.to_string()), sink.id),
        }
    }
}

impl Publisher for Completion {
    fn staging(&self) -> &Path {
        Path::new("")
    }

    fn prepare(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        self.is_own = true;
        let claimed = Mutex::new(Table::new(&root.folder.path));
        let prepare = async |staged: &Staged| {
            let Some(upload) = staged.upload(&self.target)? else {
                return unlisted::check_key(root, &self.target.with_key(&staged.key)?, true).await;
            };
            let (object, name) = (upload.object.clone(), upload.object.to_string());
            keeping::check_unread(root, &name)?;
            let is_taken = root.claims.lock().has_other_owner(Path::new(&name), owner(to, staged))?;
            if is_taken && (claimed.lock().get(saving(to, staged))?.is_some() || is_noted(root, saving(to, staged))?) {
                return Repeats::of(root, to)?.note(root, staged.index);
            }
            claimed.lock().insert(saving(to, staged), 0);
            keeping::claim(root, &name, |claims, path| claims.write(path, owner(to, staged)))?;
            root.misses.check_write(Path::new(&name), to.id)?;
            stragglers::check_name(root, &object)?;
            if object.key() != self.target.key() {
                roll_call::note_tree(root, &self.target)?;
            }
            self.prepare_upload(root, to, staged, upload).await?;
            unlisted::check_key(root, &object, false).await
        };
        self.for_each(root, (from, to), prepare, |_| Ok(())).or_else(|fault| self.explain(fault))
    }

    fn publish(&mut self, root: &SinkRoot, from: &SinkState, to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        let (asked, is_own) = (Asked::default(), std::mem::take(&mut self.is_own));
        let publish = async |staged: &Staged| match staged.upload(&self.target)? {
            Some(upload) => publish_once(root, &asked, staged, upload).await.map(|()| root.leftovers.note_published()),
            None => Ok(self.target.with_key(&staged.key)?.mark_folder(&staged.metadata()).await?),
        };
        let note_written = |batch: &[Staged]| {
            let mut written = Paths::default();
            for staged in batch {
                if let Some(upload) = staged.upload(&self.target)? {
                    if upload.object.key() != self.target.key() {
                        note(root, saving(to, staged))?;
                    }
                    offers::remove(root, self.target.bucket(), staged);
                    written.push(Path::new(&upload.object.to_string()), owner(to, staged));
                }
            }
            if written.is_empty() { Ok(()) } else { Fact::Written(written).note(root) }
        };
        let published = self.for_each(root, (from, to), publish, note_written);
        if published.is_err() && is_own {
            // Without these notes, a later root only has more to ask.
            let noted = self.visit(root, (from, to), |staged, _| asked.note_if_withheld(root, staged));
            _ = noted.and_then(|()| root.journal.sync());
        }
        published.or_else(|fault| self.explain(fault))
    }

    fn tidy(&mut self, _from: &SinkState, _to: &SinkState) {}

    fn discard(&mut self, _root: &SinkRoot) {}
}

pub(super) fn note(root: &SinkRoot, fact: u64) -> Result<()> {
    root.identities.lock().first_seen(&root.journal, fact, 0).map(drop)
}

pub(super) fn is_noted(root: &SinkRoot, fact: u64) -> Result<bool> {
    root.identities.lock().is_known(fact)
}

/// Names the fact that a commit of this sink could see what it was to replace, or couldn't.
fn looking(sink: &SinkState, could: bool) -> u64 {
    key_of(&("looked", sink.id, could))
}

/// Names the fact that a commit has seen another run's object, and means to replace it.
fn sighting(head: &Head) -> u64 {
    key_of(&("seen", stamp_of(&head.metadata)))
}

/// Names the fact that a sink of files has put these bytes under this key.
fn saving(sink: &SinkState, staged: &Staged) -> u64 {
    key_of(&("saved", sink.id, &staged.key, staged.content))
}

/// It waits for a commit that is under way.
pub fn is_needless(root: &SinkRoot, sink: &SinkState, staged: &Staged) -> Result<bool> {
    let acknowledged = Sinks::find(root, &sink.first())?.map_or(u64::MAX, |sink| sink.lock().acknowledged().files());
    Ok(staged.index < acknowledged || is_noted(root, saving(sink, staged))?)
}

fn owner(sink: &SinkState, staged: &Staged) -> u64 {
    key_of(&(sink.id, staged.index))
}

/// An object that has appeared may be taken away at once, and only the journal can then tell it from a lost upload.
async fn publish_once(root: &SinkRoot, asked: &Asked, staged: &Staged, upload: Upload) -> Result<()> {
    let (object, name) = (upload.object.clone(), upload.object.to_string());
    if is_stranded(root, &upload.object, staged)? {
        upload.abort().await;
    } else if !was_completed(root, staged)? {
        publish_upload(root, asked, staged, upload).await?;
    }
    if is_noted(root, stranding(&name))? {
        note(root, replaying(&name))?;
    }
    offshoot_state::remote::endpoints::note(root, &object)?;
    note_completed(root, staged)?;
    asked.end(staged);
    let journal = root.journal.clone();
    tokio::task::spawn_blocking(move || journal.sync()).await.or_else(|error| fail(error.to_string()))?
}

fn completing(staged: &Staged) -> u64 {
    key_of(&("completed", &staged.stamp))
}

pub(super) fn was_completed(root: &SinkRoot, staged: &Staged) -> Result<bool> {
    is_noted(root, completing(staged))
}

fn note_completed(root: &SinkRoot, staged: &Staged) -> Result<()> {
    note(root, completing(staged))
}

/// Names the fact that an object has surely appeared in a commit that was revoked.
fn showing(object: &str) -> u64 {
    key_of(&("shown", object))
}

/// Names the content with which an object has appeared in such a commit. Up to 0.5.0, also one with which it may have.
fn stranding(object: &str) -> u64 {
    key_of(&("stranded", object))
}

/// Names the fact that a later commit has that object again.
fn replaying(object: &str) -> u64 {
    key_of(&("given again", object))
}

/// Whether a revoked commit has shown these very bytes. It fails if it may have shown others.
fn is_stranded(root: &SinkRoot, object: &Object, staged: &Staged) -> Result<bool> {
    let name = object.to_string();
    let Some(content) = root.identities.lock().get(stranding(&name))? else { return Ok(false) };
    match (content == key_of(&staged.content), is_noted(root, showing(&name))?) {
        (true, is_shown) => Ok(is_shown),
        (false, true) => diverged(object),
        (false, false) => in_doubt(&name, "gave other bytes"),
    }
}

/// For a run that is about to succeed.
pub fn check_given_again(root: &SinkRoot, stranded: &str) -> Result<()> {
    if is_noted(root, replaying(stranded))? {
        return Ok(());
    } else if !is_noted(root, showing(stranded))? {
        return in_doubt(stranded, "didn't give it");
    }
    Err(Fault::Diverged(format!(
        "`{stranded}` had appeared when the store lost another upload. The step that then ran again didn't give it, so \
         the outputs are of two attempts"
    )))
}

fn in_doubt<T>(object: &str, how: &str) -> Result<T> {
    Err(Fault::Diverged(format!(
        "`{object}` may have appeared as an earlier root ended, and been taken away: the store has neither it nor its \
         upload. The step that then ran again {how}, so the outputs could be of two attempts. If the store was only \
         slow, `resume` once the object is there"
    )))
}

fn has_stamp(head: &Head, staged: &Staged) -> bool {
    stamp_of(&head.metadata) == Some(&staged.stamp)
}

async fn publish_upload(root: &SinkRoot, asked: &Asked, staged: &Staged, upload: Upload) -> Result<()> {
    let object = upload.object.clone();
    if root.incarnation > 1
        && let Some(head) = object.head().await?
        && is_published(root, &object, &head, staged).await?
    {
        upload.abort().await;
        return Ok(());
    }
    // Amazon dates an upload from its start, so an object that was put since then wins over it, with no error.
    asked.begin(root, staged)?;
    let is_in_doubt = AtomicBool::new(false);
    let note_doubt = || is_in_doubt.store(true, Relaxed);
    let completed = match staged.etags() {
        [] => upload.complete_empty(&staged.metadata(), note_doubt).await,
        etags => upload.complete(etags, note_doubt).await,
    };
    if completed.is_err() && !is_in_doubt.into_inner() {
        asked.end(staged);
    }
    match (completed, unless_forbidden(root, object.head().await)) {
        // The answer to an earlier try may have been lost.
        (_, Ok(Some(head))) if has_stamp(&head, staged) => {
            note(root, offshoot_state::remote::audit::own_version(&object.to_string(), &head))
        }
        (Ok(etag), Ok(Some(head))) if !head.has_etag(etag.as_deref()) => {
            fail(format!("can't write `{object}`: something else wrote it at the same time, and the store kept that"))
        }
        // A part that arrives as its upload is aborted brings that back, with no metadata.
        (Ok(_), Ok(Some(head))) if head.metadata.is_empty() => {
            asked.end(staged);
            fail(format!(
                "`{object}` lacks its mode, time and content type. If its upload was aborted while it was sent, `resume` \
                 writes it again. A store that keeps no metadata can't be written to"
            ))
        }
        (Ok(_), looked) => looked.map(drop),
        (Err(error), _) if error.kind == ErrorKind::UploadLost => {
            match upload.appears(|head| has_stamp(head, staged)).await {
                Ok(true) => Ok(()),
                _ => note(root, vanishing(staged)).and_then(|()| lost(&object)),
            }
        }
        (Err(error), _) => Err(error.into()),
    }
}

/// A first root can do without the right to read.
fn unless_forbidden(root: &SinkRoot, head: offshoot_s3::Result<Option<Head>>) -> Result<Option<Head>> {
    match head {
        Err(error) if error.kind == ErrorKind::Denied && root.incarnation == 1 => Ok(None),
        head => Ok(head?),
    }
}

/// Whether this run has already published the same bytes. It fails if it has published others.
async fn is_published(root: &SinkRoot, object: &Object, head: &Head, staged: &Staged) -> Result<bool> {
    if has_stamp(head, staged) {
        return Ok(true);
    }
    if run_of(&head.metadata) != Some(root.run_id) {
        return Ok(false);
    }
    // Even with the same bytes, since its rolling sink may yet remove it.
    if has_numbered_stamp(&head.metadata) {
        return root.claims.lock().written_twice(Path::new(&object.to_string()));
    }
    let mut content = Prefix::default();
    while head.len == staged.content.len && content.len < head.len {
        let range = content.len..head.len.min(content.len + COMPARED_BYTES_MAX);
        content = content.then(&object.read_range(range, head.etag.clone()).await?.1);
    }
    if content == staged.content && head.len == content.len { Ok(true) } else { diverged(object) }
}

fn lost<T>(object: &Object) -> Result<T> {
    fail(format!("can't write `{object}`: its staged upload has expired or been aborted. `resume` makes it again"))
}

/// Does the work of several sinks at once, since its time is all in round trips. It begins none after a failure.
pub fn at_once<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    let (queue, failure) = (Mutex::new(items.iter()), OnceLock::new());
    let next = || queue.lock().next().filter(|_| failure.get().is_none());
    let take_turns = || std::iter::from_fn(next).filter_map(|item| work(item).err()).for_each(|it| _ = failure.set(it));
    std::thread::scope(|scope| {
        // If the system refuses a thread, the others do more.
        (1..items.len().min(SINKS_AT_ONCE_MAX)).for_each(|_| _ = Builder::new().spawn_scoped(scope, take_turns));
        take_turns();
    });
    failure.into_inner().map_or(Ok(()), Err)
}
