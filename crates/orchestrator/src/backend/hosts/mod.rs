//! Engines on machines that have joined with `offshoot host`.
//!
//! A host that falls silent may only be cut off. So its engines are never said to have exited: their leases decide,
//! and the host lists those that are left when it returns.

mod placement;

use super::{Backend, Key, Launch, Placement, Report, Reports};
use crate::protocol::Reply;
use crate::transport::{Reader, Writer, within};
use offshoot_graph::Needs;
pub(crate) use placement::Offer;
use placement::{Machine, place};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::mpsc;

/// Engines sent to a dead host wait until it is dropped, and dropping a live one costs only a reconnection.
pub(crate) const HOST_PING_PERIOD: Duration = Duration::from_secs(1);
pub(crate) const HOST_SILENCE_MAX: Duration = Duration::from_secs(5);
/// A host that leaves more unread is disconnected.
const ORDERS_QUEUED_MAX: usize = 65_536;

/// A host's first line.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "type", rename = "join")]
pub(crate) struct Join {
    pub version: String,
    pub token: String,
    /// The same on each of one agent's connections.
    pub agent: u64,
    pub offer: Offer,
    /// Those that it runs already.
    pub engines: Vec<(Key, Needs)>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ToHost {
    Launch(Launch),
    Stop { key: Key, grace: Duration },
    Pong,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FromHost {
    Report(Report),
    /// It takes no more engines.
    Leaving,
    Ping,
}

#[derive(Clone)]
pub(crate) struct Hosts(Arc<Mutex<Table>>);

struct Table {
    /// By connection.
    hosts: BTreeMap<u64, Host>,
    connections: u64,
    locations: HashMap<Key, u64>,
    reports: Reports,
}

struct Host {
    agent: u64,
    machine: Machine,
    leaving: bool,
    orders: mpsc::Sender<ToHost>,
}

impl Hosts {
    pub fn new(reports: Reports) -> Self {
        Self(Arc::new(Mutex::new(Table { hosts: BTreeMap::new(), connections: 0, locations: HashMap::new(), reports })))
    }

    pub async fn serve(&self, mut reader: Reader, mut writer: Writer, join: Join) -> io::Result<()> {
        let name = join.offer.name.clone();
        log!("host {name:?} joined, with {} engines running", join.engines.len());
        let (sender, mut orders) = mpsc::channel(ORDERS_QUEUED_MAX);
        let id = self.0.lock().unwrap().join(join, sender);
        let read = async {
            loop {
                let message = within(HOST_SILENCE_MAX, reader.receive()).await?;
                self.0.lock().unwrap().handle(id, message);
            }
        };
        let write = async {
            writer.send(&[Reply::Welcome]).await?;
            writer.forward(&mut orders).await
        };
        let outcome = tokio::select! {
            outcome = read => outcome,
            outcome = write => outcome,
        };
        self.0.lock().unwrap().remove(id);
        outcome.inspect_err(|error| log!("host {name:?} left: {error}"))
    }
}

impl Table {
    fn join(&mut self, join: Join, orders: mpsc::Sender<ToHost>) -> u64 {
        if let Some((&old, _)) = self.hosts.iter().find(|(_, host)| host.agent == join.agent) {
            self.remove(old);
        }
        self.connections += 1;
        let mut machine = Machine::new(join.offer);
        for (key, needs) in join.engines {
            self.locations.insert(key, self.connections);
            machine.add(key, needs.clone());
            self.report(Report::Found { key, needs });
        }
        self.hosts.insert(self.connections, Host { agent: join.agent, machine, leaving: false, orders });
        self.report(Report::Room);
        self.connections
    }

    fn remove(&mut self, id: u64) {
        let Some(host) = self.hosts.remove(&id) else { return };
        // An agent that has restarted may have joined again, with the same engines.
        for key in host.machine.engines().filter(|key| self.locations.get(key) == Some(&id)).collect::<Vec<_>>() {
            self.locations.remove(&key);
            self.report(Report::Unaccounted { key, reason: format!("host {:?} went away", host.machine.offer.name) });
        }
        // What was queued for this host may now fit nowhere.
        self.report(Report::Room);
    }

    fn handle(&mut self, id: u64, message: FromHost) {
        let Some(host) = self.hosts.get_mut(&id) else { return };
        match message {
            FromHost::Ping => self.send(id, ToHost::Pong),
            FromHost::Leaving => {
                host.leaving = true;
                let reason = format!("host {:?} is leaving", host.machine.offer.name);
                for key in host.machine.engines() {
                    _ = self.reports.send(Report::Unaccounted { key, reason: reason.clone() });
                }
            }
            // A host speaks only for its own engines.
            FromHost::Report(
                report @ (Report::Exited { key, .. } | Report::Unaccounted { key, .. } | Report::Gone { key }),
            ) if self.locations.get(&key) == Some(&id) => {
                if report == (Report::Gone { key }) {
                    host.machine.remove(key);
                    self.locations.remove(&key);
                }
                self.report(report);
            }
            FromHost::Report(_) => {}
        }
    }

    fn send(&mut self, id: u64, message: ToHost) {
        if self.hosts.get(&id).is_some_and(|host| host.orders.try_send(message).is_err()) {
            self.remove(id);
        }
    }

    fn report(&self, report: Report) {
        _ = self.reports.send(report);
    }
}

impl Backend for Hosts {
    fn start(&mut self, launch: &Launch, passed_over: &[Needs]) -> Placement {
        let table = &mut *self.0.lock().unwrap();
        let open: Vec<_> =
            table.hosts.iter().filter(|(_, host)| !host.leaving).map(|(&id, host)| (id, &host.machine)).collect();
        let id = match place(&open, &launch.needs, passed_over) {
            Ok(id) => id,
            Err(placement) => return *placement,
        };
        table.hosts.entry(id).and_modify(|host| host.machine.add(launch.key, launch.needs.clone()));
        table.locations.insert(launch.key, id);
        table.send(id, ToHost::Launch(launch.clone()));
        Placement::Started
    }

    fn stop(&mut self, key: Key, grace: Duration) {
        let mut table = self.0.lock().unwrap();
        match table.locations.get(&key) {
            Some(&id) => table.send(id, ToHost::Stop { key, grace }),
            None => table.report(Report::Gone { key }),
        }
    }
}
