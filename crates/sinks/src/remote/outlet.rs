//! Shows a rolling sink's files in a bucket. An object's stamp holds its index.
//!
//! Each write is on the condition that the object is still the one that was looked at. But a removed object is absent
//! again, and a later version with the same bytes has the same ETag. So each is also a multipart upload. A root begins it
//! before it asks whether the run is still its own, and a new root aborts those of the commit that it inherits.

use super::completion::at_once;
use super::{keeping, roll_call, stragglers, unlisted};
use crate::rolling::{Outlet, Record, Sight, has_shown};
use crate::root::SinkRoot;
use bytes::Bytes;
use futures::{FutureExt, Stream, stream};
use offshoot_graph::ObjectUrl;
use offshoot_s3::{ErrorKind, Head, Object};
use offshoot_state::error::{Error, Result, diverged, fail};
use offshoot_state::footprint::{Paths, note_replaced, replaced};
use offshoot_state::misses::Addition;
use offshoot_state::prefix::Checkpoints;
use offshoot_state::remote::facts::Fact;
use offshoot_state::remote::metadata::{describe, numbered_stamp, place_in_stream, run_of, stamp_of};
use offshoot_state::remote::wait;
use offshoot_treatment::Fault;
use offshoot_web::patience::OUTAGE_MAX;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

/// The most that S3 takes in one request.
const OBJECT_BYTES_MAX: u64 = 5 << 30;
/// How often a write may find that the object has changed, or that its upload has been aborted.
const TRIES_MAX: usize = 8;
const ETAGS_MAX: usize = 8192;

pub struct BucketOutlet {
    sink: u64,
    /// A tree's folder, or the one object.
    target: Object,
    is_tree: bool,
    /// Of retained objects that this root has put, by their indexes. Others are read back before they are removed.
    etags: Mutex<HashMap<u64, String>>,
    is_state_a_copy: Option<bool>,
    /// For a copy: what was at each place of versions when this root first came to it.
    first_versions: HashMap<PathBuf, Option<Head>>,
}

impl BucketOutlet {
    pub fn new(url: &ObjectUrl, sink: u64, is_tree: bool) -> Result<Self> {
        let target = if is_tree { Object::at(url)? } else { Object::exactly_at(url)? };
        Ok(Self {
            sink,
            target,
            is_tree,
            etags: Mutex::default(),
            is_state_a_copy: None,
            first_versions: HashMap::new(),
        })
    }

    fn object(&self, record: &Record) -> Result<Object> {
        match std::str::from_utf8(&record.header.path) {
            _ if !self.is_tree => Ok(self.target.clone()),
            Ok(path) => Ok(self.target.below(path)?),
            Err(_) => {
                fail(format!("can't write {} in `{}`: its name isn't UTF-8", record.header.shown_path(), self.target))
            }
        }
    }

    fn stamp(&self, root: &SinkRoot, record: &Record) -> String {
        numbered_stamp(root.run_id, self.sink, record.index, record.body.crc)
    }

    /// Whether `old` is to be replaced. If it is from before the run, it has then been kept.
    async fn gives_way(&self, root: &SinkRoot, record: &Record, object: &Object, old: &Head) -> Result<bool> {
        let (place, run) = (self.place(record)?, run_of(&old.metadata));
        if run == Some(root.run_id) {
            return match place_in_stream(&old.metadata, self.sink) {
                _ if stamp_of(&old.metadata) == Some(&self.stamp(root, record)) => Ok(false),
                Some(index) if index == record.index => diverged(object),
                Some(index) => Ok(index < record.index),
                None => root.claims.lock().written_twice(&place),
            };
        } else if run.is_some() && record.is_version() && has_shown(root, &place)? {
            return replaced("another run", &place);
        }
        self.sight(root, old).check_is_no_newer(root, self.sink, &place)?;
        note_replaced(root, &place, self.sink)?;
        keeping::keep(root, object, old).await.map(|()| true)
    }

