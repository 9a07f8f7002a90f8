//! The standard streams of this process.

use std::fs::File;
#[cfg(unix)]
use std::os::fd::AsFd as Stream;
#[cfg(windows)]
use std::os::windows::io::AsHandle as Stream;

/// Lets a pipe on standard input hold this much, where the system allows it.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn grow_stdin_pipe(bytes: usize) {
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(std::io::stdin(), bytes);
}

/// A standard stream, if it is a regular file.
pub fn file_behind(stream: impl Stream) -> Option<File> {
    #[cfg(unix)]
    let own = stream.as_fd().try_clone_to_owned();
    #[cfg(windows)]
    let own = stream.as_handle().try_clone_to_owned();
    own.ok().map(File::from).filter(|file| file.metadata().is_ok_and(|metadata| metadata.is_file()))
}
