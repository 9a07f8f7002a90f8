//! Joins the pieces that [`_stage_piece`](super::piece) has staged into their sink's upload.
//!
//! A store copies only from finished objects, which can be read. So the pieces are completed only once the sink's input
//! has ended, when all that it waits for has succeeded, and each is removed as soon as it has been copied.

use crate::remote::leftovers::hidden_name;
use crate::remote::part::{PART_BYTES_MIN, Part};
use crate::root::SinkRoot;
use futures::{StreamExt, TryStreamExt, stream};
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{ErrorKind, Object, Upload};
use offshoot_state::access::Access;
use offshoot_state::encoding::key_of;
use offshoot_state::error::Result;
use offshoot_state::prefix::BLOCK_BYTES;
use offshoot_state::remote::batch::Staged;
use offshoot_state::remote::download::fetch_version;
use offshoot_state::remote::facts::Fact;
use offshoot_state::remote::metadata::stamp_of;
use offshoot_state::remote::offers::{Token, token};
use offshoot_state::remote::questions::{Question, ask_for};
use offshoot_state::remote::{reach, wait};
use offshoot_treatment::Fault;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

/// Each may take two small parts, and half of an upload's parts must be left for it to reach its largest size.
const PIECES_MAX: u64 = 2400;
/// A store may be silent while it copies.
const COPIED_PART_BYTES_MAX: u64 = 1 << 30;

pub struct JoinedPiece {
    pub hidden: Object,
    pub token: Token,
    pub len: u64,
    /// The index of its first part in the sink's upload.
    pub first_part: usize,
    /// The bytes before it that are too few for a part. Its own start fills that up.
    pub short: Option<Part>,
}

pub fn hidden_object(sink: &Object, run_id: u64, step: u64) -> Result<Object> {
    Ok(sink.parent().below(&hidden_name(run_id, step))?)
}

pub fn token_of(hash: &[u8; 32]) -> Token {
    token(hash, &Default::default())
}

/// Whether a step stages its piece of `object`. The first answer stands.
pub fn decide(root: &SinkRoot, object: &str, step: u64, is_wanted: bool) -> Result<u64> {
    let (able, way) = (key_of(&("joins pieces", object)), key_of(&("stages its piece", step)));
    if is_wanted && !root.identities.lock().is_known(able)? {
        let sink = reach::check_allowed(object).and_then(|()| Ok(Object::parse(object)?))?;
        let can_join = wait(async { Ok(hidden_object(&sink, root.run_id, 0)?.can_be_a_piece().await) })?;
        if can_join {
            Fact::Folder(sink.parent().to_string()).note_once(root).and_then(|()| root.journal.sync())?;
        }
        root.identities.lock().first_seen(&root.journal, able, can_join.into())?;
    }
    let mut identities = root.identities.lock();
    let mut stages = is_wanted && !identities.is_known(way)? && identities.get(able)? == Some(1);
    if stages {
        let ticket = |number: u64| key_of(&("piece", object, number));
        let given = Vec::from_iter(0..PIECES_MAX).partition_point(|&it| identities.is_known(ticket(it)) != Ok(false));
        identities.first_seen(&root.journal, ticket(given as u64), 0)?;
        stages = (given as u64) < PIECES_MAX;
    }
    identities.first_seen(&root.journal, way, stages.into())
}

impl JoinedPiece {
    /// How much of its start goes into `short`. What it leaves is enough for a part, or nothing.
    fn filling_bytes(&self) -> u64 {
        let lacking = self.short.as_ref().map_or(0, |short| PART_BYTES_MIN - short.len);
        if self.len >= lacking + PART_BYTES_MIN { lacking } else { self.len }
    }

    fn copied_ranges(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let (start, len) = (self.filling_bytes(), self.len - self.filling_bytes());
        let count = len.div_ceil(COPIED_PART_BYTES_MAX);
        (0..count).map(move |at| start + len * at / count..start + len * (at + 1) / count)
    }

    pub fn parts(&self) -> usize {
        usize::from(self.short.is_some()) + self.copied_ranges().count()
    }

    async fn find(&self, store: &Arc<dyn Access>) -> Result<Staged> {
        let (bucket, key) = (self.hidden.bucket().into(), self.hidden.key().into());
        let offered: Option<Staged> =
            ask_for(store.clone(), Question::Offered { bucket, key, token: self.token }).await?;
        match offered {
            Some(staged) if !self.upload(&staged).is_lost(staged.parts.len()).await => Ok(staged),
            _ => Err(Fault::StaleState),
        }
    }

