//! Lets a treatment over items keep files, put them in another order, and give items that hold them.
//!
//! Each file goes into a [`Stock`]. The treatment sees only its record, whose number says where it is. Each item that the
//! treatment gives is then followed by the files that it names, as an [`offshoot_graph::file::Parcel`].

use super::linked_bodies::LinkedBodies;
use super::{Pile, Started, room};
use bytes::Bytes;
use offshoot_graph::file::{FilePlaces, Parcel};
use offshoot_graph::{Expr, FileHeader, Piece, Shape, Type, Value, item};
use offshoot_treatment::{Fault, Input, Memory, Output, Start, Treatment, Want};
use std::collections::VecDeque;
use std::path::{Path, PathBuf};

/// About what a file's record takes as a value.
const RECORD_BYTES: usize = 384;
/// What a piece counts for against a step's room, so that a step over tiny files is short too.
const PIECE_COST_BYTES: usize = 64;
/// How much the treatment is asked for at once. Each of its items stands for far more.
const ITEMS_ROOM_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Keeps {
    /// Whenever it has given something and wants input, it has done with all earlier files.
    UntilGiven,
    All,
}

pub fn keeping_files(start: &Start<'_>, keeps: Keeps, start_inner: impl FnOnce(&Start<'_>) -> Started) -> Started {
    const FILES: Shape = Shape::Stream(Type::File);
    const ITEMS: Shape = Shape::Stream(Type::Int);
    let (true, Some(Expr::Const(Value::List(places)))) = (start.inputs.contains(&FILES), start.lambdas.last()) else {
        return start_inner(start);
    };
    let mut places: Vec<_> = places.iter().cloned().map(FilePlaces).collect();
    let output = places.pop().expect("the output's places come last");
    let inputs: Vec<_> = start.inputs.iter().map(|shape| if *shape == FILES { ITEMS } else { shape.clone() }).collect();
    Ok(Box::new(Keeping {
        inner: start_inner(&Start { inputs: &inputs, output: &ITEMS, ..*start })?,
        keeps,
        inputs: start.inputs.iter().zip(places).map(|(shape, places)| (*shape == FILES).then_some(places)).collect(),
        output,
        stock: Stock { scratch: start.scratch.into(), pile: Pile::default(), window: (0, Bytes::new()) },
        links: LinkedBodies::default(),
        arriving: None,
        parcel: None,
        is_holding: false,
        has_given: false,
        items: VecDeque::new(),
        leaving: VecDeque::new(),
    }))
}

struct Keeping {
    inner: Box<dyn Treatment>,
    keeps: Keeps,
    /// `None` for an input of plain values.
    inputs: Vec<Option<FilePlaces>>,
    output: FilePlaces,
    stock: Stock,
    links: LinkedBodies,
    /// The file that has started, its place in the stock, and how much of its body has come.
    arriving: Option<(FileHeader, u64, u64)>,
    /// The parcel that has started, and the places of its files so far.
    parcel: Option<(FileHeader, Vec<u64>)>,
    /// Whether anything has come since the stock was last emptied, and whether the treatment has given anything.
    is_holding: bool,
    has_given: bool,
    /// What the treatment has given, still without its files.
    items: VecDeque<Bytes>,
    /// Where the next piece is, for each file of the item that is being given.
    leaving: VecDeque<u64>,
}

impl Keeping {
    fn take(&mut self, input: usize, piece: Piece) -> Result<(), Fault> {
        self.is_holding = true;
        if let Piece::FileStart(header) = &piece {
            match FileHeader::decode(header) {
                header if header.layout.parcel.is_some() => self.parcel = Some((header, Vec::new())),
                header => {
                    let (place, may_share) =
                        (self.stock.pile.len() as u64, self.keeps == Keeps::All && self.parcel.is_none());
                    if may_share && let Some(first) = self.links.meet(input, &header, place) {
                        self.arriving = Some((self.stock.add_link(header, first)?, place, 0));
                        return Ok(());
                    }
                    self.arriving = Some((header, place, 0));
                }
            }
        }
        if let Some((.., body_bytes)) = &mut self.arriving {
            *body_bytes += if let Piece::Data(data) = &piece { data.len() as u64 } else { 0 };
            self.stock.add(&piece)?;
        }
        if piece == Piece::FileEnd { self.end_file(input) } else { Ok(()) }
    }

