//! The part of FUSE that one flat, read-only folder needs. A file's name is its number.
//!
//! Records are those of `linux/fuse.h`, version 7.31. The kernel stops asking for what gets `ENOSYS`, such as `open`.

use super::{LazyFile, LazySource};
use rustix::io::Errno;
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::JoinSet;

const LOOKUP: u32 = 1;
const FORGET: u32 = 2;
const GETATTR: u32 = 3;
const READ: u32 = 15;
const STATFS: u32 = 17;
const INIT: u32 = 26;
const INTERRUPT: u32 = 36;
const BATCH_FORGET: u32 = 42;

const VERSION: [u32; 2] = [7, 31];
const ASYNC_READ: u32 = 1;
const ROOT_NODE: u64 = 1;
const FIRST_FILE_NODE: u64 = 2;
const REQUEST_HEADER_BYTES: usize = 40;
const REPLY_HEADER_BYTES: usize = 16;
/// The least that the kernel accepts.
const REQUEST_BYTES_MAX: usize = 8192;
const PAGE_BYTES: u32 = 4096;
const READ_BYTES: u32 = 128 << 10;
/// Nothing ever changes.
const VALID_SECONDS: u64 = 1 << 30;

/// Returns once nothing is mounted. Closing the device fails every read that waits.
pub async fn serve(device: Arc<AsyncFd<OwnedFd>>, source: Arc<impl LazySource>) {
    let (mut buffer, mut reads) = (vec![0; REQUEST_BYTES_MAX], JoinSet::<(u64, Option<Vec<u8>>)>::new());
    loop {
        let receive = |device: &OwnedFd| Ok(rustix::io::read(device, &mut buffer[..])?);
        let length = tokio::select! {
            Some(read) = reads.join_next() => {
                if let (id, Some(data)) = read.expect("a read doesn't panic") {
                    reply(device.get_ref(), id, Ok(data));
                }
                continue;
            }
            received = device.async_io(Interest::READABLE | Interest::ERROR, receive) => match received {
                Ok(length) => length,
                // Its sender was killed.
                Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::Interrupted) => continue,
                Err(_) => return,
            },
        };
        let (header, body) = buffer[..length].split_at(REQUEST_HEADER_BYTES);
        let (id, node) = (u64::from_ne_bytes(field(header, 8)), u64::from_ne_bytes(field(header, 16)));
        let answer = match u32::from_ne_bytes(field(header, 4)) {
            FORGET | BATCH_FORGET | INTERRUPT => continue,
            READ => {
                let (offset, size) = (u64::from_ne_bytes(field(body, 8)), u32::from_ne_bytes(field(body, 16)));
                let read = source.clone().read(node - FIRST_FILE_NODE, offset..offset + u64::from(size));
                reads.spawn(async move { (id, read.await) });
                continue;
            }
            INIT => Ok(record(&[], &[VERSION[0], VERSION[1], READ_BYTES, ASYNC_READ, 0, PAGE_BYTES])),
            LOOKUP => look_up(&*source, body),
            GETATTR => attributes(&*source, node).map(|it| [record(&[VALID_SECONDS], &[0, 0]), it].concat()),
            STATFS => Ok(record(&[0; 5], &[READ_BYTES, 255, PAGE_BYTES, 0, 0, 0, 0, 0, 0, 0])),
            _ => Err(Errno::NOSYS),
        };
        reply(device.get_ref(), id, answer);
    }
}

fn look_up(source: &impl LazySource, name: &[u8]) -> Result<Vec<u8>, Errno> {
    let number = str::from_utf8(name).ok().and_then(|name| name.trim_end_matches('\0').parse::<u64>().ok());
    let node = number.ok_or(Errno::NOENT)? + FIRST_FILE_NODE;
    Ok([record(&[node, 0, VALID_SECONDS, VALID_SECONDS], &[0, 0]), attributes(source, node)?].concat())
}

fn attributes(source: &impl LazySource, node: u64) -> Result<Vec<u8>, Errno> {
    let (kind, LazyFile { size, mode, modified_ns }) = match node {
        ROOT_NODE => (libc::S_IFDIR, LazyFile { size: 0, mode: 0o500, modified_ns: 0 }),
        _ => (libc::S_IFREG, source.describe(node - FIRST_FILE_NODE).map_err(|_| Errno::IO)?),
    };
    let (seconds, ns) = (modified_ns.div_euclid(1_000_000_000) as u64, modified_ns.rem_euclid(1_000_000_000) as u32);
    let (links, owner, blocks) = (1, 0, size.div_ceil(512));
    Ok(record(
        &[node, size, blocks, seconds, seconds, seconds],
        &[ns, ns, ns, kind | mode, links, owner, owner, 0, READ_BYTES, 0],
    ))
}

fn field<const BYTES: usize>(record: &[u8], offset: usize) -> [u8; BYTES] {
    *record[offset..].first_chunk().expect("the kernel sends whole records")
}

fn record(wide: &[u64], narrow: &[u32]) -> Vec<u8> {
    wide.iter().flat_map(|it| it.to_ne_bytes()).chain(narrow.iter().flat_map(|it| it.to_ne_bytes())).collect()
}

fn reply(device: &OwnedFd, id: u64, answer: Result<Vec<u8>, Errno>) {
    let error = answer.as_ref().err().map_or(0, |error| -error.raw_os_error());
    let body = answer.unwrap_or_default();
    let start = record(&[], &[(REPLY_HEADER_BYTES + body.len()) as u32, error as u32]);
    // It fails only if nobody waits any more.
    _ = rustix::io::writev(device, &[&start[..], &id.to_ne_bytes(), &body].map(IoSlice::new));
}