    fn upload(&self, staged: &Staged) -> Upload {
        Upload { object: self.hidden.clone(), id: staged.id.clone() }
    }

    /// Gives the ETag of the hidden object, unless that is another attempt's.
    async fn complete(&self, staged: &Staged) -> Result<Option<String>> {
        match self.upload(staged).complete(&staged.parts, || {}).await {
            Err(error) if error.kind != ErrorKind::UploadLost => return Err(error.into()),
            _ => {}
        }
        match self.hidden.head().await? {
            Some(head) if stamp_of(&head.metadata) == Some(&staged.stamp) && head.len == self.len => Ok(head.etag),
            _ => Err(Fault::StaleState),
        }
    }

    /// Fetches a range of it, and sends that as the end of `part`. Gives the part's ETag.
    async fn send_along(
        &self,
        mut part: Part,
        range: Range<u64>,
        etag: &Option<String>,
        whole: &Upload,
        scratch: &Path,
    ) -> Result<String> {
        part.capacity = part.len + (range.end - range.start);
        for start in range.clone().step_by(BLOCK_BYTES / 2) {
            let block = start..range.end.min(start + BLOCK_BYTES as u64 / 2);
            let read = fetch_version(&self.hidden, etag.clone(), Some(self.len), block).await?;
            part.fill(&mut read.ok_or(Fault::StaleState)?.1, scratch)?;
        }
        unless_gone(part.send(whole).await)
    }

    /// Gives the ETags of its parts.
    async fn copy(&mut self, staged: &Staged, whole: &Upload, scratch: &Path) -> Result<Vec<String>> {
        let (etag, mut etags) = (self.complete(staged).await?, Vec::new());
        let (filling_bytes, ranges) = (self.filling_bytes(), self.copied_ranges());
        if let Some(short) = self.short.take() {
            etags.push(self.send_along(short, 0..filling_bytes, &etag, whole, scratch).await?);
        }
        for range in ranges {
            let index = self.first_part + etags.len();
            etags.push(match whole.copy_part(index, &self.hidden, range.clone(), etag.clone()).await {
                // For some pieces SeaweedFS compares another ETag than the one that it shows.
                Err(error) if error.kind == ErrorKind::Changed => {
                    self.send_along(Part::new(index, 0, scratch)?, range, &etag, whole, scratch).await?
                }
                copied => unless_gone(copied)?,
            });
        }
        // Not every store heeds the condition on a copy, and an attempt that was given up may have used the key meanwhile.
        let is_own = self.hidden.head().await?.is_some_and(|head| stamp_of(&head.metadata) == Some(&staged.stamp));
        if is_own { Ok(etags) } else { Err(Fault::StaleState) }
    }
}

fn unless_gone(etag: offshoot_s3::Result<String>) -> Result<String> {
    etag.map_err(|error| match error.kind {
        ErrorKind::UploadLost | ErrorKind::Missing | ErrorKind::Changed => Fault::StaleState,
        ErrorKind::Denied | ErrorKind::Other => error.into(),
    })
}

/// Adds the pieces to `whole`, and their ETags among those of its other parts.
pub async fn join(
    store: &Arc<dyn Access>,
    pieces: Vec<JoinedPiece>,
    whole: &Upload,
    etags: &mut Vec<String>,
    scratch: &Path,
) -> Result<()> {
    let found: Vec<_> =
        stream::iter(&pieces).map(|piece| piece.find(store)).buffered(REQUESTS_MAX).try_collect().await?;
    let failure = std::sync::OnceLock::new();
    let copy = async |(mut piece, staged): (JoinedPiece, Staged)| {
        let copied = piece.copy(&staged, whole, scratch).await;
        piece.hidden.remove().await;
        copied.map(|etags| (piece.first_part, etags)).map_err(|fault| failure.set(fault)).unwrap_or_default()
    };
    // After a failure, those that are under way still end, so that none is left to be read.
    let begun = pieces.into_iter().zip(found).take_while(|_| failure.get().is_none());
    let mut copied: Vec<_> = stream::iter(begun).map(copy).buffer_unordered(REQUESTS_MAX).collect().await;
    failure.get().cloned().map_or(Ok(()), Err)?;
    copied.sort();
    copied.into_iter().for_each(|(first, own)| _ = etags.splice(first..first, own));
    Ok(())
}
