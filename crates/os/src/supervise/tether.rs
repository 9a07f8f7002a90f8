//! Tools that an engine runs for itself, which no guard watches.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::Duration;

#[cfg(unix)]
mod silence;

/// Runs a tool to its end, with no terminal to ask at. If this process ends first, so do the tool and its children.
/// On Linux they also end, with `TimedOut`, once for `silence_max` none has computed, and none of the tool's own has read
/// or written. Its own are those whose names start with its name. Others, such as `ssh`, may chatter while they bring nothing.
#[cfg(unix)]
pub fn run_tethered(tool: &mut Command, silence_max: Duration) -> io::Result<Output> {
    use std::io::Write;
    use std::os::unix::process::CommandExt;
    use std::process::Stdio;

    // Its input ends when this process does, however that happens.
    let mut watcher = Command::new("/bin/sh");
    watcher.args(["-c", r#"read group && { read end; kill -s TERM -- "-$group"; }"#]).env_clear().process_group(0);
    let mut watcher = watcher.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let mut tether = watcher.stdin.take().expect("it is piped");
    // The tool names itself, so that it never runs unwatched.
    let join = move || {
        let mut line = io::Cursor::new([0; 16]);
        writeln!(line, "{}", rustix::process::setsid()?.as_raw_pid())?;
        tether.write_all(&line.get_ref()[..line.position() as usize])
    };
    let name = std::path::Path::new(tool.get_program()).file_name().unwrap_or_default().to_string_lossy().into_owned();
    // SAFETY: the closure only makes system calls, and allocates nothing.
    let output = unsafe { tool.pre_exec(join) }.spawn().and_then(|tool| silence::wait_for(tool, name, silence_max));
    _ = watcher.kill().and_then(|()| watcher.wait());
    output
}

/// Here the tool may outlast this process.
#[cfg(windows)]
pub fn run_tethered(tool: &mut Command, _silence_max: Duration) -> io::Result<Output> {
    tool.output()
}

/// Gives a path by which the tool and its children can open `file`, even once that has no name. It must stay open meanwhile.
#[cfg(unix)]
pub fn lend(tool: &mut Command, file: &File) -> Option<PathBuf> {
    use rustix::io::{FdFlags, fcntl_setfd};
    use std::os::fd::{AsRawFd, BorrowedFd};
    use std::os::unix::process::CommandExt;

    let number = file.as_raw_fd();
    // SAFETY: the closure makes one system call, on the child's own copy of the descriptor.
    unsafe { tool.pre_exec(move || Ok(fcntl_setfd(BorrowedFd::borrow_raw(number), FdFlags::empty())?)) };
    Some(format!("/dev/fd/{number}").into())
}

/// Here there is no such path.
#[cfg(windows)]
pub fn lend(_tool: &mut Command, _file: &File) -> Option<PathBuf> {
    None
}
