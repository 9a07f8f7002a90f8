//! Connects the scheduler to runs, a back end and the clock.

mod gate;
mod lobby;
pub(crate) mod monitor;

use crate::backend::hosts::Hosts;
use crate::backend::{Backend, Key, Report};
use crate::leadership::Mandate;
use crate::overview::{HostState, Overview};
use crate::parked::{Call, ParkedRuns};
use crate::protocol::{Hello, Reply, Request, Session, Welcome};
use crate::scheduler::{Scheduler, Usage};
use crate::{Desk, Posting};
pub(crate) use gate::Gate;
use lobby::Lobby;
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// Connections stop reading when the scheduler is this far behind.
const INPUTS_QUEUED_MAX: usize = 4096;
/// Lets connections end, when the process is out of descriptors.
pub(crate) const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// This many in a row are no passing trouble.
const QUIET_ACCEPT_FAILURES_MAX: u64 = 10;

enum Input {
    /// With this machine's address, as the run reached it.
    Connected(Box<Hello>, SocketAddr, mpsc::Sender<Reply>),
    /// A run has been denied only for its version.
    Alive(Session),
    Inspect(oneshot::Sender<monitor::Snapshot>),
    Overview(oneshot::Sender<Overview>),
    Parked(ParkedRuns, oneshot::Sender<Vec<Call>>),
    /// A blank engine is at the desk.
    Waiting(Key, oneshot::Sender<Posting>),
    Dormant(crate::dormitory::Dormant, oneshot::Sender<Posting>),
    /// A blank engine went without a posting.
    Left(Key, io::Error),
    /// With the connection that it came on. `None` is the end of that connection.
    Request(Session, mpsc::WeakSender<Reply>, Option<Request>),
}

/// The machines that an overview shows.
#[derive(Default)]
pub(crate) enum Machines {
    /// The back end doesn't tell where its engines are.
    #[default]
    Unknown,
    Own {
        capacity: Option<u32>,
    },
    Hosts(Hosts),
}

pub(crate) struct Server<B> {
    scheduler: Scheduler<B>,
    /// Before anyone is told its address, or a run that begins at once would seem older than the orchestrator.
    born: Instant,
    /// Whether a run that closes is kept waiting until its engines are gone.
    close_awaits_engines: bool,
    /// Each run's latest connection.
    connections: HashMap<Session, mpsc::Sender<Reply>>,
    at_desk: HashMap<Key, oneshot::Sender<Posting>>,
    /// The stock's share, and a desk that is at whatever address the latest run reached.
    pub roaming_desk: Option<(f64, Desk)>,
    pub monitor: Option<monitor::Monitor>,
    pub machines: Machines,
    pub images: crate::ImageUse,
    /// If it is one of several.
    pub mandate: Option<Mandate>,
    pub usage: watch::Sender<Usage>,
}

impl<B: Backend> Server<B> {
    pub fn new(scheduler: Scheduler<B>, close_awaits_engines: bool) -> Self {
        let (connections, at_desk, roaming_desk, monitor, machines, usage) = Default::default();
        Self {
            scheduler,
            born: Instant::now(),
            close_awaits_engines,
            connections,
            at_desk,
            roaming_desk,
            monitor,
            machines,
            images: crate::ImageUse::Commands,
            mandate: None,
            usage,
        }
    }

