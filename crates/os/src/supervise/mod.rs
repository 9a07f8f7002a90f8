//! What it takes to run commands under a guard process: pipes, the line between an engine and its guard, and whole
//! process trees.

mod call_pipe;
mod cgroup;
mod container;
mod disk_use;
mod frame;
mod init;
mod lazy_files;
mod listeners;
mod own_disk;
mod privacy;
mod renames;
mod rest;
mod room_requests;
mod starting;
mod tether;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;
mod writes;

#[cfg(unix)]
use unix as system;
#[cfg(windows)]
use windows as system;

pub use crate::unchanged::has_writer;
pub use call_pipe::{Call, CallPipe};
pub use cgroup::{
    Allotment, Cgroup, CgroupError, Refusal, may_freeze_commands, own_cores, prepare_cgroups, remove_abandoned_cgroups,
    shows_no_refusal,
};
pub use container::{
    ContainerPlan, Entrance, Libraries, SandboxHandle, become_container, become_sandbox, hides_lower_layers,
    loaded_libraries, open_beneath, run_inside,
};
pub use disk_use::{rough_disk_bytes, sure_disk_bytes};
pub use init::leave_an_init_behind;
pub use lazy_files::{LazyFile, LazyMounts, LazySource, MountPlan, admit_others, bar_others, start_in_namespace};
pub use listeners::{Listener, ServiceSign, listeners, sockets_of};
pub use own_disk::{may_mount_own_disks, mount_own_disk};
pub use privacy::{Exposure, conceal_memory, conceal_variables};
pub use renames::{Change, RenameWatch};
pub use rest::Rest;
pub use room_requests::{DiskMarks, RoomRequest, RoomRequests};
pub use starting::Starting;
pub use system::line::{EngineLine, GuardLine};
#[cfg(target_os = "linux")]
pub use system::network::check_firewall;
pub use system::pipe::{NamedPipe, PipeEnd, PipeReader, PipeWatch, PipeWriter};
pub use system::trees::{ProcessTrees, Standby, kill_tagged, tree_cpu_time};
pub use system::{create_new_private_dir, is_mount_point, is_shortage};
pub use tether::{lend, run_tethered};
pub use writes::WriteWatch;

/// Set for an engine that is started in its commands' image. It lists the variables that aren't the image's own.
pub const ADDED_ENV_VARIABLE: &str = "OFFSHOOT_ADDED_ENV";

/// The most pipe ends that one message can carry. Unix systems refuse at about 250.
pub const MESSAGE_ENDS_MAX: usize = 128;

/// In an engine's environment, it names more variables for commands to inherit, with commas between.
pub const PASS_ENV_VARIABLE: &str = "OFFSHOOT_PASS_ENV";

/// In an engine's environment, it numbers the cores for commands that ask for `cpus`, with commas between.
pub const CORES_VARIABLE: &str = "OFFSHOOT_CORES";

/// The file in which an engine's guard tells the engine's supervisor of a process that it could not kill.
pub const SURVIVOR_VARIABLE: &str = "OFFSHOOT_SURVIVOR_FILE";

/// A command's standard streams.
pub struct StandardEnds {
    /// Without it, the command gets the null device.
    pub input: Option<PipeEnd>,
    pub output: PipeEnd,
    pub errors: PipeEnd,
}

impl StandardEnds {
    fn give_to(self, command: &mut std::process::Command) {
        command
            .stdin(self.input.map_or_else(std::process::Stdio::null, Into::into))
            .stdout(self.output)
            .stderr(self.errors);
    }
}

/// What an engine sent to its guard.
pub struct Message {
    pub bytes: Vec<u8>,
    pub ends: Vec<PipeEnd>,
}

/// A process that is left after its command's own has exited. Only Linux can list them.
#[derive(Default)]
pub struct Survivor {
    pub pid: u32,
    pub parent: u32,
    /// It hasn't left its command's session, as a daemon does.
    pub is_in_session: bool,
    pub name: String,
    /// Rather than asleep.
    pub is_running: bool,
    /// With that of the children that it has waited for.
    pub cpu_time: std::time::Duration,
    /// The pipes that it reads as its `stdin` or by name, apart from the engine's. Each is a [`PipeEnd::identity`].
    pub reads: Vec<u64>,
    pub has_unread_input: bool,
    /// The engine's too.
    pub writes: Vec<u64>,
    /// Those of the engine's that have no room.
    pub full_outputs: Vec<u64>,
    /// The real paths of the plain files that it has open for writing.
    pub written_files: Vec<std::path::PathBuf>,
}

/// Holds what is written in a container, in its scratch folder.
pub const UPPER_FOLDER: &str = "upper";
