//! One part of a multipart upload: how large it is, where it waits, and how it is sent.
//!
//! An object's length isn't known ahead, and it can't have over [`PARTS_MAX`] parts. So the last parts grow beyond what
//! memory holds. Those wait in a scratch file, and are sent without the library, which takes a body only from memory.

use super::answers::Refusal;
use super::bucket::Location;
use super::{CONNECT_TIMEOUT, SILENCE_MAX, explain};
use crate::error::{Context, Result, fail};
use crate::prefix::{Prefix, block_length};
use bytes::Bytes;
use futures::{Stream, stream};
use object_store::PutPayloadMut;
use object_store::multipart::MultipartStore;
use object_store::signer::Method;
use offshoot_os::{read_at, write_at};
use offshoot_treatment::Fault;
use reqwest::header::{CONTENT_LENGTH, ETAG};
use reqwest::{Body, Client, StatusCode};
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

/// S3's own limits. It allows parts of 5 GiB.
pub const PARTS_MAX: usize = 10_000;
const PART_BYTES_MIN: u64 = 5 << 20;
const PART_BYTES_MAX: u64 = 4 << 30;
/// Parts start at this size, and double after each thousand as far as memory allows.
const FIRST_PART_BYTES: u64 = 8 << 20;
/// From this part on they double after each five hundred, whatever memory allows.
const FIRST_LATE_PART: usize = 5000;
/// Smaller pieces are copied, so that each needn't be a write of its own.
const SHARED_PIECE_BYTES_MIN: usize = 32 << 10;
/// The pause doubles after each, so they span about half a minute.
const TRIES_MAX: u32 = 9;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// A file that is sent more slowly than this is sent again.
const BYTES_A_SECOND_MIN: u64 = 256 << 10;

pub struct Part {
    index: usize,
    pub len: u64,
    pub capacity: u64,
    content: Content,
}

enum Content {
    Memory(PutPayloadMut),
    File(File, Prefix),
}

fn capacity(index: usize, memory_bytes_max: u64) -> u64 {
    let late = index.checked_sub(FIRST_LATE_PART).map_or(0, |late| (2 * FIRST_PART_BYTES) << (late / 500));
    (FIRST_PART_BYTES << (index / 1000)).min(memory_bytes_max).max(late).clamp(PART_BYTES_MIN, PART_BYTES_MAX)
}

impl Part {
    /// `buffer_bytes_max` is shared with the parts that are being sent.
    pub fn new(index: usize, buffer_bytes_max: u64, scratch: &Path) -> Result<Self> {
        let capacity = capacity(index, buffer_bytes_max / 3);
        let content = if capacity <= buffer_bytes_max && index < FIRST_LATE_PART {
            Content::Memory(PutPayloadMut::new())
        } else {
            Content::File(tempfile::tempfile_in(scratch).cant("write in", scratch)?, Prefix::default())
        };
        Ok(Self { index, len: 0, capacity, content })
    }

    pub fn memory_bytes(&self) -> u64 {
        if matches!(self.content, Content::Memory(_)) { self.len } else { 0 }
    }

    /// Takes as much of `data` as fits.
    pub fn fill(&mut self, data: &mut Bytes, scratch: &Path) -> Result<()> {
        let taken = data.split_to((self.capacity - self.len).min(data.len() as u64) as usize);
        self.len += taken.len() as u64;
        match &mut self.content {
            Content::Memory(payload) if taken.len() < SHARED_PIECE_BYTES_MIN => payload.extend_from_slice(&taken),
            Content::Memory(payload) => payload.push(taken),
            Content::File(file, written) => {
                write_at(file, written.len, &taken).cant("write in", scratch)?;
                *written = written.then(&taken);
            }
        }
        Ok(())
    }

    /// Gives its ETag.
    pub async fn send(self, location: &Location, upload: &String) -> Result<String> {
        match self.content {
            Content::Memory(payload) => {
                let sent = location.sender().put_part(&location.key, upload, self.index, payload.freeze()).await;
                sent.map(|part| part.content_id).map_err(|error| location.cant("write", &error))
            }
            Content::File(file, written) => send_file(location, upload, self.index, Arc::new(file), written).await,
        }
    }
}

