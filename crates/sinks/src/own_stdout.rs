//! A standard output that is a file of its own for a run's `stdout()`, which successive roots keep free of repeats.
//!
//! A run that has moved from another machine starts its file part-way through the stream. A file beside it then holds
//! the offset of its first byte. With the state in object storage, a [`Series`] there takes the place of both.

use offshoot_graph::Location;
use offshoot_os::{read_at, replace_private_file};
use offshoot_state::series::{Series, SeriesWriter};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Gives the path of such a file, if the root's standard output is one, or else the URL of such a series.
pub const OWN_STDOUT_VARIABLE: &str = "OFFSHOOT_OWN_STDOUT";
/// The most that is written to a file between two syncs.
pub(super) const FILE_WRITE_BYTES_MAX: u64 = 2 << 20;
const GAP: &str = "another machine has printed what follows its end. Resume the run again to start the file afresh";

fn start_path(path: &Path) -> PathBuf {
    path.with_extension("start")
}

/// The offset in the stream of the file's first byte.
pub fn first_offset(path: &Path) -> io::Result<u64> {
    let text = offshoot_state::error::found(fs::read_to_string(start_path(path)))?;
    text.map_or(Ok(0), |text| text.parse().map_err(io::Error::other))
}

/// Whether the file holds a part of the stream that ends before `offset`, since another machine has printed more.
fn ends_before(path: &Path, offset: u64) -> io::Result<bool> {
    let len = offshoot_state::error::found(path.metadata())?.map_or(0, |file| file.len());
    Ok(len > 0 && first_offset(path)? + len < offset)
}

/// Someone may be following the file, so a root can't start it afresh.
pub(super) fn check_no_gap(path: &Path, offset: u64) -> io::Result<()> {
    if own_series(offset)?.is_none() && ends_before(path, offset)? { Err(io::Error::other(GAP)) } else { Ok(()) }
}

/// Gets the series ready for the stream's bytes from `offset` on, if the root prints to one.
pub(super) fn own_series(offset: u64) -> io::Result<Option<SeriesWriter>> {
    let url = std::env::var(OWN_STDOUT_VARIABLE).ok().filter(|url| Location::is_object(url.as_bytes()));
    let open = |url: String| offshoot_s3::wait(async { SeriesWriter::open(Series::at(&url)?, offset).await });
    url.map(|url| open(url).map_err(io::Error::other)?.ok_or(io::Error::other(GAP))).transpose()
}

/// Starts the file afresh if the next root would go on from beyond its end, at the offset that `confirmed` gives. What it
/// held is kept beside it, named by its first offset. No root may be running.
pub fn restart_own_stdout(path: &Path, confirmed: impl FnOnce() -> io::Result<Option<u64>>) -> io::Result<()> {
    let Some(offset) = ends_before(path, u64::MAX)?.then(confirmed).transpose()?.flatten() else { return Ok(()) };
    if ends_before(path, offset)? {
        fs::rename(path, path.with_extension(first_offset(path)?.to_string()))?;
        offshoot_os::private_file_options().write(true).create_new(true).open(path)?;
        replace_private_file(&start_path(path), offset.to_string().as_bytes())?;
    }
    Ok(())
}

/// Gets the file ready for the stream's bytes from `offset` on.
pub(super) fn continue_at(path: &Path, file: &File, offset: u64) -> io::Result<()> {
    let (first, len) = (first_offset(path)?, file.metadata()?.len());
    let kept = offset.saturating_sub(first).min(len);
    if kept < len {
        file.set_len(kept)?;
    }
    if kept == 0 && offset != first {
        replace_private_file(&start_path(path), offset.to_string().as_bytes())
    } else {
        Ok(())
    }
}

/// Cuts off the zeros that a power loss may have left in place of a dead root's last write, and what follows them.
/// `confirmed` gives the offset that the next root would continue from, and is called only if there are any.
pub fn mend_own_stdout(path: &Path, confirmed: impl FnOnce() -> io::Result<Option<u64>>) -> io::Result<()> {
    let Some(file) = offshoot_state::error::found(File::options().read(true).write(true).open(path))? else {
        return Ok(());
    };
    let start = file.metadata()?.len().saturating_sub(FILE_WRITE_BYTES_MAX);
    let tail = read_at(&file, start, FILE_WRITE_BYTES_MAX as usize)?;
    let Some(offset) = tail.contains(&0).then(confirmed).transpose()?.flatten() else { return Ok(()) };
    let sure = offset.saturating_sub(first_offset(path)?);
    let torn = (start..).zip(tail).find(|&(at, byte)| at >= sure && byte == 0);
    torn.map_or(Ok(()), |(at, _)| file.set_len(at))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn a_file_that_starts_part_way_is_cut_by_the_streams_offsets() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("stdout");
        let print = |offset, text: &str| {
            let mut file = File::options().append(true).create(true).open(&path).unwrap();
            continue_at(&path, &file, offset).unwrap();
            file.write_all(text.as_bytes()).unwrap();
            fs::read_to_string(&path).unwrap()
        };
        assert_eq!(print(100, "ab\0d"), "ab\0d");
        assert_eq!(print(103, "de\0\0"), "ab\0de\0\0");
        mend_own_stdout(&path, || Ok(Some(104))).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "ab\0de");
        assert_eq!(print(104, "ef"), "ab\0def");
    }
}
