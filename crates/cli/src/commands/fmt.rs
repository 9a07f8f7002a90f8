//! `offshoot fmt`: lays programs out in the standard way.

use crate::error::{Error, Result};
use offshoot_lang::limits::SOURCE_BYTES_MAX;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

/// Lay programs out in the standard way. Only white space changes
#[derive(clap::Args)]
#[command(after_help = "Example:\n  offshoot fmt --check *.flow")]
pub struct Args {
    /// The .flow files
    #[arg(required = true)]
    programs: Vec<PathBuf>,
    /// Change nothing, and exit with 1 if a file would change
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> Result {
    let mut untidy = Vec::new();
    for path in &args.programs {
        let name = path.to_string_lossy();
        let source = read(path).map_err(|error| Error::invalid(format!("cannot read `{name}`: {error}")))?;
        match offshoot_lang::format_named(&name, &source)? {
            tidy if tidy == source => {}
            _ if args.check => untidy.push(name),
            tidy => replace(path, &tidy).map_err(Error::failed_to(&format!("write `{name}`")))?,
        }
    }
    if untidy.is_empty() { Ok(()) } else { Err(Error::failed(format!("not formatted: {}", untidy.join(", ")))) }
}

fn read(path: &Path) -> io::Result<String> {
    io::read_to_string(File::open(path)?.take(SOURCE_BYTES_MAX as u64 + 1))
}

/// A full disk or a crash leaves a whole text.
fn replace(path: &Path, text: &str) -> io::Result<()> {
    let path = fs::canonicalize(path)?;
    let mut fresh = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
    fresh.write_all(text.as_bytes())?;
    let old = fs::metadata(&path)?;
    offshoot_os::pass_access_on(&path, &old, fresh.path(), offshoot_os::file_mode(&old))?;
    fresh.as_file().sync_data()?;
    let new = fresh.as_file().metadata()?;
    if offshoot_os::have_one_owner(&old, &new) && offshoot_os::have_one_group(&old, &new) {
        return Ok(fresh.persist(&path).map(drop)?);
    }
    // This user can make no file with the same rights. The fresh one stands by until the old one is whole again.
    let file = File::options().write(true).open(&path)?;
    let (start, growth) = text.as_bytes().split_at(text.len().min(old.len() as usize));
    offshoot_os::write_at(&file, old.len(), growth).inspect_err(|_| _ = file.set_len(old.len()))?;
    let written = offshoot_os::write_at(&file, 0, start).and_then(|()| file.set_len(text.len() as u64));
    written.and_then(|()| file.sync_data()).map_err(|error| {
        fresh.disable_cleanup(true);
        io::Error::new(error.kind(), format!("{error}. Its whole text is in `{}`", fresh.path().display()))
    })
}
