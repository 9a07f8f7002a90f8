//! A sink's side of `_stage`: it has the store copy each staged object into its upload.

use super::{Request, Uploader};
use crate::error::Result;
use crate::locators::{Locator, Run, misplaced};
use crate::prefix::Prefix;
use crate::remote::part::{PART_BYTES_MIN, least_bytes};
use crate::remote::{reach, wait};
use crate::store::Store;
use bytes::Bytes;
use offshoot_s3::{ErrorKind, Object, Upload};
use offshoot_treatment::Fault;
use std::ops::Range;

/// A store copies many parts at once faster than one. Ten thousand of these would be too few, so later ones grow.
const COPY_BYTES_MIN: u64 = 8 << 20;
const COPY_DOUBLES_AFTER_PARTS: usize = 500;

impl Uploader {
    pub(super) fn add_records(&mut self, mut records: Bytes) -> Result<()> {
        while let Some(run) = self.records.as_mut().map_or(Ok(None), |parser| parser.next(&mut records))? {
            match run {
                Run::Bytes(data) => self.take_data(data)?,
                Run::At(Locator::Staged { key, content }) => self.add_staged(self.target.with_key(&key)?, content)?,
                Run::At(_) => return misplaced(),
            }
        }
        Ok(())
    }

    /// Only what is too short to be a part, or is needed to make one of that, passes through this engine.
    fn add_staged(&mut self, object: Object, content: Prefix) -> Result<()> {
        self.download_short_end()?;
        let upload = self.open_upload()?;
        upload.content = upload.content.joined(content);
        self.state.received = self.state.received.joined(content);
        let mut rest = 0..content.len;
        while !rest.is_empty() {
            let (least, len) = (least_bytes(self.parts), rest.end - rest.start);
            let taken = match self.filling.as_ref().map(|part| part.len) {
                Some(filled) if filled >= least => {
                    self.begun()?;
                    self.take_part().and_then(|part| self.send(part)).map(|()| 0)?
                }
                Some(filled) => self.download(&object, rest.start..rest.start + len.min(least - filled))?,
                None if len < least => {
                    self.short_end = Some((object, rest));
                    break;
                }
                None => {
                    let usual = least.max(COPY_BYTES_MIN << (self.parts / COPY_DOUBLES_AFTER_PARTS).min(5));
                    let taken = len / (len / usual).max(1);
                    self.copy(object.clone(), rest.start..rest.start + taken, false).map(|()| taken)?
                }
            };
            rest.start += taken;
        }
        Ok(())
    }

    /// More follows it, so it can't be the last part.
    pub(super) fn download_short_end(&mut self) -> Result<()> {
        let Some((object, mut rest)) = self.short_end.take() else { return Ok(()) };
        while !rest.is_empty() {
            rest.start += self.download(&object, rest.clone())?;
        }
        Ok(())
    }

    /// Takes the start of `range`, and says how much.
    fn download(&mut self, object: &Object, range: Range<u64>) -> Result<u64> {
        let len = PART_BYTES_MIN.min(range.end - range.start);
        let read = wait(async { Ok(object.read_range(range.start..range.start + len, None).await) })?;
        match read.map_err(|error| cant_copy(&self.store, object, error))?.1 {
            data if data.len() as u64 == len => self.fill(data).map(|()| len),
            _ => Err(removed(object)),
        }
    }

    pub(super) fn copy(&mut self, object: Object, range: Range<u64>, is_last: bool) -> Result<()> {
        let (index, store) = (self.next_part()?, self.store.clone());
        let copy = async move |upload: Upload| match upload.copy_part(index, &object, range, None).await {
            Ok(etag) => Ok((upload.id, etag)),
            Err(error) => Err(cant_copy(&store, &object, error)),
        };
        let task = self.spawn_part(is_last, copy)?;
        self.note_sent(Request { upload: self.unsaved.len() - 1, bytes: 0, memory_bytes: 0, task }, PART_BYTES_MIN)
    }
}

fn cant_copy(store: &Store, object: &Object, error: offshoot_s3::Error) -> Fault {
    match error.kind {
        ErrorKind::UploadLost => Fault::StaleState,
        ErrorKind::Missing => removed(object),
        ErrorKind::Denied => reach::give_up(store, object, error.into()),
        _ => error.into(),
    }
}

fn removed(object: &Object) -> Fault {
    Fault::Failed(format!("`{object}`, in which the run had staged output, has been removed or changed"))
}
