//! What an engine has still to look at.

use super::{FrameId, NodeId};
use crate::placement::{HandOffId, PoolId};
use crate::streams::StreamId;
use std::collections::VecDeque;

/// One turn is this much work at most, so that leases and small messages never wait long behind a busy graph.
const TURN_BYTES: u64 = 8 << 20;
/// What a task counts for, besides the data that it moves.
const TASK_BYTES: u64 = 1 << 10;

#[derive(Clone, Copy, Debug)]
pub(super) enum Task {
    Node(NodeId),
    Stream(StreamId),
    Frame(FrameId),
}

/// Something to tell another engine once the tasks are done, when there may be more to say in one message.
#[derive(Clone, Copy, Debug)]
pub(super) enum Deferred {
    Announce(StreamId),
    Ship(HandOffId),
    Pool(PoolId),
    FetchAhead(HandOffId),
    PassTurn(FrameId),
}

#[derive(Debug, Default)]
pub(super) struct Agenda {
    tasks: VecDeque<Task>,
    deferred: VecDeque<Deferred>,
    spent: u64,
}

impl Agenda {
    pub fn push(&mut self, task: Task) {
        self.tasks.push_back(task);
    }

    pub fn defer(&mut self, deferred: Deferred) {
        self.deferred.push_back(deferred);
    }

    pub fn begin_turn(&mut self) {
        self.spent = 0;
    }

    pub fn spend(&mut self, bytes: u64) {
        self.spent += bytes;
    }

    pub fn next_task(&mut self) -> Option<Task> {
        let task = self.tasks.pop_front_if(|_| self.spent < TURN_BYTES)?;
        self.spend(TASK_BYTES);
        Some(task)
    }

    pub fn next_deferred(&mut self) -> Option<Deferred> {
        self.deferred.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty() && self.deferred.is_empty()
    }
}
