//! Answers the user, by asking every engine where that takes it.

use super::Coordinator;
use crate::wire::FromRoot;
use crate::{Action, EngineId, EngineReport, Part, Peer, Reply, Request, Time, Wait};
use std::collections::BTreeMap;
use std::time::Duration;

/// A frozen engine must not hold up the answer for long.
const QUERY_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Query {
    pub deadline: Time,
    reports: BTreeMap<EngineId, EngineReport>,
    unanswered: usize,
    purpose: Purpose,
}

enum Purpose {
    Status,
    Move(String),
    /// The root's own look, which answers no request.
    Parking,
}

/// The ids of those looks count down from here, and those of requests up from 1.
const OWN_QUERY: u64 = u64::MAX;

impl Coordinator {
    fn reply(&mut self, id: u64, reply: Reply) {
        self.outbox.act(Action::Reply { id, reply });
    }

    pub fn on_request(&mut self, id: u64, request: Request) {
        match request {
            Request::Status if self.is_over() => self.reply(id, Reply::Status(Vec::new())),
            Request::HandOff(_) | Request::Drain(_) if self.is_over() => {
                self.reply(id, Reply::Refused("the run is ending".into()));
            }
            Request::Status => self.ask_everyone(id, Purpose::Status),
            Request::Cancel | Request::CancelMain => {
                self.reply(id, Reply::Done);
                self.cancel(request == Request::Cancel);
            }
            Request::HandOff(_) if self.settings.single => {
                self.reply(id, Reply::Refused("the run was started with --single, so it has one engine".into()));
            }
            Request::HandOff(name) => self.ask_everyone(id, Purpose::Move(name)),
            Request::Drain(engine) if engine == self.outbox.me.id => {
                self.reply(id, Reply::Refused("the root can't be drained: stop the run and resume it instead".into()));
            }
            Request::Drain(engine) => {
                let me = self.outbox.me;
                let members = &self.members;
                let Some(member) = members.get(&engine) else {
                    return self.reply(id, Reply::Refused(format!("the run has no engine {engine}")));
                };
                let parent = member.parent.map_or(me, |parent| members[&parent].peer);
                self.tell(parent, FromRoot::Vacate { engine });
                let refusal = self.immovable_command(engine).map(|name| {
                    format!(
                        "engine {engine} takes no more work, but stays for `{name}`, which is `live` without `restart`"
                    )
                });
                self.reply(id, refusal.map_or(Reply::Done, Reply::Refused));
            }
        }
    }

    pub(super) fn ask_for_stillness(&mut self) {
        let query = OWN_QUERY - self.outbox.new_id();
        self.ask_everyone(query, Purpose::Parking);
    }

    fn ask_everyone(&mut self, query: u64, purpose: Purpose) {
        let question = match &purpose {
            Purpose::Move(name) => FromRoot::Move { query, name: name.clone() },
            Purpose::Status | Purpose::Parking => FromRoot::Report { query },
        };
        let deadline = self.now + QUERY_PATIENCE;
        let reports = self.members.iter().map(|(&engine, member)| {
            let (parent, depth, pid, parts) = (member.parent, member.depth, member.whereabouts.pid, Vec::new());
            (
                engine,
                EngineReport {
                    engine,
                    parent,
                    depth,
                    pid,
                    answered: false,
                    buffered_bytes: 0,
                    spooled_bytes: 0,
                    protected_commands: self.dormancy.saved_tokens_on(engine),
                    once_commands: self.once_commands_on(engine),
                    holds_failure: false,
                    parts,
                },
            )
        });
        self.queries
            .insert(query, Query { deadline, reports: reports.collect(), unanswered: self.members.len(), purpose });
        let peers: Vec<Peer> = self.members.values().map(|member| member.peer).collect();
        peers.into_iter().for_each(|peer| self.tell(peer, question.clone()));
    }

    pub(super) fn on_report(
        &mut self,
        from: EngineId,
        id: u64,
        bytes: (u64, u64),
        holds_failure: bool,
        parts: Vec<Part>,
    ) {
        let Some(query) = self.queries.get_mut(&id) else { return };
        if let Some(report) = query.reports.get_mut(&from) {
            query.unanswered -= usize::from(!report.answered);
            (report.answered, (report.buffered_bytes, report.spooled_bytes), report.parts) = (true, bytes, parts);
            report.holds_failure = holds_failure;
        }
        if query.unanswered == 0 {
            self.answer_query(id);
        }
    }

    pub(super) fn on_moving(&mut self, from: EngineId, id: u64, found: bool) {
        if !found {
            self.on_report(from, id, (0, 0), false, Vec::new());
        } else if self.queries.get(&id).is_some_and(|query| !matches!(query.purpose, Purpose::Parking)) {
            self.queries.remove(&id);
            self.reply(id, Reply::Done);
        }
    }

    pub(super) fn expire_queries(&mut self) {
        let expired = self.queries.iter().filter(|(_, query)| self.now >= query.deadline);
        expired.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.answer_query(id));
    }

    fn answer_query(&mut self, id: u64) {
        let query = self.queries.remove(&id).expect("the query exists");
        match query.purpose {
            Purpose::Move(name) => {
                return self.reply(id, Reply::Refused(format!("no running subgraph is called `{name}`")));
            }
            Purpose::Parking => return self.parking.take_reports(query.reports.into_values().collect()),
            Purpose::Status => {}
        }
        let reasons: BTreeMap<&str, String> =
            self.broker.waiting().map(|(want, why)| (&want.subgraph[..], why)).collect();
        let mut reports: Vec<EngineReport> = query.reports.into_values().collect();
        for part in reports.iter_mut().flat_map(|report| &mut report.parts) {
            if let Wait::Engine(why) = &mut part.wait {
                *why = reasons.get(&part.name[..]).cloned().unwrap_or_else(|| "its pool has no free slot".into());
            }
        }
        self.reply(id, Reply::Status(reports));
    }
}
