//! The data that one connection holds: older pages on disk, then newer cells in memory. There may be gaps.

use crate::checkpoints::Pos;
use offshoot_graph::Piece;
use std::collections::VecDeque;

/// What holding one piece costs beyond its bytes.
const CELL_OVERHEAD_BYTES: u64 = 128;
/// Neighbouring data is joined up to this size, so that a stream of tiny items doesn't cost a cell each.
const JOIN_BYTES_MAX: usize = 1024;

#[derive(Clone, Debug)]
pub(crate) struct Cell {
    pub start: Pos,
    pub end: Pos,
    pub piece: Piece,
}

impl Cell {
    fn weight(&self) -> u64 {
        self.piece.size() as u64 + CELL_OVERHEAD_BYTES
    }

    /// The part between two offsets. Only `Data` has offsets inside it.
    pub fn slice(&self, from: u64, to: u64) -> Piece {
        match &self.piece {
            Piece::Data(data) => {
                Piece::Data(data.slice((from - self.start.offset) as usize..(to - self.start.offset) as usize))
            }
            whole => whole.clone(),
        }
    }

    /// `None` if no reader of this data could be there.
    pub fn pos_at(&self, offset: u64) -> Option<Pos> {
        if offset == self.start.offset {
            return Some(self.start);
        }
        matches!(self.piece, Piece::Data(_)).then(|| self.start.after(&self.slice(self.start.offset, offset)))
    }
}

#[derive(Debug)]
pub(crate) struct Page {
    pub id: u64,
    pub start: Pos,
    /// It may have been written with more.
    pub end: Pos,
    /// Present while it is being written, and while readers are inside it.
    pub cells: Option<VecDeque<Cell>>,
    /// False while it is being written, and for good if that failed.
    pub saved: bool,
    pub loading: bool,
}

pub(crate) enum Found<'a> {
    /// The cell at this index holds the offset.
    Cells(&'a VecDeque<Cell>, usize),
    /// The page at this index does, and isn't in memory.
    OnDisk(usize),
    Missing,
}

#[derive(Debug, Default)]
pub(crate) struct Buffer {
    pub pages: VecDeque<Page>,
    cells: VecDeque<Cell>,
    /// The weight of `cells`.
    pub loose_bytes: u64,
    /// The weight of the cells in pages.
    pub paged_bytes: u64,
    /// How many of those there are.
    paged_cells: usize,
    /// Whether readers have passed part of the last cell. Joining more to it would keep that part too.
    is_last_begun: bool,
}

fn weigh(cells: &VecDeque<Cell>) -> u64 {
    cells.iter().map(Cell::weight).sum()
}

fn locate(cells: &VecDeque<Cell>, offset: u64) -> Found<'_> {
    let at = cells.partition_point(|cell| cell.end.offset <= offset);
    if cells.get(at).is_some_and(|cell| cell.start.offset <= offset) { Found::Cells(cells, at) } else { Found::Missing }
}

/// Drops what is after `to`, and gives its weight.
fn clip(cells: &mut VecDeque<Cell>, to: Pos) -> u64 {
    let mut freed = 0;
    while let Some(cell) = cells.pop_back_if(|cell| cell.start.offset >= to.offset) {
        freed += cell.weight();
    }
    if let Some(last) = cells.back_mut().filter(|last| last.end.offset > to.offset) {
        freed += last.end.offset - to.offset;
        (last.piece, last.end) = (last.slice(last.start.offset, to.offset), to);
    }
    freed
}

impl Buffer {
    pub fn memory(&self) -> u64 {
        self.loose_bytes + self.paged_bytes
    }

    /// What is in memory alone, as far as its newest page.
    pub fn unsaved_bytes(&self) -> u64 {
        let unsaved = self.pages.back().filter(|page| !page.saved).and_then(|page| page.cells.as_ref());
        self.loose_bytes + unsaved.map_or(0, weigh)
    }

    /// Its memory, less the overhead of its cells.
    pub fn payload_bytes(&self) -> u64 {
        self.memory() - (self.paged_cells + self.cells.len()) as u64 * CELL_OVERHEAD_BYTES
    }

    /// The lowest offset that it holds.
    pub fn base(&self) -> Option<u64> {
        self.pages.front().map(|page| page.start.offset).or(self.cells.front().map(|cell| cell.start.offset))
    }

    /// Adds a piece that starts at `start`, and gives the position after it.
    pub fn push(&mut self, start: Pos, form: offshoot_graph::FileForm, piece: Piece) -> Pos {
        let end = start.after_in(form, &piece);
        if let (Piece::Data(new), Some(Cell { end: last_end, piece: Piece::Data(last), .. })) =
            (&piece, self.cells.back_mut())
            && *last_end == start
            && !self.is_last_begun
            && last.len() + new.len() <= JOIN_BYTES_MAX
        {
            (*last, *last_end) = ([&last[..], &new[..]].concat().into(), end);
            self.loose_bytes += new.len() as u64;
            return end;
        }
        let cell = Cell { start, end, piece };
        self.loose_bytes += cell.weight();
        self.cells.push_back(cell);
        self.is_last_begun = false;
        end
    }

