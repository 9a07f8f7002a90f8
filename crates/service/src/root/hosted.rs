//! What a replica and a host tell each other about one root: first a [`Job`], and then [`Order`]s and [`News`].
//!
//! Either may lose the other at any time. The host then lets the root carry on, and the replica ends the run's term, so
//! that the next one finds the root, or its ending, through the store.

use super::{Assignment, Traces};
use crate::Result;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const PING_PERIOD: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub assignment: Assignment,
    /// The version of the program that is to be started.
    pub release: String,
    pub orchestrator_token: String,
    pub upload_max: u64,
    pub keep_for: Duration,
    /// By the replica's clock, which the assignment's silences are on.
    #[serde(default)]
    pub sent_at: Duration,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    Cancel,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum News {
    Ping,
    /// In place of that, while the host gets no answer from the store.
    CutOff,
    /// The root is gone or never began, and the store has its last words.
    Ended {
        how: Result<String>,
        traces: Box<Traces>,
    },
}
