//! A container that keeps its commands from the machine and from other containers. Only root can make one.
//!
//! Its users are a range of ids that own nothing on the machine. Mounts show root's files as theirs where they need that.
//! Its other namespaces belong to the machine's root, so its own root has no say over its mounts or its network.
//!
//! The process that makes it sets up its network, and then passes on its questions to name servers. A child of that is its
//! first process, with whose end the kernel kills all the others.

use super::container::{
    about, add_drivers, below, bind, block_signals, change_mounts, fix_folders, make_mount_points, pivot,
    put_network_files, stack,
};
use super::name_servers::NameServers;
use super::network;
use crate::supervise::ContainerPlan;
use rustix::fs::{FileType, Gid, Mode, Uid};
use rustix::io::Errno;
use rustix::mount::{self, MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags};
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitOptions};
use rustix::thread::{self, LinkNameSpaceType};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{lchown, symlink};
use std::path::{Path, PathBuf};
use tokio::io::unix::AsyncFd;

/// Above the ids of accounts, and of the containers of systemd and `/etc/subuid`.
const FIRST_ID: u32 = 0x7000_0000;
const IDS_PER_RANGE: u32 = 1 << 16;
/// Two sandboxes with one range share only the kernel's allowances for a user.
const RANGES: u32 = 4000;

const DEVICES: [&str; 6] = ["full", "null", "random", "tty", "urandom", "zero"];
const DEVICE_LINKS: [(&str, &str); 5] = [
    ("fd", "/proc/self/fd"),
    ("ptmx", "pts/ptmx"),
    ("stderr", "/proc/self/fd/2"),
    ("stdin", "/proc/self/fd/0"),
    ("stdout", "/proc/self/fd/1"),
];

/// This process must have one thread. It succeeds only in the sandbox's first process, and gives the id that the machine has
/// for that.
pub fn become_sandbox(plan: &ContainerPlan) -> io::Result<u32> {
    if !process::geteuid().is_root() {
        return Err(io::Error::other("only root can give a sandbox users of its own"));
    }
    block_signals();
    let users = Users::new().map_err(about("this machine doesn't let root make namespaces"))?;
    let (ready, says_ready) = io::pipe()?;
    let name_servers = NameServers::new(&fs::read_to_string("/etc/resolv.conf").unwrap_or_default());
    let network = match plan.neighbour {
        Some(neighbour) => join_network(neighbour).map(|()| 0).map_err(about("it can't join its command's network"))?,
        None => libc::CLONE_NEWNET,
    };
    match fork(libc::CLONE_NEWNS | libc::CLONE_NEWPID | network | libc::CLONE_NEWIPC)? {
        Some(first) => {
            let Err(error) = keep_network(plan.neighbour.is_none().then_some(first), &says_ready, &name_servers);
            _ = process::kill_process(first, Signal::KILL);
            Err(about("its network can't be set up")(error))
        }
        None => {
            drop(says_ready);
            furnish(plan, &users, &name_servers, ready)
        }
    }
}

fn join_network(neighbour: u32) -> io::Result<()> {
    let (theirs, machines) = (File::open(format!("/proc/{neighbour}/ns/net"))?, File::open("/proc/self/ns/net")?);
    // Its id may be another process's by now.
    if rustix::fs::fstat(&theirs)?.st_ino == rustix::fs::fstat(&machines)?.st_ino {
        return Err(Errno::SRCH.into());
    }
    Ok(thread::move_into_link_name_space(theirs.as_fd(), Some(LinkNameSpaceType::Network))?)
}

/// Gives the child, or `None` in the child, which is in these new namespaces.
fn fork(flags: libc::c_int) -> io::Result<Option<Pid>> {
    // SAFETY: with no stack of its own this is `fork`, and the caller has one thread.
    match unsafe {
        libc::syscall(libc::SYS_clone, libc::c_long::from(flags | libc::SIGCHLD), 0_usize, 0_usize, 0_usize, 0_usize)
    } {
        ..0 => Err(io::Error::last_os_error()),
        child => Ok(Pid::from_raw(child as i32)),
    }
}

struct Users {
    namespace: File,
    /// The machine's id for the sandbox's root.
    root: u32,
}

impl Users {
    fn new() -> io::Result<Self> {
        let root = FIRST_ID + std::process::id() % RANGES * IDS_PER_RANGE;
        let (mut released, release) = io::pipe()?;
        let Some(holder) = fork(libc::CLONE_NEWUSER)? else {
            drop(release);
            _ = released.read_exact(&mut [0]);
            std::process::exit(0)
        };
        for map in ["uid_map", "gid_map"] {
            fs::write(format!("/proc/{holder}/{map}"), format!("0 {root} {IDS_PER_RANGE}"))?;
        }
        let namespace = File::open(format!("/proc/{holder}/ns/user"))?;
        drop(release);
        process::waitpid(Some(holder), WaitOptions::empty())?;
        Ok(Self { namespace, root })
    }

