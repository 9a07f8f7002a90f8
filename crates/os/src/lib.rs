//! Calls that differ between operating systems, behind one portable API.
//!
//! Linux is built and tested. Windows is tested only under Wine, and macOS is only type-checked.

mod access;
mod clock;
mod cloud;
mod cover;
mod files;
mod handle;
mod heap;
mod host;
mod locks;
mod machine;
mod memory;
mod names;
mod nfs4_acl;
mod plain;
mod predecessor;
mod process;
mod random;
mod readers;
mod room;
mod runtime;
mod session;
mod signals;
mod socket;
mod staging;
mod stderr;
mod stdio;
pub mod supervise;
mod trees;
mod unchanged;

pub use access::{
    create_most_open_file, group_without_acl, has_default_acl, have_one_group, have_one_owner, is_user_name,
    pass_access_on, why_irreplaceable,
};
pub use clock::{now, thread_time};
pub use cloud::is_metadata_address;
pub use cover::{cover_folder, renew_cover};
pub use files::{
    FileIdentity, HAS_MODES, create_dir, create_private_dir, file_identity, file_mode, file_options_with_mode,
    free_disk_bytes, private_file_options, punch_hole, rename_to_free_name, replace_private_file, set_file_mode,
    start_writeback, symlink, sync_dir, sync_open_dir,
};
pub use handle::PathHandle;
pub use heap::{Allocator, Heap, Thrift, tune_allocator};
pub use host::{
    become_program, follow_program, has_mount_below, is_root_on_linux, keep_to_itself, own_program,
    usable_memory_bytes, user_signal,
};
pub use locks::{NameLock, try_lock_advisory, try_lock_apart, unlock_advisory, unlock_apart};
pub use machine::{boot_id, disk_temp_dir, host_name, is_own_file, own_process_group, total_memory_bytes};
pub use memory::{ResidentSize, map_code_sparingly, peak_rss_bytes, release_code_pages};
pub use names::{
    HOME_VARIABLES, Locale, TEMPORARY_VARIABLES, is_in_locale, is_of_locale, os_str_bytes, os_string_from_bytes,
    own_locale, path_bytes, path_from_bytes,
};
pub use nfs4_acl::{bits_denied_by_nfs4_acl, bits_denied_by_nfs4_acl_text};
pub use plain::open_plain;
pub use predecessor::{has_vigil_ended, keep_vigil, lock_after_predecessor, outwait};
pub use process::{
    kill_process, nudge_process, raise_open_file_limit, reserve_descriptors, sign, signer, terminate_process,
};
pub use random::random_id;
pub use readers::{bits_denied_by_acl, bits_denied_by_acl_text, is_link_loop, mode_without_acl, own_umask, set_umask};
pub use room::{
    disk_bytes, has_lacked_room, inodes, is_disk_full, is_scratch_full, lacks_room, note_scratch, watch_room,
};
pub use runtime::{is_starting_runtime, start_runtime};
pub use session::lead_own_session;
pub use signals::{Nudges, Stop, StopSignals, unblock_signals};
pub use socket::{PathReport, leave_bbr, limit_unsent_bytes, listen, path_report, send_unpaced};
pub use staging::{
    DiskWatch, forget_cached, is_no_more_open, is_out_of_descriptors, label, open_file_limit, read_at, set_label,
    write_at,
};
pub use stderr::Stderr;
pub use stdio::{
    Patient, file_behind, is_stdin_piped, is_stdout_piped, reopen_stdout, stdout_has_room, write_what_fits,
};
pub use trees::{create_dir_with_mode, may_have_holes, name_count, next_data, set_modified, time_of_last_change};
pub use unchanged::{dates_every_change, has_no_writer, own_user, written_below};
