//! Built-ins that go between bytes and files.

mod chunks;
mod content;
mod file;
mod paths;
mod playlist;
mod relabel;
mod sized;
mod tar;
mod untar;

pub(crate) const ALL: &[crate::Entry] = &[
    chunks::CHUNKS,
    chunks::CHUNKS_AT,
    chunks::CONTENT_CHUNKS,
    content::CONTENT,
    file::FILE,
    file::REFILE,
    playlist::PLAYLIST,
    relabel::INSIDE,
    relabel::ITEM,
    relabel::UNDER,
    sized::SIZED,
    tar::TAR,
    untar::UNTAR,
];

/// A tar archive is made of blocks of this size.
const BLOCK_BYTES: usize = 512;
/// What tools give a folder that an archive doesn't list.
const USUAL_FOLDER_MODE: u32 = 0o755;

/// The zeros that follow a body of `size` bytes in a tar archive.
fn padding(size: u64) -> usize {
    (size.wrapping_neg() % BLOCK_BYTES as u64) as usize
}
