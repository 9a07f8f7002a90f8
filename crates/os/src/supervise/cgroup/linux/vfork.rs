//! Starts a process that borrows this one's memory until its exec, which spares copying the page tables and then the pages.
//!
//! The kernel holds the calling thread until that exec, which may take any time. So other threads make the call. They take
//! no lock but their own, and allocate nothing, so the main thread may still fork.

use super::waiting::await_streams;
use crate::supervise::Starting;
use crate::supervise::starting::{BEGUN, CGROUP_FAILED, PROGRAM_FAILED};
use std::ffi::{CString, OsStr, c_char};
use std::fs::File;
use std::io::{self, PipeWriter, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, OnceLock, PoisonError};
use std::time::Duration;

/// As many as the ordinary starts that an engine has in flight, and the children that wait for a command.
const THREADS_MAX: usize = 16;
/// The C library copies the arguments of a script with no `#!` to the stack.
pub(super) const ARGUMENTS_MAX: usize = 4096;
const STACK_BYTES: usize = 256 << 10;
const CLONE_CLEAR_SIGHAND: u64 = 1 << 32;
/// The C library's.
const DEFAULT_PATH: &[u8] = b"/bin:/usr/bin";

/// What the child does besides. It may only make system calls.
pub struct Preparation {
    pub enter_cgroups: Box<dyn Fn() -> io::Result<()> + Send>,
    pub set_apart: Box<dyn Fn() -> io::Result<()> + Send>,
}

/// Where the child gets its standard streams. They or the socket stay open until it has been born.
#[derive(Clone, Copy)]
pub(super) enum Streams {
    Inherited([RawFd; 3]),
    Awaited { socket: RawFd },
}

pub(super) struct Program {
    /// Where the program may be, in order.
    paths: Vec<CString>,
    arguments: Strings,
    env: Strings,
    folder: CString,
    before_exec: Box<dyn Fn() -> io::Result<()> + Send + Sync>,
}

struct Job {
    /// It is there once the child has its streams.
    program: Arc<OnceLock<Program>>,
    streams: Streams,
    cgroup: RawFd,
    preparation: Preparation,
    verdict: Option<PipeWriter>,
    birth: Birth,
}

/// With their addresses, and then a zero.
struct Strings {
    _texts: Vec<CString>,
    addresses: Vec<usize>,
}

impl Strings {
    fn new(texts: impl Iterator<Item = Vec<u8>>) -> io::Result<Self> {
        let _texts = texts.map(CString::new).collect::<Result<Vec<_>, _>>()?;
        Ok(Self { addresses: _texts.iter().map(|it| it.as_ptr().expose_provenance()).chain([0]).collect(), _texts })
    }

    fn as_ptr(&self) -> *const *const c_char {
        self.addresses.as_ptr().cast()
    }
}

/// The kernel writes the child's id here before the child runs. It is -1 if there will be none.
#[derive(Clone, Default)]
pub struct Birth(Arc<AtomicI32>);

impl Birth {
    pub fn is_due(&self) -> bool {
        self.0.load(SeqCst) == 0
    }

    /// It waits for nothing that the child does.
    pub fn wait(&self) -> Option<rustix::process::Pid> {
        while self.is_due() {
            std::thread::sleep(Duration::from_micros(50));
        }
        rustix::process::Pid::from_raw(self.0.load(SeqCst).max(0))
    }
}

/// Its thread never ends, since that would send its children the signal that some ask for at their parent's death.
#[derive(Default)]
pub struct Spawner {
    /// The last stays, for the main thread to free.
    job: Mutex<Option<Job>>,
    is_free: AtomicBool,
    changed: Condvar,
}

#[derive(Default)]
pub struct Spawners {
    all: Vec<Arc<Spawner>>,
    /// Whether a fork has shown that the system has `clone3`. So a guard with one command starts no thread.
    pub(super) are_possible: bool,
}

impl Spawners {
    /// One that could start a command with this many arguments at once.
    pub fn free(&mut self, arguments: usize) -> Option<Arc<Spawner>> {
        if !(cfg!(target_arch = "x86_64") && self.are_possible && arguments <= ARGUMENTS_MAX) {
            return None;
        }
        self.all.iter().find(|it| it.is_free.load(SeqCst)).cloned().or_else(|| self.add())
    }