    fn end_file(&mut self, input: usize) -> Result<(), Fault> {
        let (header, places) = match (self.arriving.take(), &mut self.parcel) {
            (Some((mut header, place, body_bytes)), None) => {
                // A body that is only a locator has its length noted already.
                header.notes.body_bytes.get_or_insert(body_bytes);
                (header, vec![place])
            }
            (file, parcel) => {
                parcel.iter_mut().for_each(|(_, places)| places.extend(file.as_ref().map(|(_, place, _)| place)));
                let whole = parcel.take_if(|(header, places)| places.len() as u64 == header.parcel_files());
                let Some(whole) = whole else { return Ok(()) };
                whole
            }
        };
        let (files, mut places) = (self.inputs[input].as_ref().expect("it has files"), places.into_iter());
        let value = files.renumber(&header.to_record(), &mut |_| places.next().unwrap_or_default());
        self.step_inner(Input::Piece(Piece::Data(item::to_bytes(&value))))
    }

    fn step_inner(&mut self, input: Input) -> Result<(), Fault> {
        let mut out = Output::new(ITEMS_ROOM_BYTES);
        self.inner.step(input, &mut out)?;
        self.has_given |= !out.pieces.is_empty();
        self.items.extend(out.pieces.iter().map(|piece| piece.parts().1.clone()));
        Ok(())
    }

    fn start_item(&mut self, out: &mut Output) {
        let Some(batch) = self.items.front_mut() else { return };
        let value = self.output.renumber(&item::take(batch), &mut |place| {
            self.leaving.push_back(place);
            self.leaving.len() as u64 - 1
        });
        self.items.pop_front_if(|batch| batch.is_empty());
        if !self.output.is_one_file() {
            out.pieces.extend([Parcel::header(&value, self.leaving.len() as u64).to_piece(), Piece::FileEnd]);
        }
    }

    fn has_backlog(&self) -> bool {
        !self.items.is_empty() || !self.leaving.is_empty()
    }

    fn give(&mut self, out: &mut Output) -> Result<(), Fault> {
        let mut room = room(out);
        while room > 0 && self.has_backlog() {
            let emitted = out.pieces.len();
            match self.leaving.pop_front() {
                Some(mut place) => {
                    let has_other_names = self.links.has_other_names(place);
                    let mut piece = self.stock.next_piece(&mut place)?;
                    if let (Piece::FileStart(header), true) = (&piece, has_other_names) {
                        let mut header = FileHeader::decode(header);
                        header.notes.has_other_names = true;
                        piece = header.to_piece();
                    }
                    if piece != Piece::FileEnd {
                        self.leaving.push_front(place);
                    }
                    out.piece(piece);
                }
                None => self.start_item(out),
            }
            room = room.saturating_sub(out.pieces[emitted..].iter().map(|it| it.size() + PIECE_COST_BYTES).sum());
        }
        let is_spent = self.has_given && !self.has_backlog() && self.inner.wants() != Want::Room;
        if is_spent && self.keeps == Keeps::UntilGiven {
            (self.stock.pile, self.stock.window, self.is_holding, self.has_given) = Default::default();
        }
        Ok(())
    }
}

impl Treatment for Keeping {
    fn wants(&self) -> Want {
        if self.has_backlog() { Want::Room } else { self.inner.wants() }
    }

    fn step(&mut self, input: Input, out: &mut Output) -> Result<(), Fault> {
        match (self.wants(), input) {
            (Want::Input(index), Input::Piece(piece)) if self.inputs[index].is_some() => self.take(index, piece)?,
            _ if self.has_backlog() => return self.give(out),
            (_, input) => self.step_inner(input)?,
        }
        // A batch leaves in steps of its own, after which there is a state to save.
        let is_batch = self.items.front().is_some_and(|items| items.len() > RECORD_BYTES);
        if is_batch && self.keeps == Keeps::UntilGiven { Ok(()) } else { self.give(out) }
    }

