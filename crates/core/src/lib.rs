//! An engine as one state machine, with no I/O or clock. This commit fixes its interface only.
#![allow(dead_code, unused_variables)]

mod io;

pub use io::*;
pub use offshoot_fleet::EngineId;

use bytes::Bytes;
use offshoot_graph::{Needs, Program, Value};
use offshoot_treatment::Registry;

/// What every engine starts with.
pub struct Setup {
    pub me: Peer,
    pub pid: u32,
    pub settings: Settings,
    pub registry: Registry,
    /// Passed on to treatments.
    pub scratch: std::path::PathBuf,
}

/// What the root starts with.
pub struct Run {
    pub program: Program,
    pub arguments: Vec<Value>,
    /// The journal of earlier incarnations.
    pub records: Vec<Vec<u8>>,
    /// The engines that the run is expected to need at once.
    pub forecast: Vec<(Needs, u32)>,
    pub seed: u64,
}

#[derive(Clone, Debug)]
pub struct Message;

impl Message {
    /// Whether it is large stream data, which may overtake or fall behind other messages.
    pub fn is_bulk(&self) -> bool {
        false
    }

    /// Its bytes, in parts that share the stream data's memory.
    pub fn encode(&self) -> Vec<Bytes> {
        Vec::new()
    }

    pub fn decode(bytes: Bytes) -> Option<Self> {
        None
    }
}

pub struct Engine;

impl Engine {
    /// The root's id must leave room for the engines that it numbers after itself, and differ in each incarnation.
    pub fn root(setup: Setup, run: Run, now: Time) -> Result<Self, String> {
        Ok(Self)
    }

    pub fn child(setup: Setup, root: Peer, now: Time) -> Self {
        Self
    }

    /// Takes one input. Hand in all that are ready before polling.
    pub fn handle(&mut self, now: Time, input: Input) {}

    /// Does a bounded amount of work and gives the next action. Call it until it gives `None`.
    pub fn poll_action(&mut self) -> Option<Action> {
        None
    }

    /// When it next needs a tick. That may be in the past, if it has more work to do at once.
    pub fn poll_timeout(&self) -> Time {
        Time::MAX
    }

    /// Stream data now in memory, for checking the budget.
    pub fn buffered_bytes(&self) -> u64 {
        0
    }
}
