//! The data that one connection holds: older pages on disk, then newer cells in memory. There may be gaps.

use super::shelf::Reference;
use crate::checkpoints::Pos;
use crate::wire::ChunkName;
use offshoot_graph::Piece;
use std::collections::VecDeque;
use std::ops::Range;

/// What holding one piece costs beyond its bytes.
const CELL_OVERHEAD_BYTES: u64 = 128;
/// Neighbouring data is joined up to this size, so that a stream of tiny items doesn't cost a cell each.
const JOIN_BYTES_MAX: usize = 1024;
/// Room for this many cells is kept however few there are.
const RESTING_CELLS: usize = 16;

#[derive(Clone, Debug)]
pub(crate) enum Part {
    Here(Piece),
    /// Stands in for a piece of data, or for the pieces of whole files.
    Far(Reference),
}

impl Part {
    pub fn is_parcel(&self) -> bool {
        matches!(self, Self::Far(reference) if reference.is_parcel)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Cell {
    pub start: Pos,
    pub end: Pos,
    pub part: Part,
}

impl Cell {
    pub fn starts_file(&self) -> bool {
        matches!(self.part, Part::Here(Piece::FileStart(_)))
    }

    pub(super) fn piece(&self) -> Option<&Piece> {
        let Part::Here(piece) = &self.part else { return None };
        Some(piece)
    }

    fn reference(&self) -> Option<(u64, &Reference)> {
        let Part::Far(reference) = &self.part else { return None };
        Some((self.start.offset, reference))
    }

    fn pass(&mut self) {
        if let Part::Far(reference) = &mut self.part {
            reference.pass();
        }
    }

    /// As the copy of a reference that is in a page's own list, which says whether it has been read.
    fn passed(mut self) -> Self {
        self.pass();
        self
    }

    fn weight(&self) -> u64 {
        self.piece().map_or(0, Piece::size) as u64 + CELL_OVERHEAD_BYTES
    }

    /// The part of the cell's piece between two offsets. Only `Data` has offsets inside it.
    pub fn slice(&self, piece: &Piece, from: u64, to: u64) -> Piece {
        match piece {
            Piece::Data(data) => {
                Piece::Data(data.slice((from - self.start.offset) as usize..(to - self.start.offset) as usize))
            }
            whole => whole.clone(),
        }
    }

    /// `None` if no reader of the cell's piece could be there.
    pub fn pos_at(&self, piece: Option<&Piece>, offset: u64) -> Option<Pos> {
        if offset == self.start.offset {
            return Some(self.start);
        }
        let data = piece.filter(|piece| matches!(piece, Piece::Data(_)))?;
        Some(self.start.after(&self.slice(data, self.start.offset, offset)))
    }
}

/// A part of a page that starts where a piece does.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stretch {
    pub start: Pos,
    pub end: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Page {
    pub id: u64,
    /// Of the pieces that were written.
    bytes: u64,
    pub start: Pos,
    /// It may have been written with more.
    pub end: Pos,
    /// Present while it is being written, and while readers are inside it.
    pub cells: Option<VecDeque<Cell>>,
    /// Whether those are only of some stretches.
    pub is_partial: bool,
    /// False while it is being written, and for good if that failed.
    pub saved: bool,
    pub loading: bool,
    /// The cells of its references, which stay in memory.
    far: VecDeque<Cell>,
    /// Where those were that have become void, in order.
    holes: Vec<Range<Pos>>,
}

impl Page {
    /// The cells of some stretches, given the pieces of their [ranges](Self::ranges_of). `None` if some are lacking.
    pub(super) fn cells_of(
        &self,
        stretches: &[Stretch],
        pieces: Vec<Piece>,
        digests: &mut crate::Digests,
    ) -> Option<VecDeque<Cell>> {
        let (mut pieces, mut cells) = (pieces.into_iter(), VecDeque::new());
        for &Stretch { mut start, end } in stretches {
            let mut far = self.far.range(self.far.partition_point(|it| it.start.offset < start.offset)..).peekable();
            let mut holes =
                self.holes[self.holes.partition_point(|it| it.start.offset < start.offset)..].iter().peekable();
            while start.offset < end.min(self.end.offset) {
                if let Some(hole) = holes.next_if(|hole| hole.start == start) {
                    start = hole.end;
                    continue;
                }
                let (end, part) = match far.next_if(|cell| cell.start == start) {
                    Some(cell) => (cell.end, cell.clone().passed().part),
                    None => pieces.next().map(|piece| (digests.after(start, &piece), Part::Here(piece)))?,
                };
                cells.push_back(Cell { start: std::mem::replace(&mut start, end), end, part });
            }
        }
        cells.back().is_none_or(|last| last.end.offset != self.end.offset || last.end == self.end).then_some(cells)
    }

    /// Where the stretches are among the pieces that were written.
    pub(super) fn ranges_of(&self, stretches: &[Stretch]) -> Vec<Range<u64>> {
        let mut far = self.far.iter().map(|cell| cell.start.offset..cell.end.offset).peekable();
        let mut holes = self.holes.iter().map(|hole| hole.start.offset..hole.end.offset).peekable();
        let mut unwritten = self.start.offset;
        let mut place_of = |offset: u64| {
            let is_before = |gap: &Range<u64>| gap.start < offset;
            let mut reached = offset.min(self.end.offset);
            while let Some(gap) = far.next_if(is_before).or_else(|| holes.next_if(is_before)) {
                (unwritten, reached) = (unwritten + gap.end - gap.start, reached.max(gap.end));
            }
            reached.saturating_sub(unwritten)
        };
        stretches.iter().map(|it| place_of(it.start.offset)..place_of(it.end)).collect()
    }

    /// Whether the offset is in a piece that was written.
    pub(super) fn has_piece_at(&self, offset: u64) -> bool {
        !self.has_hole_at(offset) && matches!(locate(&self.far, offset), Found::Missing)
    }

    fn has_hole_at(&self, offset: u64) -> bool {
        let hole = self.holes.get(self.holes.partition_point(|hole| hole.end.offset <= offset));
        hole.is_some_and(|hole| hole.start.offset <= offset)
    }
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
    /// Of the pieces that its pages were written with.
    written_bytes: u64,
    /// Whether readers have passed part of the last cell. Joining more to it would keep that part too.
    is_last_begun: bool,
    /// Whether it has ever held a reference, and the offset before which none counts as unread.
    has_references: bool,
    passed: u64,
}

fn weigh(cells: &VecDeque<Cell>) -> u64 {
    cells.iter().map(Cell::weight).sum()
}

pub(super) fn locate(cells: &VecDeque<Cell>, offset: u64) -> Found<'_> {
    let at = cells.partition_point(|cell| cell.end.offset <= offset);
    if cells.get(at).is_some_and(|cell| cell.start.offset <= offset) { Found::Cells(cells, at) } else { Found::Missing }
}

/// Drops what is after `to`, and gives its weight.
fn clip(cells: &mut VecDeque<Cell>, to: Pos) -> u64 {
    let mut freed = 0;
    while let Some(cell) = cells.pop_back_if(|cell| cell.start.offset >= to.offset) {
        freed += cell.weight();
    }
    if let Some(mut last) = cells.pop_back_if(|last| last.end.offset > to.offset) {
        freed += last.weight();
        // Part of a reference is nothing, so it leaves a gap.
        if let Some(kept) = last.piece().map(|piece| last.slice(piece, last.start.offset, to.offset)) {
            (last.part, last.end) = (Part::Here(kept), to);
            freed -= last.weight();
            cells.push_back(last);
        }
    }
    freed
}

impl Buffer {
    /// `id_of` gives each page's id in the copy, by its own and whether it is saved. One that isn't stays in memory.
    pub fn copy(&self, mut id_of: impl FnMut(u64, bool) -> u64) -> Self {
        let page = |it: &Page| Page { id: id_of(it.id, it.saved), loading: false, ..it.clone() };
        let mut copy = Self { pages: self.pages.iter().map(page).collect(), cells: self.cells.clone(), ..*self };
        (0..self.pages.len()).filter(|&at| self.pages[at].saved).for_each(|at| _ = copy.unload(at));
        copy
    }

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

