//! Linux's namespaces and overlayfs, for [`crate::supervise::ContainerPlan`].

use crate::supervise::{ContainerPlan, Entrance, Libraries, Starting};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use rustix::mount::{self, MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags};
use rustix::process::{self, Pid, PidfdFlags};
use rustix::thread::{self, CapabilitySet, ThreadNameSpaceType, UnshareFlags};
use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

const SYSTEM_FOLDERS: [&str; 3] = ["/proc", "/sys", "/dev"];
/// What images expect of their root. It can't mount, or change the machine's clock, network or kernel modules.
const CAPABILITIES: CapabilitySet = CapabilitySet::AUDIT_WRITE
    .union(CapabilitySet::CHOWN)
    .union(CapabilitySet::DAC_OVERRIDE)
    .union(CapabilitySet::FOWNER)
    .union(CapabilitySet::FSETID)
    .union(CapabilitySet::KILL)
    .union(CapabilitySet::NET_BIND_SERVICE)
    .union(CapabilitySet::NET_RAW)
    .union(CapabilitySet::SETFCAP)
    .union(CapabilitySet::SETGID)
    .union(CapabilitySet::SETPCAP)
    .union(CapabilitySet::SETUID)
    .union(CapabilitySet::SYS_CHROOT);

/// Moves this process, which must have one thread, into a new container. From then on only SIGKILL ends it.
pub fn become_container(plan: &ContainerPlan) -> io::Result<()> {
    block_signals();
    leave_namespaces().map_err(about("this machine doesn't let this user make namespaces"))?;
    let (top, root) = (make_mount_points(plan)?, plan.scratch.join("root"));
    stack(plan, &top, &root)?;
    put_network_files(&root, &fs::read("/etc/resolv.conf").unwrap_or_default(), None)?;
    add_drivers(plan, &root)?;
    for folder in SYSTEM_FOLDERS.map(Path::new) {
        // That one holds the limits of cgroups.
        bind(folder, &below(&root, folder), folder == "/sys")?;
    }
    // Most of these ask only for user 0, and for no capability.
    for settings in ["/proc/sys", "/proc/sysrq-trigger", "/proc/irq", "/proc/bus", "/proc/fs"].map(Path::new) {
        if settings.exists() {
            bind(settings, &below(&root, settings), true)?;
        }
    }
    plan.binds.iter().try_for_each(|(source, target)| bind(source, &below(&root, target), true))?;
    fix_folders(plan, &root)?;
    (plan.finish)(&root)?;
    pivot(&root)
}

pub(super) fn block_signals() {
    // SAFETY: the set is filled before it is read.
    unsafe {
        let mut all = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
    }
}

/// They are in a layer above the image's, which this gives, so that no link of the image's can lead a mount elsewhere.
pub(super) fn make_mount_points(plan: &ContainerPlan) -> io::Result<PathBuf> {
    process::umask(Mode::from_raw_mode(0o022));
    let (top, system) = (plan.scratch.join("top"), SYSTEM_FOLDERS.map(|folder| (folder.into(), folder.into())));
    fs::create_dir(&top)?;
    mount::mount("tmpfs", &top, "tmpfs", MountFlags::empty(), c"mode=755")?;
    for (source, target) in system.iter().chain(&plan.binds).chain([&plan.fixed]) {
        let point = below(&top, target);
        point.parent().map_or(Ok(()), fs::create_dir_all)?;
        if source.is_dir() { fs::create_dir_all(point)? } else { drop(File::create(point)?) }
    }
    Ok(top)
}

pub(super) fn pivot(root: &Path) -> io::Result<()> {
    process::chdir(root)?;
    process::pivot_root(".", ".")?;
    Ok(mount::unmount(".", UnmountFlags::DETACH)?)
}

/// A mount point stays where it is, even if a later mount hides it. Behind that one, files can still be renamed from
/// one of these folders to another.
pub(super) fn fix_folders(plan: &ContainerPlan, root: &Path) -> io::Result<()> {
    let (source, point) = (&plan.fixed.0, &below(root, &plan.fixed.1));
    bind(source, point, false)?;
    for entry in fs::read_dir(point)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            mount::mount_bind(entry.path(), entry.path())?;
        }
    }
    Ok(mount::mount_bind(source, point)?)
}

pub(super) fn about(context: &str) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{context}: {error}"))
}

pub(super) fn below(root: &Path, absolute: &Path) -> PathBuf {
    root.join(absolute.strip_prefix("/").unwrap_or(absolute))
}

