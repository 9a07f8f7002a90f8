//! Real orchestrators on loopback, with shell scripts for engines.
#![cfg(unix)]

mod local;
mod support;
