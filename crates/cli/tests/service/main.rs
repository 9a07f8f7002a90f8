//! `offshoot serve`, `submit` and `view` as real processes, with real runs.
#![cfg(unix)]

mod api;
mod faults;
mod machine;
mod object_storage;
mod page;
#[path = "../places/mod.rs"]
mod places;
mod released;
mod submit;
mod succession;
mod support;
mod teams;
mod transfer;
mod two_roots;
mod webhook;

use object_storage::in_own_process;
