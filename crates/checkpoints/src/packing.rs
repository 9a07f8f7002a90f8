//! Between a folder and packs.

use crate::tree::Tree;
use bytes::Bytes;
use offshoot_filetree::{Body, Entry, Glob, TreeReader, TreeWriter, find_holes, locate, remove_tree};
use offshoot_graph::{FileForm, FileHeader, Piece};
use offshoot_os::{file_identity, file_mode, path_from_bytes, read_at, set_file_mode, set_modified};
use std::fs::{self, File, Metadata};
use std::io;
use std::path::Path;

pub const PACK_BYTES: u64 = 1 << 20;
/// A body this long has its packs to itself, so it isn't sent again with a later checkpoint.
const OWN_PACKS_BYTES_MIN: u64 = 64 << 10;
/// What a piece takes in memory besides its bytes.
const PIECE_OVERHEAD_BYTES: usize = size_of::<Piece>();

const OWNER_BITS: u32 = 0o700;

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

    fn add_file(&mut self, header: &FileHeader, file: &File) -> io::Result<()> {
        let (length, mut packed) = (header.notes.body_bytes.unwrap_or(0), 0);
        self.add(header.to_piece())?;
        self.cut_if(length >= OWN_PACKS_BYTES_MIN)?;
        while packed < length {
            let (place, run) = locate(&header.layout, packed);
            let data = read_at(file, place, run.min(length - packed).min(PACK_BYTES) as usize)?;
            if data.is_empty() {
                return Err(crate::original::changed(&path_from_bytes(&header.path)));
            }
            packed += data.len() as u64;
            self.add(Piece::Data(data.into()))?;
        }
        self.cut_if(length >= OWN_PACKS_BYTES_MIN)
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
pub fn pack(tree: &Tree, work: &Path, give: &mut dyn FnMut(Bytes) -> io::Result<()>) -> io::Result<()> {
    let mut packer = Packer { pieces: Vec::new(), bytes: 0, give };
    for entry in TreeReader::new(Glob::everything().walk(&tree.folder, None), FileForm::Tree, 0).leaving(work.into()) {
        let Entry { mut header, body } = entry?;
        match body {
            Body::Empty => packer.add(header.to_piece())?,
            Body::OnDisk(_, stand_in) if let Some(original) = tree.original(&stand_in) => {
                let file = original.open(&tree.site.work)?;
                header.layout.holes = find_holes(&file, original.was.size)?;
                header.notes.body_bytes = Some(original.was.size - header.layout.hole_bytes());
                packer.add_file(&header, &file).and_then(|()| original.check(&file))?;
            }
            Body::OnDisk(path, _) => packer.add_file(&header, &File::open(path)?)?,
        }
        packer.add(Piece::FileEnd)?;
    }
    packer.cut_if(true)
}

pub fn unpack(pack: &[u8], writer: &mut TreeWriter) -> io::Result<()> {
    let pieces: Vec<Piece> =
        postcard::from_bytes(pack).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    pieces.iter().try_for_each(|piece| writer.piece(piece))
}

/// Moves all that is in one folder into another, through no link. Folders are joined.
pub fn move_into(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (saved, place) = (entry.metadata()?, to.join(entry.file_name()));
        let set_mode =
            |path: &Path, extra| if saved.is_dir() { set_file_mode(path, file_mode(&saved) | extra) } else { Ok(()) };
        set_mode(&entry.path(), OWNER_BITS)?;
        match place.symlink_metadata() {
            Ok(there) if there.is_dir() && saved.is_dir() => {
                set_mode(&place, OWNER_BITS).and_then(|()| move_into(&entry.path(), &place))?
            }
            // It may be one of the `shared` files, which then takes no more room.
            Ok(there) if is_read_only_file(&there) && are_alike([(&place, &there), (&entry.path(), &saved)])? => {}
            _ => remove_tree(&place).and_then(|()| fs::rename(entry.path(), &place))?,
        }
        if saved.is_dir() {
            set_modified(&place, file_identity(&saved).modified_ns)?;
        }
        set_mode(&place, 0)?;
    }
    Ok(())
}

fn is_read_only_file(file: &Metadata) -> bool {
    file.is_file() && file.permissions().readonly()
}

fn are_alike([one, other]: [(&Path, &Metadata); 2]) -> io::Result<bool> {
    let outline = |it: &Metadata| (it.file_type(), it.len(), file_identity(it).modified_ns, file_mode(it));
    let digest = |path| io::Result::Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize());
    Ok(outline(one.1) == outline(other.1) && digest(one.0)? == digest(other.0)?)
}
