//! The calls that the other crates' tests don't reach.
#![cfg(target_os = "linux")]

use offshoot_os::*;
use std::io::Write;
use std::os::unix::process::ExitStatusExt;

#[test]
fn private_folders_and_files_are_closed_to_others() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("a/b");
    create_private_dir(&folder).unwrap();
    private_file_options().write(true).create(true).open(folder.join("f")).unwrap();
    let modes = ["a", "a/b", "a/b/f"].map(|path| file_mode(&dir.path().join(path).metadata().unwrap()));
    assert_eq!(modes, [0o700, 0o700, 0o600]);
}

#[test]
fn a_file_replaced_by_its_like_has_another_identity() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
    [&old, &new].iter().for_each(|path| std::fs::write(path, "same").unwrap());
    let identity = || file_identity(&old.metadata().unwrap());
    let before = identity();
    assert_eq!(identity(), before);
    std::fs::rename(&new, &old).unwrap();
    assert_ne!(identity(), before);
}

#[test]
fn a_full_disk_is_told_from_other_errors() {
    let mut full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(is_disk_full(&full.write_all(b"x").unwrap_err()));
    assert!(!is_disk_full(&std::fs::File::open("").unwrap_err()));
}

#[test]
fn a_process_is_measured_and_killed_by_its_id() {
    let mut child = std::process::Command::new("sleep").arg("100").spawn().unwrap();
    assert!(peak_rss_bytes(child.id()).unwrap() > 0);
    kill_process(child.id()).unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(9));
}

#[tokio::test]
async fn sigterm_is_received_instead_of_ending_the_process() {
    let mut signals = StopSignals::listen().unwrap();
    terminate_process(std::process::id()).unwrap();
    tokio::time::timeout(std::time::Duration::from_secs(60), signals.next()).await.unwrap();
}

#[tokio::test]
async fn a_port_can_be_taken_again_at_once_but_never_shared() {
    let first = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = first.local_addr().unwrap();
    assert_eq!(listen(address).unwrap_err().kind(), std::io::ErrorKind::AddrInUse);
    let _client = std::net::TcpStream::connect(address).unwrap();
    drop((first.accept().await.unwrap(), first));
    listen(address).unwrap();
}

#[test]
fn resends_that_the_other_machine_already_had_are_not_losses() {
    // The counts of packets wrap round.
    for first in [0, 70, u32::MAX - 2] {
        let after = |resent: u32, needless: u32| PathReport {
            resent_bytes: (u64::from(first) + u64::from(resent)) * 1400,
            resent_packets: first.wrapping_add(resent),
            needless_packets: first.wrapping_add(needless),
            ..PathReport::default()
        };
        // Word of a duplicate may come after the look that counted its resend.
        for (resent, needless, lost) in [(0, 0, 0), (10, 0, 10), (10, 4, 6), (10, 10, 0), (0, 3, 0), (1, 3, 0)] {
            assert_eq!(after(resent, needless).lost_bytes_since(&after(0, 0)), lost * 1400, "{resent} {needless}");
        }
        assert_eq!(after(15, 10).lost_bytes_since(&after(10, 10)), 5 * 1400, "old duplicates hide no new loss");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_call_counts_only_while_its_caller_waits() {
    use std::os::unix::fs::OpenOptionsExt;
    let folder = tempfile::tempdir().unwrap();
    let (path, runtime) = (folder.path().join("pipe"), tokio::runtime::Builder::new_current_thread().build().unwrap());
    let mut pipe = offshoot_os::supervise::CallPipe::new(&path).unwrap();
    let caller = std::fs::File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
    let call = runtime.block_on(pipe.call()).unwrap();
    assert!(call.is_awaited());
    drop(caller);
    // Another test's child may have it until its exec.
    assert!((0..10_000).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(1));
        !call.is_awaited()
    }));
}