    /// From now on, in this process's mounts, the folder's owners are the sandbox's users of the same numbers.
    fn lend(&self, folder: &Path) -> io::Result<()> {
        let lend = || {
            let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
            let tree = mount::open_tree(rustix::fs::CWD, folder, flags)?;
            change_mounts(tree.as_fd(), libc::MOUNT_ATTR_IDMAP, Some(self.namespace.as_fd()))?;
            Ok(mount::move_mount(&tree, "", rustix::fs::CWD, folder, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
        };
        lend().map_err(about(&format!("the disk of `{}` has no idmapped mounts", folder.display())))
    }
}

/// Sets up that of `first`, if it has its own. Exits when this process's input ends.
fn keep_network(first: Option<Pid>, mut says_ready: &PipeWriter, name_servers: &NameServers) -> io::Result<Infallible> {
    thread::set_name(c"osh-network")?;
    let stand_ins = first.map(|first| network::connect(first, || name_servers.listen())).transpose()?;
    tokio::runtime::Builder::new_current_thread().enable_io().enable_time().build()?.block_on(async {
        stand_ins.into_iter().flatten().try_for_each(|it| it.serve())?;
        // The answer is now the first process's to give, and its death must end the pipe.
        rustix::stdio::dup2_stdout(File::create("/dev/null")?)?;
        says_ready.write_all(&[1])?;
        _ = tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink())).await;
        std::process::exit(0)
    })
}

fn furnish(plan: &ContainerPlan, users: &Users, name_servers: &NameServers, mut ready: PipeReader) -> io::Result<u32> {
    let own_id = fs::read_link("/proc/self")?.to_string_lossy().parse().map_err(io::Error::other)?;
    mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    plan.layers.iter().chain([&plan.fixed.0]).try_for_each(|folder| users.lend(folder))?;
    let (top, root) = (make_mount_points(plan)?, plan.scratch.join("root"));
    stack(plan, &top, &root)?;
    lchown(&root, Some(users.root), Some(users.root))?;
    put_network_files(&root, name_servers.settings.as_bytes(), Some(users.root))?;
    if plan.layers.is_empty() {
        stand_in_for_image(&root)?;
    }
    add_drivers(plan, &root)?;
    mount::mount("proc", root.join("proc"), "proc", MountFlags::NOSUID | MountFlags::NODEV, None)?;
    bind("/sys".as_ref(), &root.join("sys"), true)?;
    make_devices(&root.join("dev"))?;
    for (source, target) in &plan.devices {
        copy_device(source, target, &root).map_err(about(&format!("it can't be given `{}`", source.display())))?;
    }
    plan.binds.iter().try_for_each(|(source, target)| bind(source, &below(&root, target), true))?;
    fix_folders(plan, &root)?;
    (plan.finish)(&root)?;
    if ready.read_exact(&mut [0]).is_err() {
        // Its parent has been killed, which the engine must take for a loss.
        std::process::exit(1)
    }
    pivot(&root)?;
    thread::move_into_link_name_space(users.namespace.as_fd(), Some(LinkNameSpaceType::User))?;
    // In one of its own, a command could mount, and reach much more of the kernel.
    fs::write("/proc/sys/user/max_user_namespaces", "0")?;
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // SAFETY: it sets no handler. The kernel now reaps the orphans that this process inherits.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_IGN) };
    Ok(own_id)
}

/// Gives it the machine's `/etc`, behind its own files and without Offshoot's folder, and places for temporary files.
fn stand_in_for_image(root: &Path) -> io::Result<()> {
    for folder in ["tmp", "var/tmp"].map(|name| root.join(name)) {
        fs::create_dir_all(&folder).and_then(|()| crate::set_file_mode(&folder, 0o1777))?;
    }
    let (etc, own) = (root.join("etc"), root.with_file_name("etc"));
    fs::create_dir(&own)?;
    File::create(own.join("offshoot"))?;
    for file in fs::read_dir(&etc)? {
        file.and_then(|file| fs::copy(file.path(), own.join(file.file_name())))?;
    }
    process::chdir(&own)?;
    mount::mount("overlay", &etc, "overlay", MountFlags::RDONLY, c"lowerdir=.:/etc")?;
    // An overlay leaves out the mounts below its layers.
    let mut bound: Vec<PathBuf> = Vec::new();
    for point in mount_points()? {
        let Some(name) = point.strip_prefix("/etc").ok().and_then(|inside| inside.iter().next()) else { continue };
        let (is_covered, place) = (bound.iter().any(|outer| point.starts_with(outer)), below(root, &point));
        if !own.join(name).exists() && !is_covered && point.exists() && place.exists() {
            bind(&point, &place, true)?;
            bound.push(point);
        }
    }
    Ok(())
}

