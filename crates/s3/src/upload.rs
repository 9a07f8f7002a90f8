//! Multipart uploads, which nobody can see until they are completed, and copies inside the store.

use crate::answers::{COPY_SOURCE, element};
use crate::bucket::{Request, Server};
use crate::error::{Error, ErrorKind, Result};
use crate::limits::REQUESTS_MAX;
use crate::object::{Head, Metadata, Object, real_etag};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http::header::{ETAG, SERVER};
use http::{Method, Response};
use object_store::multipart::MultipartStore;
use object_store::{Attribute, Attributes, ObjectStore, PutPayload};
use offshoot_web::patience::{FIRST_SILENCE_MAX, SILENCES_MAX, is_ending};
use quick_xml::escape::{partial_escape, unescape};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

/// A server may be silent while it copies, so a larger object goes in parts. Ten thousand of them make 5 TiB.
const COPY_BYTES_MAX: u64 = 526 << 20;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Upload {
    pub object: Object,
    pub id: String,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
struct UploadsPage {
    upload: Vec<ListedUpload>,
    is_truncated: bool,
    next_key_marker: String,
    next_upload_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedUpload {
    key: String,
    upload_id: String,
}

/// Named by its outermost element, so that no other answer passes for an empty list.
#[derive(Deserialize)]
enum Listed {
    ListPartsResult(PartsPage),
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "PascalCase", default)]
struct PartsPage {
    part: Vec<ListedPart>,
    is_truncated: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedPart {
    /// From 1.
    part_number: usize,
    #[serde(default)]
    e_tag: String,
}

impl Object {
    /// The content type follows from the key's extension.
    pub async fn begin_upload(&self, metadata: &Metadata) -> Result<Upload> {
        let id = self.bucket.client.create_multipart_opts(&self.key, self.attributes(metadata).into()).await;
        Ok(Upload { object: self.clone(), id: id.map_err(|error| self.cant("write", error))? })
    }

    fn attributes(&self, metadata: &Metadata) -> Attributes {
        let own = metadata.iter().map(|(name, value)| (Attribute::Metadata(name.clone().into()), value.clone()));
        Attributes::from_iter(own.chain([(Attribute::ContentType, content_type(self.key()).into())]))
    }

    /// Aborts the chosen ones among the unfinished uploads below this folder, whoever began them.
    pub async fn abort_uploads(&self, is_chosen: impl Fn(&Self) -> bool) -> Result<()> {
        self.abort_uploads_starting(&self.prefix(), |upload| is_chosen(&upload.object)).await
    }

    /// The same for those in this bucket whose keys start with `prefix`.
    pub async fn abort_uploads_starting(&self, prefix: &str, is_chosen: impl Fn(&Upload) -> bool) -> Result<()> {
        let mut page = UploadsPage::default();
        loop {
            let after = [("key-marker", &*page.next_key_marker), ("upload-id-marker", &page.next_upload_id_marker)];
            let after = after.into_iter().filter(|(_, marker)| !marker.is_empty());
            let next = self.list_uploads(prefix, after.collect()).await?;
            let upload =
                |it: &ListedUpload| Some(Upload { object: self.with_key(&it.key).ok()?, id: it.upload_id.clone() });
            let chosen = next.upload.iter().filter_map(upload).filter(&is_chosen);
            stream::iter(chosen).for_each_concurrent(REQUESTS_MAX, Upload::abort).await;
            let markers = |page: &UploadsPage| (page.next_key_marker.clone(), page.next_upload_id_marker.clone());
            if !next.is_truncated || markers(&next) == markers(&page) {
                return Ok(());
            }
            page = next;
        }
    }

    /// The ids of the unfinished uploads whose keys start with this one. `None` unless one answer gives them all.
    pub async fn upload_ids(&self) -> Option<BTreeSet<String>> {
        let page = self.list_uploads(self.key(), Vec::new()).await.ok().filter(|page| !page.is_truncated)?;
        Some(page.upload.into_iter().map(|it| it.upload_id).collect())
    }

    async fn list_uploads<'a>(&self, prefix: &'a str, mut query: Vec<(&'a str, &'a str)>) -> Result<UploadsPage> {
        query.extend([("prefix", prefix), ("uploads", "")]);
        let answer = self.bucket.send(Request { query: &query, ..Default::default() }).await;
        let parse = |body: &[u8]| quick_xml::de::from_reader(body).map_err(|error| Error::other(error.to_string()));
        answer.and_then(|it| parse(it.body())).map_err(|error| self.cant("list the uploads in", error))
    }

    /// For a key that isn't in use: whether an object there could be copied into parts of unequal sizes, and then removed
    /// for good. Not every store can do the first, so it must be one that is known to. In doubt, it couldn't.
    pub async fn can_be_a_piece(&self) -> bool {
        let Ok(answer) = self.bucket.send(Request { query: &[("versioning", "")], ..Default::default() }).await else {
            return false;
        };
        let server = answer.headers().get(SERVER).map_or(&[][..], |name| name.as_bytes());
        ["AmazonS3", "MinIO", "SeaweedFS"].iter().any(|known| server.starts_with(known.as_bytes()))
            // It would copy the ciphertext.
            && (!server.starts_with(b"SeaweedFS") || self.bucket.settings.encryption.is_empty())
            && element(&String::from_utf8_lossy(answer.body()), "Status").is_none()
            && matches!(self.head().await, Ok(None))
            && self.remove_if_unchanged(&Head::default()).await.is_ok()
    }

    /// No byte passes through this machine. `head` is this object's.
    pub async fn copy_to(&self, copy: &Self, head: &Head) -> Result<()> {
        // Not every store can copy a part, and those that can't have no small limit on a whole copy.
        if head.len > COPY_BYTES_MAX {
            match self.copy_in_parts(copy, head).await {
                Err(error) if error.kind == ErrorKind::Other => return self.copy_whole(copy).await.or(Err(error)),
                copied => return copied,
            }
        }
        self.copy_whole(copy).await
    }

    async fn copy_whole(&self, copy: &Self) -> Result<()> {
        let encryption = copy.bucket.settings.encryption.iter().map(|(name, value)| (name.to_string(), value.clone()));
        let headers = encryption.chain([(COPY_SOURCE.into(), self.bucket.path_of(self.key()))]).collect();
        let copied = copy.bucket.send(Request { method: Method::PUT, key: copy.key(), query: &[], headers }).await;
        copied.map(drop).map_err(|error| self.cant("copy", error))
    }

    async fn copy_in_parts(&self, copy: &Self, head: &Head) -> Result<()> {
        let upload = copy.begin_upload(&head.metadata).await?;
        let part = |index: u64| {
            let range = index * COPY_BYTES_MAX..head.len.min((index + 1) * COPY_BYTES_MAX);
            upload.copy_part(index as usize, self, range, head.etag.clone())
        };
        let parts = stream::iter(0..head.len.div_ceil(COPY_BYTES_MAX)).map(part).buffered(REQUESTS_MAX);
        match parts.try_collect::<Vec<_>>().await {
            Ok(etags) => upload.complete(&etags, || {}).await.map(drop),
            Err(error) => {
                upload.clone().abort().await;
                Err(error)
            }
        }
    }
}

impl Upload {
    /// Parts count from 0. Gives the ETag.
    pub async fn put_part(&self, index: usize, pieces: impl IntoIterator<Item = Bytes>) -> Result<String> {
        let Object { bucket, key } = &self.object;
        let sent = bucket.client.put_part(key, &self.id, index, pieces.into_iter().collect()).await;
        sent.map(|part| part.content_id).map_err(|error| self.object.cant("write", error))
    }

    /// The same for a part that isn't in memory. `body` gives its `len` bytes, anew for each try.
    pub async fn stream_part<S>(&self, index: usize, len: u64, body: impl Fn() -> S) -> Result<String>
    where
        S: Stream<Item = io::Result<Bytes>> + Send + 'static,
    {
        let query = &[("partNumber", &*(index + 1).to_string()), ("uploadId", &self.id)];
        let request = Request { method: Method::PUT, key: self.object.key(), query, headers: Vec::new() };
        let answer = self.object.bucket.send_with(request, len, body).await;
        let etag = answer.and_then(|it| Ok(it.headers().get(ETAG).ok_or_else(no_etag)?.to_str().unwrap_or("").into()));
        etag.map_err(|error| self.object.cant("write", error))
    }

    /// The same for a range of an object, which the store copies. With an `etag`, it must have that one.
    pub async fn copy_part(
        &self,
        index: usize,
        from: &Object,
        range: Range<u64>,
        etag: Option<String>,
    ) -> Result<String> {
        let range = (format!("{COPY_SOURCE}-range"), format!("bytes={}-{}", range.start, range.end - 1));
        let source = [(COPY_SOURCE.into(), from.bucket.path_of(from.key())), range];
        let headers = source.into_iter().chain(etag.map(|etag| (format!("{COPY_SOURCE}-if-match"), etag))).collect();
        let query = &[("partNumber", &*(index + 1).to_string()), ("uploadId", &self.id)];
        let answer =
            self.object.bucket.send(Request { method: Method::PUT, key: self.object.key(), query, headers }).await;
        answer.and_then(|answer| etag_in(&answer).ok_or_else(no_etag)).map_err(|error| from.cant("copy", error))
    }

    /// Whether the store says that it no longer has all `parts` of it, as after a completion too. In doubt it doesn't,
    /// since an upload can be completed without the right to ask.
    ///
    /// They are counted, since on some servers a part that arrives after an abort brings the upload back, with it alone.
    pub async fn is_lost(&self, parts: usize) -> bool {
        match self.list_parts(parts).await {
            Ok(listed) => listed.len() < parts,
            Err(error) => error.kind == ErrorKind::Missing,
        }
    }

    /// Whether it was never completed, and now can't be. MinIO drops the parts if a completion's connection breaks, and
    /// keeps the upload, which a finished one takes away. Other stores may show a completed upload like that.
    pub async fn abort_if_spoilt(&self, parts: usize) -> bool {
        let is_spoilt = self.object.server().await == Some(Server::MinIO)
            && self.list_parts(parts).await.is_ok_and(|listed| listed.len() < parts);
        // The completion may only be slow.
        is_spoilt && self.object.bucket.client.abort_multipart(&self.object.key, &self.id).await.is_ok()
    }

    /// The ETags of those of the first `parts` that the store has, by number. A part that was sent twice may be listed twice.
    async fn list_parts(&self, parts: usize) -> Result<BTreeMap<usize, String>> {
        let (mut listed, mut last) = (BTreeMap::new(), 0);
        loop {
            let query = &[("part-number-marker", &*last.to_string()), ("uploadId", &self.id)];
            let answer =
                self.object.bucket.send(Request { key: self.object.key(), query, ..Default::default() }).await?;
            let Listed::ListPartsResult(page) =
                quick_xml::de::from_reader(&answer.body()[..]).map_err(|error| Error::other(error.to_string()))?;
            let (marker, found) = (last, page.part.into_iter().map(|part| (part.part_number, part.e_tag)));
            listed
                .extend(found.inspect(|(number, _)| last = last.max(*number)).filter(|it| (1..=parts).contains(&it.0)));
            if last >= parts || last == marker || !page.is_truncated {
                return Ok(listed);
            }
        }
    }

    /// Gives the object's ETag. `note_doubt` is called after each failed try that may yet take effect.
    ///
    /// Of two tries at one part, the store may keep the one whose answer was lost. It has the same bytes, but under
    /// SSE-KMS another ETag.
    pub async fn complete(&self, etags: &[String], note_doubt: impl Fn()) -> Result<Option<String>> {
        let completed = self.complete_with(etags, &note_doubt).await;
        if completed.as_ref().is_err_and(|error| error.has_code("InvalidPart"))
            && let Ok(listed) = self.list_parts(etags.len()).await.map(|listed| Vec::from_iter(listed.into_values()))
            && listed.len() == etags.len()
            && listed != etags
        {
            return self.complete_with(&listed, note_doubt).await;
        }
        completed
    }

    /// The same for one with no parts, which no store completes. The object is put, unless the upload has been aborted.
    pub async fn complete_empty(&self, metadata: &Metadata, note_doubt: impl Fn()) -> Result<Option<String>> {
        let (object, lost) =
            (&self.object, Error { kind: ErrorKind::Missing, code: Some("NoSuchUpload".into()), ..Error::other("") });
        if self.is_lost(0).await {
            return Err(object.cant("write", lost));
        }
        let put = object.bucket.client.put_opts(&object.key, PutPayload::new(), object.attributes(metadata).into());
        let etag = put.await.inspect_err(|_| note_doubt()).map_err(|error| object.cant("write", error))?.e_tag;
        self.clone().abort().await;
        Ok(real_etag(etag))
    }

    async fn complete_with(&self, etags: &[String], note_doubt: impl Fn()) -> Result<Option<String>> {
        let answer = self.ask_to_complete(etags, Vec::new(), note_doubt).await;
        answer.map(|answer| real_etag(etag_in(&answer))).map_err(|error| self.object.cant("write", error))
    }

    pub(crate) async fn ask_to_complete(
        &self,
        etags: &[String],
        headers: Vec<(String, String)>,
        note_doubt: impl Fn(),
    ) -> Result<Response<Bytes>> {
        let part = |(number, etag): (u32, &String)| {
            format!("<Part><PartNumber>{number}</PartNumber><ETag>{}</ETag></Part>", partial_escape(etag))
        };
        let parts = String::from_iter((1..).zip(etags).map(part));
        let body = Bytes::from(format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"));
        let (object, query) = (&self.object, &[("uploadId", &*self.id)]);
        let request = Request { method: Method::POST, key: object.key(), query, headers };
        object
            .bucket
            .send_noting_doubt(request, body.len() as u64, || stream::iter([Ok(body.clone())]), note_doubt)
            .await
    }

    /// Follows a completion that didn't find the upload. An earlier try may have taken it, and still be at work, so this
    /// looks for the object for as long as a silent store is waited for.
    pub async fn appears(&self, is_ours: impl Fn(&Head) -> bool) -> Result<bool> {
        self.appears_by(Instant::now() + FIRST_SILENCE_MAX * ((1 << SILENCES_MAX) - 1), is_ours).await
    }

    pub async fn appears_by(&self, end: Instant, is_ours: impl Fn(&Head) -> bool) -> Result<bool> {
        while !self.object.head().await?.is_some_and(|head| is_ours(&head)) {
            if is_ending() || Instant::now() >= end {
                return Ok(false);
            }
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
        Ok(true)
    }

    /// What a failure leaves behind only takes up room, so it isn't reported.
    pub async fn abort(self) {
        _ = self.object.bucket.client.abort_multipart(&self.object.key, &self.id).await;
    }
}

pub(crate) fn etag_in(document: &Response<Bytes>) -> Option<String> {
    Some(unescape(element(&String::from_utf8_lossy(document.body()), "ETag")?).ok()?.into())
}

fn no_etag() -> Error {
    Error::other("the server gives no ETag for a part")
}

fn content_type(key: &str) -> &'static str {
    // Players of HLS go by the registered types, and the library's table has older ones.
    match key.rsplit_once('.') {
        Some((_, "ts")) => "video/mp2t",
        Some((_, "m3u8")) => "application/vnd.apple.mpegurl",
        _ => mime_guess::from_path(key).first_raw().unwrap_or("application/octet-stream"),
    }
}