    /// What it holds here, in memory or on disk.
    pub fn own_bytes(&self) -> u64 {
        self.loose_bytes + self.written_bytes
    }

    /// The lowest offset that it holds.
    pub fn base(&self) -> Option<u64> {
        self.first().map(|pos| pos.offset)
    }

    pub fn first(&self) -> Option<Pos> {
        self.pages.front().map(|page| page.start).or(self.cells.front().map(|cell| cell.start))
    }

    /// Adds a piece that starts at `start`, and gives the position after it.
    pub fn push(&mut self, start: Pos, piece: Piece) -> Pos {
        let end = start.after(&piece);
        self.push_cell(Cell { start, end, part: Part::Here(piece) });
        end
    }

    pub fn push_cell(&mut self, cell: Cell) {
        if let (Some(Piece::Data(new)), Some(Cell { end: last_end, part: Part::Here(Piece::Data(last)), .. })) =
            (cell.piece(), self.cells.back_mut())
            && *last_end == cell.start
            && !self.is_last_begun
            && last.len() + new.len() <= JOIN_BYTES_MAX
        {
            (*last, *last_end) = ([&last[..], &new[..]].concat().into(), cell.end);
            self.loose_bytes += new.len() as u64;
            return;
        }
        self.has_references |= cell.piece().is_none();
        self.is_last_begun = false;
        self.loose_bytes += cell.weight();
        self.cells.push_back(cell);
    }

