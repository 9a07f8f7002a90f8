//! Between a folder and packs.

use bytes::Bytes;
use offshoot_filetree::{Body, Entry, Glob, TreeReader, TreeWriter, locate, remove_tree};
use offshoot_graph::{FileForm, Piece};
use offshoot_os::{file_identity, file_mode, read_at, set_file_mode};
use std::fs::{self, File, Metadata};
use std::io;
use std::path::Path;

pub const PACK_BYTES: u64 = 1 << 20;
/// A body this long has its packs to itself, so it isn't sent again with a later checkpoint.
const OWN_PACKS_BYTES_MIN: u64 = 64 << 10;
/// What a piece takes in memory besides its bytes.
const PIECE_OVERHEAD_BYTES: usize = size_of::<Piece>();

pub const OWNER_BITS: u32 = 0o700;

pub fn everything() -> Glob {
    Glob::kept(["**"]).expect("it is a glob")
}

struct Packer<'a> {
    pieces: Vec<Piece>,
    bytes: usize,
    give: &'a mut dyn FnMut(Bytes) -> io::Result<()>,
}

impl Packer<'_> {
    fn add(&mut self, piece: Piece) -> io::Result<()> {
        self.bytes += piece.size() + PIECE_OVERHEAD_BYTES;
        self.pieces.push(piece);
        self.cut_if(self.bytes as u64 >= PACK_BYTES)
    }

    fn cut_if(&mut self, is_due: bool) -> io::Result<()> {
        if !is_due || self.pieces.is_empty() {
            return Ok(());
        }
        let room = Vec::with_capacity(std::mem::take(&mut self.bytes));
        let pack = postcard::to_extend(&std::mem::take(&mut self.pieces), room).expect("it is plain data");
        (self.give)(pack.into())
    }
}

/// A link that leads into `work` by an absolute path becomes relative, since the next attempt works elsewhere.
pub fn pack(folder: &Path, work: &Path, give: &mut dyn FnMut(Bytes) -> io::Result<()>) -> io::Result<()> {
    let mut packer = Packer { pieces: Vec::new(), bytes: 0, give };
    for entry in TreeReader::new(everything().walk(folder, None), FileForm::Tree, 0).leaving(work.to_owned()) {
        let Entry { header, body } = entry?;
        packer.add(header.to_piece())?;
        if let Body::OnDisk(path, metadata) = body {
            let (file, length, mut packed) = (File::open(path)?, metadata.len() - header.layout.hole_bytes(), 0);
            packer.cut_if(length >= OWN_PACKS_BYTES_MIN)?;
            while packed < length {
                let (place, run) = locate(&header.layout, packed);
                let data = read_at(&file, place, run.min(length - packed).min(PACK_BYTES) as usize)?;
                if data.is_empty() {
                    return Err(io::Error::other(format!("{} shrank while it was read", header.shown_path())));
                }
                packed += data.len() as u64;
                packer.add(Piece::Data(data.into()))?;
            }
            packer.cut_if(length >= OWN_PACKS_BYTES_MIN)?;
        }
        packer.add(Piece::FileEnd)?;
    }
    packer.cut_if(true)
}

pub fn unpack(pack: &[u8], writer: &mut TreeWriter) -> io::Result<()> {
    let pieces: Vec<Piece> = postcard::from_bytes(pack).map_err(io::Error::other)?;
    pieces.iter().try_for_each(|piece| writer.piece(piece))
}

/// Moves all that is in one folder into another, through no link. Folders are joined, but what is at `whole` is replaced.
pub fn move_into(from: &Path, to: &Path, whole: &Path) -> io::Result<()> {
    let version = |it: &Metadata| (it.file_type(), it.len(), file_identity(it).modified_ns);
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (saved, place) = (entry.metadata()?, to.join(entry.file_name()));
        let set_mode =
            |path: &Path, extra| if saved.is_dir() { set_file_mode(path, file_mode(&saved) | extra) } else { Ok(()) };
        set_mode(&entry.path(), OWNER_BITS)?;
        match place.symlink_metadata().ok().filter(|_| place != whole) {
            Some(there) if there.is_dir() && saved.is_dir() => {
                set_mode(&place, OWNER_BITS).and_then(|()| move_into(&entry.path(), &place, whole))?
            }
            // It is one of the `shared` files.
            Some(there) if there.permissions().readonly() && version(&there) == version(&saved) => {}
            _ => remove_tree(&place).and_then(|()| fs::rename(entry.path(), &place))?,
        }
        set_mode(&place, 0)?;
    }
    Ok(())
}
