//! Where the actions go that only the root has. None of these waits.

use super::checkpoints::Checkpoints;
use super::events::{Events, Line};
use super::images::ImageFinder;
use super::logs::{LogInput, Numbering, Printed, is_log_of};
use crate::driver::Driver;
use crate::intermittent::Sender;
use bytes::Bytes;
use offshoot_cache::Dispatcher;
use offshoot_core::{AttemptId, CommandEnding, Event, JournalOrder, Reply};
use offshoot_fleet::Order;
use offshoot_orchestrator::Client;
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use tokio::sync::oneshot;

const PRINTING_MAX: usize = 1024;

/// A queue whose thread has stopped has already reported why, so sending to it can fail unheard.
pub struct Ports {
    pub cache: Dispatcher,
    pub checkpoints: Arc<Checkpoints>,
    client: Client,
    images: ImageFinder,
    events: Events,
    journal: Sender<JournalOrder>,
    log: Sender<LogInput>,
    numbering: Arc<Mutex<Numbering>>,
    /// The attempts and logs that the log's writer may hold something of. It needn't hear of the end of any other.
    /// `None` once they have been too many to list.
    printing: Option<BTreeSet<(u32, String)>>,
    askers: HashMap<u64, oneshot::Sender<Reply>>,
    requests: u64,
}

impl Ports {
    pub fn new(
        (cache, checkpoints): (Dispatcher, Arc<Checkpoints>),
        client: Client,
        images: ImageFinder,
        events: Events,
        journal: Sender<JournalOrder>,
        log: Sender<LogInput>,
        numbering: Arc<Mutex<Numbering>>,
    ) -> Self {
        Self {
            cache,
            checkpoints,
            client,
            images,
            events,
            journal,
            log,
            numbering,
            printing: Some(BTreeSet::new()),
            askers: HashMap::new(),
            requests: 0,
        }
    }

    pub fn order(&self, order: Order) {
        self.client.order(order);
    }

    pub fn find_image(&self, driver: Driver, name: String, pinned: Option<String>) {
        self.images.find(driver, &self.client, name, pinned);
    }

    pub fn journal(&self, order: JournalOrder) {
        _ = self.journal.send(order);
    }

    pub fn event(&mut self, event: Event) {
        let mut line = Line::from(event);
        if let Line::CommandStarted { name, attempt, log_attempt, .. } = &mut line {
            *log_attempt = Some(self.numbering.lock().start(name, *attempt)).filter(|number| number != attempt);
        }
        if let Line::CommandFinished { name, attempt, outcome, exit_code, .. } = &line
            && self.end_printing(name, *attempt)
        {
            let has_failed =
                matches!(outcome, CommandEnding::Failed | CommandEnding::Lost) || exit_code.is_some_and(|it| it != 0);
            _ = self.log.send(LogInput::Ended { command: name.clone(), attempt: *attempt, has_failed });
        }
        self.events.add(line);
    }

    fn note_printing(&mut self, log: &str, attempt: u32) {
        self.printing.take_if(|all| all.insert((attempt, log.into())) && all.len() > PRINTING_MAX);
    }

    /// Says whether it may have printed.
    fn end_printing(&mut self, command: &str, attempt: u32) -> bool {
        let logs = (attempt, command.to_owned())..(attempt, format!("{command}/{}", char::MAX));
        self.printing.as_mut().is_none_or(|all| all.extract_if(logs, |(_, log)| is_log_of(log, command)).count() > 0)
    }

    pub fn log(&mut self, id: u64, of: AttemptId, name: String, attempt: u32, text: Bytes) {
        self.note_printing(&name, attempt);
        self.cache.see_log(of, &name, text.clone());
        _ = self.log.send(LogInput::Printed(Printed { id, name, attempt, text }));
    }

    pub fn mend_log(&mut self, id: u64, names: Vec<String>, attempt: u32, tail: Box<offshoot_core::LogTail>) {
        names.iter().for_each(|name| self.note_printing(name, attempt));
        _ = self.log.send(LogInput::Thawed { id, names, attempt, tail });
    }

    pub fn attach(
        &mut self,
        id: u64,
        of: AttemptId,
        name: String,
        attempt: u32,
        piece: Box<offshoot_graph::Attachment>,
    ) {
        self.note_printing(&name, attempt);
        self.cache.see_attachment(of, &piece);
        _ = self.log.send(LogInput::Attached { id, name, attempt, piece });
    }

    /// Gives the id for a request.
    pub fn expect_reply(&mut self, asker: oneshot::Sender<Reply>) -> u64 {
        self.requests += 1;
        self.askers.insert(self.requests, asker);
        self.requests
    }

    pub fn reply(&mut self, id: u64, reply: Reply) {
        _ = self.askers.remove(&id).map(|asker| asker.send(reply));
    }

    /// Closes the queues, so that their threads finish.
    pub fn into_parts(self) -> (Client, Dispatcher) {
        (self.client, self.cache)
    }
}
