//! Ends a tool that only waits, as for a server that says nothing.

use rustix::process::{Pid, Signal, kill_process_group};
use std::process::{Child, Output};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;
use std::{fs, io};

/// Looks are counted, so that a pause of the machine doesn't pass for silence.
const SILENT_LOOKS_MAX: u32 = 24;
/// A process that polls uses fewer between two looks.
const BUSY_TICKS_MIN: u64 = 10;

/// The tool leads a session.
pub fn wait_for(tool: Child, name: String, silence_max: Duration) -> io::Result<Output> {
    let (session, (running, ended)) = (Pid::from_child(&tool), channel::<()>());
    let watch = move || {
        let (mut last, mut silent_looks) = (None, 0);
        while ended.recv_timeout(silence_max / SILENT_LOOKS_MAX) == Err(RecvTimeoutError::Timeout) {
            let now = work_of(session, &name);
            let both = std::mem::replace(&mut last, now).zip(now);
            let is_silent = both.is_some_and(|(old, new)| old.0 == new.0 && old.1.abs_diff(new.1) < BUSY_TICKS_MIN);
            silent_looks = if is_silent { silent_looks + 1 } else { 0 };
            if silent_looks == SILENT_LOOKS_MAX {
                return kill_process_group(session, Signal::TERM).is_ok();
            }
        }
        false
    };
    let (watcher, output) = (std::thread::Builder::new().spawn(watch), tool.wait_with_output());
    drop(running);
    let was_silent = watcher.is_ok_and(|watcher| watcher.join().unwrap_or(false));
    if was_silent { Err(io::ErrorKind::TimedOut.into()) } else { output }
}

/// The sums of the counts of I/O of the tool's own processes, and of all ticks on a CPU. `None` if the system doesn't tell.
fn work_of(session: Pid, tool: &str) -> Option<(u64, u64)> {
    let all = fs::read_dir("/proc").ok()?.flatten().filter_map(|it| it.file_name().to_str()?.parse::<u32>().ok());
    let mut sums = None;
    for id in all {
        let Ok(status) = fs::read_to_string(format!("/proc/{id}/stat")) else { continue };
        let field = |index| status.rsplit(')').next()?.split_whitespace().nth(index)?.parse::<u64>().ok();
        if field(3) == Some(session.as_raw_pid() as u64) {
            let (moved, ticks) = sums.get_or_insert((0, 0));
            if status.split_once('(')?.1.starts_with(tool) {
                let counts = fs::read_to_string(format!("/proc/{id}/io")).ok()?;
                *moved += counts.split_whitespace().flat_map(str::parse::<u64>).sum::<u64>();
            }
            *ticks += field(11)? + field(12)?;
        }
    }
    sums.filter(|(moved, _)| *moved > 0)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_tool_that_only_waits_is_ended_with_its_children() {
        let mut tool = std::process::Command::new("sh");
        tool.args(["-c", "sleep 600; true"]).stdout(std::process::Stdio::piped());
        let ended = crate::supervise::run_tethered(&mut tool, Duration::from_millis(100));
        assert_eq!(ended.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[test]
    fn a_helpers_keep_alives_are_no_progress() {
        let mut tool = std::process::Command::new("sh");
        let helper = "exec 3<> <(:); while ((SECONDS < 60)); do echo > /dev/null; read -t 0.002 -u 3; done";
        tool.args(["-c", r#"bash -c "$0"; true"#, helper]);
        let ended = crate::supervise::run_tethered(&mut tool, Duration::from_secs(1));
        assert_eq!(ended.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