fn leave_namespaces() -> io::Result<()> {
    let (user, group) = (process::geteuid(), process::getegid());
    let users = if user.is_root() { UnshareFlags::empty() } else { UnshareFlags::NEWUSER };
    // SAFETY: the table of descriptors isn't among what is unshared.
    unsafe { thread::unshare_unsafe(users | UnshareFlags::NEWNS)? };
    if !user.is_root() {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))?;
    }
    Ok(mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?)
}

/// Folders are named by their descriptors, since the options must fit in a page and can't quote every path.
pub(super) fn stack(plan: &ContainerPlan, top: &Path, root: &Path) -> io::Result<()> {
    let [upper, work] = [crate::supervise::UPPER_FOLDER, "work"].map(|name| plan.scratch.join(name));
    [&upper, &work, root].into_iter().try_for_each(fs::create_dir)?;
    let folders = [&upper, &work, top].into_iter().chain(plan.layers.iter().map(AsRef::as_ref));
    let folders = folders.map(File::open::<&Path>).collect::<io::Result<Vec<_>>>()?;
    let names = Vec::from_iter(folders.iter().map(|folder| folder.as_raw_fd().to_string()));
    let (upper, work, lower) = (&names[0], &names[1], names[2..].join(":"));
    // Unless it is `volatile`, unmounting it syncs the whole disk.
    let options = CString::new(format!("upperdir={upper},workdir={work},lowerdir={lower},userxattr,volatile"))?;
    process::chdir("/proc/self/fd")?;
    let mounted = mount::mount("overlay", root, "overlay", MountFlags::NODEV, &*options).map_err(io::Error::from);
    mounted.map_err(about(&format!("overlayfs can't be mounted in `{}`", plan.scratch.display())))
}

pub(super) fn put_network_files(root: &Path, name_servers: &[u8], owner: Option<u32>) -> io::Result<()> {
    let files = [("hosts", &*fs::read("/etc/hosts").unwrap_or_default()), ("resolv.conf", name_servers)];
    let put = |(name, content)| {
        let mut file = make_file(&File::open(root)?, &Path::new("/etc").join(name))?;
        std::os::unix::fs::fchown(&file, owner, owner).and_then(|()| file.write_all(content))
    };
    files.into_iter().try_for_each(put).map_err(about("its `/etc` can't take `hosts` and `resolv.conf`"))
}

/// Makes a folder of the image's, if need be. Links are followed within `root`, and into none of its mounts.
fn make_folder(root: &File, path: &Path) -> io::Result<OwnedFd> {
    let (flags, rules) = (OFlags::DIRECTORY | OFlags::CLOEXEC, ResolveFlags::IN_ROOT | ResolveFlags::NO_XDEV);
    loop {
        match (rustix::fs::openat2(root, path, flags, Mode::empty(), rules), path.parent().zip(path.file_name())) {
            // Something on the machine was renamed or mounted while a link's `..` was followed.
            (Err(Errno::AGAIN), _) => {}
            (Err(Errno::NOENT), Some((parent, name))) => {
                rustix::fs::mkdirat(make_folder(root, parent)?, name, Mode::from_raw_mode(0o755))?;
            }
            (opened, _) => return Ok(opened?),
        }
    }
}

/// The same for a file, which replaces any of the image's.
fn make_file(root: &File, path: &Path) -> io::Result<File> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
    let (folder, flags) =
        (make_folder(root, parent)?, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC);
    _ = rustix::fs::unlinkat(&folder, name, AtFlags::empty());
    Ok(rustix::fs::openat(&folder, name, flags, Mode::from_raw_mode(0o644))?.into())
}

pub(super) fn add_drivers(plan: &ContainerPlan, root: &Path) -> io::Result<()> {
    // Several devices may need one file.
    BTreeSet::from_iter(&plan.drivers).into_iter().try_for_each(|(source, target)| {
        let root = File::open(root)?;
        let point =
            if source.is_dir() { make_folder(&root, target) } else { make_file(&root, target).map(OwnedFd::from) };
        bind_at(source, point.map_err(about(&format!("`{}` can't be made in it", target.display())))?, true)
    })
}

