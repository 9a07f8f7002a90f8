//! What one part of an engine wants done outside. The engine collects it after every piece of work.

use crate::validation::{Validity, require};
use crate::wire::{Body, ToRoot};
use crate::{Action, Message, Peer};
use std::collections::VecDeque;

#[derive(Debug)]
pub(crate) struct Outbox {
    pub me: Peer,
    pub root: Peer,
    last_id: u64,
    actions: VecDeque<Action>,
}

impl Outbox {
    pub fn new(me: Peer, root: Peer) -> Self {
        Self { me, root, last_id: 0, actions: VecDeque::new() }
    }

    pub fn is_root(&self) -> bool {
        self.me == self.root
    }

    /// A number that this part has never used, higher than all that it has.
    pub fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Whether this part has ever given out this number.
    pub fn validate_id(&self, id: u64) -> Validity {
        require((1..=self.last_id).contains(&id), "a number that was never given out")
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    /// A stream may drop thousands at once, and an action for each would take megabytes.
    pub fn drop_page(&mut self, page: u64) {
        match self.actions.back_mut() {
            Some(Action::DropPages { pages }) => pages.push(page),
            _ => self.act(Action::DropPages { pages: vec![page] }),
        }
    }

    pub fn send(&mut self, to: Peer, body: Body) {
        self.act(Action::Send { to, message: Message(body) });
    }

    pub fn tell_root(&mut self, message: ToRoot) {
        self.send(self.root, Body::ToRoot(message));
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