    /// The original of a copied state may have shown this record, which [`Self::gives_way`] doesn't meet if a later one of its
    /// commit passes it over.
    fn compare_with_original(&mut self, root: &SinkRoot, record: &Record, object: &Object) -> Result<()> {
        if self.is_state_a_copy.is_none() {
            self.is_state_a_copy = Some(root.incarnation > 1 && offshoot_state::seal::is_a_copy(root)?);
        }
        if self.is_state_a_copy != Some(true) {
            return Ok(());
        }
        let place = self.place(record)?;
        let known = self.first_versions.get(&place).cloned();
        let shown = known.map_or_else(|| offshoot_s3::wait(object.head_or_reason()), Ok)?;
        let differs = |head: &Head| {
            self.sight(root, head).index == Some(record.index)
                && stamp_of(&head.metadata) != Some(&self.stamp(root, record))
        };
        if shown.as_ref().is_some_and(differs) {
            return diverged(object);
        }
        self.first_versions.extend(record.is_version().then_some((place, shown)));
        Ok(())
    }

    fn sight(&self, root: &SinkRoot, head: &Head) -> Sight {
        let run = run_of(&head.metadata);
        let index = place_in_stream(&head.metadata, self.sink).filter(|_| run == Some(root.run_id));
        Sight { run, index, time: head.modified_s }
    }

    fn show_one(&self, root: &SinkRoot, record: &Record, bodies: &Path) -> Result<()> {
        let object = self.object(record)?;
        // A retained file claims nothing, so a later one of its commit may have taken its name, as for a folder.
        root.claims.lock().check_writable(&self.place(record)?, self.sink)?;
        for _ in 0..TRIES_MAX {
            let old = wait(async { Ok(object.head_or_reason().await?) })?;
            let gives_way = old.as_ref().map_or(Ok(true), |old| wait(self.gives_way(root, record, &object, old)))?;
            if !gives_way {
                return Ok(());
            }
            stragglers::check_name(root, &object)?;
            if self.replace(root, record, bodies, &object, old.as_ref())? {
                return Ok(());
            }
        }
        fail(format!("can't write `{object}`: something else keeps changing it, or aborting its uploads"))
    }

    /// A tool that edits an object may keep its stamp.
    fn remove_one(&self, root: &SinkRoot, record: &Record) -> Result<()> {
        let (object, etag) = (self.object(record)?, self.etags.lock().remove(&record.index));
        let Some(head) = offshoot_s3::wait(object.head_or_reason())? else { return Ok(()) };
        if stamp_of(&head.metadata) != Some(&self.stamp(root, record)) || head.len != record.content_bytes() {
            return self.sight(root, &head).check_is_no_rivals(root, self.sink, &self.place(record)?);
        }
        let read = |offset, length| {
            let (place, run) = offshoot_filetree::locate(&record.header.layout, offset);
            let range = place..place + run.min(length as u64);
            let part = wait(offshoot_state::remote::download::fetch_version(
                &object,
                head.etag.clone(),
                Some(head.len),
                range,
            ))?;
            Ok(part.map(|(_, data)| data.into()).unwrap_or_default())
        };
        if etag.is_some_and(|etag| !etag.is_empty() && head.etag.is_some() && head.has_etag(Some(&etag)))
            || Checkpoints::default().holds(record.body, read)?
        {
            stragglers::remove(root, &object, &head)?;
        }
        Ok(())
    }

    /// False if it has to be looked at again.
    fn replace(
        &self,
        root: &SinkRoot,
        record: &Record,
        bodies: &Path,
        object: &Object,
        old: Option<&Head>,
    ) -> Result<bool> {
        let metadata = describe(&self.stamp(root, record), self.is_tree.then_some(&record.header));
        let (len, body) = (record.content_bytes(), || blocks(record.content(bodies)));
        let upload = wait(async { Ok(object.begin_upload(&metadata).await?) })?;
        let finish = || {
            let etag = match wait(async { Ok(upload.stream_part(0, len, body).await) })? {
                Err(error) if error.kind == ErrorKind::UploadLost => return Ok(None),
                sent => sent?,
            };
            check_ownership(root, object).and_then(|()| wait(async { Ok(upload.replace(old, &etag).await?) }))
        };
        let outcome = finish();
        let Ok(Some(etag)) = outcome else { return wait(upload.abort().map(Ok)).and(outcome).map(|_| false) };
        let mut etags = self.etags.lock();
        if !record.is_version() && etags.len() < ETAGS_MAX {
            etags.insert(record.index, etag);
        }
        Ok(true)
    }
}

