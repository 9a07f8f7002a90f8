//! Compares each object that was fetched in several ranges, perhaps by several engines, with its store's checksum.

use super::fetching::refusal;
use super::tree::Tree;
use crate::entry::{Entry, Kind};
use crate::exchange::{Reply, Wish};
use crate::following::Asker;
use crate::{damaged, parallel};
use offshoot_graph::objects::ObjectRange;
use std::fs::File;
use std::io;
use std::path::Path;

const OBJECTS_AT_ONCE: usize = 8;
const BLOCK_BYTES: usize = 256 << 10;

impl Tree {
    /// `numbers` are those of the files' first entries, in order.
    pub fn compare_objects(&self, numbers: &[u64], files: &Path, asker: Asker) -> io::Result<()> {
        let chosen = |page: io::Result<usize>| match page.and_then(|page| self.listing.page(page)) {
            Ok(page) => {
                let numbered = (page.first..).zip(page.entries);
                numbered.filter(|(number, _)| numbers.binary_search(number).is_ok()).map(Ok).collect()
            }
            Err(error) => vec![Err(error)],
        };
        parallel::in_order(
            OBJECTS_AT_ONCE,
            self.pages().flat_map(chosen).take(numbers.len()),
            |(number, entry)| compare(number, &entry, files, asker).map_err(entry.blame()),
            |()| Ok(()),
        )
    }
}

fn compare(number: u64, entry: &Entry, files: &Path, asker: Asker) -> io::Result<()> {
    let located = asker.ask_root(Wish::Chunks(None, std::iter::once(number..number + 1).collect()))?;
    let (Reply::Located(mut places), Kind::File { len, .. }) = (located, &entry.kind) else { return damaged() };
    let Some(first) = places.pop() else { return damaged() };
    let asked = asker.exchange.carrier.check(ObjectRange { range: 0..*len, ..first }, asker.is_wanted);
    let Some(mut check) = asked.ok_or(io::ErrorKind::TimedOut)?.map_err(refusal)? else { return Ok(()) };
    let file = File::open(entry.place_in(files))?;
    for offset in (0..*len).step_by(BLOCK_BYTES) {
        check.add(&offshoot_os::read_at(&file, offset, BLOCK_BYTES)?);
    }
    check.finish().map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))
}
