//! A file system of a fixed size, in a file.

use std::io;
use std::path::Path;

/// If so, [`mount_own_disk`] may still fail.
pub fn may_mount_own_disks() -> bool {
    crate::is_root_on_linux() && Path::new("/dev/loop-control").exists()
}

/// Makes `folder`, and mounts one there that takes `size` bytes. Only this thread and what it starts see it, and it is gone
/// when they are. It takes root, `mkfs.ext4` and a loop device, and leaves `spared_bytes` free on the disk around it.
#[cfg(target_os = "linux")]
pub fn mount_own_disk(folder: &Path, size: u64, spared_bytes: u64) -> io::Result<()> {
    use rustix::mount::MountPropagationFlags;
    use std::process::{Command, Stdio};
    let file = folder.with_extension("ext4");
    crate::create_private_dir(folder)?;
    if crate::free_disk_bytes(folder)? < size.saturating_add(spared_bytes) {
        return Err(io::ErrorKind::StorageFull.into());
    }
    // SAFETY: the table of descriptors isn't among what is unshared.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS)? };
    rustix::mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    let run = |line: &str, paths: &[&Path]| {
        let mut words = line.split(' ');
        let output =
            Command::new(words.next().unwrap_or_default()).args(words).args(paths).stdin(Stdio::null()).output()?;
        let failed = || io::Error::other(String::from_utf8_lossy(output.stderr.trim_ascii()));
        output.status.success().then_some(()).ok_or_else(failed)
    };
    let mount = || {
        // With holes, a full disk around it would lose writes that had seemed to succeed.
        rustix::fs::fallocate(std::fs::File::create_new(&file)?, rustix::fs::FallocateFlags::empty(), 0, size)?;
        run(
            "mkfs.ext4 -q -b 4096 -i 4096 -m 0 -O ^has_journal,^resize_inode -E nodiscard,lazy_itable_init=1",
            &[&file],
        )?;
        run("mount -t ext4 -o loop,nobarrier,noinit_itable", &[&file, folder])
    };
    let mounted = mount();
    _ = std::fs::remove_file(&file);
    mounted
}

#[cfg(not(target_os = "linux"))]
pub fn mount_own_disk(_folder: &Path, _size: u64, _spared_bytes: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
