//! Experiment: outputs' pipes are wide until some command of this engine calls `vmsplice`. That call waits in the kernel
//! until all are narrow again. `X_OUT` chooses `trap`, `poll`, `spin` (with no waking read) or, if unset, the default.
//!
//! It needs `CAP_SYS_ADMIN`, knows only native calls, and makes a command that wants its own seccomp listener fail.

use rustix::pipe::fcntl_setpipe_size;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, LazyLock, RwLock, Weak};
use tokio::process::{Child, Command};

pub static WAY: LazyLock<String> = LazyLock::new(|| std::env::var("X_OUT").unwrap_or_default());
/// `None` if there is no trap, or once it has sprung. It is held while pages are in a porch.
pub static WIDE: RwLock<Option<Vec<Weak<Wide>>>> = RwLock::new(None);

pub struct Wide {
    pipe: OwnedFd,
    pub exit: OwnedFd,
    pub entrance: OwnedFd,
}

pub fn widen(pipe: &OwnedFd) -> Option<Arc<Wide>> {
    let mut all = WIDE.write().ok()?;
    let (all, (exit, entrance)) = (all.as_mut()?, io::pipe().ok()?);
    let wide = Arc::new(Wide { pipe: pipe.try_clone().ok()?, exit: exit.into(), entrance: entrance.into() });
    fcntl_setpipe_size(&wide.exit, 1 << 20).and_then(|_| fcntl_setpipe_size(pipe, 1 << 20)).ok()?;
    all.push(Arc::downgrade(&wide));
    Some(wide)
}

/// Starts the guard from a thread that has the filter, and which then answers it.
pub fn spawn_guard(mut guard: Command) -> io::Result<Child> {
    if *WAY != "trap" {
        return guard.spawn();
    }
    let ((tell, told), runtime) = (std::sync::mpsc::channel(), tokio::runtime::Handle::current());
    std::thread::Builder::new().name("trap".into()).spawn(move || {
        let listener = filter_own_calls();
        *WIDE.write().unwrap() = (listener >= 0).then(Vec::new);
        let _context = runtime.enter();
        _ = tell.send(guard.spawn());
        drop(guard);
        if listener >= 0 {
            answer(listener);
        }
    })?;
    told.recv().map_err(io::Error::other)?
}

fn filter_own_calls() -> i32 {
    let step = |code, jf, k| libc::sock_filter { code, jt: 0, jf, k };
    let mut code = [
        step(0x20, 0, 0),
        step(0x15, 1, libc::SYS_vmsplice as u32),
        step(6, 0, libc::SECCOMP_RET_USER_NOTIF),
        step(6, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = libc::sock_fprog { len: 4, filter: code.as_mut_ptr() };
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the program outlives the call.
    unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) as i32 }
}

fn answer(listener: i32) -> ! {
    const RECEIVE: libc::c_ulong = 0xc050_2100;
    const SEND: libc::c_ulong = 0xc018_2101;
    loop {
        // SAFETY: the kernel gets structures of the sizes that the requests name.
        unsafe {
            let mut call: libc::seccomp_notif = std::mem::zeroed();
            if libc::ioctl(listener, RECEIVE, &mut call) == 0 {
                let wide = WIDE.write().unwrap().take();
                for wide in wide.into_iter().flatten() {
                    // Its reader must take the excess first.
                    while wide.upgrade().is_some_and(|it| fcntl_setpipe_size(&it.pipe, 64 << 10).is_err()) {
                        std::thread::sleep(std::time::Duration::from_millis(1));
                    }
                }
                libc::ioctl(listener, SEND, &libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags: 1 });
            }
        }
    }
}
