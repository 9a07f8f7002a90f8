//! Keeps the log whole when a run ends without success: the commands that it stops are heard until they are gone.

use crate::engine::Life;
use crate::message::{Body, FromRoot, ToRoot};
use crate::{Action, CommandOrder, Engine, EngineId, Input, Outcome, Reply, Request, Time};
use offshoot_fleet::Notice;
use offshoot_graph::CommandEvent;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long after the grace period the last of a log may take to arrive.
const DELIVERY_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Parting {
    /// The stopped commands, with the names that they log under.
    commands: BTreeMap<u64, String>,
    /// Root only: dismissed engines that have yet to say that their commands are gone.
    engines: BTreeSet<EngineId>,
    /// When it stops waiting for any of them.
    until: Time,
    /// Root only: how the run ends once nothing is awaited.
    outcome: Option<Outcome>,
}

impl Parting {
    pub fn awaits(&self, engine: EngineId) -> bool {
        self.engines.contains(&engine)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.commands.is_empty() || !self.engines.is_empty()).then_some(self.until)
    }
}

/// Whether an engine that is parting still does this.
pub(crate) fn serves_log(action: &Action) -> bool {
    match action {
        Action::Send { message, .. } => concerns_log(&message.0),
        Action::Command { order, .. } => matches!(order, CommandOrder::LogSaved),
        Action::Log { .. } | Action::Reply { .. } | Action::Forget(_) => true,
        Action::Finish(_) | Action::Exit { .. } => true,
        _ => false,
    }
}

pub(crate) fn concerns_log(body: &Body) -> bool {
    matches!(body, Body::ToRoot(ToRoot::Log { .. } | ToRoot::Parted) | Body::FromRoot(FromRoot::Granted { .. }))
}

impl Engine {
    /// Stops this engine's commands, and waits for them and for `engines`, which are about to be dismissed.
    pub(crate) fn hear_out(&mut self, engines: Vec<EngineId>) {
        // Nobody renews a lease from here on, so no command outlasts one.
        let patience = self.settings.lease.min(self.settings.grace + DELIVERY_MAX);
        self.parting.until = self.own_expiry().min(self.now + patience);
        self.parting.engines.extend(engines);
        for (id, name) in self.take_running_commands() {
            self.parting.commands.insert(id, name);
            self.act(Action::Command { id, order: CommandOrder::Stop });
        }
    }

    /// Does nothing more than carry logs, and ends when the last is in. The root then gives `outcome`.
    pub(crate) fn part(&mut self, outcome: Option<Outcome>) {
        (self.life, self.parting.outcome) = (Life::Parting, outcome);
    }

    /// Gives whether it ended.
    pub(crate) fn end_if_parted(&mut self) -> bool {
        if self.parting.poll_timeout().is_some() {
            return false;
        }
        match self.parting.outcome.take() {
            Some(outcome) => self.act(Action::Finish(outcome)),
            None => {
                self.tell_root(ToRoot::Parted);
                self.act(Action::Exit { orphaned: None });
            }
        }
        self.life = Life::Over;
        true
    }

    /// Gives the input back if the rest of the engine must see it.
    pub(crate) fn handle_parting(&mut self, input: Input) -> Option<Input> {
        if self.parting.poll_timeout().is_some_and(|until| until <= self.now) {
            self.parting.commands.clear();
            std::mem::take(&mut self.parting.engines).into_iter().for_each(|engine| self.forget(engine));
        }
        // An engine that exits by itself has first seen its messages taken.
        if let Input::Notice(Notice::Exited { engine, .. }) = input {
            self.on_parted(engine);
        }
        match input {
            Input::Command { id, event } if self.parting.commands.contains_key(&id) => self.on_last_event(id, event),
            Input::Message { .. } | Input::Logged { .. } => return Some(input),
            _ if self.life != Life::Parting => return Some(input),
            Input::Request { id, request } => {
                let reply = match request {
                    Request::Status => Reply::Status(Vec::new()),
                    Request::Cancel => Reply::Done,
                    Request::HandOff(_) | Request::Drain(_) => Reply::Refused("the run is ending".into()),
                };
                self.act(Action::Reply { id, reply });
            }
            _ => {}
        }
        None
    }

    fn on_last_event(&mut self, id: u64, event: CommandEvent) {
        match event {
            CommandEvent::Log(text) => {
                self.tell_root(ToRoot::Log { id, name: self.parting.commands[&id].clone(), text })
            }
            CommandEvent::Finished(_) => drop(self.parting.commands.remove(&id)),
            _ => {}
        }
    }

    /// Gives false if `command` isn't one of the stopped ones.
    pub(crate) fn confirm_last_log(&mut self, command: u64) -> bool {
        let is_stopped = self.parting.commands.contains_key(&command);
        if is_stopped {
            self.act(Action::Command { id: command, order: CommandOrder::LogSaved });
        }
        is_stopped
    }

    pub(crate) fn on_parted(&mut self, engine: EngineId) {
        if self.parting.engines.remove(&engine) {
            self.forget(engine);
        }
    }
}