pub(super) fn bind(source: &Path, point: &Path, is_read_only: bool) -> io::Result<()> {
    bind_at(source, rustix::fs::open(point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?, is_read_only)
}

fn bind_at(source: &Path, point: OwnedFd, is_read_only: bool) -> io::Result<()> {
    let bind = || {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
        let tree = mount::open_tree(CWD, source, flags)?;
        if is_read_only {
            change_mounts(tree.as_fd(), libc::MOUNT_ATTR_RDONLY, None)?;
        }
        let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
        Ok(mount::move_mount(&tree, "", &point, "", flags)?)
    };
    bind().map_err(about(&format!("`{}` can't be mounted", source.display())))
}

pub(super) fn change_mounts(tree: BorrowedFd, attr_set: u64, users: Option<BorrowedFd>) -> io::Result<()> {
    let userns_fd = users.map_or(0, |users| users.as_raw_fd() as u64);
    let change = libc::mount_attr { attr_set, attr_clr: 0, propagation: 0, userns_fd };
    let (tree, flags) = (tree.as_raw_fd(), libc::AT_EMPTY_PATH | libc::AT_RECURSIVE);
    // SAFETY: the record outlives the call, which only reads it.
    match unsafe { libc::syscall(libc::SYS_mount_setattr, tree, c"".as_ptr(), flags, &change, size_of_val(&change)) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Has `spawn` start the command in a container, as a child of this process. Its program is looked for there.
pub fn spawn_inside(
    mut command: Command,
    Entrance { keeper, is_sandbox, folder }: Entrance,
    spawn: impl FnOnce(Command) -> io::Result<(Pid, Starting)>,
) -> io::Result<(Pid, Starting)> {
    let keeper = process::pidfd_open(Pid::from_raw(keeper as i32).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    let users = if process::geteuid().is_root() { ThreadNameSpaceType::empty() } else { ThreadNameSpaceType::USER };
    let (folder, (successor, names_successor)) =
        (CString::new(folder)?, is_sandbox.then(io::pipe).transpose()?.unzip());
    let enter = move || {
        match &names_successor {
            Some(pipe) => super::sandbox::enter(keeper.as_fd(), pipe)?,
            None => thread::move_into_thread_name_spaces(keeper.as_fd(), users | ThreadNameSpaceType::MOUNT)?,
        }
        let all = (0..u64::BITS).map(|number| CapabilitySet::from_bits_retain(1 << number));
        match all.filter(|&it| !CAPABILITIES.contains(it)).try_for_each(thread::remove_capability_from_bounding_set) {
            // That is past the last one that this kernel has.
            Ok(()) | Err(Errno::INVAL) => Ok(process::chdir(&*folder)?),
            Err(error) => Err(error.into()),
        }
    };
    // SAFETY: the closure only makes system calls, and allocates nothing.
    unsafe { command.pre_exec(enter) };
    let (child, starting) = spawn(command)?;
    let Some(mut successor) = successor else { return Ok((child, starting)) };
    _ = process::waitpid(Some(child), process::WaitOptions::empty());
    let mut id = [0; size_of::<i32>()];
    match successor.read_exact(&mut id).ok().and_then(|()| Pid::from_raw(i32::from_ne_bytes(id))) {
        Some(successor) => Ok((successor, starting)),
        None => starting.wait().and(Err(Errno::AGAIN.into())),
    }
}

/// Opens a file whose path starts with `folder`, through no link below that. A link that was made in a container leads
/// elsewhere when it is followed from outside.
pub fn open_beneath(folder: &Path, file: &Path) -> io::Result<File> {
    let relative = file.strip_prefix(folder).map_err(io::Error::other)?;
    let (flags, rules) = (OFlags::NONBLOCK | OFlags::CLOEXEC, ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS);
    Ok(rustix::fs::openat2(File::open(folder)?, relative, flags, Mode::empty(), rules)?.into())
}

pub fn loaded_libraries() -> Libraries {
    unsafe extern "C" fn note(object: *mut libc::dl_phdr_info, _: usize, libraries: *mut libc::c_void) -> libc::c_int {
        // SAFETY: the system passes a valid record, and the pointer that it was given below.
        let (object, libraries) = unsafe { (&*object, &mut *libraries.cast::<Libraries>()) };
        // SAFETY: a name ends in a zero, and the second call takes only a number.
        let (name, loader_address) = unsafe { (CStr::from_ptr(object.dlpi_name), libc::getauxval(libc::AT_BASE)) };
        match crate::path_from_bytes(name.to_bytes()) {
            path if !path.is_absolute() || loader_address == 0 => {}
            path if object.dlpi_addr == loader_address => libraries.loader = Some(path),
            path => libraries.others.push(path),
        }
        0
    }
    let mut libraries = Libraries::default();
    // SAFETY: `note` is called only during this call.
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut libraries).cast()) };
    libraries
}
