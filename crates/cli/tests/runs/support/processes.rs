//! What `/proc` says about a test's processes.

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// Marks every process of a test. Commands inherit `LC_*`, and little else.
pub(super) const FOLDER_VARIABLE: &str = "LC_TEST_FOLDER";

fn entries(folder: String) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn words(pid: u32, file: &str) -> Vec<Vec<u8>> {
    let bytes = fs::read(format!("/proc/{pid}/{file}")).unwrap_or_default();
    bytes.split(|&byte| byte == 0).filter(|word| !word.is_empty()).map(Vec::from).collect()
}

pub fn environment(pid: u32) -> Vec<Vec<u8>> {
    words(pid, "environ")
}

pub fn command_line(pid: u32) -> Vec<String> {
    words(pid, "cmdline").iter().map(|word| String::from_utf8_lossy(word).into_owned()).collect()
}

/// Whether the process is alive, and was started from this test folder.
pub(super) fn belongs(pid: u32, folder: &Path) -> bool {
    environment(pid).contains(&[FOLDER_VARIABLE.as_bytes(), b"=", folder.as_os_str().as_bytes()].concat())
}

pub(super) fn all_of(folder: &Path) -> Vec<u32> {
    let pids = entries("/proc".into()).filter_map(|path| path.file_name()?.to_str()?.parse().ok());
    pids.filter(|&pid| belongs(pid, folder)).collect()
}

/// False if the process has ended.
pub fn signal(pid: u32, folder: &Path, signal: Signal) -> bool {
    belongs(pid, folder) && kill_process(Pid::from_raw(pid as i32).unwrap(), signal).is_ok()
}

pub(super) fn kill_all_of(folder: &Path) {
    // One of them may start another meanwhile.
    super::poll(super::TIME_LIMIT, || {
        let killed = all_of(folder).into_iter().filter(|&pid| signal(pid, folder, Signal::KILL)).count();
        (killed == 0).then_some(())
    });
}

pub fn children(pid: u32) -> Vec<u32> {
    let lists = entries(format!("/proc/{pid}/task")).filter_map(|task| fs::read_to_string(task.join("children")).ok());
    lists.collect::<Vec<_>>().join(" ").split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

pub fn guard_of(engine: u32) -> Option<u32> {
    children(engine).into_iter().find(|&pid| command_line(pid).last().is_some_and(|it| it == "guard"))
}

fn figure(pid: u32, file: &str, name: &str) -> Option<usize> {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

/// With its guard, and without its commands.
pub(super) fn peak_resident_bytes(engine: u32) -> usize {
    guard_of(engine).into_iter().chain([engine]).filter_map(|pid| figure(pid, "status", "VmHWM:")).sum::<usize>() << 10
}

pub fn is_traced(pid: u32) -> bool {
    let tracer = |thread: PathBuf| figure(thread.file_name()?.to_str()?.parse().ok()?, "status", "TracerPid:");
    let tracers = Vec::from_iter(entries(format!("/proc/{pid}/task")).filter_map(tracer));
    !tracers.is_empty() && !tracers.contains(&0)
}

/// Whether any of its threads runs, or waits for a processor.
pub fn is_runnable(pid: u32) -> bool {
    thread_states(pid).any(|state| state == 'R')
}

fn thread_states(pid: u32) -> impl Iterator<Item = char> {
    let stats = entries(format!("/proc/{pid}/task")).filter_map(|it| fs::read_to_string(it.join("stat")).ok());
    stats.filter_map(|stat| stat.rsplit_once(") ")?.1.chars().next())
}

/// Whether any process that descends from this thread of the test is runnable, or waits for a disk.
pub(super) fn is_any_at_work_below(thread: u32) -> bool {
    fn is_at_work(pid: u32) -> bool {
        thread_states(pid).any(|state| matches!(state, 'R' | 'D')) || children(pid).into_iter().any(is_at_work)
    }
    let started = fs::read_to_string(format!("/proc/self/task/{thread}/children")).unwrap_or_default();
    started.split_whitespace().any(|pid| is_at_work(pid.parse().unwrap()))
}

pub fn open_files(pid: u32) -> Vec<PathBuf> {
    entries(format!("/proc/{pid}/fd")).filter_map(|link| fs::read_link(link).ok()).collect()
}

#[derive(Debug)]
pub struct Socket {
    pub port: u16,
    pub peer_port: u16,
    pub on_loopback: bool,
    pub listens: bool,
}

/// Its TCP sockets over IPv4.
pub fn sockets(pid: u32) -> Vec<Socket> {
    let open = open_files(pid);
    let table = fs::read_to_string(format!("/proc/{pid}/net/tcp")).unwrap_or_default();
    let rows = table.lines().skip(1).map(|row| row.split_whitespace().collect::<Vec<_>>());
    rows.filter(|row| open.contains(&format!("socket:[{}]", row[9]).into()))
        .map(|row| {
            let (address, port) = row[1].split_once(':').unwrap();
            let on_loopback = u32::from_str_radix(address, 16).unwrap().to_ne_bytes()[0] == 127;
            let peer_port = u16::from_str_radix(row[2].split_once(':').unwrap().1, 16).unwrap();
            Socket { port: u16::from_str_radix(port, 16).unwrap(), peer_port, on_loopback, listens: row[3] == "0A" }
        })
        .collect()
}
