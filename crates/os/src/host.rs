//! What a long-running agent needs: its true size, its own program, and secrets that its children can't read.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

/// The memory that this process and its children may use: the machine's, or its cgroup's limit.
pub fn usable_memory_bytes() -> u64 {
    let read = |path: &Path| std::fs::read_to_string(path).ok();
    cgroup_memory_limit(&read).unwrap_or(u64::MAX).min(crate::total_memory_bytes())
}

/// The least limit of its cgroup and those above it, in either version of cgroups.
fn cgroup_memory_limit(read: &dyn Fn(&Path) -> Option<String>) -> Option<u64> {
    let (groups, mounts) = (read("/proc/self/cgroup".as_ref())?, read("/proc/self/mountinfo".as_ref())?);
    let has_memory = |list: &str| list.split(',').any(|name| name == "memory");
    let limit_under = |mount: &str| {
        let (place, system) = mount.split_once(" - ")?;
        let (place, system): (Vec<_>, Vec<_>) = (place.split(' ').collect(), system.split(' ').collect());
        let (is_unified, file) = match system[..] {
            ["cgroup2", ..] => (true, "memory.max"),
            ["cgroup", _, options] if has_memory(options) => (false, "memory.limit_in_bytes"),
            _ => return None,
        };
        let group = groups.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
            (if is_unified { controllers.is_empty() } else { has_memory(controllers) }).then_some(path)
        })?;
        let (root, folder) = (place.get(3)?, Path::new(place.get(4)?));
        let below = Path::new(group).strip_prefix(root).unwrap_or(Path::new(""));
        below.ancestors().filter_map(|group| read(&folder.join(group).join(file))?.trim().parse().ok()).min()
    };
    mounts.lines().filter_map(limit_under).min()
}

/// Whether anything is mounted on a file or folder inside this one. Only Linux tells.
pub fn has_mount_below(folder: &Path) -> bool {
    let (Ok(mounts), Ok(folder)) = (std::fs::read("/proc/self/mountinfo"), folder.canonicalize()) else { return false };
    let escape =
        |&byte: &u8| if b" \t\n\\".contains(&byte) { format!("\\{byte:03o}").into_bytes() } else { vec![byte] };
    let start = Vec::from_iter(folder.as_os_str().as_encoded_bytes().iter().chain(b"/").flat_map(escape));
    let mut places = mounts.split(|&byte| byte == b'\n').filter_map(|line| line.split(|&byte| byte == b' ').nth(4));
    places.any(|place| place.starts_with(&start))
}

static OWN_PROGRAM: std::sync::OnceLock<PathBuf> = std::sync::OnceLock::new();

/// Where this process's program was when this was first asked.
pub fn own_program() -> std::io::Result<PathBuf> {
    std::env::current_exe().map(|path| OWN_PROGRAM.get_or_init(|| path).clone())
}

/// What to run for `program`. If that is this process's own, and an upgrade has renamed, replaced or removed the file, it is
/// the copy that is running.
pub fn follow_program(program: impl AsRef<OsStr>) -> PathBuf {
    const RUNNING: &str = "/proc/self/exe";
    let (program, Ok(running)) = (program.as_ref(), std::fs::read_link(RUNNING)) else {
        return program.as_ref().into();
    };
    let is_renamed = OWN_PROGRAM.get().is_some_and(|first| first == program && *first != running);
    let (asked, running) = (program.as_encoded_bytes(), running.as_os_str().as_encoded_bytes());
    let is_gone = running.strip_suffix(b" (deleted)").is_some_and(|former| asked == former || asked == running);
    if is_renamed || is_gone { RUNNING.into() } else { program.into() }
}

/// Replaces this process's program, and returns only if it can't. Windows never can.
pub fn become_program(command: &mut std::process::Command) -> std::io::Error {
    #[cfg(unix)]
    return std::os::unix::process::CommandExt::exec(command);
    #[cfg(not(unix))]
    std::io::Error::other(format!("this system can't replace a process by {:?}", command.get_program()))
}

/// Keeps processes of the same user out of this one's memory and open files, and blanks these variables in the copy of
/// its environment that the system shows. Call it before any thread starts.
pub fn keep_to_itself(variables: &[&str]) {
    #[cfg(target_os = "linux")]
    {
        _ = rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable);
        for name in variables.iter().filter_map(|name| std::ffi::CString::new(*name).ok()) {
            // SAFETY: no other thread uses the environment, and only the value's own bytes are written.
            unsafe {
                let value = libc::getenv(name.as_ptr());
                if !value.is_null() {
                    std::ptr::write_bytes(value, 0, libc::strlen(value));
                }
            }
        }
    }
    _ = variables;
}

pub fn is_root_on_linux() -> bool {
    #[cfg(target_os = "linux")]
    return rustix::process::geteuid().is_root();
    #[cfg(not(target_os = "linux"))]
    false
}

/// Ends when SIGUSR1 comes, which on Windows is never. Must be called within a tokio runtime.
pub fn user_signal() -> io::Result<impl Future<Output = ()>> {
    #[cfg(unix)]
    {
        let mut signal = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::user_defined1())?;
        Ok(async move { _ = signal.recv().await })
    }
    #[cfg(not(unix))]
    Ok(std::future::pending())
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    fn limit(groups: &str, mounts: &str, files: &[(&str, &str)]) -> Option<u64> {
        let all = [&[("/proc/self/cgroup", groups), ("/proc/self/mountinfo", mounts)], files].concat();
        cgroup_memory_limit(&|path| all.iter().find(|(name, _)| path == Path::new(name)).map(|(_, it)| it.to_string()))
    }

    #[test]
    fn the_least_limit_of_a_cgroup_and_its_ancestors_counts() {
        let unified = "1 0 8:1 / / rw - ext4 /dev/a rw\n2 1 0:2 / /cg rw shared:1 - cgroup2 none rw\n";
        let files = [("/cg/a/b/memory.max", "max\n"), ("/cg/a/memory.max", "512\n"), ("/cg/c/memory.max", "1\n")];
        assert_eq!(limit("0::/a/b\n", unified, &files), Some(512));
        assert_eq!(limit("0::/d\n", unified, &files), None);
        let container = "2 1 0:2 /docker/x /cg/memory ro - cgroup cgroup rw,memory\n";
        let files = [("/cg/memory/memory.limit_in_bytes", "256\n")];
        assert_eq!(limit("5:cpu:/\n4:memory:/docker/x\n", container, &files), Some(256));
    }
}
