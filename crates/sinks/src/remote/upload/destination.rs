//! What a body will be called at its sink, and what will be said of it there.

use bytes::Bytes;
use offshoot_graph::{FileHeader, FileKind, Location, Value};
use offshoot_s3::Object;

pub struct Destination {
    /// As the sink is given it.
    pub url: Bytes,
    /// The steps on the way that name files, each with its argument, in the order in which a body meets them.
    renamings: Vec<(Bytes, Vec<u8>)>,
}

impl Destination {
    /// `route` is the sink's URL, and then a name and an argument for each step from the sink backwards.
    pub fn new(route: &[Value]) -> Self {
        let renaming = |pair: &[Value]| {
            let names = pair[1].as_bytes().split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
            (pair[0].as_bytes().clone(), Vec::from_iter(names).join(&b'/'))
        };
        Self { url: route[0].as_bytes().clone(), renamings: route[1..].rchunks(2).map(renaming).collect() }
    }

    /// Whether the sink takes files. `has_files` says whether they are files from the start.
    pub fn is_tree(&self, has_files: bool) -> bool {
        has_files || !self.renamings.is_empty()
    }

    /// The object of a file, or of a stream of bytes, with the header that the sink will get. `None` if the sink will
    /// refuse it or never see it, or must fill its holes in.
    pub fn locate(&self, mut header: Option<FileHeader>) -> Option<(Object, Option<FileHeader>)> {
        for (step, path) in &self.renamings {
            header = Some(match &step[..] {
                b"file" => FileHeader::plain(path.clone()),
                b"executable" => FileHeader { mode: 0o755, ..FileHeader::plain(path.clone()) },
                _ if path.is_empty() => header?,
                b"under" => under(header?, path),
                _ => inside(header?, path)?,
            });
        }
        let Ok(Location::Object(url)) = Location::parse(&self.url) else { return None };
        offshoot_state::confinement::check_object(&url).ok()?;
        let Some(file) = &header else { return Some((Object::exactly_at(&url).ok()?, None)) };
        offshoot_filetree::check_relative(&file.path).ok()?;
        let object = Object::at(&url).ok()?.below(std::str::from_utf8(&file.path).ok()?).ok()?;
        (file.kind == FileKind::File && file.layout.holes.is_empty()).then_some((object, header))
    }
}

fn depth(folder: &[u8]) -> usize {
    folder.split(|&byte| byte == b'/').count()
}

fn under(mut file: FileHeader, folder: &[u8]) -> FileHeader {
    file.path = [folder, b"/", &file.path].concat().into();
    if !file.layout.folder_modes.is_empty() {
        file.layout.folder_modes.splice(..0, vec![None; depth(folder)]);
    }
    file
}

fn inside(mut file: FileHeader, folder: &[u8]) -> Option<FileHeader> {
    file.path = Bytes::copy_from_slice(file.path.strip_prefix(folder)?.strip_prefix(b"/")?);
    file.layout.folder_modes.drain(..depth(folder).min(file.layout.folder_modes.len()));
    Some(file)
}
