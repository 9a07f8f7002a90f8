//! Lets a run reuse one whose state is in object storage, on any machine.

use crate::folder::RunFolder;
use offshoot_s3::notes;
use offshoot_storage::Store;
use offshoot_storage::series::report_url;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// In a state folder: what each root has noted of the commands that it finished.
const NOTES: &str = "finished-1";

/// A failure only costs a later run time, so the run's ending doesn't wait long for the store.
pub async fn save_soon(folder: RunFolder, state: String, has_succeeded_at_last: bool) {
    let save = crate::blocking(move || Ok(save_notes(&folder, &state, has_succeeded_at_last)));
    _ = tokio::time::timeout(crate::queue::GLANCE_TIME_MAX, save).await;
}

/// They expire with the run's reports. A run with secrets has removed its notes if it has succeeded.
pub fn save_notes(folder: &RunFolder, state: &str, has_succeeded_at_last: bool) -> io::Result<()> {
    let url = report_url(state, NOTES);
    match folder.local_state.join(NOTES).read_dir() {
        Ok(files) => files.flatten().try_for_each(|file| {
            notes::write(&format!("{url}/{}", file.file_name().display()), fs::read(file.path())?)
                .map_err(io::Error::other)
        }),
        Err(_) if has_succeeded_at_last => notes::list(&url)
            .and_then(|names| names.iter().try_for_each(|name| notes::remove(&format!("{url}/{name}"))))
            .map_err(io::Error::other),
        Err(_) => Ok(()),
    }
}

/// Makes a state folder for `--reuse`, within the folder of the run that is to reuse it. It blocks.
pub fn fetch(state: &str, user: &RunFolder) -> io::Result<PathBuf> {
    let (url, copy) = (report_url(state, NOTES), user.path.join("reused"));
    offshoot_filetree::remove_tree(&copy)?;
    offshoot_os::create_private_dir(&copy.join(NOTES))?;
    Store::fetch_copy(Path::new(state), &copy).map_err(io::Error::other)?;
    for name in notes::list(&url).map_err(io::Error::other)?.iter().filter(|name| name.parse::<u32>().is_ok()) {
        let content = notes::read(&format!("{url}/{name}")).map_err(io::Error::other)?;
        fs::write(copy.join(NOTES).join(name), content.unwrap_or_default())?;
    }
    Ok(copy)
}
