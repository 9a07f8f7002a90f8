//! Puts the files of a FUSE folder in their places, in one mount namespace.

use super::{LazySource, MountPlan, fuse};
use crate::supervise::PipeEnd;
use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{self, MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags};
use rustix::thread::{self, LinkNameSpaceType, UnshareFlags};
use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Weak};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

/// Dropping it ends the service.
#[derive(Default)]
pub struct LazyMounts {
    server: JoinSet<()>,
    device: Weak<AsyncFd<OwnedFd>>,
    /// With the path by which other processes open it.
    namespace: Option<(File, String)>,
}

impl LazyMounts {
    /// After a failure, some of the files may be mounted, and those are served.
    pub async fn mount(
        &mut self,
        plan: MountPlan,
        source: Arc<impl LazySource>,
        until: impl Future<Output = ()> + Send + 'static,
    ) -> io::Result<()> {
        let ((connects, connected), (finishes, finished)) = (oneshot::channel(), oneshot::channel());
        let is_own_namespace = plan.container.is_none();
        // It leaves this process's namespace for good.
        std::thread::Builder::new().name("mount".into()).spawn(move || {
            let connection = connect(&plan);
            if connection.is_ok() & connects.send(connection).is_ok() {
                _ = finishes.send(place(plan));
            }
        })?;
        let (device, namespace) = connected.await.map_err(io::Error::other)??;
        // SAFETY: it owns the descriptor, which so stays open and the same.
        let device = unsafe { AsyncFd::register_with_interest(device, Interest::READABLE | Interest::ERROR) }?;
        let device = Arc::new(device);
        self.device = Arc::downgrade(&device);
        self.server.spawn(async {
            tokio::select! {
                () = fuse::serve(device, source) => {}
                () = until => {}
            }
        });
        finished.await.map_err(io::Error::other)??;
        let path = format!("/proc/{}/fd/{}", fs::read_link("/proc/self")?.display(), namespace.as_raw_fd());
        self.namespace = is_own_namespace.then_some((namespace, path));
        Ok(())
    }

    /// While another process holds it, reads wait and don't fail, even if this one dies. `None` if nothing is served.
    pub fn duplicate_device(&self) -> Option<io::Result<PipeEnd>> {
        self.device.upgrade().map(|device| device.get_ref().try_clone().map(PipeEnd))
    }

    /// For [`start_in_namespace`], unless the files are in a container's.
    pub fn namespace(&self) -> Option<&str> {
        self.namespace.as_ref().map(|(_, path)| &**path)
    }
}

/// Moves this thread to the namespace, and mounts the FUSE folder there. Gives its device, and the namespace.
fn connect(plan: &MountPlan) -> io::Result<(OwnedFd, File)> {
    let device = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
        .map_err(|error| io::Error::new(error.kind(), format!("/dev/fuse: {error}")))?;
    let unshared = if plan.container.is_some() { UnshareFlags::FS } else { UnshareFlags::FS | UnshareFlags::NEWNS };
    // SAFETY: the table of descriptors isn't among what is unshared.
    unsafe { thread::unshare_unsafe(unshared)? };
    match plan.container.map(|keeper| File::open(format!("/proc/{keeper}/ns/mnt"))).transpose()? {
        Some(namespace) => {
            thread::move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Mount))?;
            mount_folder(plan, &device).map(|()| (device, namespace))
        }
        None => {
            // What the machine mounts later still appears here.
            mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
            let namespace = File::open("/proc/thread-self/ns/mnt")?;
            mount_folder(plan, &device).map(|()| (device, namespace))
        }
    }
}

/// It first mounts a copy of the tree over itself, for [`cover`]. Relative paths then lead to what that hides.
fn mount_folder(plan: &MountPlan, device: &OwnedFd) -> io::Result<()> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
    let above = plan.folder.parent().unwrap_or(&plan.folder);
    rustix::process::chdir(&plan.folder)?;
    mount::move_mount(mount::open_tree(CWD, above, flags)?, "", CWD, above, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
    let options = CString::new(format!("fd={},rootmode=40000,user_id=0,group_id=0,allow_other", device.as_raw_fd()))?;
    let flags = MountFlags::RDONLY | MountFlags::NOSUID | MountFlags::NODEV;
    Ok(mount::mount("offshoot", &plan.spare_folder, "fuse", flags, &*options)?)
}

fn place(plan: MountPlan) -> io::Result<()> {
    let spare_folder = plan.spare_folder.clone();
    let covering = std::thread::Builder::new().spawn(|| leave_descriptors().and_then(|()| cover(plan)));
    let covered = covering.and_then(|thread| thread.join().expect("it doesn't panic"));
    mount::unmount(spare_folder, UnmountFlags::DETACH)?;
    covered
}

/// No signal ends a thread that waits for an answer. If it kept the device open, a killed process would wait for itself.
fn leave_descriptors() -> io::Result<()> {
    // SAFETY: only this thread loses them, and it owns none.
    match unsafe { libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A folder that is a mount point can't be renamed, even if a later mount hides that. Since one does, files can
/// still be renamed from one folder to another.
fn cover(MountPlan { folder, spare_folder, files, .. }: MountPlan) -> io::Result<()> {
    let mut previous = PathBuf::new();
    for file in files {
        let (number, path) = file?;
        for parent in path.ancestors().skip(1).take_while(|parent| !previous.starts_with(parent)) {
            mount::mount_bind(parent, parent)?;
        }
        mount::mount_bind(spare_folder.join(number.to_string()), folder.join(&path))?;
        previous = path;
    }
    Ok(())
}

/// The command must have an absolute working folder.
pub fn start_in_namespace(command: &mut Command, namespace: &str) -> io::Result<()> {
    let namespace = File::open(namespace)?;
    let folder = CString::new(crate::path_bytes(command.get_current_dir().expect("it has one")))?;
    let enter = move || {
        thread::move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Mount))?;
        Ok(rustix::process::chdir(&*folder)?)
    };
    // SAFETY: the closure only makes system calls, and allocates nothing.
    unsafe { command.pre_exec(enter) };
    Ok(())
}
