//! What Linux offers for keeping track of processes.

use crate::supervise::{PipeEnd, Survivor};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxAttributes, StatxFlags};
use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use std::ops::RangeInclusive;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

/// A sweep repeats while it finds processes, since one may start another before it dies.
const SWEEPS_MAX: usize = 200;
const SWEEP_PAUSE: Duration = Duration::from_millis(5);

/// Makes the kernel kill a process group when this is dropped, or when this process dies in any way.
///
/// It is both ends of a pipe. Each is set to send SIGKILL to the group, in place of SIGIO, when the other closes.
pub struct Tripwire([OwnedFd; 2]);

impl Tripwire {
    pub fn new() -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        // It holds no bytes, so it needn't take sixteen pages of the user's allowance for pipes.
        let _ = rustix::pipe::fcntl_setpipe_size(&writer, 1);
        Ok(Self([reader.into(), writer.into()]))
    }

    /// A call for the group's leader to make between fork and exec, so that it never runs unwatched.
    pub fn arming(&self) -> impl Fn(Pid) + Send + Sync + use<> {
        const F_SETSIG: libc::c_int = 10;
        let ends = self.0.each_ref().map(AsRawFd::as_raw_fd);
        move |group| {
            for end in ends {
                // SAFETY: these calls take only numbers.
                unsafe {
                    libc::fcntl(end, libc::F_SETOWN, -group.as_raw_pid());
                    libc::fcntl(end, F_SETSIG, libc::SIGKILL);
                    libc::fcntl(end, libc::F_SETFL, libc::O_ASYNC);
                }
            }
        }
    }
}

/// The list of the main thread's children. That thread inherits every orphan below this process.
pub struct Orphanage(Option<fs::File>);

impl Orphanage {
    pub fn open() -> io::Result<Self> {
        let pid = process::getpid();
        process::set_child_subreaper(Some(pid))?;
        Ok(Self(fs::File::open(format!("/proc/{pid}/task/{pid}/children")).ok()))
    }

    pub fn children(&self) -> Vec<Pid> {
        let (mut list, mut part) = (Vec::new(), [0; 4096]);
        while let Some(Ok(length @ 1..)) = self.0.as_ref().map(|file| file.read_at(&mut part, list.len() as u64)) {
            list.extend_from_slice(&part[..length]);
        }
        String::from_utf8_lossy(&list).split_whitespace().filter_map(parse_pid).collect()
    }
}

/// The tag is kept as the soft limit on file locks. Linux doesn't enforce that limit, but passes it on through fork,
/// exec and setsid, and unlike the environment no program clears it.
pub fn set_own_tag(tag: u64) {
    // If a hard limit forbids it, processes are still known by their session.
    let _ = process::setrlimit(Resource::Locks, Rlimit { current: Some(tag), ..process::getrlimit(Resource::Locks) });
}

pub fn tag(pid: Pid) -> Option<u64> {
    let limits = fs::read_to_string(format!("/proc/{pid}/limits")).ok()?;
    limits.lines().find_map(|line| line.strip_prefix("Max file locks"))?.split_whitespace().next()?.parse().ok()
}

/// Kills every process on the machine that has one of these tags, and removes their cgroups.
/// It is for when their guard has died, and blocks.
pub fn kill_tagged(tags: RangeInclusive<u64>) {
    for _ in 0..SWEEPS_MAX {
        let all = fs::read_dir("/proc").into_iter().flatten().flatten();
        let killed = all
            .filter_map(|entry| parse_pid(entry.file_name().to_str()?))
            .filter(|&pid| tag(pid).is_some_and(|tag| tags.contains(&tag)))
            .filter(|&pid| process::kill_process(pid, Signal::KILL).is_ok())
            .filter(|&pid| living_thread(pid).is_some())
            .count();
        if killed == 0 {
            break;
        }
        std::thread::sleep(SWEEP_PAUSE);
    }
    crate::supervise::cgroup::remove_cgroups_of(&tags);
}

pub fn children(pid: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists: String = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()).collect();
    lists.split_whitespace().filter_map(parse_pid).collect()
}