    pub fn find(&self, offset: u64) -> Found<'_> {
        let at = self.pages.partition_point(|page| page.end.offset <= offset);
        match self.pages.get(at) {
            None => locate(&self.cells, offset),
            Some(page) if page.start.offset > offset => Found::Missing,
            Some(page) => page.cells.as_ref().map_or(Found::OnDisk(at), |cells| locate(cells, offset)),
        }
    }

    /// Everything from the start up to `end`, if it is all in memory.
    pub fn whole(&self, end: u64) -> Option<Vec<Piece>> {
        let mut reached = 0;
        let pieces = self.cells.iter().map(|cell| {
            (std::mem::replace(&mut reached, cell.end.offset) == cell.start.offset).then(|| cell.piece.clone())
        });
        pieces.collect::<Option<Vec<Piece>>>().filter(|_| reached == end)
    }

    /// Whether it has everything from the start up to `end`, in memory or on disk.
    pub fn is_unbroken(&self, end: u64) -> bool {
        let pages = self.pages.iter().map(|page| (page.start.offset, page.end.offset));
        let mut spans = pages.chain(self.cells.iter().map(|cell| (cell.start.offset, cell.end.offset)));
        spans.try_fold(0, |reached, (start, end)| (start == reached).then_some(end)) == Some(end)
    }

    /// Drops what lies wholly before `offset`, and adds its pages to `dropped`.
    pub fn trim(&mut self, offset: u64, dropped: &mut Vec<u64>) {
        while self.pages.front().is_some_and(|page| page.end.offset <= offset) {
            dropped.push(self.remove_page(0));
        }
        while let Some(cell) = self.cells.pop_front_if(|cell| cell.end.offset <= offset) {
            self.loose_bytes -= cell.weight();
        }
        self.is_last_begun = self.cells.back().is_some_and(|last| last.start.offset < offset);
    }

    /// Drops what lies after `to`, and adds its pages to `dropped`.
    pub fn truncate(&mut self, to: Pos, dropped: &mut Vec<u64>) {
        self.loose_bytes -= clip(&mut self.cells, to);
        while self.pages.back().is_some_and(|page| page.start.offset >= to.offset) {
            dropped.push(self.remove_page(self.pages.len() - 1));
        }
        if let Some(last) = self.pages.back_mut().filter(|last| last.end.offset > to.offset) {
            last.end = to;
            let at = self.pages.len() - 1;
            self.unload(at).into_iter().for_each(|cells| self.load(at, cells));
        }
    }

    pub fn remove_page(&mut self, at: usize) -> u64 {
        self.unload(at);
        self.pages.remove(at).expect("the page exists").id
    }

    /// Puts a page's cells in memory, as far as its end.
    pub fn load(&mut self, at: usize, mut cells: VecDeque<Cell>) {
        clip(&mut cells, self.pages[at].end);
        (self.paged_bytes, self.paged_cells) = (self.paged_bytes + weigh(&cells), self.paged_cells + cells.len());
        self.pages[at].cells = Some(cells);
    }

    pub fn unload(&mut self, at: usize) -> Option<VecDeque<Cell>> {
        let cells = self.pages[at].cells.take()?;
        (self.paged_bytes, self.paged_cells) = (self.paged_bytes - weigh(&cells), self.paged_cells - cells.len());
        Some(cells)
    }

    /// Turns the newest page, which couldn't be written, back into cells that can be tried again.
    pub fn undo_page(&mut self) {
        let cells = self.unload(self.pages.len() - 1).expect("an unsaved page is in memory");
        self.pages.pop_back();
        self.loose_bytes += weigh(&cells);
        cells.into_iter().rev().for_each(|cell| self.cells.push_front(cell));
    }

    /// Where its oldest page or cell ends.
    pub fn oldest_end(&self) -> Option<u64> {
        self.pages.front().map(|page| page.end.offset).or(self.cells.front().map(|cell| cell.end.offset))
    }

    /// The cells that the next page would take: the oldest, up to a gap or about `bytes_max`.
    fn next_page(&self, bytes_max: u64) -> impl Iterator<Item = &Cell> {
        let (mut end, mut weight) = (self.cells[0].start, 0);
        self.cells.iter().take_while(move |cell| {
            let fits = weight < bytes_max && cell.start == end;
            (end, weight) = (cell.end, weight + cell.weight());
            fits
        })
    }

    pub fn next_page_bytes(&self, bytes_max: u64) -> u64 {
        self.next_page(bytes_max).map(|cell| cell.piece.size() as u64).sum()
    }

    /// Turns the oldest cells into a page that is being written, and gives their pieces.
    pub fn begin_page(&mut self, id: u64, bytes_max: u64) -> Vec<Piece> {
        let pieces: Vec<Piece> = self.next_page(bytes_max).map(|cell| cell.piece.clone()).collect();
        let cells: VecDeque<Cell> = self.cells.drain(..pieces.len()).collect();
        let (start, end, weight) = (cells[0].start, cells[cells.len() - 1].end, weigh(&cells));
        self.loose_bytes -= weight;
        self.pages.push_back(Page { id, start, end, cells: None, saved: false, loading: false });
        self.load(self.pages.len() - 1, cells);
        pieces
    }
}
