//! How much of a disk some folders take, with the files in them that processes have deleted and still hold open.
//!
//! A walk follows no link, and enters no mount. A file with several names counts in equal parts for each.

use std::collections::HashMap;
use std::fs::Metadata;
use std::path::{Path, PathBuf};

struct Sighting {
    /// Its inode.
    file: u64,
    bytes: u64,
    names: u64,
}

/// One walk, which holds nothing. It counts too much if files are moved or replaced meanwhile.
pub fn rough_disk_bytes(folders: &[PathBuf], pids: &[u32]) -> u64 {
    let mut bytes = 0u64;
    folders.iter().for_each(|root| walk(root, pids, &mut |it| bytes = bytes.saturating_add(it.bytes / it.names)));
    bytes
}

/// What two walks both find was there all at once, between them.
pub fn sure_disk_bytes(folders: &[PathBuf], pids: &[u32]) -> u64 {
    let [first, second] = [(); 2].map(|()| {
        let mut taken = HashMap::<_, u64>::new();
        for root in folders {
            walk(root, pids, &mut |it| {
                let sum = taken.entry(it.file).or_default();
                *sum = sum.saturating_add(it.bytes / it.names).min(it.bytes);
            });
        }
        taken
    });
    first.iter().filter_map(|(file, bytes)| second.get(file).min(Some(bytes)).copied()).fold(0, u64::saturating_add)
}

fn walk(root: &Path, pids: &[u32], note: &mut dyn FnMut(Sighting)) {
    unnamed_files(root, pids).into_iter().for_each(|(file, bytes)| note(Sighting { file, bytes, names: 1 }));
    let mut open = Vec::from_iter(root.read_dir());
    while let Some(folder) = open.last_mut() {
        let Some(Ok(entry)) = folder.next() else {
            open.pop();
            continue;
        };
        let Ok(metadata) = entry.metadata() else { continue };
        note(sighting(&entry, &metadata));
        if metadata.is_dir() && !super::is_mount_point(&entry.path()) {
            open.extend(entry.path().read_dir());
        }
    }
}

/// Of these processes, and of those below them.
fn unnamed_files(_root: &Path, _pids: &[u32]) -> HashMap<u64, u64> {
    #[cfg(target_os = "linux")]
    if let Ok(root) = _root.canonicalize() {
        use super::unix::{kernel, trees};
        let pids = _pids.iter().filter_map(|&pid| rustix::process::Pid::from_raw(pid as i32)).collect();
        return trees::with_descendants(pids).into_iter().flat_map(|pid| kernel::unnamed_files(pid, &root)).collect();
    }
    HashMap::new()
}

#[cfg(unix)]
fn sighting(_entry: &std::fs::DirEntry, file: &Metadata) -> Sighting {
    use std::os::unix::fs::MetadataExt;
    Sighting {
        file: file.ino(),
        bytes: file.blocks() * 512,
        names: if file.is_dir() { 1 } else { file.nlink().max(1) },
    }
}

/// A listing has no inodes here, so the path stands in.
#[cfg(windows)]
fn sighting(entry: &std::fs::DirEntry, file: &Metadata) -> Sighting {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    Sighting { file: BuildHasherDefault::<DefaultHasher>::new().hash_one(entry.path()), bytes: file.len(), names: 1 }
}

#[cfg(unix)]
#[test]
fn a_file_that_is_moved_during_the_walks_counts_once() {
    use std::fs;
    const BYTES: u64 = 1 << 20;
    let root = tempfile::tempdir().unwrap();
    let folders = ["a", "b", "c"].map(|name| root.path().join(name));
    for folder in &folders {
        fs::create_dir(folder).unwrap();
        (0..200).for_each(|number| fs::write(folder.join(number.to_string()), "").unwrap());
    }
    let (roots, film) = ([root.path().to_owned()], |turn: usize| folders[turn % 3].join("film"));
    fs::write(film(0), vec![1; BYTES as usize]).unwrap();
    let at_rest = sure_disk_bytes(&roots, &[]);
    assert!(at_rest >= BYTES && at_rest == rough_disk_bytes(&roots, &[]));
    std::thread::scope(|scope| {
        let most = scope.spawn(|| (0..200).map(|_| sure_disk_bytes(&roots, &[])).max().unwrap());
        (0..).take_while(|_| !most.is_finished()).for_each(|turn| fs::rename(film(turn), film(turn + 1)).unwrap());
        assert!(most.join().unwrap() < at_rest + BYTES);
    });
}