/// Its own, and that of the children that it has waited for.
pub fn cpu_time(pid: Pid) -> Option<Duration> {
    let ticks: u64 = statistics(pid)?.split(' ').skip(11).take(4).filter_map(|field| field.parse::<u64>().ok()).sum();
    Some(Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()))
}

/// A process lives on after its first thread has ended, but shows its files only under another.
fn living_thread(pid: Pid) -> Option<Pid> {
    let lives = |thread: &Pid| statistics(*thread).is_some_and(|fields| !fields.starts_with(['Z', 'X']));
    Some(pid).filter(lives).or_else(|| {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
        threads.filter_map(|thread| parse_pid(thread.file_name().to_str()?)).find(lives)
    })
}

/// Reaps a child, and says whether a SIGKILL that may be another's has ended it.
pub fn reap_one() -> Option<(Pid, process::WaitStatus, bool)> {
    // SAFETY: zeros are a valid record, which the call fills in for a child that has exited.
    let (pid, is_killed) = unsafe {
        let mut exit: libc::siginfo_t = std::mem::zeroed();
        libc::waitid(libc::P_ALL, 0, &mut exit, libc::WEXITED | libc::WNOHANG | libc::WNOWAIT);
        (Pid::from_raw(exit.si_pid())?, exit.si_code == libc::CLD_KILLED && exit.si_status() == libc::SIGKILL)
    };
    let is_killed = is_killed && !is_expired_timeout(pid);
    let (pid, status) = process::waitpid(Some(pid), process::WaitOptions::NOHANG).ok()??;
    Some((pid, status, is_killed))
}

/// `timeout` kills its whole group, and so itself, in its handler of SIGALRM. Only there does it block that signal
/// without SIGCHLD, and a process keeps its mask until it is reaped.
fn is_expired_timeout(pid: Pid) -> bool {
    let blocked = statistics(pid).and_then(|fields| fields.split(' ').nth(29)?.parse::<u64>().ok()).unwrap_or(0);
    let blocks = |signal: libc::c_int| blocked >> (signal - 1) & 1 == 1;
    blocks(libc::SIGALRM) && !blocks(libc::SIGCHLD) && name(pid).is_some_and(|name| name == "timeout")
}

fn name(pid: Pid) -> Option<String> {
    Some(String::from_utf8_lossy(fs::read(format!("/proc/{pid}/comm")).ok()?.trim_ascii()).into())
}

pub fn sockets(pid: Pid) -> impl Iterator<Item = u64> {
    living_thread(pid).into_iter().flat_map(open_files).filter(|it| it.kind == FileType::Socket).map(|it| it.inode)
}

pub fn pipes(pid: Pid) -> impl Iterator<Item = u64> {
    living_thread(pid).into_iter().flat_map(open_files).filter(|it| it.kind == FileType::Fifo).map(|it| it.inode)
}

