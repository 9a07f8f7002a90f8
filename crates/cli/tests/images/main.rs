//! Runs in images that the tests build and push to a real registry on loopback.
#![cfg(target_os = "linux")]

mod checkpoints;
#[path = "../../../orchestrator/tests/orchestrator/cluster.rs"]
#[allow(dead_code)]
mod cluster;
mod commands;
mod emit;
mod example;
mod faults;
mod fleets;
#[path = "../git_server/mod.rs"]
mod git_server;
mod gpus;
mod layers;
mod own_network;
#[path = "../places/mod.rs"]
mod places;
mod pulling;
mod registry;
mod services;
mod sharing;
mod site;
mod store;
mod teams;
mod tokens;