    fn add(&mut self) -> Option<Arc<Spawner>> {
        let spawner = (self.all.len() < THREADS_MAX).then(Arc::<Spawner>::default)?;
        let own = spawner.clone();
        std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || own.serve()).ok()?;
        // Until then it may allocate.
        drop(spawner.changed.wait_while(spawner.lock(), |_| !spawner.is_free.load(SeqCst)));
        self.all.push(spawner.clone());
        Some(spawner)
    }
}

impl Spawner {
    fn lock(&self) -> std::sync::MutexGuard<'_, Option<Job>> {
        self.job.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `cgroup` must stay open until the birth.
    pub(super) fn spawn(
        &self,
        program: Arc<OnceLock<Program>>,
        streams: Streams,
        cgroup: &File,
        preparation: Preparation,
    ) -> io::Result<(Birth, Starting)> {
        let (verdicts, verdict) = io::pipe()?;
        let job = Job {
            program,
            streams,
            cgroup: cgroup.as_raw_fd(),
            preparation,
            verdict: Some(verdict),
            birth: Birth::default(),
        };
        let mut slot = self.lock();
        let birth = slot.insert(job).birth.clone();
        self.is_free.store(false, SeqCst);
        drop(slot);
        self.changed.notify_all();
        Ok((birth, Starting::new(verdicts)))
    }

    fn serve(&self) {
        set_blocked_signals(libc::sigfillset);
        let mut slot = self.lock();
        self.is_free.store(true, SeqCst);
        self.changed.notify_all();
        loop {
            slot = self.changed.wait_while(slot, |_| self.is_free.load(SeqCst)).unwrap_or_else(PoisonError::into_inner);
            let job = slot.as_mut().expect("it has been given one");
            let said = job.vfork().map_or_else(|error| verdict(CGROUP_FAILED, &error), |()| [BEGUN, 0]);
            self.is_free.store(true, SeqCst);
            // Other children may hold the pipe open. Any failure of this one's is ahead in it.
            _ = job.verdict.take().map(|mut pipe| pipe.write_all(&said));
        }
    }
}

fn paths_of(command: &Command) -> Vec<Vec<u8>> {
    let program = command.get_program().as_bytes();
    if program.contains(&b'/') {
        return vec![program.into()];
    }
    let folders = command.get_envs().find(|(name, _)| *name == "PATH").and_then(|(_, value)| value);
    let folders = folders.map_or(DEFAULT_PATH, OsStr::as_bytes).split(|&byte| byte == b':');
    folders.map(|folder| [if folder.is_empty() { b"." } else { folder }, program].join(&b'/')).collect()
}

pub(super) fn verdict(kind: u8, error: &io::Error) -> [u8; 2] {
    [kind, error.raw_os_error().unwrap_or(libc::EINVAL) as u8]
}

fn set_blocked_signals(fill: unsafe extern "C" fn(*mut libc::sigset_t) -> libc::c_int) {
    // SAFETY: the set is filled before it is read.
    unsafe {
        let mut set = std::mem::zeroed();
        fill(&mut set);
        libc::pthread_sigmask(libc::SIG_SETMASK, &set, std::ptr::null_mut());
    }
}

impl Job {
    /// Returns once the child has made its exec, or has died.
    fn vfork(&self) -> io::Result<()> {
        extern "C" fn begin(job: &Job) -> ! {
            let said = job.become_program();
            _ = job.verdict.as_ref().map(|mut pipe| pipe.write_all(&said));
            // SAFETY: it ends the child, without running what its parent has yet to.
            unsafe { libc::_exit(127) }
        }
        // Without `CLONE_VFORK`, the kernel would apply the child's `oom_score_adj` and its kill to this process too.
        let flags = (libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_PARENT_SETTID) as u64 | CLONE_CLEAR_SIGHAND;
        let mut arguments = super::spawn::CloneArguments::into_cgroup(self.cgroup);
        (arguments.flags, arguments.parent_tid) = (arguments.flags | flags, self.birth.0.as_ptr() as u64);
        let result = clone_and_call(&arguments, begin, self);
        if result < 0 {
            self.birth.0.store(-1, SeqCst);
            return Err(io::Error::from_raw_os_error(-result as i32));
        }
        Ok(())
    }

