//! Who may read a file, beyond what its mode says.

use std::io;
use std::path::Path;

/// The mode for a copy that has no ACL, such that nobody gains by it. With an ACL, the group's bits are only a mask, and
/// anyone whom it names may be in the group or among the others.
#[cfg(target_os = "linux")]
pub fn mode_without_acl(path: &Path, mode: u32) -> io::Result<u32> {
    use rustix::fs::{getxattr, getxattr_query};
    use rustix::io::Errno;
    let read = |name: &str| {
        let mut acl = vec![0; getxattr_query(path, name)?];
        getxattr(path, name, &mut acl[..]).map(|length| acl[..length].to_vec())
    };
    let denied = match read("system.posix_acl_access") {
        Err(Errno::NOTSUP) => read("system.nfs4_acl").map(|acl| crate::bits_denied_by_nfs4_acl(&acl)),
        posix => posix.map(|acl| bits_denied_by_acl(&acl)),
    };
    match denied {
        Err(Errno::NODATA | Errno::NOTSUP | Errno::NOSYS) => Ok(mode),
        denied => Ok(mode & !denied?),
    }
}

/// Other systems' ACLs leave the mode as it is.
#[cfg(not(target_os = "linux"))]
pub fn mode_without_acl(_path: &Path, mode: u32) -> io::Result<u32> {
    Ok(mode)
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
