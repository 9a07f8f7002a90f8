//! Every process that a command starts, held in a job. The system kills a job's processes when the guard dies.

use super::check;
use crate::process::open_process;
use std::collections::HashMap;
use std::io;
use std::ops::RangeInclusive;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::os::windows::process::CommandExt;
use std::process::{Child, Command};
use std::ptr::{null, null_mut};
use std::time::Duration;
use windows_sys::Win32::Foundation::{FILETIME, HANDLE};
use windows_sys::Win32::System::JobObjects::{
    AssignProcessToJobObject, CreateJobObjectW, JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE,
    JOBOBJECT_BASIC_ACCOUNTING_INFORMATION, JOBOBJECT_EXTENDED_LIMIT_INFORMATION, JobObjectBasicAccountingInformation,
    JobObjectExtendedLimitInformation, QueryInformationJobObject, SetInformationJobObject, TerminateJobObject,
};
use windows_sys::Win32::System::Threading::{CREATE_SUSPENDED, GetProcessTimes, PROCESS_QUERY_LIMITED_INFORMATION};

#[link(name = "ntdll", kind = "raw-dylib")]
unsafe extern "system" {
    /// The standard library doesn't give out the first thread's handle, which `ResumeThread` would need.
    fn NtResumeProcess(process: HANDLE) -> i32;
}

/// With the ids that [`Self::leader`] has yet to give.
pub struct ProcessTrees(HashMap<u64, (OwnedHandle, Option<Child>)>, HashMap<u64, u32>);

/// A process can't be made here before its program is known.
pub struct Standby(std::convert::Infallible);

impl Standby {
    pub fn could_run(&self, _arguments: usize) -> bool {
        match self.0 {}
    }

    pub fn is_alive(&self) -> bool {
        match self.0 {}
    }

    pub fn dismiss(&self) {
        match self.0 {}
    }
}

impl ProcessTrees {
    pub fn new() -> io::Result<Self> {
        Ok(Self(HashMap::new(), HashMap::new()))
    }

    /// The process starts suspended, so that it is in its job before it can start another.
    pub fn spawn(
        &mut self,
        tag: u64,
        (mut command, ends): (Command, crate::supervise::StandardEnds),
        _: &crate::supervise::Cgroup,
        _mount_namespace: Option<&str>,
        _entrance: Option<crate::supervise::Entrance>,
    ) -> io::Result<crate::supervise::Starting> {
        ends.give_to(&mut command);
        let job = new_job()?;
        let mut child = command.creation_flags(CREATE_SUSPENDED).spawn()?;
        // SAFETY: both handles are open.
        let running = unsafe {
            AssignProcessToJobObject(job.as_raw_handle(), child.as_raw_handle()) != 0
                && NtResumeProcess(child.as_raw_handle()) >= 0
        };
        if !running {
            child.kill()?;
            return Err(io::Error::other("it could not be put in a job"));
        }
        self.1.insert(tag, child.id());
        self.0.insert(tag, (job, Some(child)));
        Ok(Default::default())
    }

    /// Windows can't ask a process to end.
    pub fn add_witness(&mut self, _tag: u64, _: &mut crate::supervise::Cgroup) {}

    pub fn stand_by(&mut self, _: &crate::supervise::Cgroup) -> Option<Standby> {
        None
    }

    pub fn spawn_as(
        &mut self,
        standby: Standby,
        _tag: u64,
        _: (Command, crate::supervise::StandardEnds),
    ) -> io::Result<crate::supervise::Starting> {
        match standby.0 {}
    }

    /// The id of its first process. It is given once.
    pub fn leader(&mut self, tag: u64) -> Option<u32> {
        self.1.remove(&tag)
    }

    pub fn reap(&mut self) -> Vec<(u64, i64, bool)> {
        let exited = self.0.iter_mut().filter_map(|(&tag, (_, leader))| {
            let status = leader.as_mut()?.try_wait().ok()??.code()?;
            *leader = None;
            Some((tag, status.into(), false))
        });
        exited.collect()
    }

    pub fn survey(&mut self) {}

    pub fn survivors(&mut self, _tag: u64, _engines_pipes: &[u64]) -> Option<Vec<crate::supervise::Survivor>> {
        Some(Vec::new())
    }

    /// Windows can't ask a process to end.
    pub fn terminate(&self, tag: u64) {
        self.kill(tag);
    }

    pub fn kill(&self, tag: u64) {
        if let Some((job, _)) = self.0.get(&tag) {
            // SAFETY: the handle is open. The status is the one that a killed process has on Unix.
            unsafe { TerminateJobObject(job.as_raw_handle(), 137) };
        }
    }

    /// No process can leave its job.
    pub fn kill_strays(&self) -> bool {
        false
    }

    pub fn is_within(&self, _tag: u64, _: &crate::supervise::Cgroup) -> bool {
        false
    }

    /// A job ends all of its processes.
    pub fn unkillable(&self, _tag: u64) -> Option<String> {
        None
    }

    pub fn is_gone(&self, tag: u64) -> bool {
        self.0.get(&tag).is_none_or(|(job, leader)| {
            let mut totals = JOBOBJECT_BASIC_ACCOUNTING_INFORMATION::default();
            let (class, size) = (JobObjectBasicAccountingInformation, size_of_val(&totals) as u32);
            // SAFETY: the record is the one that this class fills, and the size is its own.
            unsafe {
                QueryInformationJobObject(job.as_raw_handle(), class, (&raw mut totals).cast(), size, null_mut())
            };
            leader.is_none() && totals.ActiveProcesses == 0
        })
    }

    pub fn forget(&mut self, tag: u64) {
        self.0.remove(&tag);
    }
}

fn new_job() -> io::Result<OwnedHandle> {
    let mut limits = JOBOBJECT_EXTENDED_LIMIT_INFORMATION::default();
    limits.BasicLimitInformation.LimitFlags = JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE;
    let (class, size) = (JobObjectExtendedLimitInformation, size_of_val(&limits) as u32);
    // SAFETY: a handle that isn't null is new, and the record is the one that this class reads.
    unsafe {
        let handle = CreateJobObjectW(null(), null());
        check((!handle.is_null()).into())?;
        let job = OwnedHandle::from_raw_handle(handle);
        check(SetInformationJobObject(handle, class, (&raw const limits).cast(), size)).map(|()| job)
    }
}

/// A guard's jobs end with it, so nothing is left to find.
pub fn kill_tagged(_tags: RangeInclusive<u64>) {}

/// Only the first process is counted.
pub fn tree_cpu_time(pid: u32) -> Duration {
    let Ok(process) = open_process(pid, PROCESS_QUERY_LIMITED_INFORMATION) else { return Duration::ZERO };
    let [mut created, mut exited, mut kernel, mut user] = [FILETIME::default(); 4];
    // SAFETY: the handle is open, and each result has its own place.
    unsafe { GetProcessTimes(process.as_raw_handle(), &mut created, &mut exited, &mut kernel, &mut user) };
    let ticks = |time: FILETIME| u64::from(time.dwHighDateTime) << 32 | u64::from(time.dwLowDateTime);
    Duration::from_nanos((ticks(kernel) + ticks(user)) * 100)
}
