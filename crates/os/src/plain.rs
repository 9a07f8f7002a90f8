//! Opens a file that others may replace at any time.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

const LEASE_PAUSE: Duration = Duration::from_millis(5);

/// To read. Anything but a plain file is [`ErrorKind::InvalidInput`], and a named pipe isn't waited for.
pub fn open_plain(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::custom_flags(&mut options, libc::O_NONBLOCK | libc::O_NOCTTY);
    let file = loop {
        match options.read(true).open(path) {
            // Another process has a lease on it, and has been told to give that up.
            Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(LEASE_PAUSE),
            opened => break opened?,
        }
    };
    let is_plain = file.metadata()?.is_file();
    is_plain.then_some(file).ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, "it is no longer a plain file"))
}

#[cfg(target_os = "linux")]
#[test]
fn a_named_pipe_with_no_writer_is_refused_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    assert_eq!(open_plain(&path).unwrap_err().kind(), ErrorKind::InvalidInput);
}
