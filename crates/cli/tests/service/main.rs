//! `offshoot serve`, `submit` and `view` as real processes, with real runs.
#![cfg(unix)]

mod access;
mod api;
mod approvals;
mod approved;
mod by_id;
mod closing;
mod database_faults;
mod door;
mod downloads;
mod endings;
mod endless;
mod faults;
mod files;
mod forgotten;
mod groups;
mod hindsight;
mod hosts;
mod identity;
mod interruptions;
mod lines;
mod machine;
mod many_roots;
mod moving;
mod object_storage;
mod old_backups;
mod old_runs;
mod own_folder;
mod own_network;
mod page;
mod pipelines;
#[path = "../places/mod.rs"]
mod places;
mod policy;
mod printing;
#[cfg(target_os = "linux")]
mod quiet;
mod recorded;
mod relay;
mod released;
mod repeats;
mod replicas;
mod reports;
mod restoring;
mod roots_on_hosts;
mod shared_state;
mod sign_in;
mod standby;
mod standing;
mod submit;
mod support;
mod tallies;
mod teams;
mod transfer;
mod two_roots;
#[cfg(target_os = "linux")]
mod uploads;
mod webhook;

use object_storage::in_own_process;
