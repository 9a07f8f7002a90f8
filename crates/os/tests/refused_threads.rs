//! It limits its whole process, so it has one to itself.
#![cfg(target_os = "linux")]

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::sync::mpsc;
use std::time::Duration;
use tokio::runtime::Builder;

/// The system refuses a thread whose stack doesn't fit the address space.
const STACK_BYTES: usize = 4 << 30;

#[test]
fn a_job_that_was_refused_a_thread_gets_one_later() {
    let mut builder = Builder::new_current_thread();
    let idle_time_max = Some(Duration::from_millis(1));
    let runtime = offshoot_os::start_runtime(builder.thread_stack_size(STACK_BYTES), "test", idle_time_max).unwrap();
    let unlimited = getrlimit(Resource::As);
    setrlimit(Resource::As, Rlimit { current: Some(STACK_BYTES as u64 * 3 / 2), ..unlimited }).unwrap();
    assert!(std::thread::Builder::new().stack_size(STACK_BYTES).spawn(|| {}).is_err());
    let (sender, receiver) = mpsc::channel();
    let waiter = runtime.spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
    runtime.spawn_blocking(move || sender.send(()));
    setrlimit(Resource::As, unlimited).unwrap();
    let ended = runtime.block_on(async { tokio::time::timeout(Duration::from_secs(120), waiter).await });
    assert_eq!(ended.unwrap().unwrap(), Ok(()));
}
