//! Holds up writes and syncs for as long as a test says. Unlike `strace`, it leaves all other calls their speed.

use std::collections::HashSet;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::Path;
use std::sync::{Mutex, OnceLock};

const WRITES: [libc::c_long; 3] = [libc::SYS_pwrite64, libc::SYS_pwritev, libc::SYS_writev];
const SYNCS: [libc::c_long; 2] = [libc::SYS_fsync, libc::SYS_fdatasync];

pub struct SlowDisk {
    listener: OwnedFd,
    holding: Mutex<Holding>,
}

#[derive(Default)]
struct Holding {
    pids: Vec<u32>,
    /// Threads, each with the number of a call.
    seen: HashSet<(u32, i32)>,
    untaken: Vec<Call>,
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    id: u64,
    pub is_sync: bool,
}

/// Runs a test on a thread whose processes ask before each write and sync.
pub fn with_slow_disk(test: impl FnOnce(&SlowDisk) + Send) {
    let made = OnceLock::new();
    std::thread::scope(|scope| {
        let tester = scope.spawn(|| {
            let disk = made.get_or_init(|| SlowDisk { listener: filter_calls(), holding: Mutex::default() });
            test(disk);
        });
        while !tester.is_finished() {
            made.get().map_or_else(std::thread::yield_now, SlowDisk::serve_next);
        }
        tester.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
}

impl SlowDisk {
    /// From now on, in these processes only, each thread's first call of each kind waits for [`Self::release`]. Calls
    /// that were held up earlier, and not taken, go ahead.
    pub fn hold_first_calls_of(&self, pids: &[u32]) {
        let fresh = Holding { pids: pids.into(), ..Holding::default() };
        let earlier = std::mem::replace(&mut *self.holding.lock().unwrap(), fresh);
        earlier.untaken.iter().for_each(|call| _ = self.release(call));
    }

    /// Those that have been held up since the last time, if any.
    pub fn take_held(&self) -> Option<Vec<Call>> {
        Some(std::mem::take(&mut self.holding.lock().unwrap().untaken)).filter(|calls| !calls.is_empty())
    }

    /// False if the call was no longer waiting.
    pub fn release(&self, call: &Call) -> bool {
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
        // SAFETY: this request reads a `seccomp_notif_resp`.
        unsafe { libc::ioctl(self.listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) == 0 }
    }

    /// Returns soon if there is none.
    fn serve_next(&self) {
        let mut wait = libc::pollfd { fd: self.listener.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: it is given one `pollfd`.
        unsafe { libc::poll(&mut wait, 1, 100) };
        // SAFETY: it holds only numbers.
        let mut asked: libc::seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: this request fills in a `seccomp_notif`.
        let mut receive = || unsafe { libc::ioctl(wait.fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut asked) == 0 };
        if wait.revents & libc::POLLIN == 0 || !receive() {
            return;
        }
        let call = Call { id: asked.id, is_sync: SYNCS.contains(&asked.data.nr.into()) };
        let mut holding = self.holding.lock().unwrap();
        let is_theirs = |pid| Path::new(&format!("/proc/{pid}/task/{}", asked.pid)).exists();
        let is_on_disk =
            || call.is_sync || Path::new(&format!("/proc/{}/fd/{}", asked.pid, asked.data.args[0])).is_file();
        if holding.pids.iter().any(is_theirs) && is_on_disk() && holding.seen.insert((asked.pid, asked.data.nr)) {
            holding.untaken.push(call);
        } else {
            self.release(&call);
        }
    }
}

/// For this thread, and all that it starts.
fn filter_calls() -> OwnedFd {
    let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let load_number = step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0);
    let skip_unless = |number| step(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, number as u32, 1);
    let [ask, allow] = [libc::SECCOMP_RET_USER_NOTIF, libc::SECCOMP_RET_ALLOW].map(|it| step(libc::BPF_RET, it, 0));
    let tests = WRITES.into_iter().chain(SYNCS).flat_map(|number| [skip_unless(number), ask]);
    let mut steps = Vec::from_iter([load_number].into_iter().chain(tests).chain([allow]));
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // As with a real disk, no signal but SIGKILL ends the wait.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    // SAFETY: the program and its steps outlive the call.
    let listener = unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) };
    assert!(listener >= 0, "this test needs root: {}", std::io::Error::last_os_error());
    // SAFETY: the descriptor is new.
    unsafe { OwnedFd::from_raw_fd(listener as i32) }
}
