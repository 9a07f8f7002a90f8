//! Files for the checkpoints that the core has no memory for.

use offshoot_core::{Archive, Record};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use tempfile::{NamedTempFile, TempPath};

/// A record that the disk has no room for stays in memory, where it is still far smaller than what it stands for.
pub fn in_folder(folder: &Path) -> Archive {
    let folder = folder.to_owned();
    Arc::new(move |bytes| match write(&folder, &bytes) {
        Ok(path) => on_disk(path, &bytes),
        Err(_) => Record::in_memory(bytes),
    })
}

fn write(folder: &Path, bytes: &[u8]) -> io::Result<TempPath> {
    let mut file = NamedTempFile::with_prefix_in("checkpoints-", folder)?;
    file.write_all(bytes)?;
    Ok(file.into_temp_path())
}

/// Going on without it could run acknowledged commands again. So the engine ends, and is lost like any other.
fn on_disk(path: TempPath, bytes: &[u8]) -> Record {
    let written = checksum(bytes);
    Record::new(bytes.len(), move || match std::fs::read(&path) {
        Ok(bytes) if checksum(&bytes) == written => bytes,
        result => {
            let why = result.map_or_else(|error| error.to_string(), |_| "it is damaged".into());
            crate::warn(format!(
                "this engine ends, since it can't read its checkpoints in `{}`: {why}",
                path.display()
            ));
            std::process::exit(1)
        }
    })
}

fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}
