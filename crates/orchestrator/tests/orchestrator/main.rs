//! Real orchestrators on loopback, with shell scripts for engines.
#![cfg(unix)]

mod cluster;
mod command;
mod hosts;
mod kubernetes;
mod ledger;
mod local;
mod service;
mod support;