    pub fn has_references(&self) -> bool {
        self.has_references
    }

    /// Puts a reference in the place of the cells between two of their edges, unless they are in a page.
    pub fn replace(&mut self, start: Pos, end: Pos, reference: Reference) {
        if let Ok(first) = self.cells.binary_search_by_key(&start.offset, |cell| cell.start.offset) {
            let others = first + 1..self.cells.partition_point(|cell| cell.start.offset < end.offset);
            let freed = self.cells[first].weight() + self.cells.drain(others).map(|cell| cell.weight()).sum::<u64>();
            self.cells[first] = Cell { start, end, part: Part::Far(reference) };
            (self.loose_bytes, self.has_references) = (self.loose_bytes + CELL_OVERHEAD_BYTES - freed, true);
            self.free_spare_cells();
        }
    }

    /// Those that end after `offset`, each with its start.
    pub fn references_from(&self, offset: u64) -> impl Iterator<Item = (u64, &Reference)> {
        self.references_within(offset..u64::MAX)
    }

    /// Those that reach into the range, each with its start.
    pub fn references_within(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = (u64, &Reference)> {
        let offset = if self.has_references { start } else { u64::MAX };
        let pages = self.pages.range(self.pages.partition_point(|page| page.end.offset <= offset)..);
        let pages = pages.take_while(move |page| page.start.offset < end);
        let paged = pages.flat_map(|page| &page.far).filter(move |cell| cell.end.offset > offset);
        let loose = self.cells.range(self.cells.partition_point(|cell| cell.end.offset <= offset)..);
        paged.chain(loose).take_while(move |cell| cell.start.offset < end).filter_map(Cell::reference)
    }

    /// Says that every reader has passed `offset`.
    pub fn pass(&mut self, offset: u64) {
        let from = std::mem::replace(&mut self.passed, offset);
        if !self.has_references || offset <= from {
            return;
        }
        let pages = self.pages.range_mut(self.pages.partition_point(|page| page.end.offset <= from)..);
        let paged = pages.take_while(|page| page.start.offset < offset).flat_map(|page| &mut page.far);
        let loose = self.cells.range_mut(self.cells.partition_point(|cell| cell.end.offset <= from)..);
        paged.chain(loose).take_while(|cell| cell.end.offset <= offset).for_each(Cell::pass);
    }

    /// Drops the references that `is_void` picks, and nothing else: the rest of a page may be of items that are forgotten.
    /// Gives the gaps.
    pub fn drop_references(&mut self, is_void: impl Fn(ChunkName) -> bool) -> Vec<Range<Pos>> {
        let is_void = |cell: &Cell| cell.reference().is_some_and(|(_, reference)| is_void(reference.name));
        let take_void = |cells: &mut VecDeque<Cell>| {
            let gaps = Vec::from_iter(cells.iter().filter(|cell| is_void(cell)).map(|cell| cell.start..cell.end));
            cells.retain(|cell| gaps.is_empty() || !is_void(cell));
            gaps
        };
        let mut gaps = Vec::new();
        for page in &mut self.pages {
            let holes = take_void(&mut page.far);
            let loaded = page.cells.as_mut().filter(|_| !holes.is_empty()).map_or(0, |cells| take_void(cells).len());
            self.paged_bytes -= loaded as u64 * CELL_OVERHEAD_BYTES;
            self.paged_cells -= loaded;
            page.holes.extend_from_slice(&holes);
            page.holes.sort_by_key(|hole| hole.start.offset);
            gaps.extend(holes);
        }
        let loose = take_void(&mut self.cells);
        self.loose_bytes -= loose.len() as u64 * CELL_OVERHEAD_BYTES;
        [gaps, loose].concat()
    }

    pub fn find(&self, offset: u64) -> Found<'_> {
        let at = self.pages.partition_point(|page| page.end.offset <= offset);
        match self.pages.get(at) {
            None => locate(&self.cells, offset),
            Some(page) if page.start.offset > offset || page.has_hole_at(offset) => Found::Missing,
            Some(Page { cells: Some(cells), is_partial: false, .. }) => locate(cells, offset),
            Some(Page { cells: Some(cells), .. }) if let found @ Found::Cells(..) = locate(cells, offset) => found,
            Some(page) if let found @ Found::Cells(..) = locate(&page.far, offset) => found,
            Some(_) => Found::OnDisk(at),
        }
    }

