//! An engine's pages on a disk that may fill up or lose them.

use super::machine::Task;
use super::{Checked, World};
use crate::check::{Check, Failure};
use offshoot_core::{EngineId, Input, PagePart};
use offshoot_graph::Piece;
use std::collections::BTreeMap;

/// A disk that lost pages for ever could keep any run from finishing.
const PAGE_LOSSES_MAX: u32 = 8;

#[derive(Debug)]
struct Page {
    /// Once it is saved, and unless it is then lost.
    pieces: Option<Vec<Piece>>,
    saved: bool,
    bytes: u64,
    under_way: u32,
}

#[derive(Debug)]
pub struct Spool {
    pages: BTreeMap<u64, Page>,
    bytes: u64,
    quota_bytes: u64,
    /// If a story has given its disk a size.
    pub disk_bytes: Option<u64>,
    losses: u32,
}

impl Spool {
    pub fn new(quota_bytes: u64) -> Self {
        Self { pages: BTreeMap::new(), bytes: 0, quota_bytes, disk_bytes: None, losses: 0 }
    }

    pub fn drop_page(&mut self, id: u64) -> Checked {
        let page = self.pages.remove(&id).filter(|page| page.under_way == 0);
        self.bytes -= page.as_ref().map_or(0, |page| page.bytes);
        Failure::unless(page.is_some(), Check::Interface, "a page was dropped that is unknown or in use", id)
    }

    fn settle(&mut self, id: u64) -> &mut Page {
        let page = self.pages.get_mut(&id).expect("a page in use can't be dropped");
        page.under_way -= 1;
        page
    }
}

impl World<'_> {
    pub(super) fn write_page(&mut self, engine: EngineId, id: u64, pieces: Vec<Piece>) -> Checked {
        let bytes = pieces.iter().map(Piece::size).sum::<usize>() as u64;
        let spool = &mut self.machine(engine).spool;
        let earlier = spool.pages.insert(id, Page { pieces: None, saved: false, bytes, under_way: 1 });
        Failure::unless(earlier.is_none(), Check::Interface, "a page was written twice", (engine, id))?;
        spool.bytes += bytes;
        let (bytes, quota) = (spool.bytes, spool.quota_bytes);
        let detail = format_args!("#{engine} has {bytes} of {quota}");
        Failure::unless(bytes <= quota, Check::Memory, "a spool passed its quota", detail)?;
        self.record.peak_spooled_bytes = self.record.peak_spooled_bytes.max(bytes);
        self.later(self.scenario.timing.disk, engine, Task::WritePage(id, pieces));
        Ok(())
    }

    pub(super) fn finish_write(&mut self, engine: EngineId, id: u64, pieces: Vec<Piece>) -> Checked {
        let saved = self.weather.disk_full_percent == 0 || !self.dice.percent(self.weather.disk_full_percent);
        let Spool { bytes, disk_bytes, .. } = self.machine(engine).spool;
        let saved = saved && disk_bytes.is_none_or(|size| bytes <= size);
        if let Some(size) = disk_bytes {
            self.hand_in(engine, Input::FreeDisk { bytes: size.saturating_sub(bytes) })?;
        }
        self.record.disk_failed |= !saved;
        self.record.disk_was_full |= !saved;
        self.count(if saved { "pages written" } else { "pages refused" });
        let spool = &mut self.machine(engine).spool;
        let page = spool.settle(id);
        (page.saved, page.pieces) = (saved, saved.then_some(pieces));
        if !saved {
            let freed = std::mem::take(&mut page.bytes);
            spool.bytes -= freed;
        }
        self.hand_in(engine, Input::PageWritten { page: id, saved })
    }

    pub(super) fn read_page(&mut self, engine: EngineId, id: u64, part: PagePart) -> Checked {
        let Some(page) = self.machine(engine).spool.pages.get_mut(&id).filter(|page| page.saved) else {
            return Err(Failure::new(
                Check::Interface,
                "a page was read that isn't saved",
                format!("{id} on #{engine}"),
            ));
        };
        page.under_way += 1;
        self.later(self.scenario.timing.disk, engine, Task::ReadPage(id, part));
        Ok(())
    }

    pub(super) fn finish_read(&mut self, engine: EngineId, id: u64, part: &PagePart) -> Checked {
        let unlucky = self.weather.page_loss_percent > 0 && self.dice.percent(self.weather.page_loss_percent);
        let spool = &mut self.machine(engine).spool;
        let lost = unlucky && spool.losses < PAGE_LOSSES_MAX;
        spool.losses += u32::from(lost);
        let page = spool.settle(id);
        page.pieces.take_if(|_| lost);
        let (mut pieces, mut is_wanted) = (page.pieces.clone(), part.picker());
        pieces.iter_mut().for_each(|pieces| pieces.retain(|piece| is_wanted(PagePart::extent_of(piece))));
        pieces.iter().flatten().for_each(|_| self.count("pieces read back"));
        if lost {
            self.record.disk_failed = true;
            self.count("pages lost");
        }
        self.hand_in(engine, Input::PageRead { page: id, pieces })
    }
}
