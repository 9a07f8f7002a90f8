//! Runs attempts at `exec` and `sh` commands. Retries, `once`, `after` and the ends of streams are the caller's.
//!
//! The [`Runner`] lives in the engine, and moves each command's bytes through pipes. The processes themselves are
//! children of the guard, a second process that kills them if the engine dies or its lease runs out.

mod attempt;
mod container;
mod guard;
mod mask;
mod originals;
mod resources;
mod runner;
mod script;
mod shortage;
mod workplace;

pub use attempt::FolderLine;
pub use attempt::make_own_disk;
pub use attempt::{Surroundings, unpack_folders};
pub use container::{keeper_main, sandboxes_see, try_sandbox};
pub use guard::guard_main;
pub use mask::{ArchiveMask, Mask, MergedMask, SecretForms, masked, masked_name};
pub use originals::{Extent, Original};
pub use runner::{GuardLease, Runner};
pub use script::script_main;
pub use workplace::clear_abandoned;

/// Once it is set, to the reason, this process starts no command.
pub static FORBIDDEN: std::sync::OnceLock<&str> = std::sync::OnceLock::new();

fn mebibytes(bytes: u64) -> String {
    if bytes.is_multiple_of(1 << 20) { format!("{} MiB", bytes >> 20) } else { format!("{bytes} bytes") }
}