    /// Everything from the start up to `end`, if it is all in memory.
    pub fn whole(&self, end: u64) -> Option<Vec<Piece>> {
        let mut reached = 0;
        let mut pieces = self.cells.iter().map(|cell| {
            (std::mem::replace(&mut reached, cell.end.offset) == cell.start.offset).then(|| cell.piece().cloned())?
        });
        // Checkpoints keep it, so it has no spare room.
        let mut whole = Vec::with_capacity(self.cells.len());
        pieces.try_for_each(|piece| piece.map(|piece| whole.push(piece)))?;
        (reached == end).then_some(whole)
    }

    /// Whether it has everything from the start up to `end`, in memory or on disk.
    pub fn is_unbroken(&self, end: u64) -> bool {
        self.first_gap(end).is_none()
    }

    pub fn first_gap(&self, end: u64) -> Option<u64> {
        let pages = self
            .pages
            .iter()
            .map(|page| (page.start.offset, page.holes.first().map_or(page.end, |it| it.start).offset));
        let mut spans = pages.chain(self.cells.iter().map(|cell| (cell.start.offset, cell.end.offset)));
        match spans.try_fold(0, |reached, (start, end)| if start == reached { Ok(end) } else { Err(reached) }) {
            Ok(reached) if reached == end => None,
            Ok(reached) | Err(reached) => Some(reached),
        }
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
        self.free_spare_cells();
    }

    /// Only the cells in use are counted, and a stream may stay long after it has held thousands.
    fn free_spare_cells(&mut self) {
        if self.cells.capacity() > RESTING_CELLS.max(4 * self.cells.len()) {
            self.cells.shrink_to(2 * self.cells.len());
        }
    }

    /// Frees all spare room, and gives the size of its lists.
    pub fn compact(&mut self) -> usize {
        self.cells.shrink_to_fit();
        self.pages.shrink_to_fit();
        self.pages.iter_mut().for_each(|page| page.far.shrink_to_fit());
        let cells = self.cells.len() + self.pages.iter().map(|page| page.far.len()).sum::<usize>();
        cells * size_of::<Cell>() + self.pages.len() * size_of::<Page>()
    }

