//! A network and mounts of a test's own, in which it may break things. All of it needs root.

use super::{Folder, processes};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use std::process::Command;

/// Exists only on a thread that has left the machine's network and mount namespaces.
pub struct Namespace(std::marker::PhantomData<*const ()>);

/// Runs a test on a thread whose processes share nothing but a loopback interface of their own.
pub fn isolated(test: impl FnOnce(&Namespace, &Folder) + Send) {
    // It outlives the thread, whose mounts would keep it from being removed.
    let mut folder = Folder::new();
    let borrowed = &mut folder;
    let inside = move || {
        // SAFETY: only `FILES` could invalidate the descriptors of other threads, and it isn't among these flags.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET | UnshareFlags::NEWNS) }.expect("this test needs root");
        let namespace = Namespace(std::marker::PhantomData);
        namespace.tool("mount --make-rprivate /");
        namespace.tool("ip link set lo up");
        namespace.tool("nft add table ip faults");
        namespace.tool("nft add chain ip faults arriving { type filter hook input priority 0 ; }");
        test(&namespace, borrowed);
    };
    std::thread::scope(|scope| scope.spawn(inside).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

impl Namespace {
    #[track_caller]
    pub fn tool(&self, line: &str) -> String {
        let mut words = line.split(' ');
        checked(Command::new(words.next().unwrap()).args(words))
    }

    /// Silently drops the arriving packets that match an nftables expression.
    pub fn drop_packets(&self, matching: &str) {
        self.tool(&format!("nft add rule ip faults arriving {matching} counter drop"));
    }

    /// Silences the connections that a process has now, and leaves new ones alone.
    pub fn silence_connections_of(&self, pid: u32) {
        let sockets = processes::sockets(pid);
        let mine = |port: &str| sockets.iter().any(|socket| socket.port.to_string() == port);
        for row in self.tool("ss -Htn state established").lines() {
            let ports: Vec<_> = row.split_whitespace().filter_map(|word| Some(word.split_once(':')?.1)).collect();
            if mine(ports[0]) || mine(ports[1]) {
                self.drop_packets(&format!("tcp sport {} tcp dport {}", ports[0], ports[1]));
            }
        }
    }

    pub fn has_dropped_packets(&self) -> bool {
        let rules = self.tool("nft list chain ip faults arriving");
        rules.lines().any(|rule| rule.contains("counter packets") && !rule.contains("packets 0 "))
    }

    pub fn heal(&self) {
        self.tool("nft flush chain ip faults arriving");
    }

    /// Says how many ends of connections it reset.
    pub fn reset_connections(&self) -> usize {
        self.tool("ss -HKtn state established").lines().count()
    }

    /// Makes a folder that is really full at this size.
    pub fn mount_small_disk(&self, folder: &Folder, name: &str, size_mib: usize) {
        std::fs::create_dir(folder.path(name)).unwrap();
        let size = format!("size={size_mib}m");
        checked(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "tmpfs"]).arg(folder.path(name)));
    }

    pub fn resize_disk(&self, folder: &Folder, name: &str, size_mib: usize) {
        checked(Command::new("mount").args(["-o", &format!("remount,size={size_mib}m")]).arg(folder.path(name)));
    }
}

#[track_caller]
fn checked(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
