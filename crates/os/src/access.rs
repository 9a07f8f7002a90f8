//! Who may use a new file, or one that takes the place of another, and whether it can take that place at all.

use std::fs::Metadata;
use std::io;
use std::path::Path;

pub use system::*;

#[cfg(unix)]
mod system {
    use super::*;
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, chown};

    const OWNER_BITS: u32 = 0o700;
    const SHARED_BITS: u32 = 0o077;
    const STICKY_BIT: u32 = 0o1000;
    #[cfg(target_os = "linux")]
    const POSIX: &str = "system.posix_acl_access";

    /// Makes an empty file that is as open as the umask, or its folder's default ACL, allows. Gives its mode.
    pub fn create_most_open_file(path: &Path) -> io::Result<u32> {
        let file = fs::File::options().write(true).create(true).truncate(false).mode(0o777).open(path)?;
        Ok(file.metadata()?.mode() & 0o777)
    }

    /// A file's group, unless it has a POSIX ACL or can't be looked at.
    pub fn group_without_acl(path: &Path) -> Option<u32> {
        #[cfg(target_os = "linux")]
        if rustix::fs::getxattr(path, POSIX, &mut [0u8; 0]).is_ok() {
            return None;
        }
        Some(path.metadata().ok()?.gid())
    }

    /// Whether a folder passes a POSIX ACL on to what is made in it.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub fn has_default_acl(folder: &Path) -> bool {
        #[cfg(target_os = "linux")]
        return rustix::fs::getxattr(folder, "system.posix_acl_default", &mut [0u8; 0]).is_ok();
        #[cfg(not(target_os = "linux"))]
        false
    }

    /// Gives `new` the `mode`, and the owner, group and ACL of the file at `old`. Where this user can't pass the group or
    /// the ACL on, the mode is narrowed, so that nobody gains by it.
    pub fn pass_access_on(old: &Path, metadata: &Metadata, new: &Path, mut mode: u32) -> io::Result<()> {
        let own = fs::metadata(new)?;
        let has_group = own.gid() == metadata.gid() || chown(new, None, Some(metadata.gid())).is_ok();
        let acl = copy_acl(old, new)?;
        match acl {
            Acl::None | Acl::Copied if has_group => {}
            Acl::None => {
                let for_all = mode & mode >> 3 & 0o7;
                mode = mode & !SHARED_BITS | for_all << 3 | for_all;
            }
            Acl::Copied | Acl::Refused => mode &= OWNER_BITS,
        }
        let is_right = matches!(acl, Acl::None) && own.gid() == metadata.gid() && own.mode() & 0o7777 == mode;
        if !is_right && let Err(error) = fs::set_permissions(new, Permissions::from_mode(mode)) {
            // A file system with no modes shows the same one for every file.
            if fs::metadata(new)?.mode() & SHARED_BITS & !(mode | metadata.mode()) != 0 {
                return Err(error);
            }
        }
        if own.uid() != metadata.uid() {
            // Only the superuser may, and the old owner could have opened the file to anyone.
            _ = chown(new, Some(metadata.uid()), None);
        }
        Ok(())
    }

    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    enum Acl {
        None,
        Copied,
        Refused,
    }

    /// An ACL that `new` has inherited from its folder goes, even if `old` has none.
    #[cfg(target_os = "linux")]
    fn copy_acl(old: &Path, new: &Path) -> io::Result<Acl> {
        use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
        use rustix::io::Errno;
        const NFS: &str = "system.nfs4_acl";
        const ACL_BYTES_MAX: usize = 64 << 10;
        for name in [POSIX, NFS] {
            // Most files have none, and the system clears as much memory as it is offered.
            match getxattr(old, name, &mut [0u8; 0]) {
                Ok(_) => {
                    let mut acl = Vec::with_capacity(ACL_BYTES_MAX);
                    getxattr(old, name, rustix::buffer::spare_capacity(&mut acl))?;
                    return Ok(setxattr(new, name, &acl, XattrFlags::empty()).map_or(Acl::Refused, |()| Acl::Copied));
                }
                Err(Errno::NODATA) if name == POSIX => {
                    return Ok(match removexattr(new, name) {
                        Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) => Acl::None,
                        Err(_) => Acl::Refused,
                    });
                }
                Err(Errno::NODATA | Errno::NOTSUP | Errno::NOSYS) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Acl::None)
    }

    #[cfg(not(target_os = "linux"))]
    fn copy_acl(_old: &Path, _new: &Path) -> io::Result<Acl> {
        Ok(Acl::None)
    }

    /// Why no rename could replace this file, though its folder can be written.
    pub fn why_irreplaceable(path: &Path, metadata: &Metadata) -> Option<&'static str> {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
            let facts = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty());
            let has = |wanted| facts.is_ok_and(|facts| facts.stx_attributes.intersects(wanted));
            if has(StatxAttributes::MOUNT_ROOT) {
                return Some("it is mounted by itself. Mount its folder instead");
            }
            if has(StatxAttributes::IMMUTABLE | StatxAttributes::APPEND) {
                return Some("it is marked as immutable or append-only");
            }
        }
        let user = rustix::process::geteuid().as_raw();
        // A network file system may show other ids than this machine's, so only a sticky folder is taken at its word.
        let is_guarded = |folder: Metadata| folder.mode() & STICKY_BIT != 0 && folder.uid() != user;
        (user != 0 && metadata.uid() != user && path.parent()?.metadata().is_ok_and(is_guarded))
            .then_some("it belongs to another user, in a sticky folder")
    }

    pub fn have_one_group(one: &Metadata, other: &Metadata) -> bool {
        one.gid() == other.gid()
    }

    pub fn have_one_owner(one: &Metadata, other: &Metadata) -> bool {
        one.uid() == other.uid()
    }

    /// Whether a shell would take `~name` for a home folder.
    pub fn is_user_name(name: &[u8]) -> bool {
        let Ok(name) = std::ffi::CString::new(name) else { return false };
        let (mut entry, mut text) = (std::mem::MaybeUninit::uninit(), vec![0; 16 << 10]);
        let mut found = std::ptr::null_mut();
        // SAFETY: the name ends in a zero, and each result has a place of the size that is given.
        unsafe { libc::getpwnam_r(name.as_ptr(), entry.as_mut_ptr(), text.as_mut_ptr(), text.len(), &mut found) };
        !found.is_null()
    }
}

/// A new file has the rights that its folder gives.
#[cfg(windows)]
mod system {
    use super::*;

    pub fn create_most_open_file(path: &Path) -> io::Result<u32> {
        std::fs::File::create(path).map(|_| 0o777)
    }

    pub fn group_without_acl(_path: &Path) -> Option<u32> {
        Some(0)
    }

    pub fn has_default_acl(_folder: &Path) -> bool {
        false
    }

    pub fn pass_access_on(_old: &Path, _metadata: &Metadata, new: &Path, mode: u32) -> io::Result<()> {
        crate::set_file_mode(new, mode)
    }

    pub fn why_irreplaceable(_path: &Path, _metadata: &Metadata) -> Option<&'static str> {
        None
    }

    pub fn have_one_group(_one: &Metadata, _other: &Metadata) -> bool {
        true
    }

    pub fn have_one_owner(_one: &Metadata, _other: &Metadata) -> bool {
        true
    }

    pub fn is_user_name(_name: &[u8]) -> bool {
        false
    }
}
