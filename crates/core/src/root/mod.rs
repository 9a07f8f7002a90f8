//! What only the root does.
//!
//! It knows every engine of the run, and ignores any that it has given up. That is the fence: whatever such an engine
//! still does, it can't reach a sink, the journal or a `once` command.

mod ending;
mod ledger;
mod once;
mod requests;
mod roster;
mod screening;

use crate::message::{Body, FromRoot, ToRoot};
use crate::parting;
use crate::run::FrameId;
use crate::{Action, Engine, Event, Peer, Run, Secrets, Time};
use bytes::Bytes;
use ending::{Ending, Stage};
use ledger::Ledger;
use offshoot_fleet::{Broker, EngineId};
use offshoot_graph::Value;
use once::OnceCommands;
use requests::Query;
use roster::{Attempts, Member};
use std::collections::BTreeMap;

pub(crate) struct Root {
    broker: Broker,
    /// Every engine that has arrived and hasn't been let go or given up, the root included.
    members: BTreeMap<EngineId, Member>,
    /// The broker's number for each want, by its parent and the parent's number; and the other way round.
    wants: BTreeMap<(EngineId, u64), u64>,
    wanters: BTreeMap<u64, (EngineId, u64, String)>,
    /// Only for subgraphs that have been started more than once.
    attempts: BTreeMap<String, Attempts>,
    /// How often each command has started, by a digest of its name.
    log_attempts: BTreeMap<u64, u32>,
    arguments: Vec<Value>,
    secrets: Secrets,
    /// The frame of `main`, and later of `finally`.
    main: FrameId,
    ending: Ending,
    ledger: Ledger,
    once: OnceCommands,
    /// Whom to tell what, once the journal or the log has saved something.
    receipts: BTreeMap<u64, (Peer, FromRoot)>,
    queries: BTreeMap<u64, Query>,
    bytes_redone: u64,
}

impl Root {
    pub fn poll_timeout(&self) -> Option<Time> {
        self.queries
            .values()
            .map(|query| query.deadline)
            .chain(self.broker.poll_timeout())
            .chain(self.ending.deadline)
            .min()
    }
}

impl Engine {
    fn as_root(&mut self) -> &mut Root {
        self.root.as_mut().expect("it is the root")
    }

    pub(crate) fn begin_run(&mut self, run: Run) -> Result<(), String> {
        let stage = Stage::Main { has_finally: run.program.finally.is_some() };
        let deadline = self.settings.timeout.and_then(|timeout| self.now.checked_add(timeout));
        let plans = crate::plan::plan(run.program, &self.registry, self.settings.single);
        self.plans = (0..).zip(plans).collect();
        let mut broker = Broker::new(self.settings.policy.clone(), self.me.id, run.seed);
        if !self.settings.single {
            broker.forecast(self.now, run.forecast);
        }
        self.root = Some(Box::new(Root {
            broker,
            members: BTreeMap::from([(self.me.id, Member::new(self.me, self.pid))]),
            wants: BTreeMap::new(),
            wanters: BTreeMap::new(),
            attempts: BTreeMap::new(),
            log_attempts: BTreeMap::new(),
            arguments: run.arguments,
            secrets: run.secrets,
            main: FrameId::default(),
            ending: Ending { stage, deadline },
            ledger: Ledger::default(),
            once: OnceCommands::default(),
            receipts: BTreeMap::new(),
            queries: BTreeMap::new(),
            bytes_redone: 0,
        }));
        self.replay(&run.records)?;
        self.tick_leases();
        while self.follow_broker() {}
        self.start_main();
        Ok(())
    }

    pub(crate) fn tick_root(&mut self) {
        if let Some(root) = &mut self.root {
            root.broker.tick(self.now);
            self.expire_queries();
            self.check_deadline();
        }
    }

    pub(crate) fn is_fenced_off(&self, from: Peer, body: &Body) -> bool {
        let harmless = matches!(body, Body::ToRoot(ToRoot::Hello { .. } | ToRoot::Redone(_)))
            || self.parting.awaits(from.id) && parting::concerns_log(body);
        match &self.root {
            Some(root) => !harmless && !root.members.contains_key(&from.id),
            None => matches!(body, Body::ToRoot(_)),
        }
    }

