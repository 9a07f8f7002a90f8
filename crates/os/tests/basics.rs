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