    /// For the child. It returns only with a verdict.
    fn become_program(&self) -> [u8; 2] {
        let prepared =
            (self.preparation.enter_cgroups)().map_err(|error| verdict(CGROUP_FAILED, &error)).and_then(|()| {
                // SAFETY: it installs no handler, and the child has its own table of those.
                unsafe { libc::signal(libc::SIGPIPE, libc::SIG_DFL) };
                set_blocked_signals(libc::sigemptyset);
                (self.preparation.set_apart)().map_err(|error| verdict(PROGRAM_FAILED, &error))
            });
        let streams = match (self.streams, &self.verdict) {
            (Streams::Inherited(streams), _) => prepared.map(|()| streams),
            // Whatever goes wrong, its command may still start in the ordinary way.
            (Streams::Awaited { socket }, pipe) => prepared
                .ok()
                .and_then(|()| await_streams(socket, pipe.as_ref()?.as_raw_fd()).ok())
                .ok_or([CGROUP_FAILED, libc::EAGAIN as u8]),
        };
        match (streams, self.program.get()) {
            (Ok(streams), Some(it)) => {
                verdict(PROGRAM_FAILED, &it.prepare(streams).map_or_else(|error| error, |()| it.exec()))
            }
            (streams, _) => streams.err().unwrap_or([CGROUP_FAILED, libc::EAGAIN as u8]),
        }
    }
}

impl Program {
    /// The command has a folder and all of its environment. `before_exec` may only make system calls.
    pub(super) fn new(
        command: &Command,
        before_exec: impl Fn() -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let arguments = [command.get_program()].into_iter().chain(command.get_args());
        let env = command.get_envs().filter_map(|(name, value)| Some([name.as_bytes(), value?.as_bytes()].join(&b'=')));
        Ok(Self {
            paths: paths_of(command).into_iter().map(CString::new).collect::<Result<_, _>>()?,
            arguments: Strings::new(arguments.map(|it| it.as_bytes().into()))?,
            env: Strings::new(env)?,
            folder: CString::new(crate::path_bytes(command.get_current_dir().expect("it has one")))?,
            before_exec: Box::new(before_exec),
        })
    }

    fn prepare(&self, streams: [RawFd; 3]) -> io::Result<()> {
        for (number, end) in (0..).zip(streams) {
            // SAFETY: it takes only numbers, and the child has its own table of descriptors.
            if unsafe { libc::dup2(end, number) } < 0 {
                return Err(io::Error::last_os_error());
            }
        }
        rustix::process::chdir(&*self.folder)?;
        (self.before_exec)()
    }

    /// As `execvp`, which would search this process's `PATH`.
    fn exec(&self) -> io::Error {
        let mut reported = libc::ENOENT;
        for path in &self.paths {
            // SAFETY: each string ends in a zero, and so does each list.
            unsafe { libc::execvpe(path.as_ptr(), self.arguments.as_ptr(), self.env.as_ptr()) };
            match io::Error::last_os_error().raw_os_error().unwrap_or(libc::EINVAL) {
                number @ (libc::EACCES
                | libc::ENOENT
                | libc::ESTALE
                | libc::ENOTDIR
                | libc::ENODEV
                | libc::ETIMEDOUT) => {
                    reported = if reported == libc::EACCES { reported } else { number };
                }
                number => return io::Error::from_raw_os_error(number),
            }
        }
        io::Error::from_raw_os_error(reported)
    }
}

/// The C library has no `clone3`. Gives the child's id, or an error's number, negated.
#[cfg(target_arch = "x86_64")]
fn clone_and_call(arguments: &super::spawn::CloneArguments, begin: extern "C" fn(&Job) -> !, job: &Job) -> i64 {
    let result;
    // SAFETY: this thread sleeps until the child has left its memory. The child uses only the free part of the thread's
    // stack, and never returns to the rest.
    unsafe {
        std::arch::asm!(
            "syscall", "test rax, rax", "jnz 2f", "mov rdi, r12", "call r13", "2:",
            inlateout("rax") libc::SYS_clone3 => result,
            in("rdi") arguments, in("rsi") size_of_val(arguments), in("r12") job, in("r13") begin,
            out("rcx") _, out("r11") _,
        );
    }
    result
}

#[cfg(not(target_arch = "x86_64"))]
fn clone_and_call(_: &super::spawn::CloneArguments, _: extern "C" fn(&Job) -> !, _: &Job) -> i64 {
    unreachable!("only x86-64 has spawners")
}
