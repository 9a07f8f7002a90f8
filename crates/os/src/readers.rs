//! Who may read a file, beyond what its mode says.

use std::io;
use std::path::Path;

/// What the top folder of a checkout has.
const CHECKOUT_SIGNS: [&str; 3] = [".git", ".hg", ".svn"];

/// Whether every user who may reach the folder `from` may also read the file at `path`, to which `link` leads. All are
/// canonical, but for the link's own name.
///
/// If the way there has a hidden name, every user at all must. Tools keep secrets under such names, and trust the home
/// or project folder around them. The same holds for a way out of a checkout, whose links anyone may have written.
pub fn may_all_read(path: &Path, from: &Path, link: &Path) -> bool {
    let allows = |path: &Path, bits: u32| {
        let mode = path.metadata().and_then(|found| mode_without_acl(path, crate::file_mode(&found)));
        mode.is_ok_and(|mode| mode & bits == bits)
    };
    let is_shared = |folder: &Path| from.starts_with(folder);
    let is_hidden = |part: &Path| part.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."));
    let is_checkout = |folder: &Path| CHECKOUT_SIGNS.iter().any(|sign| folder.join(sign).exists());
    let asks_shared = path.ancestors().take_while(|part| !is_shared(part)).any(is_hidden)
        || link.ancestors().skip(1).take_while(|folder| !path.starts_with(folder)).any(is_checkout);
    !crate::HAS_MODES
        || allows(path, 0o044)
            && path
                .ancestors()
                .skip(1)
                .take_while(|folder| asks_shared || !is_shared(folder))
                .all(|folder| allows(folder, 0o011))
}

/// The mode for a copy that has no ACL, such that nobody gains by it. With an ACL, the group's bits are only a mask, and
/// anyone whom it names may be in the group or among the others.
#[cfg(target_os = "linux")]
pub fn mode_without_acl(path: &Path, mode: u32) -> io::Result<u32> {
    use rustix::fs::{getxattr, getxattr_query};
    use rustix::io::Errno;
    const NAME: &str = "system.posix_acl_access";
    // From linux/posix_acl.h and posix_acl_xattr.h: a version, and then each entry's tag, rights and id.
    const VERSION_BYTES: usize = 4;
    const ENTRY_BYTES: usize = 8;
    const NAMED_USER: u8 = 0x02;
    const OWNING_GROUP: u8 = 0x04;
    const NAMED_GROUP: u8 = 0x08;
    let mut acl = match getxattr_query(path, NAME) {
        Ok(length) => vec![0; length],
        Err(Errno::NODATA | Errno::NOTSUP | Errno::NOSYS) => return Ok(mode),
        Err(error) => return Err(error.into()),
    };
    let length = getxattr(path, NAME, &mut acl[..])?;
    let mask = mode >> 3 & 0o7;
    let (mut group, mut others) = (mask, mode & 0o7);
    for entry in acl.get(VERSION_BYTES..length).unwrap_or_default().chunks_exact(ENTRY_BYTES) {
        let rights = u32::from(entry[2]) & mask;
        match entry[0] {
            NAMED_USER => (group, others) = (group & rights, others & rights),
            OWNING_GROUP => group &= rights,
            NAMED_GROUP => others &= rights,
            _ => {}
        }
    }
    Ok(mode & !0o077 | group << 3 | others)
}

/// Other systems' ACLs leave the mode as it is.
#[cfg(not(target_os = "linux"))]
pub fn mode_without_acl(_path: &Path, mode: u32) -> io::Result<u32> {
    Ok(mode)
}

/// Whether links lead in a circle. The standard library has a kind for that, but no stable name for it.
pub fn is_link_loop(error: &io::Error) -> bool {
    #[cfg(unix)]
    const CODE: i32 = libc::ELOOP;
    #[cfg(windows)]
    const CODE: i32 = windows_sys::Win32::Foundation::ERROR_CANT_RESOLVE_FILENAME as i32;
    error.kind() == io::Error::from_raw_os_error(CODE).kind()
}