    fn tell(&mut self, to: Peer, message: FromRoot) {
        self.send(to, Body::FromRoot(message));
    }

    pub(crate) fn on_engine_message(&mut self, from: Peer, message: ToRoot) {
        let now = self.now;
        match message {
            ToRoot::Hello { pid } => self.on_hello(from, pid),
            ToRoot::Want(want) => self.on_want(want),
            ToRoot::Unwant { want } => self.on_unwant(from.id, want),
            ToRoot::Started { engine, subgraph, items } => {
                self.as_root().broker.working_on(engine, items);
                self.on_started_on(engine, subgraph);
            }
            ToRoot::Advanced { engine, items } => self.as_root().broker.working_on(engine, items),
            ToRoot::Release { engine } => self.release_engine(engine),
            ToRoot::Lost { engine, reason, subgraphs, charged } => self.on_lost(engine, &reason, subgraphs, charged),
            ToRoot::Faulty { engine, reason } => self.revoke(engine, reason, true),
            ToRoot::Moved { subgraph, from: engine, reason } => {
                // Leaving its parent, it has yet to make its first attempt on an engine of its own.
                self.as_root().attempts.entry(subgraph.clone()).or_default().restarts += u32::from(engine != from.id);
                self.act(Action::Event(Event::SubgraphMoved { subgraph, engine, reason }));
            }
            ToRoot::Working(engines) => engines.into_iter().for_each(|id| self.as_root().broker.progress(now, id)),
            ToRoot::Claim { id, path, name } => self.on_claim(from, id, path, &name),
            ToRoot::Freeze { id, path } => self.on_freeze(from, id, path),
            ToRoot::Unfreeze { id } => self.unfreeze(|engine, freeze| (engine, freeze) == (from.id, id)),
            ToRoot::Secrets { id, places } => {
                let values = places.iter().map(|place| self.as_root().secrets.get(place).cloned()).collect();
                self.tell(from, FromRoot::Secrets { id, values });
            }
            ToRoot::Log { id, name, text } => self.on_log(from, id, name, text),
            ToRoot::Parted => self.on_parted(from.id),
            ToRoot::Redone(bytes) => self.as_root().bytes_redone = self.as_root().bytes_redone.max(bytes),
            ToRoot::WhoIsGone(mut engines) => {
                engines.retain(|engine| !self.as_root().members.contains_key(engine));
                if !engines.is_empty() {
                    self.tell(from, FromRoot::Gone(engines));
                }
            }
            ToRoot::Fail(outcome) => self.end_run(outcome),
            ToRoot::Report { query, buffered_bytes, spooled_bytes, parts } => {
                self.on_report(from.id, query, (buffered_bytes, spooled_bytes), parts);
            }
            ToRoot::Moving { query, found } => self.on_moving(from.id, query, found),
        }
    }

    /// Numbers something that is being saved, so that `to` gets `receipt` when it is.
    fn on_receipt(&mut self, to: Peer, receipt: FromRoot) -> u64 {
        let id = self.new_id();
        self.as_root().receipts.insert(id, (to, receipt));
        id
    }

    pub(crate) fn on_saved(&mut self, id: u64) {
        if let Some((to, receipt)) = self.as_root().receipts.remove(&id)
            && (self.as_root().members.contains_key(&to.id) || self.parting.awaits(to.id))
        {
            self.tell(to, receipt);
        }
    }

    fn on_log(&mut self, from: Peer, command: u64, name: String, text: Bytes) {
        let attempts = self.as_root().log_attempts.entry(crc_fast::crc64_nvme(name.as_bytes())).or_default();
        *attempts += u32::from(text.is_empty());
        let attempt = *attempts;
        if !text.is_empty() {
            let id = self.on_receipt(from, FromRoot::Granted { id: command });
            self.act(Action::Log { id, name, attempt, text });
        }
    }
}
