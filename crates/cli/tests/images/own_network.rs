//! For tests with `--isolate`, which changes the firewall of the network that it runs in.

/// Gives this thread, and all that it starts, a network that has only a loopback. It needs root.
pub fn enter() {
    // SAFETY: it takes only a number, and moves only this thread.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
    assert!(std::process::Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
}