fn mount_points() -> io::Result<BTreeSet<PathBuf>> {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let plain = |point: &str| escapes.iter().fold(point.to_owned(), |text, (code, letter)| text.replace(code, letter));
    let table = fs::read("/proc/self/mountinfo")?;
    Ok(String::from_utf8_lossy(&table).lines().filter_map(|line| Some(plain(line.split(' ').nth(4)?).into())).collect())
}

fn make_devices(dev: &Path) -> io::Result<()> {
    mount::mount("tmpfs", dev, "tmpfs", MountFlags::NOSUID, c"mode=755")?;
    for name in DEVICES {
        File::create(dev.join(name))?;
        mount::mount_bind(Path::new("/dev").join(name), dev.join(name))?;
    }
    DEVICE_LINKS.into_iter().try_for_each(|(name, target)| symlink(target, dev.join(name)))?;
    for (name, kind, options) in [("pts", "devpts", c"newinstance,ptmxmode=666"), ("shm", "tmpfs", c"mode=1777")] {
        fs::create_dir(dev.join(name))?;
        mount::mount(kind, dev.join(name), kind, MountFlags::NOSUID, options)?;
    }
    Ok(())
}

/// Any of its users may open the copy.
fn copy_device(source: &Path, target: &Path, root: &Path) -> io::Result<()> {
    let (device, copy) =
        (rustix::fs::stat(source)?, root.join("dev").join(target.strip_prefix("/dev").map_err(io::Error::other)?));
    copy.parent().map_or(Ok(()), fs::create_dir_all)?;
    match rustix::fs::mknodat(
        rustix::fs::CWD,
        &copy,
        FileType::from_raw_mode(device.st_mode),
        Mode::empty(),
        device.st_rdev,
    ) {
        Err(Errno::EXIST) => Ok(()),
        made => made.map_err(io::Error::from).and_then(|()| crate::set_file_mode(&copy, 0o666)),
    }
}

/// For between fork and exec. Only a new process can be in the sandbox's namespace for processes. So this one names a
/// successor with the same parent, and exits. It returns in that successor.
pub(super) fn enter(first: BorrowedFd, mut names_successor: &PipeWriter) -> io::Result<()> {
    // Or `/dev/stdout` and the like couldn't be opened there.
    for stream in [rustix::stdio::stdin(), rustix::stdio::stdout(), rustix::stdio::stderr()] {
        if FileType::from_raw_mode(rustix::fs::fstat(stream)?.st_mode) == FileType::Fifo {
            rustix::fs::fchmod(stream, Mode::from_raw_mode(0o666))?;
        }
    }
    // SAFETY: it takes only numbers. It fails only where there are no keyrings to inherit.
    unsafe { libc::syscall(libc::SYS_keyctl, libc::KEYCTL_JOIN_SESSION_KEYRING, 0_usize) };
    use thread::ThreadNameSpaceType as Kind;
    let kinds = Kind::USER | Kind::MOUNT | Kind::PROCESS_ID | Kind::NETWORK | Kind::INTER_PROCESS_COMMUNICATION;
    thread::move_into_thread_name_spaces(first, kinds)?;
    thread::set_thread_groups(&[])?;
    thread::set_thread_res_gid(Gid::ROOT, Gid::ROOT, Gid::ROOT)?;
    thread::set_thread_res_uid(Uid::ROOT, Uid::ROOT, Uid::ROOT)?;
    // Until its exec it has the guard's memory and descriptors.
    process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable)?;
    let Some(successor) = fork(libc::CLONE_PARENT)? else { return Ok(()) };
    _ = names_successor.write_all(&successor.as_raw_pid().to_ne_bytes());
    // SAFETY: it ends a copy, without running what its parent has yet to.
    unsafe { libc::_exit(0) }
}

/// A sandbox's first process.
pub struct SandboxHandle(OwnedFd);

impl SandboxHandle {
    pub fn open(first: u32) -> io::Result<Self> {
        Ok(Self(process::pidfd_open(Pid::from_raw(first as i32).ok_or(Errno::SRCH)?, PidfdFlags::empty())?))
    }

    /// Returns once no process is left in it.
    pub async fn empty(&self) -> io::Result<()> {
        _ = process::pidfd_send_signal(&self.0, Signal::KILL);
        // SAFETY: the descriptor is borrowed, so it stays open and the same.
        let watched = unsafe { AsyncFd::register_with_interest(self.0.as_fd(), tokio::io::Interest::READABLE) }?;
        watched.readable().await.map(drop)
    }
}
