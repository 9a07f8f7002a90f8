//! Short ways to write values, expressions and streams.
#![allow(dead_code, reason = "the benchmark uses only some")]

use offshoot_graph::{BinaryOp, Expr, FileHeader, FileKind, Function, Piece, Shape, Type, Value, item};

pub const BYTES: Shape = Shape::Stream(Type::Byte);
pub const FILES: Shape = Shape::Stream(Type::File);
pub const INTS: Shape = Shape::Stream(Type::Int);
pub const STRINGS: Shape = Shape::Stream(Type::String);
/// For an output whose type the built-in doesn't look at.
pub const OTHER: Shape = Shape::Stream(Type::Record(Vec::new()));

pub fn int(number: i64) -> Value {
    Value::Int(number)
}

pub fn text(text: impl Into<Vec<u8>>) -> Value {
    Value::string(text)
}

pub fn list(items: impl IntoIterator<Item = Value>) -> Value {
    Value::List(items.into_iter().collect())
}

pub fn record(fields: impl IntoIterator<Item = Value>) -> Value {
    Value::Record(fields.into_iter().collect())
}

pub fn record_type<const N: usize>(fields: [(&str, Type); N]) -> Type {
    Type::Record(fields.map(|(name, ty)| (name.to_owned(), ty)).into())
}

pub fn call<const N: usize>(function: Function, args: [Expr; N]) -> Expr {
    Expr::Call(function, args.into())
}

pub fn binary(left: Expr, op: BinaryOp, right: Expr) -> Expr {
    Expr::Binary(op, left.into(), right.into())
}

pub fn field(variable: u32, place: u32) -> Expr {
    Expr::Field(Expr::Var(variable).into(), place)
}

/// A connection's whole content.
#[derive(Clone, Debug, PartialEq)]
pub struct Stream {
    pub shape: Shape,
    /// With no two `Data` in a row.
    pub pieces: Vec<Piece>,
}

impl Stream {
    pub fn new(shape: Shape, pieces: impl IntoIterator<Item = Piece>) -> Self {
        let (mut joined, mut data) = (Vec::new(), Vec::new());
        for piece in pieces.into_iter().map(Some).chain([None]) {
            if let Some(Piece::Data(more)) = piece {
                data.extend_from_slice(&more);
                continue;
            }
            joined.extend((!data.is_empty()).then(|| Piece::Data(std::mem::take(&mut data).into())));
            joined.extend(piece);
        }
        Self { shape, pieces: joined }
    }

    pub fn of_bytes(data: impl Into<Vec<u8>>) -> Self {
        Self::new(BYTES, [Piece::Data(data.into().into())])
    }

    pub fn of_items(shape: Shape, items: impl IntoIterator<Item = Value>) -> Self {
        Self::new(shape, items.into_iter().map(|value| Piece::Data(item::to_bytes(&value))))
    }

    pub fn of_files(files: &[File]) -> Self {
        let pieces = |(header, body): &File| [header.to_piece(), Piece::Data(body.clone().into()), Piece::FileEnd];
        Self::new(FILES, files.iter().flat_map(pieces))
    }

    pub fn bytes(&self) -> Vec<u8> {
        match &self.pieces[..] {
            [] => Vec::new(),
            [Piece::Data(data)] => data.to_vec(),
            _ => panic!("the stream holds files"),
        }
    }

    pub fn items(&self) -> Vec<Value> {
        let mut batch = bytes::Bytes::from(self.bytes());
        std::iter::from_fn(|| (!batch.is_empty()).then(|| item::take(&mut batch))).collect()
    }

    pub fn files(&self) -> Vec<File> {
        let file = |pieces: &[Piece]| match pieces {
            [Piece::FileStart(header), Piece::FileEnd] => (FileHeader::decode(header), Vec::new()),
            [Piece::FileStart(header), Piece::Data(body), Piece::FileEnd] => {
                (FileHeader::decode(header), body.to_vec())
            }
            _ => panic!("not a file: {pieces:?}"),
        };
        self.pieces.split_inclusive(|piece| *piece == Piece::FileEnd).map(file).collect()
    }
}

pub type File = (FileHeader, Vec<u8>);

pub fn file(path: impl Into<Vec<u8>>, kind: FileKind, mode: u32, body: impl Into<Vec<u8>>) -> File {
    (FileHeader::new(path.into(), kind, mode), body.into())
}

/// Bytes that compress a little, with line ends, zeros and bytes that aren't UTF-8 among them.
pub fn noise(random: &mut fastrand::Rng, length: usize) -> Vec<u8> {
    const ALPHABET: &[u8] = b"aaaabbc \r\n\0\xFF";
    (0..length).map(|_| ALPHABET[random.usize(..ALPHABET.len())]).collect()
}
