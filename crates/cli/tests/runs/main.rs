//! Whole runs of the `offshoot` binary on real processes. They are watched from outside, through `/proc`.
#![cfg(target_os = "linux")]

mod attempts;
mod examples;
#[path = "../git_server/mod.rs"]
mod git_server;
#[path = "../../../storage/tests/remote/own_process.rs"]
mod own_process;
#[path = "../places/mod.rs"]
mod places;
mod progress;
mod saving;
#[path = "../../../storage/tests/remote/seaweed.rs"]
#[allow(dead_code)]
mod seaweed;
mod support;
mod transfers;
mod windows;

use own_process::in_own_process;

/// What a run does when nothing goes wrong with its engines.
mod contract {
    mod attempts_remembered;
    mod cache;
    mod cache_folders;
    mod cache_versions;
    mod cache_warmth;
    mod caught;
    mod clean_up;
    mod collections;
    mod commands;
    mod copies;
    mod events;
    mod failures;
    mod fallbacks;
    mod generated;
    mod graphs;
    mod isolation;
    mod items;
    mod libraries;
    mod locators;
    mod logs;
    mod named_pools;
    mod objects;
    mod outputs;
    mod paths;
    mod programs;
    mod refusals;
    mod rejections;
    mod reports;
    mod results;
    mod reuse;
    mod rights;
    mod secrets;
    mod services;
    mod shared;
    mod steps;
    mod streams;
    mod timing;
    mod trees;
    mod urls;
}

/// Engines that die, freeze, are cut off or are moved.
mod faults {
    mod again;
    mod cancel;
    mod commands;
    mod dormancy;
    mod durability;
    mod holders;
    mod inner_moves;
    mod input;
    mod last_output;
    mod loss;
    mod moving;
    mod network;
    mod orphans;
    mod overlaps;
    mod overload;
    mod restarting;
    mod resume;
    mod stragglers;
    mod system_calls;
}

/// Programs, globs and data that a reader would take to mean something else than they once did.
mod meanings;

/// Too little memory, disk or capacity.
mod limits {
    mod commands;
    mod deadlock;
    mod disk;
    mod endless;
    mod engines;
    mod file_systems;
    mod items;
    mod memory;
    mod publishing;
    mod scarce;
    mod spool;
    mod status;
    mod system;
}
