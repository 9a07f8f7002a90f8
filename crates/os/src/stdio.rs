//! The standard streams of this process.

use std::fs::File;
use std::io;

/// Lets a pipe on standard input hold this much, where the system allows it.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn grow_stdin_pipe(bytes: usize) {
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(io::stdin(), bytes);
}

/// Standard output, if it is a regular file.
pub fn stdout_file() -> Option<File> {
    #[cfg(unix)]
    let own = std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned();
    #[cfg(windows)]
    let own = std::os::windows::io::AsHandle::as_handle(&io::stdout()).try_clone_to_owned();
    own.ok().map(File::from).filter(|file| file.metadata().is_ok_and(|metadata| metadata.is_file()))
}