    fn memory(&self, input_bytes: usize) -> Memory {
        let parcel_files = self.parcel.as_ref().map_or(0, |(_, places)| places.len());
        let given_bytes: usize = self.items.iter().map(Bytes::len).sum();
        let held = given_bytes + self.stock.window.1.len() + self.leaving.capacity() * 8 + parcel_files * RECORD_BYTES;
        let own = Memory { held, working: 8 * given_bytes + 2 * parcel_files * RECORD_BYTES, ..Memory::default() };
        own + Memory::held(self.links.bytes())
            + self.stock.pile.memory(2 * input_bytes)
            + self.inner.memory(input_bytes)
    }

    fn shed(&mut self, scratch: &Path) -> Result<(), Fault> {
        self.stock.pile.shed(scratch)?;
        self.inner.shed(scratch)
    }

    fn save(&self) -> Option<Vec<u8>> {
        if self.is_holding || self.has_backlog() { None } else { self.inner.save() }
    }
}

/// Pieces, each as its kind, its length in 4 bytes and its content.
struct Stock {
    scratch: PathBuf,
    pile: Pile,
    /// What was last read, and from where. It saves a small file from being read piece by piece.
    window: (usize, Bytes),
}

impl Stock {
    const HEAD_BYTES: usize = 5;
    const WINDOW_BYTES: usize = 2 << 10;
    /// The kind of what is no piece, but the place at which a file goes on.
    const JUMP: u8 = u8::MAX;

    fn add(&mut self, piece: &Piece) -> Result<(), Fault> {
        let (kind, content) = piece.parts();
        self.add_parts(kind, content)
    }

    /// Starts a hard link whose body is that of the file at `first`, and gives its new header.
    fn add_link(&mut self, mut link: FileHeader, mut first: u64) -> Result<FileHeader, Fault> {
        let file = FileHeader::decode(self.next_piece(&mut first)?.parts().1);
        (link.layout.has_content, link.layout.holes) = (true, file.layout.holes);
        link.notes.body_bytes = file.notes.body_bytes;
        self.add(&link.to_piece())?;
        self.add_parts(Self::JUMP, &first.to_le_bytes()).map(|()| link)
    }

    fn add_parts(&mut self, kind: u8, content: &[u8]) -> Result<(), Fault> {
        self.pile.end().push(kind);
        self.pile.end().extend((content.len() as u32).to_le_bytes());
        self.pile.add_to_body(content, &self.scratch)
    }

    fn next_piece(&mut self, place: &mut u64) -> Result<Piece, Fault> {
        let head = self.read(*place as usize, Self::HEAD_BYTES)?;
        let length = u32::from_le_bytes([head[1], head[2], head[3], head[4]]) as usize;
        let content = self.read(*place as usize + Self::HEAD_BYTES, length)?;
        *place += (Self::HEAD_BYTES + length) as u64;
        let damaged = || Fault::Trouble("a temporary file in the engine's scratch folder is damaged".into());
        if head[0] == Self::JUMP {
            *place = u64::from_le_bytes(content[..].try_into().map_err(|_| damaged())?);
            return self.next_piece(place);
        }
        Piece::from_parts(head[0], content).ok_or_else(damaged)
    }

    fn read(&mut self, offset: usize, length: usize) -> Result<Bytes, Fault> {
        if length == 0 || length > Self::WINDOW_BYTES {
            return Ok(if length == 0 { Bytes::new() } else { self.pile.read_at(offset, length)?.into() });
        }
        let (start, window) = &mut self.window;
        if offset < *start || offset + length > *start + window.len() {
            (*start, *window) = (offset, self.pile.read_at(offset, Self::WINDOW_BYTES)?.into());
        }
        Ok(Bytes::copy_from_slice(&window[offset - *start..][..length]))
    }
}