    /// Never returns. Dropping it ends every connection.
    pub async fn run(mut self, listener: TcpListener, reports: mpsc::UnboundedReceiver<Report>, gate: Gate) {
        let gate = Arc::new(gate);
        let (sender, inputs) = mpsc::channel(INPUTS_QUEUED_MAX);
        let hosts = gate.hosts.as_ref().map(|(hosts, _)| hosts.clone());
        let monitor = monitor::serve(self.monitor.take(), sender.clone(), hosts);
        let accept = async {
            let (lobby, mut connections, mut failures) = (Lobby::new(), JoinSet::new(), 0);
            loop {
                let stranger = lobby.next_place().await;
                match listener.accept().await.and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket)) {
                    Ok(socket) => {
                        failures = 0;
                        connections.spawn(gate.clone().serve(socket, stranger, sender.clone()));
                    }
                    Err(error) => {
                        failures += 1u64;
                        if failures == QUIET_ACCEPT_FAILURES_MAX {
                            crate::log!("the orchestrator cannot accept connections: {error}");
                        }
                        sleep(ACCEPT_PAUSE).await;
                    }
                }
                while connections.try_join_next().is_some() {}
            }
        };
        tokio::join!(accept, monitor, self.schedule(inputs, reports));
    }

    async fn schedule(mut self, mut inputs: mpsc::Receiver<Input>, mut reports: mpsc::UnboundedReceiver<Report>) {
        let start = self.born;
        let (mut input_batch, mut report_batch) = (Vec::new(), Vec::new());
        loop {
            let timeout = self.scheduler.poll_timeout();
            tokio::select! {
                1.. = reports.recv_many(&mut report_batch, INPUTS_QUEUED_MAX) => {}
                1.. = inputs.recv_many(&mut input_batch, INPUTS_QUEUED_MAX) => {}
                () = sleep_until(start + timeout.unwrap_or_default()), if timeout.is_some() => {}
                else => return,
            }
            if let Some(mandate) = &mut self.mandate {
                mandate.gained().await;
            }
            let now = start.elapsed();
            report_batch.drain(..).for_each(|report| self.report(now, report));
            input_batch.drain(..).for_each(|input| self.handle(now, input));
            self.scheduler.tick(now);
            self.deliver(now);
            self.usage.send_replace(self.scheduler.usage());
        }
    }

    fn report(&mut self, now: Duration, report: Report) {
        // It may only be cut off. The scheduler forgets that it was dormant, so it must call again.
        if let Report::Gone { key } = &report {
            self.at_desk.remove(key);
        }
        self.scheduler.report(now, report);
    }

    fn handle(&mut self, now: Duration, input: Input) {
        match input {
            Input::Inspect(asker) => {
                self.scheduler.tick(now);
                _ = asker.send(monitor::Snapshot { usage: self.scheduler.usage(), unmet: self.scheduler.unmet() });
            }
            Input::Overview(asker) => _ = asker.send(self.overview(now)),
            Input::Parked(ParkedRuns { service, lines }, asker) => {
                _ = asker.send(self.scheduler.call_parked(now, &service, lines));
            }
            Input::Waiting(machine, posting) => {
                if self.scheduler.admit(now, machine) {
                    self.at_desk.insert(machine, posting);
                }
            }
            Input::Dormant(dormant, posting) => {
                let machine = dormant.sleeper.machine;
                self.at_desk.retain(|_, waiting| !waiting.is_closed());
                if self.scheduler.admit_dormant(now, dormant.sleeper, dormant.engine, dormant.is_irreplaceable) {
                    self.at_desk.insert(machine, posting);
                }
            }
            Input::Alive(session) => self.scheduler.note_alive(now, session),
            Input::Left(key, error) => {
                self.at_desk.remove(&key);
                let reason = format!("it was lost before it had its ticket: {error}");
                self.scheduler.report(now, Report::Unaccounted { key, reason });
            }
            Input::Connected(hello, reached_at, replies) => {
                if let Some((share, desk)) = &mut self.roaming_desk {
                    desk.address = reached_at.to_string();
                    self.scheduler.keep_stock(*share, desk.clone());
                }
                // What is owed to an earlier connection must not come before the welcome.
                self.deliver(now);
                let [age, grace] = [hello.age_ms, hello.grace_ms].map(Duration::from_millis);
                if self.scheduler.connect(now, hello.session, age, grace, hello.bootstrap, hello.engines) {
                    if hello.first {
                        self.scheduler.open_census(hello.session);
                    }
                    self.scheduler.note_run_age(now, hello.session, Duration::from_millis(hello.run_age_ms));
                    self.scheduler.set_version(hello.session, hello.version);
                    self.scheduler.join_team(hello.session, &hello.team);
                    self.scheduler.name_program(hello.session, &hello.team, &hello.run);
                    self.scheduler.note_served_as(hello.session, hello.served_as);
                    self.scheduler.set_run_priority(hello.session, hello.run_priority);
                    if let Some(needs) = hello.called_for {
                        self.scheduler.note_called(hello.session, needs, hello.first);
                    }
                    self.scheduler.identify(hello.session, hello.run_id, reached_at.to_string());
                    let welcome = Welcome {
                        wants_news: true,
                        images: self.images,
                        dormancy: true,
                        shuns: true,
                        offers: true,
                        quiesces: true,
                        inherits: true,
                        ..Welcome::default()
                    };
                    _ = replies.try_send(Reply::Welcome(welcome));
                    self.connections.insert(hello.session, replies);
                } else {
                    _ = replies.try_send(Reply::Denied { reason: "the session is another run's".to_owned() });
                }
            }
            Input::Request(session, connection, request) => {
                let latest = self.connections.get(&session);
                let Some(replies) = connection.upgrade().filter(|this| latest.is_some_and(|it| it.same_channel(this)))
                else {
                    return;
                };
                if request == Some(Request::Close) && !self.close_awaits_engines {
                    _ = replies.try_send(Reply::Closed);
                }
                match request {
                    Some(request) => self.scheduler.request(now, session, request),
                    None => self.disconnect(now, session),
                }
            }
        }
    }

    fn overview(&self, now: Duration) -> Overview {
        self.scheduler.overview(
            now,
            match &self.machines {
                Machines::Unknown => Vec::new(),
                Machines::Own { capacity } => {
                    let state = HostState::of_this_machine(*capacity, self.scheduler.usage().used);
                    vec![(state, self.scheduler.machines().map(|(machine, _)| machine).collect())]
                }
                Machines::Hosts(hosts) => hosts.list(),
            },
        )
    }

    fn deliver(&mut self, now: Duration) {
        while let Some((machine, posting)) = self.scheduler.poll_posting() {
            self.at_desk.remove(&machine).map(|engine| engine.send(posting).ok());
        }
        while let Some((session, reply)) = self.scheduler.poll() {
            let last = reply == Reply::Closed;
            if self.connections.get(&session).is_some_and(|replies| replies.try_send(reply).is_err() || last) {
                self.disconnect(now, session);
            }
        }
    }

    fn disconnect(&mut self, now: Duration, session: Session) {
        self.connections.remove(&session);
        self.scheduler.disconnect(now, session);
    }
}
