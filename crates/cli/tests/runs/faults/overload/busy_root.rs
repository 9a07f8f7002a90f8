//! An engine whose core is held up still renews leases.

use crate::support::*;
use std::fs;
use std::ptr::null_mut;

const LEASE_SECONDS: f64 = 8.0;

/// A thread that stands still until this is dropped.
struct Held(libc::pid_t);

impl Held {
    fn new(thread: libc::pid_t) -> Option<Self> {
        let none = null_mut::<libc::c_void>();
        // SAFETY: none of these is given any memory.
        let is_held = unsafe {
            libc::ptrace(libc::PTRACE_SEIZE, thread, none, none) == 0
                && libc::ptrace(libc::PTRACE_INTERRUPT, thread, none, none) == 0
                && libc::waitpid(thread, null_mut(), libc::__WALL) == thread
        };
        Some(thread).filter(|_| is_held).map(Self)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let none = null_mut::<libc::c_void>();
        // SAFETY: it is given no memory.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.0, none, none) };
    }
}

/// Holds the threads that give the core its ticks and messages, each where it is asleep and so has no lock.
fn hold_core(pid: u32) -> Vec<Held> {
    let read = |thread, file| fs::read_to_string(format!("/proc/{pid}/task/{thread}/{file}")).unwrap_or_default();
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let threads = threads.map(|entry| entry.unwrap().file_name().to_str().unwrap().parse().unwrap());
    let hold = |thread| {
        let mut held = None;
        wait_until("a thread was held in its sleep", || {
            let asleep_in = read(thread, "syscall");
            held = Held::new(thread).filter(|_| read(thread, "syscall") == asleep_in);
            held.is_some()
        });
        held
    };
    threads.filter(|&thread| thread as u32 == pid || read(thread, "comm") == "runtime\n").filter_map(hold).collect()
}

#[test]
#[ignore = "needs root"]
fn a_root_that_is_busy_for_longer_than_the_lease_loses_no_engine() {
    let folder = Folder::new();
    let body = r#"{ sh("hold gate; echo done") on engine() | xor(0) } on engine() | write("out")"#;
    let mut run = folder.start_body(body, &format!("--lease {LEASE_SECONDS}s"));
    run.until_held("gate", 1);
    let held = hold_core(run.pid());
    assert!(held.len() > 2);
    keep_up_for(LEASE_SECONDS + 1.0);
    drop(held);
    folder.release("gate");
    run.succeeds().assert_nothing_restarted();
    assert_eq!(folder.text("out"), "done\n");
}

#[test]
#[ignore = "needs root"]
fn a_parent_and_its_child_that_are_busy_for_longer_than_the_lease_keep_their_command() {
    let folder = Folder::new();
    let body = r#"{ sh("hold gate; echo done", freeze: false) on engine() | xor(0) } on engine() | write("out")"#;
    let mut run = folder.start_body(body, &format!("--lease {LEASE_SECONDS}s"));
    run.until_held("gate", 1);
    let held = [1, 2].map(|depth| hold_core(run.engine_at(depth).pid));
    assert!(held.iter().all(|threads| threads.len() > 2));
    keep_up_for(LEASE_SECONDS + 1.0);
    drop(held);
    folder.release("gate");
    let ended = run.succeeds();
    ended.assert_nothing_restarted();
    assert_eq!((ended.events.of("command_started").len(), &*folder.text("out")), (1, "done\n"));
}
