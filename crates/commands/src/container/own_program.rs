//! Brings this program into a container, where a script calls it. Its libraries come too, since the image may have others.

use offshoot_os::supervise::{Libraries, loaded_libraries};
use std::io;
use std::path::{Path, PathBuf};

pub const RUNNING: &str = "/proc/self/exe";
const FOLDER: &str = "/.offshoot";
const PROGRAM: &str = "/.offshoot/offshoot";
const LOADER: &str = "/.offshoot/loader";

/// Each file, and where it is seen.
pub fn binds(scratch: &Path) -> io::Result<Vec<(PathBuf, PathBuf)>> {
    let mut program = std::env::current_exe()?;
    // A file that an upgrade has replaced can't be mounted.
    if !program.exists() {
        program = scratch.join("offshoot");
        std::fs::copy(RUNNING, &program)?;
    }
    let Libraries { loader, others } = loaded_libraries();
    let others = others.iter().filter_map(|path| Some((path.clone(), Path::new(FOLDER).join(path.file_name()?))));
    let loader = loader.map(|path| (path, LOADER.into()));
    Ok(others.chain(loader).chain([(program, PROGRAM.into())]).collect())
}

/// They tell a script where those are.
pub fn variables() -> impl Iterator<Item = (&'static str, &'static str)> {
    loaded_libraries().loader.map(|_| ("_sh_loader", LOADER)).into_iter().chain([("_sh_program", PROGRAM)])
}