    /// Drops what lies after `to`, and adds its pages to `dropped`.
    pub fn truncate(&mut self, to: Pos, dropped: &mut Vec<u64>) {
        self.loose_bytes -= clip(&mut self.cells, to);
        self.passed = self.passed.min(to.offset);
        while self.pages.back().is_some_and(|page| page.start.offset >= to.offset) {
            dropped.push(self.remove_page(self.pages.len() - 1));
        }
        if let Some(last) = self.pages.back_mut().filter(|last| last.end.offset > to.offset) {
            // Part of a reference is nothing, so the page ends before it.
            last.end = last
                .far
                .iter()
                .find(|cell| cell.end.offset > to.offset)
                .map_or(to, |cell| if cell.start.offset < to.offset { cell.start } else { to });
            clip(&mut last.far, to);
            last.holes.retain(|hole| hole.start.offset < to.offset);
            if last.end == last.start {
                return dropped.push(self.remove_page(self.pages.len() - 1));
            }
            let at = self.pages.len() - 1;
            self.unload(at).into_iter().for_each(|cells| self.load(at, cells));
        }
    }

    pub fn remove_page(&mut self, at: usize) -> u64 {
        self.unload(at);
        self.written_bytes -= self.pages[at].bytes;
        self.pages.remove(at).expect("the page exists").id
    }

    /// Puts a page's cells in memory, as far as its end.
    pub fn load(&mut self, at: usize, mut cells: VecDeque<Cell>) {
        clip(&mut cells, self.pages[at].end);
        (self.paged_bytes, self.paged_cells) = (self.paged_bytes + weigh(&cells), self.paged_cells + cells.len());
        self.pages[at].cells = Some(cells);
    }

    /// Puts some of a page's cells in memory, beside those that are there.
    pub fn load_more(&mut self, at: usize, cells: VecDeque<Cell>) {
        let mut cells = Vec::from_iter(self.unload(at).into_iter().flatten().chain(cells));
        cells.sort_by_key(|cell| cell.start.offset);
        cells.dedup_by_key(|cell| cell.start.offset);
        self.load(at, cells.into());
    }

    pub fn unload(&mut self, at: usize) -> Option<VecDeque<Cell>> {
        let cells = self.pages[at].cells.take()?;
        (self.paged_bytes, self.paged_cells) = (self.paged_bytes - weigh(&cells), self.paged_cells - cells.len());
        Some(cells)
    }

    /// Turns the newest page, which couldn't be written, back into cells that can be tried again.
    pub fn undo_page(&mut self) {
        let cells = self.unload(self.pages.len() - 1).expect("an unsaved page is in memory");
        let Page { mut far, bytes, .. } = self.pages.pop_back().expect("there is a page");
        self.written_bytes -= bytes;
        self.loose_bytes += weigh(&cells);
        for cell in cells.into_iter().rev() {
            self.cells.push_front(far.pop_back_if(|far| far.start == cell.start).unwrap_or(cell));
        }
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
        self.next_page(bytes_max).filter_map(Cell::piece).map(|piece| piece.size() as u64).sum()
    }

    pub fn next_page_end(&self, bytes_max: u64) -> u64 {
        self.next_page(bytes_max).last().map_or(0, |cell| cell.end.offset)
    }

    /// Turns the oldest cells into a page that is being written, and gives their pieces.
    pub fn begin_page(&mut self, id: u64, bytes_max: u64) -> Vec<Piece> {
        let mut cells: VecDeque<Cell> = self.cells.drain(..self.next_page(bytes_max).count()).collect();
        let pieces = Vec::from_iter(cells.iter().filter_map(Cell::piece).cloned());
        let bytes = pieces.iter().map(|piece| piece.size() as u64).sum();
        self.written_bytes += bytes;
        let mut far = VecDeque::from_iter(cells.iter().filter(|cell| cell.piece().is_none()).cloned());
        far.shrink_to_fit();
        cells.iter_mut().for_each(Cell::pass);
        let (start, end, weight) = (cells[0].start, cells[cells.len() - 1].end, weigh(&cells));
        self.loose_bytes -= weight;
        self.free_spare_cells();
        self.pages.push_back(Page {
            id,
            bytes,
            start,
            end,
            cells: None,
            is_partial: false,
            saved: false,
            loading: false,
            far,
            holes: Vec::new(),
        });
        self.load(self.pages.len() - 1, cells);
        pieces
    }
}