/// `None` if it has exited.
pub fn survivor(pid: Pid, session: Pid, engines_pipes: &[u64]) -> Option<Survivor> {
    let thread = living_thread(pid)?;
    let fields = statistics(thread).or_else(|| statistics(pid))?;
    let mut survivor = Survivor {
        pid: pid.as_raw_pid() as u32,
        parent: fields.split(' ').nth(1)?.parse().ok()?,
        is_in_session: fields.split(' ').nth(3)?.parse() == Ok(session.as_raw_pid()),
        name: name(pid)?,
        is_running: fields.starts_with(['R', 'D']),
        cpu_time: cpu_time(pid).unwrap_or_default(),
        ..Survivor::default()
    };
    for OpenFile { link, kind, inode, mode } in open_files(thread) {
        if kind == FileType::RegularFile && mode & 0o200 != 0 {
            survivor.written_files.extend(fs::read_link(&link));
        }
        if kind != FileType::Fifo {
            continue;
        }
        let open = |access| rustix::fs::open(&link, access | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
        survivor.writes.extend((mode & 0o200 != 0).then_some(inode));
        if engines_pipes.contains(&inode) {
            let is_full = mode & 0o200 != 0 && open(OFlags::WRONLY).is_ok_and(|end| PipeEnd(end).is_full());
            survivor.full_outputs.extend(is_full.then_some(inode));
            continue;
        }
        let has_name = || fs::read_link(&link).is_ok_and(|target| target.is_absolute());
        if mode & 0o400 != 0 && (link.ends_with("0") || has_name()) {
            survivor.reads.push(inode);
            survivor.has_unread_input |=
                open(OFlags::RDONLY).and_then(rustix::io::ioctl_fionread).is_ok_and(|bytes| bytes > 0);
        }
    }
    Some(survivor)
}

/// The inode and the bytes on disk of each deleted file below `root` that it has open.
pub fn unnamed_files(pid: Pid, root: &Path) -> impl Iterator<Item = (u64, u64)> {
    let inside = open_files(pid).filter(move |file| fs::read_link(&file.link).is_ok_and(|path| path.starts_with(root)));
    let unnamed = inside.filter_map(|file| file.link.metadata().ok()).filter(|file| file.nlink() == 0);
    unnamed.map(|file| (file.ino(), file.blocks() * 512))
}

struct OpenFile {
    link: PathBuf,
    kind: FileType,
    inode: u64,
    /// The link's own, which says how the file was opened.
    mode: u32,
}

fn open_files(pid: Pid) -> impl Iterator<Item = OpenFile> {
    fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten().filter_map(|entry| {
        let (kind, inode) = file_behind(&entry.path())?;
        Some(OpenFile { link: entry.path(), kind, inode, mode: entry.metadata().map_or(0, |it| it.mode()) })
    })
}

/// It doesn't ask a file's server, which may never answer.
fn file_behind(link: &Path) -> Option<(FileType, u64)> {
    let status = rustix::fs::statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE | StatxFlags::INO).ok()?;
    Some((FileType::from_raw_mode(status.stx_mode.into()), status.stx_ino))
}

pub fn grow_pipe(end: &OwnedFd, bytes: usize) -> bool {
    rustix::pipe::fcntl_setpipe_size(end, bytes).is_ok()
}

/// Moves up to `bytes_max` from one pipe to another, without copying or waiting.
pub fn move_pages(from: &OwnedFd, to: &OwnedFd, bytes_max: usize) -> io::Result<usize> {
    Ok(rustix::pipe::splice(from, None, to, None, bytes_max, rustix::pipe::SpliceFlags::NONBLOCK)?)
}

/// The fields of `stat` from the state on. The name before them may hold any bytes.
pub fn statistics(pid: Pid) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/stat")).ok()?).rsplit_once(") ")?.1.to_owned())
}

fn parse_pid(text: &str) -> Option<Pid> {
    Pid::from_raw(text.parse().ok()?)
}

/// Starts a child that shares this process's table of descriptors, and so keeps them open if this one is killed. It then
/// kills what has these tags, in any process group, before any of that can see the end of an input that was cut off.
///
/// The caller's other threads, if it has any, must hold no lock.
pub fn start_sweeper(tags: RangeInclusive<u64>) -> Option<Pid> {
    let parent = process::getpid();
    // SAFETY: with no stack of its own this is `fork`, apart from the shared table. The copy never returns, and touches no
    // descriptor while its parent lives. The set is filled before it is read.
    unsafe {
        let child = libc::syscall(
            libc::SYS_clone,
            libc::c_long::from(libc::CLONE_FILES | libc::SIGCHLD),
            0_usize,
            0_usize,
            0_usize,
            0_usize,
        );
        if child != 0 {
            return Pid::from_raw(child.max(0) as i32);
        }
        let mut all = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::sigprocmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
        // It outlives a kill of Offshoot's processes by their name, and wakes even if it is frozen.
        libc::prctl(libc::PR_SET_NAME, c"osh-sweeper".as_ptr());
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGCONT as libc::c_ulong);
        while process::getppid() == Some(parent) {
            libc::sigwaitinfo(&all, std::ptr::null_mut());
        }
        kill_tagged(tags);
        libc::_exit(0)
    }
}

pub fn is_mount_point(path: &Path) -> bool {
    let status = rustix::fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT, StatxFlags::empty());
    let device = |path: &Path| path.symlink_metadata().map(|metadata| metadata.dev()).ok();
    match status {
        Ok(status) if status.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) => {
            status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        }
        // Before Linux 5.8.
        _ => device(path) != path.parent().and_then(device),
    }
}