async fn send_file(
    location: &Location,
    upload: &str,
    index: usize,
    file: Arc<File>,
    written: Prefix,
) -> Result<String> {
    let mut tries = 1;
    loop {
        match try_file(location, upload, index, file.clone(), written).await? {
            Ok(etag) => return Ok(etag),
            Err(refusal) if refusal.is_passing && tries < TRIES_MAX => {
                tokio::time::sleep(FIRST_PAUSE * (1 << (tries - 1))).await;
            }
            Err(refusal) => return fail(format!("can't write `{location}`: {}", refusal.reason)),
        }
        tries += 1;
    }
}

async fn try_file(
    location: &Location,
    upload: &str,
    index: usize,
    file: Arc<File>,
    written: Prefix,
) -> Result<Result<String, Refusal>> {
    static CLIENT: LazyLock<reqwest::Result<Client>> = LazyLock::new(|| {
        Client::builder().redirect(reqwest::redirect::Policy::none()).connect_timeout(CONNECT_TIMEOUT).build()
    });
    let client = CLIENT.as_ref().map_err(|error| Fault::Failed(explain(error)))?;
    let url = location.signed(Method::PUT, [("partNumber", &(index + 1).to_string()), ("uploadId", upload)]).await?;
    let request = client.put(url).header(CONTENT_LENGTH, written.len).body(Body::wrap_stream(blocks(file, written)));
    let answer = match request.timeout(SILENCE_MAX + Duration::from_secs(written.len / BYTES_A_SECOND_MIN)).send().await
    {
        Ok(answer) => answer,
        Err(error) => return Ok(Err(Refusal { reason: explain(&error.without_url()), is_passing: true })),
    };
    let status = answer.status();
    if let (StatusCode::OK, Some(Ok(etag))) = (status, answer.headers().get(ETAG).map(|etag| etag.to_str())) {
        return Ok(Ok(etag.into()));
    }
    let refusal = Refusal::read(status, &answer.text().await.unwrap_or_default());
    Ok(Err(Refusal { reason: format!("the server answers {status}: {}", refusal.reason), ..refusal }))
}

/// The last block is held back if the file isn't what was written, so that the server drops the part.
fn blocks(file: Arc<File>, written: Prefix) -> impl Stream<Item = io::Result<Vec<u8>>> {
    let next = move |sent: Prefix| {
        let length = block_length(sent.len, written.len);
        let block = read_at(&file, sent.len, length)?;
        let sent = sent.then(&block);
        if block.len() < length || sent.len == written.len && sent != written {
            return Err(io::Error::other("a scratch file is damaged"));
        }
        Ok((length > 0).then_some((block, sent)))
    };
    stream::try_unfold(Prefix::default(), move |sent| {
        let next = next.clone();
        async move { tokio::task::spawn_blocking(move || next(sent)).await? }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::TryStreamExt;

    #[test]
    fn five_tebibytes_fit_in_any_memory() {
        for memory in [0, 5 << 20, 100 << 20, u64::MAX] {
            let sizes: Vec<_> = (0..PARTS_MAX).map(|index| capacity(index, memory)).collect();
            assert!(sizes.iter().all(|size| (5 << 20..=5 << 30).contains(size)));
            assert!(sizes.iter().sum::<u64>() > 5 << 40);
        }
    }

    #[test]
    fn a_late_part_waits_in_a_file_whose_damage_is_noticed() {
        let (scratch, data) = (tempfile::tempdir().unwrap(), Bytes::from_iter((0..1_300_000).map(|at| at as u8)));
        let mut part = Part::new(FIRST_LATE_PART, 16 << 20, scratch.path()).unwrap();
        part.fill(&mut data.clone(), scratch.path()).unwrap();
        let Content::File(file, written) = part.content else { panic!("it is in memory") };
        let file = Arc::new(file);
        let read = || crate::remote::wait(async { Ok(blocks(file.clone(), written).try_concat().await) }).unwrap();
        assert!(read().unwrap() == data);
        write_at(&file, 7, b"!").unwrap();
        assert!(read().is_err());
    }
}
