//! Runs a program on the user's terminal, among what a failed command has left.

use super::launch::inherited;
use super::remains::{FOLDERS, Surroundings};
use crate::container::{ATTEMPT_FOLDER, Container, WORK_FOLDER};
use crate::resources::Resources;
use bytes::Bytes;
use offshoot_filetree::TreeWriter;
use offshoot_graph::{FileHeader, FileKind, Piece};
use offshoot_os::os_string_from_bytes;
use offshoot_os::supervise::run_inside;
use std::ffi::OsString;
use std::io::{self, Read};
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;

/// Lays an attempt's folders out in `root`. If the archive breaks off, only its whole files are there.
pub fn unpack_folders(archive: impl Read, root: &Path) -> io::Result<()> {
    FOLDERS.iter().try_for_each(|folder| offshoot_os::create_private_dir(&root.join(folder)))?;
    let mut writer = TreeWriter::new(root);
    for entry in tar::Archive::new(zstd::Decoder::new(archive)?).entries()? {
        let mut entry = entry?;
        // The archive is small.
        let (header, mut body) = (header_of(&entry)?, Vec::new());
        if entry.read_to_end(&mut body)? as u64 != entry.size() {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, format!("{} is cut off", header.shown_path())));
        }
        let body = (!body.is_empty()).then(|| Piece::Data(body.into()));
        [Some(header.to_piece()), body, Some(Piece::FileEnd)].iter().flatten().try_for_each(|it| writer.piece(it))?;
    }
    writer.finish()
}

fn header_of(entry: &tar::Entry<impl Read>) -> io::Result<FileHeader> {
    const SECOND_NS: i64 = 1_000_000_000;
    let (path, mode) = (entry.path_bytes(), entry.header().mode()? & offshoot_graph::file::MODE_BITS);
    let path = Bytes::copy_from_slice(path.strip_suffix(b"/").unwrap_or(&path));
    let (kind, target) = (entry.header().entry_type(), entry.link_name_bytes().map(|it| Bytes::copy_from_slice(&it)));
    let mut header = match kind {
        tar::EntryType::Directory => FileHeader::new(path, FileKind::Folder, mode),
        tar::EntryType::Symlink => FileHeader::link(path, target.clone().unwrap_or_default()),
        _ => FileHeader::new(path, FileKind::File, mode),
    };
    header.layout.same_as = target.filter(|_| kind.is_hard_link());
    header.notes.time = entry.header().mtime().ok().and_then(|seconds| seconds.cast_signed().checked_mul(SECOND_NS));
    Ok(header)
}

impl Surroundings {
    /// `root` has the folders, and `scratch` is an empty one. With no `argv`, it runs a shell.
    pub async fn run(
        &self,
        root: &Path,
        scratch: &Path,
        argv: &[OsString],
        on_pull: &(dyn Fn() + Sync),
    ) -> io::Result<ExitStatus> {
        let mut container = None;
        if let Some(reference) = &self.image {
            let resources = Arc::new(Resources::new(scratch.into(), Duration::ZERO));
            let image = resources.images.get(reference, None, on_pull).await?;
            container =
                Some(Container::start(resources, Some(image), Default::default(), root, scratch.into(), None).await?);
        }
        let run = |argv: &[OsString]| self.run_in(root, container.as_ref(), argv);
        if !argv.is_empty() {
            return run(argv);
        }
        // Its `HOME` is the failed command's, which must not choose what starts here.
        match run(&["bash".into(), "--norc".into()]) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => run(&["sh".into()]),
            ended => ended,
        }
    }

    fn run_in(&self, root: &Path, container: Option<&Container>, argv: &[OsString]) -> io::Result<ExitStatus> {
        let seen = container.map_or(root, |_| Path::new(ATTEMPT_FOLDER));
        let mut command = Command::new(&argv[0]);
        command
            .args(&argv[1..])
            .current_dir(root.join("work"))
            .env_clear()
            .envs(container.into_iter().flat_map(Container::variables))
            .envs(inherited(container.is_some()))
            .envs(std::env::var_os("TERM").map(|value| ("TERM", value)))
            .envs(offshoot_os::HOME_VARIABLES.iter().map(|name| (name, seen.join("home"))))
            .envs(offshoot_os::TEMPORARY_VARIABLES.iter().map(|name| (name, seen.join("tmp"))))
            .envs(self.secrets.iter().filter_map(|name| Some((name, std::env::var_os(name)?))))
            .envs(self.env.iter().map(|(name, value)| (name, os_string_from_bytes(value))));
        match container {
            Some(container) => run_inside(command, container.keeper, WORK_FOLDER),
            None => command.status(),
        }
    }
}
