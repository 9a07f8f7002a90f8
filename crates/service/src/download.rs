//! Puts a run's fetched outputs in the submitter's folder, by the rules of `write_files`: each appears whole, none is
//! more open than the umask or the file that it replaces, and nothing is written through a link.

use crate::archive::{self, about};
use bytes::Bytes;
use offshoot_filetree::{Folders, check_relative, real_place, remove_tree};
use offshoot_graph::{FileHeader, FileKind};
use offshoot_os::{file_mode, path_from_bytes};
use std::fs;
use std::io::{self, Read};
use std::path::Path;
use tar::EntryType;

const OWNER_BITS: u32 = 0o700;
const EXECUTE_BITS: u32 = 0o111;
const READ_BITS: u32 = 0o444;

pub(crate) fn deliver(parts: impl Iterator<Item = io::Result<Bytes>>, folder: &Path) -> io::Result<()> {
    offshoot_os::create_dir(folder).map_err(about(folder))?;
    let rule = |mode, found, was_there| if was_there { found } else { mode & found };
    let mut folders = Folders::new(folder.into(), rule);
    archive::read(parts, |archive| {
        for entry in archive.entries()? {
            let entry = entry?;
            let name = entry.path_bytes();
            let name = name.strip_suffix(b"/").unwrap_or(&name).to_vec();
            check_relative(&name).map_err(io::Error::other)?;
            let (path, is_folder) = (folder.join(path_from_bytes(&name)), entry.header().entry_type().is_dir());
            let kind = if is_folder { FileKind::Folder } else { FileKind::File };
            let entered = folders.enter(&FileHeader::new(name, kind, entry.header().mode()? & 0o777), |_| ());
            entered
                .and_then(|()| if is_folder { Ok(()) } else { place(entry, folder, &path) })
                .map_err(about(&path))?;
        }
        Ok(())
    })
}

fn place(mut entry: tar::Entry<impl Read>, folder: &Path, path: &Path) -> io::Result<()> {
    let private = path.with_file_name(format!(".offshoot-download-{:016x}", fastrand::u64(..)));
    let staged = private.join("new");
    let placed = offshoot_os::create_private_dir(&private).and_then(|()| {
        match entry.header().entry_type() {
            EntryType::Link => {
                fs::hard_link(real_place(folder, &entry.link_name_bytes().unwrap_or_default())?, &staged)?
            }
            _ => drop(entry.unpack(&staged)?),
        }
        narrow(&staged, path)?;
        fs::rename(&staged, path)
    });
    placed.and(remove_tree(&private))
}

fn narrow(staged: &Path, path: &Path) -> io::Result<()> {
    let new = staged.symlink_metadata()?;
    match path.symlink_metadata() {
        _ if new.is_symlink() => Ok(()),
        Ok(old) if old.is_file() => {
            // Whoever could read the old file may run the new one.
            let allowed = file_mode(&old) | OWNER_BITS | (file_mode(&old) & READ_BITS) >> 2 & EXECUTE_BITS;
            offshoot_os::pass_access_on(path, &old, staged, file_mode(&new) & allowed)
        }
        _ => {
            let allowed = offshoot_os::create_most_open_file(&staged.with_file_name("trial"))?;
            offshoot_os::set_file_mode(staged, file_mode(&new) & allowed)
        }
    }
}
