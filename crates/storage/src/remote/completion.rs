//! The root's half of a sink on object storage: it completes the uploads that an acknowledged state names.

use super::batch::{STAMP, Upload};
use super::bucket::{Location, UPLOAD_IS_GONE};
use super::{REQUESTS_MAX, wait, web};
use crate::encoding::key_of;
use crate::error::{Result, diverged, fail};
use crate::prefix::Prefix;
use crate::root::Root;
use crate::sinks::{Publisher, SinkState};
use crate::syncs::Syncs;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::Attribute;
use object_store::multipart::{MultipartStore, PartId};
use object_store::signer::Method;
use reqwest::StatusCode;
use std::path::Path;

pub struct Completion {
    target: Location,
}

impl Completion {
    pub fn new(state: &SinkState) -> Result<Self> {
        Ok(Self { target: Location::parse(&state.path)? })
    }

    fn for_each(
        &self,
        from: &SinkState,
        to: &SinkState,
        work: impl AsyncFn(Location, &Upload) -> Result<()>,
    ) -> Result<()> {
        to.uploads.visit(&self.target, from.boundaries / 2, |uploads, _| {
            let work = stream::iter(uploads).map(async |upload| work(self.target.with_key(&upload.key)?, upload).await);
            wait(work.buffer_unordered(REQUESTS_MAX).try_collect())
        })
    }
}

impl Publisher for Completion {
    fn staging(&self) -> &Path {
        Path::new("")
    }

    fn prepare(&mut self, root: &Root, from: &SinkState, to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        self.for_each(from, to, async |location, upload| {
            root.claims.lock().write(Path::new(&location.to_string()), key_of(&(to.id, upload.index)))?;
            if is_published(root, &location, upload).await? { Ok(()) } else { check_staged(&location, upload).await }
        })
    }

    fn publish(&mut self, root: &Root, from: &SinkState, to: &SinkState, _syncs: &mut Syncs) -> Result<()> {
        self.for_each(from, to, async |location, upload| {
            if is_published(root, &location, upload).await? {
                let _ = location.client().abort_multipart(&location.key, &upload.id).await;
                return Ok(());
            }
            let parts = upload.etags.iter().map(|etag| PartId { content_id: etag.clone() }).collect();
            match location.client().complete_multipart(&location.key, &upload.id, parts).await {
                Ok(_) => Ok(()),
                // The answer to an earlier try may have been lost.
                Err(_) if stamp_of(&location).await?.as_ref() == Some(&upload.stamp) => Ok(()),
                Err(error) => Err(location.cant("write", &error)),
            }
        })
    }

    fn tidy(&mut self, _from: &SinkState, to: &SinkState) {
        if to.complete {
            let remove = |_: &[Upload], place: Option<&Location>| {
                place.map_or(Ok(()), |place| wait(place.remove().then(async |()| Ok(()))))
            };
            let _ = to.uploads.visit(&self.target, 0, remove);
        }
    }

    fn discard(&mut self, _root: &Root) {}
}

async fn stamp_of(location: &Location) -> Result<Option<String>> {
    let head = location.head().await?;
    Ok(head.and_then(|head| Some(head.attributes.get(&Attribute::Metadata(STAMP.into()))?.to_string())))
}

/// Whether an earlier root of this run has published the same bytes. It fails if that published others.
async fn is_published(root: &Root, location: &Location, upload: &Upload) -> Result<bool> {
    if root.incarnation == 1 {
        return Ok(false);
    }
    let Some(stamp) = stamp_of(location).await? else { return Ok(false) };
    if stamp == upload.stamp {
        return Ok(true);
    }
    if stamp.split('-').next().and_then(|time| time.parse::<i64>().ok()).is_none_or(|time| time < root.created_ns) {
        return Ok(false);
    }
    let Some(object) = location.get(Default::default()).await? else { return Ok(false) };
    let content = object.into_stream().try_fold(Prefix::default(), async |prefix, data| Ok(prefix.then(&data))).await;
    if content.map_err(|error| location.cant("read", &error))? == upload.content {
        Ok(true)
    } else {
        diverged(location)
    }
}

/// An upload that has expired must fail the commit before the journal has it. Any other answer is left to the
/// completion, which retries, and which needs no right to list parts.
async fn check_staged(location: &Location, upload: &Upload) -> Result<()> {
    let url = location.signed(Method::GET, [("uploadId", &upload.id), ("max-parts", "1")]).await?;
    let Ok(answer) = web::client()?.get(url).send().await else { return Ok(()) };
    let status = answer.status();
    // Some servers list an upload that is gone as having no parts.
    let has_no_parts = answer.text().await.is_ok_and(|list| list.contains("</ListParts") && !list.contains("<Part>"));
    if status == StatusCode::NOT_FOUND || status == StatusCode::OK && has_no_parts {
        return fail(format!("can't write `{location}`: {UPLOAD_IS_GONE}"));
    }
    Ok(())
}