fn check_ownership(root: &SinkRoot, object: &Object) -> Result<()> {
    match root.folder.ownership(OUTAGE_MAX) {
        offshoot_state::mirror::Ownership::Ours => Ok(()),
        _ => fail(format!("can't write `{object}`: another root may have taken the run over")),
    }
}

fn blocks(content: impl Iterator<Item = Result<Vec<u8>>> + Send + 'static) -> impl Stream<Item = io::Result<Bytes>> {
    stream::try_unfold(content, async |mut content| {
        let (block, content) = tokio::task::spawn_blocking(move || (content.next(), content)).await?;
        Ok(block
            .transpose()
            .map_err(|fault| io::Error::other(Error::from(fault)))?
            .map(|block| (block.into(), content)))
    })
}

impl Outlet for BucketOutlet {
    fn place(&self, record: &Record) -> Result<PathBuf> {
        Ok(self.object(record)?.to_string().into())
    }

    fn check(&mut self, root: &SinkRoot, record: &Record) -> Result<()> {
        let object = self.object(record)?;
        if record.content_bytes() > OBJECT_BYTES_MAX {
            return Err(Fault::OverLimit(format!(
                "`{object}` is over the 5 GiB that an object may have with `retain`"
            )));
        }
        keeping::check_unread(root, &object.to_string())?;
        self.compare_with_original(root, record, &object)?;
        Addition::note(root, &self.place(record)?, self.sink)?;
        wait(unlisted::check_key(root, &object, false))
    }

    fn look(&self, root: &SinkRoot, record: &Record) -> Result<Option<Sight>> {
        Ok(offshoot_s3::wait(self.object(record)?.head_or_reason())?.map(|head| self.sight(root, &head)))
    }

    /// Keys that may not list uploads leave only the conditions.
    fn take_away(&mut self, _root: &SinkRoot, records: &[Record]) -> Result<()> {
        at_once(records, |record| {
            let object = self.object(record)?;
            match offshoot_s3::wait(object.abort_uploads_starting(object.key(), |it| it.object.key() == object.key())) {
                Err(error) if error.kind != ErrorKind::Denied => Err(error.into()),
                _ => Ok(()),
            }
        })
    }

    fn show(&mut self, root: &SinkRoot, records: &[Record], bodies: &Path) -> Result<()> {
        at_once(records, |record| self.show_one(root, record, bodies))?;
        offshoot_state::remote::endpoints::note(root, &self.target)
    }

    /// A successor that finds a group unshown knows that this root will remove nothing for it.
    fn remove(&mut self, root: &SinkRoot, records: &[Record]) -> Result<()> {
        check_ownership(root, &self.target)?;
        at_once(records, |record| self.remove_one(root, record))
    }

    /// If the file has gone, the one request that the journal doesn't know of has arrived.
    fn doubt_removals(&self, root: &SinkRoot, records: &[Record]) -> Result<()> {
        at_once(records, |record| match self.look(root, record)?.map(|sight| sight.index) {
            None => Ok(()),
            Some(Some(index)) if index > record.index => Ok(()),
            Some(_) => stragglers::doubt(root, &self.object(record)?),
        })?;
        root.journal.sync()
    }

    fn note_lasting(&self, root: &SinkRoot, record: &Record) -> Result<()> {
        if self.is_tree {
            roll_call::note_tree(root, &self.target)?;
        }
        let mut written = Paths::default();
        written.push(&self.place(record)?, self.sink);
        Fact::Written(written).note(root)
    }
}
