//! Who may read a file, beyond what its mode says.

use std::io;
use std::path::Path;

const ALL_BUT_OWNER: u32 = 0o077;

/// The mode for a copy that has no ACL, such that nobody gains by it. With an ACL, the group's bits are only a mask, and
/// anyone whom it names may be in the group or among the others.
/// A file with an ACL that can't be read is copied for its owner alone.
#[cfg(target_os = "linux")]
pub fn mode_without_acl(path: &Path, mode: u32) -> io::Result<u32> {
    use rustix::fs::{getxattr, getxattr_query};
    let read = |name: &str| {
        let mut acl = vec![0; getxattr_query(path, name)?];
        getxattr(path, name, &mut acl[..]).map(|length| acl[..length].to_vec())
    };
    Ok(mode & !bits_denied_by_attributes(read)?)
}

#[cfg(target_os = "linux")]
fn bits_denied_by_attributes(read: impl Fn(&str) -> rustix::io::Result<Vec<u8>>) -> rustix::io::Result<u32> {
    use rustix::io::Errno;
    type Kind = (&'static str, fn(&[u8]) -> u32);
    /// A file system has one kind, and doesn't support the others' names.
    const KINDS: [Kind; 6] = [
        ("system.posix_acl_access", bits_denied_by_acl),
        ("system.nfs4_acl", crate::bits_denied_by_nfs4_acl),
        ("system.cifs_acl", |_| ALL_BUT_OWNER),
        ("system.nfs4_acl_xdr", |_| ALL_BUT_OWNER),
        ("system.ntfs_acl", |_| ALL_BUT_OWNER),
        ("system.richacl", |_| ALL_BUT_OWNER),
    ];
    match KINDS.iter().map(|(name, denied)| read(name).map(|acl| denied(&acl))).find(|it| *it != Err(Errno::NOTSUP)) {
        None | Some(Err(Errno::NODATA | Errno::NOSYS)) => Ok(0),
        Some(Err(Errno::ACCESS | Errno::PERM | Errno::TOOBIG)) => Ok(ALL_BUT_OWNER),
        Some(denied) => denied,
    }
}

/// An ACL isn't read here, so a file that has one is copied for its owner alone.
#[cfg(target_os = "macos")]
pub fn mode_without_acl(path: &Path, mode: u32) -> io::Result<u32> {
    use std::ffi::{CString, c_char, c_int, c_void};
    // From sys/acl.h.
    const ACL_TYPE_EXTENDED: c_int = 0x100;
    unsafe extern "C" {
        fn acl_get_file(path: *const c_char, kind: c_int) -> *mut c_void;
        fn acl_free(acl: *mut c_void) -> c_int;
    }
    let path = CString::new(path.as_os_str().as_encoded_bytes())?;
    // SAFETY: the path is a live string.
    let acl = unsafe { acl_get_file(path.as_ptr(), ACL_TYPE_EXTENDED) };
    if !acl.is_null() {
        // SAFETY: that call has just made it.
        unsafe { acl_free(acl) };
    } else if matches!(io::Error::last_os_error().raw_os_error(), Some(libc::ENOENT | libc::ENOTSUP | libc::EOPNOTSUPP))
    {
        return Ok(mode);
    }
    Ok(mode & !ALL_BUT_OWNER)
}

/// On Windows every file has one, which isn't read, so each is copied for its owner alone.
#[cfg(not(any(target_os = "linux", target_os = "macos")))]
pub fn mode_without_acl(_path: &Path, mode: u32) -> io::Result<u32> {
    Ok(mode & !ALL_BUT_OWNER)
}

/// Whom an entry of an ACL is for, of those that can deny more than the mode shows.
#[derive(Clone, Copy, PartialEq)]
enum Holder {
    NamedUser,
    OwningGroup,
    NamedGroup,
    Mask,
}

/// The bits that [`mode_without_acl`] clears, for an ACL as Linux has it in an extended attribute.
pub fn bits_denied_by_acl(acl: &[u8]) -> u32 {
    // From linux/posix_acl.h and posix_acl_xattr.h: a version, and then each entry's tag, rights and id.
    const VERSION_BYTES: usize = 4;
    const ENTRY_BYTES: usize = 8;
    bits_denied(acl.get(VERSION_BYTES..).unwrap_or_default().chunks_exact(ENTRY_BYTES).filter_map(|entry| {
        let holder = match entry[0] {
            0x02 => Holder::NamedUser,
            0x04 => Holder::OwningGroup,
            0x08 => Holder::NamedGroup,
            0x10 => Holder::Mask,
            _ => return None,
        };
        Some((holder, u32::from(entry[2])))
    }))
}

/// The same for one in text, with entries like `user:1234:r--` between commas or on lines.
pub fn bits_denied_by_acl_text(acl: &str) -> u32 {
    bits_denied(acl.split([',', '\n']).filter_map(|entry| {
        let mut fields = entry.split('#').next()?.trim().split(':');
        let holder = match (fields.next()?, fields.next()?) {
            ("user" | "u", "") => return None,
            ("user" | "u", _) => Holder::NamedUser,
            ("group" | "g", "") => Holder::OwningGroup,
            ("group" | "g", _) => Holder::NamedGroup,
            ("mask" | "m", _) => Holder::Mask,
            _ => return None,
        };
        let letters = fields.next()?;
        Some((holder, "rwx".chars().fold(0, |rights, letter| rights << 1 | u32::from(letters.contains(letter)))))
    }))
}

fn bits_denied(entries: impl Iterator<Item = (Holder, u32)> + Clone) -> u32 {
    let mask = entries.clone().find(|&(holder, _)| holder == Holder::Mask).map_or(0o7, |(_, rights)| rights);
    entries.fold(0, |bits, (holder, rights)| {
        let denied = !(rights & mask) & 0o7;
        bits | match holder {
            Holder::NamedUser => denied << 3 | denied,
            Holder::OwningGroup | Holder::Mask => denied << 3,
            Holder::NamedGroup => denied,
        }
    })
}

/// This process's, where the system has one. A file that another thread makes meanwhile is private.
pub fn own_umask() -> Option<u32> {
    swap_umask(0o077).inspect(|&own| set_umask(Some(own)))
}

/// For this process and those that it starts from now on. `None` leaves it as it is.
pub fn set_umask(umask: Option<u32>) {
    _ = umask.map(swap_umask);
}

#[cfg(unix)]
fn swap_umask(umask: u32) -> Option<u32> {
    Some(rustix::process::umask(rustix::fs::Mode::from_bits_truncate(umask as _)).bits() as _)
}

#[cfg(not(unix))]
fn swap_umask(_umask: u32) -> Option<u32> {
    None
}

/// Whether links lead in a circle. The standard library has a kind for that, but no stable name for it.
pub fn is_link_loop(error: &io::Error) -> bool {
    #[cfg(unix)]
    const CODE: i32 = libc::ELOOP;
    #[cfg(windows)]
    const CODE: i32 = windows_sys::Win32::Foundation::ERROR_CANT_RESOLVE_FILENAME as i32;
    error.kind() == io::Error::from_raw_os_error(CODE).kind()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::io::Errno;

    #[test]
    fn an_acl_that_cannot_be_read_leaves_a_copy_to_its_owner() {
        let denied = |kind: &str, answer: rustix::io::Result<Vec<u8>>| {
            super::bits_denied_by_attributes(|name| if name == kind { answer.clone() } else { Err(Errno::NOTSUP) })
        };
        assert_eq!(denied("system.cifs_acl", Ok(vec![1])), Ok(0o077));
        assert_eq!(denied("system.nfs4_acl", Err(Errno::ACCESS)), Ok(0o077));
        assert_eq!(denied("system.posix_acl_access", Err(Errno::NODATA)), Ok(0));
        assert_eq!(denied("none", Ok(Vec::new())), Ok(0));
        assert_eq!(denied("system.posix_acl_access", Err(Errno::NOENT)), Err(Errno::NOENT));
    }
}
