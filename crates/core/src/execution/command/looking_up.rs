//! Has a request to the cache take its memory from the budget.
//!
//! Each has a thread. A look-up opens nothing until it has its key, which takes the ends of all of its inputs. Those may
//! be long in coming, so it asks for the rest only then, and the last end is withheld until there is room. One with no
//! inputs asks before it begins.

use super::{Feed, STREAMS};
use crate::CommandOrder;
use crate::budget::Charge;
use crate::execution::memory::LOOK_UP_BYTES;
use crate::execution::{Execution, NodeId, State};
use offshoot_graph::{CacheTask, Op};

/// What a request's thread takes while it waits.
const THREAD_BYTES: u64 = 64 << 10;

pub(super) struct RequestMemory {
    _charge: Charge,
    key: Key,
}

#[derive(PartialEq)]
enum Key {
    /// It stays so unless the request is a look-up.
    Incomplete,
    Withheld {
        input: usize,
    },
    Given,
}

impl Execution {
    fn cache_task_of(&self, id: NodeId) -> Option<CacheTask> {
        let Op::Command(command) = &self.nodes[id].step().node.op else { return None };
        Some(command.cache_request.as_ref()?.task)
    }

    fn is_look_up(&self, id: NodeId) -> bool {
        self.cache_task_of(id).is_some_and(|task| task != CacheTask::Keep)
    }

    pub(in crate::execution) fn begins_with_look_up(&self, id: NodeId) -> bool {
        self.is_look_up(id) && self.nodes[id].inputs().is_empty()
    }

    /// `None` for any other command.
    pub(super) fn charge_request(&self, id: NodeId) -> Option<RequestMemory> {
        self.cache_task_of(id).map(|_| match self.begins_with_look_up(id) {
            true => self.charge_look_up(),
            false => RequestMemory { _charge: self.budget.frames.charge(THREAD_BYTES), key: Key::Incomplete },
        })
    }

    fn charge_look_up(&self) -> RequestMemory {
        RequestMemory { _charge: self.budget.look_ups.charge(LOOK_UP_BYTES), key: Key::Given }
    }

    /// Says whether what was just read from this input completes a look-up's key.
    pub(super) fn withhold_key(&mut self, id: NodeId, input: usize) -> bool {
        let completes = self.is_look_up(id) && self.command(id).feeds.iter().all(|&feed| feed == Feed::Over);
        let request = self.command(id).request.as_mut().filter(|_| completes);
        request.map(|request| request.key = Key::Withheld { input }).is_some()
    }

    pub(super) fn look_up_if_due(&mut self, id: NodeId) {
        if let State::Command(run) = &self.nodes[id].state
            && let Some(RequestMemory { key: Key::Withheld { input }, .. }) = run.request
            && self.ask_to_look_up(id)
        {
            self.command(id).request = Some(self.charge_look_up());
            self.order(id, CommandOrder::EndInput { input });
        }
    }

    /// Whether it is a look-up that will get further with no help from its readers.
    pub(in crate::execution) fn is_look_up_moving(&self, id: NodeId) -> bool {
        let State::Command(run) = &self.nodes[id].state else { return false };
        let has_room = |output| !self.is_read(id, output) || run.reading[output as usize];
        run.request.as_ref().is_some_and(|it| it.key == Key::Given) && STREAMS.into_iter().all(has_room)
    }
}
