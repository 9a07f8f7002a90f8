//! Engines on machines that have joined with `offshoot host`.
//!
//! A host that falls silent may only be cut off. So its engines are never said to have exited: their leases decide,
//! and the host lists those that are left when it returns.

mod health;
mod others;
mod own_disks;
mod placement;

use super::{Backend, Key, Launch, Placement, Report, Reports};
use crate::overview::HostState;
use crate::protocol::{Reply, Session, Welcome};
use crate::roots::{RootOffer, RootPlaces, RootReply, RootRequest, RootTicket, choose};
use crate::survey::Survey;
use crate::transport::{Reader, Writer, within};
use health::Trust;
use offshoot_fleet::EngineId;
use offshoot_graph::Needs;
use own_disks::OwnDisks;
pub(crate) use placement::Offer;
use placement::{Choice, Fleet, Machine};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;

/// Engines sent to a dead host wait until it is dropped, and dropping a live one costs only a reconnection.
pub(crate) const HOST_PING_PERIOD: Duration = Duration::from_secs(1);
pub(crate) const HOST_SILENCE_MAX: Duration = Duration::from_secs(5);
/// Hosts that were started together, or were waiting for an orchestrator, have all joined within this of each other.
pub(crate) const GATHERING_TIME: Duration = Duration::from_secs(3);
/// Kinds of host, which an autoscaler repeats.
const OFFERS_REMEMBERED_MAX: usize = 1024;
const SILENT_REMEMBERED_MAX: usize = 1024;
/// A host that leaves more unread is disconnected.
const ORDERS_QUEUED_MAX: usize = 65_536;

/// A host's first line.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "type", rename = "join")]
pub(crate) struct Join {
    pub version: String,
    pub protocol: u32,
    /// Those that it can start engines of.
    pub releases: Vec<String>,
    pub token: String,
    /// The same on each of one agent's connections.
    pub agent: u64,
    pub offer: Offer,
    /// Those that it runs already.
    pub engines: Vec<(Key, Needs)>,
    /// Those of them that use each of its GPUs.
    #[serde(default)]
    pub gpu_users: Vec<Vec<Key>>,
    /// What its scratch disk had free beyond `--disk`.
    #[serde(default)]
    pub unoffered_bytes: u64,
    /// It understands [`ToHost::Orphan`].
    #[serde(default)]
    pub orphans: bool,
    /// As in a [`Survey`].
    #[serde(default)]
    pub others: Vec<(Key, Needs)>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ToHost {
    Launch(Box<Launch>),
    LaunchRoot(RootTicket),
    Stop { key: Key, grace: Duration },
    Orphan { key: Key, engine: EngineId },
    Pong,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FromHost {
    Report(Report),
    Roots(RootOffer),
    /// The most engines that it may have been sent on this connection. It is sent only if the welcome has `paces`.
    LaunchesMax(u64),
    /// It is sent when it changes, and only if the welcome has `surveys`.
    Survey(Survey),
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
    born: Instant,
    /// What every host that has ever joined had, since one that has gone may come back. Names are left out.
    offers: Vec<Offer>,
    /// When the last new kind of host joined.
    grown_at: Duration,
    /// Whether hosts of new kinds are started on demand.
    autoscaled: bool,
    /// Those that had engines when they were last heard from, and haven't come back.
    silent: VecDeque<(HostState, Vec<Key>)>,
}

struct Host {
    agent: u64,
    version: String,
    releases: Vec<String>,
    machine: Machine,
    roots: RootPlaces,
    leaving: bool,
    orphans: bool,
    others: others::Others,
    orders: mpsc::Sender<ToHost>,
}

impl Host {
    fn describe(&self, state: &str) -> HostState {
        let named = |amounts, roots| {
            let names = ["engines", "cpus", "memory", "disk", "gpus"].map(String::from);
            names.into_iter().zip(amounts).chain([("roots".into(), roots)]).collect()
        };
        let Offer { name, tags, os, arch, amounts, .. } = self.machine.offer.clone();
        HostState {
            name,
            state: state.into(),
            version: self.version.clone(),
            releases: self.releases.clone(),
            tags,
            os,
            arch,
            offered: named(amounts, self.roots.offer.places),
            reserved: named(self.machine.used, self.roots.offer.places - self.roots.free()),
        }
    }
}

impl Hosts {
    pub fn new(reports: Reports, autoscaled: bool) -> Self {
        let (hosts, connections, locations, offers, grown_at, silent) = Default::default();
        let table = Table {
            hosts,
            connections,
            locations,
            reports,
            born: Instant::now(),
            offers,
            grown_at,
            autoscaled,
            silent,
        };
        Self(Arc::new(Mutex::new(table)))
    }

    /// Each with its engines, also those that have fallen silent.
    pub fn list(&self) -> Vec<(HostState, Vec<Key>)> {
        let table = self.0.lock().unwrap();
        let describe = |host @ Host { machine, leaving, .. }: &Host| {
            let state = match machine.health.trust(table.born.elapsed()) {
                _ if *leaving => "leaving",
                _ if machine.health.is_troubled() => "failing",
                Trust::Sound if machine.starts.is_spent() => "slow",
                Trust::Sound => "ready",
                Trust::Slow | Trust::Failing => "slow",
            };
            (host.describe(state), host.own_engines().collect())
        };
        table.hosts.values().map(describe).chain(table.silent.iter().cloned()).collect()
    }

    pub fn place_root(&self, RootRequest { version, is_isolated, prefers_steady, ticket }: RootRequest) -> RootReply {
        let table = &mut *self.0.lock().unwrap();
        let suits = |host: &Host| {
            !host.leaving && host.releases.contains(&version) && host.roots.suit(is_isolated, &version, &host.version)
        };
        let mut suited = Vec::from_iter(table.hosts.iter_mut().filter(|(_, host)| suits(host)));
        if prefers_steady && suited.iter().any(|(_, host)| !host.machine.offer.is_spot() && host.roots.open() > 0) {
            suited.retain(|(_, host)| !host.machine.offer.is_spot());
        }
        let Some(index) = choose(&Vec::from_iter(suited.iter().map(|(_, host)| host.roots.open()))) else {
            let isolation = if is_isolated { "with" } else { "without" };
            let reason = match suited.len() {
                0 => format!("no host {isolation} --isolate has --roots and Offshoot {version}"),
                count => {
                    format!("each of the {count} that would do has all its --roots, or is short of processor time")
                }
            };
            return RootReply::Full { reason };
        };
        let (&id, host) = suited.swap_remove(index);
        host.roots.tickets += 1;
        let host = host.machine.offer.name.clone();
        table.send(id, ToHost::LaunchRoot(ticket));
        RootReply::Placed { host }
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
            writer.send(&[Reply::Welcome(Welcome { paces: true, surveys: true, ..Welcome::default() })]).await?;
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
        self.silent.retain(|(host, _)| host.name != join.offer.name);
        self.connections += 1;
        let kind = Offer { name: String::new(), ..join.offer.clone() };
        if !self.offers.contains(&kind) {
            self.grown_at = self.born.elapsed();
            self.offers.drain(..self.offers.len().saturating_sub(OFFERS_REMEMBERED_MAX));
            self.offers.push(kind);
        }
        let mut machine = Machine::new(join.offer);
        machine.own_disks = OwnDisks::new(join.unoffered_bytes);
        for (key, needs) in join.engines {
            self.locations.insert(key, self.connections);
            let sharers = join.gpu_users.iter().find(|users| users.contains(&key));
            machine.add(key, needs.clone(), sharers.map_or(&[], Vec::as_slice));
            // Its host keeps no record of which have one, so the rule is applied again.
            machine.offer_own_disk(key);
            self.report(Report::Found { key, needs });
        }
        self.hosts.insert(
            self.connections,
            Host {
                agent: join.agent,
                version: join.version,
                releases: join.releases,
                machine,
                roots: RootPlaces::default(),
                leaving: false,
                orphans: join.orphans,
                others: join.others.into(),
                orders,
            },
        );
        self.count_others();
        self.report(Report::Room);
        self.connections
    }

    fn remove(&mut self, id: u64) {
        let Some(host) = self.hosts.remove(&id) else { return };
        // An agent that has restarted may have joined again, with the same engines.
        let engines = Vec::from_iter(host.machine.engines().filter(|key| self.locations.get(key) == Some(&id)));
        if !engines.is_empty() {
            self.silent.drain(..self.silent.len().saturating_sub(SILENT_REMEMBERED_MAX));
            self.silent.push_back((host.describe(HostState::SILENT), engines.clone()));
        }
        for key in engines {
            self.locations.remove(&key);
            self.report(Report::Unaccounted { key, reason: format!("host {:?} went away", host.machine.offer.name) });
        }
        self.count_others();
        // What was queued for this host may now fit nowhere.
        self.report(Report::Room);
    }

    fn handle(&mut self, id: u64, message: FromHost) {
        let Some(host) = self.hosts.get_mut(&id) else { return };
        match message {
            FromHost::Ping => {
                // Time alone can end a failing host's rest.
                if host.machine.health.is_troubled() {
                    self.report(Report::Room);
                }
                self.send(id, ToHost::Pong);
            }
            FromHost::Leaving => {
                host.leaving = true;
                let reason = format!("host {:?} is leaving", host.machine.offer.name);
                for key in host.own_engines() {
                    _ = self.reports.send(Report::Unaccounted { key, reason: reason.clone() });
                }
                self.count_others();
            }
            // A host speaks only for its own engines.
            FromHost::Report(
                report @ (Report::Exited { key, .. } | Report::Unaccounted { key, .. } | Report::Gone { key }),
            ) if self.locations.get(&key) == Some(&id) => {
                if let Report::Exited { reason, .. } | Report::Unaccounted { reason, .. } = &report
                    && host.machine.health.ended(self.born.elapsed(), key)
                {
                    log!(
                        "host {:?} is passed over, since an engine there failed to start: {reason}",
                        host.machine.offer.name
                    );
                }
                if matches!(&report, Report::Exited { reason, .. } if offshoot_graph::Lack::is_given_in(reason)) {
                    host.machine.health.ran_short(self.born.elapsed());
                }
                if report == (Report::Gone { key }) {
                    host.machine.health.stopped(self.born.elapsed(), key);
                    host.machine.remove(key);
                    self.locations.remove(&key);
                }
                self.report(report);
            }
            FromHost::Report(_) => {}
            FromHost::LaunchesMax(limit) => {
                host.machine.starts.limit = Some(limit);
                self.report(Report::Room);
            }
            FromHost::Survey(Survey { others, disk }) => {
                let kind = Offer { name: String::new(), ..host.machine.offer.clone() };
                self.offers.iter_mut().filter(|it| **it == kind).for_each(|it| it.set_disk(disk));
                host.machine.offer.set_disk(disk);
                host.others.reported = others;
                self.count_others();
                self.report(Report::Room);
            }
            FromHost::Roots(offer) => host.roots.offer = offer,
        }
    }

    fn fleet(&self) -> Fleet<'_> {
        let open = self.hosts.iter().filter(|(_, host)| !host.leaving).map(|(&id, host)| (id, &host.machine));
        Fleet { program: None, now: self.born.elapsed(), hosts: open.collect() }
    }

    fn machine_of(&mut self, key: Key) -> Option<&mut Machine> {
        Some(&mut self.hosts.get_mut(self.locations.get(&key)?)?.machine)
    }

    /// It is for good if the fleet has gathered, and has had no such host since before the run was accepted.
    fn refusal(&self, Launch { needs, is_inherited, .. }: &Launch) -> Placement {
        let Fleet { now, hosts, .. } = self.fleet();
        let is_unheard_of = !self.offers.is_empty() && !self.offers.iter().any(|offer| offer.suits(needs));
        let permanent = is_unheard_of && !is_inherited && !self.autoscaled && now >= self.grown_at + GATHERING_TIME;
        let mut reason = match hosts.len() {
            0 => "no host has joined the orchestrator".to_owned(),
            count => format!("no host has what it needs, of the {count} that have joined"),
        };
        if permanent {
            reason += ". If such hosts are started on demand, give the orchestrator --autoscaled";
        }
        Placement::Refused { reason, permanent }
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
        let mut fleet = Fleet { program: launch.program, ..table.fleet() };
        let would_suit = fleet.hosts.iter().any(|(_, machine)| machine.offer.suits(&launch.needs));
        fleet.hosts.retain(|(id, _)| table.hosts[id].releases.contains(&launch.version));
        let id = match fleet.place(launch.key.session, &launch.needs, passed_over) {
            Choice::Host(id) => id,
            Choice::Full(count, among) => {
                let reason = format!("every host that could run it is full ({count} of {})", fleet.hosts.len());
                return Placement::Full { reason, among };
            }
            Choice::Busy => {
                return Placement::Busy { reason: "every host with room is short of processor time".into() };
            }
            Choice::Unsuited if would_suit => {
                let reason =
                    format!("no host that would do has Offshoot {}, as its own or in --releases", launch.version);
                return Placement::Refused { reason, permanent: false };
            }
            Choice::Unsuited => return table.refusal(launch),
        };
        let begins_at = fleet.now + launch.delay;
        table.locations.insert(launch.key, id);
        let machine = table.machine_of(launch.key).expect("it was chosen");
        let gpu_sharers = machine.gpu_sharers_for(&launch.needs);
        machine.add(launch.key, launch.needs.clone(), &gpu_sharers);
        let has_own_disk = machine.offer_own_disk(launch.key);
        launch.program.inspect(|&program| machine.note_program(program));
        machine.starts.used += 1;
        machine.health.launched(launch.key, begins_at);
        table.send(id, ToHost::Launch(Box::new(Launch { gpu_sharers, has_own_disk, ..launch.clone() })));
        Placement::Started
    }

    fn stop(&mut self, key: Key, grace: Duration) {
        let mut table = self.0.lock().unwrap();
        let now = table.born.elapsed();
        if let Some(machine) = table.machine_of(key)
            && machine.health.stopped(now, key)
        {
            log!("host {:?} is passed over, since an engine there never reached its run", machine.offer.name);
        }
        match table.locations.get(&key) {
            Some(&id) => table.send(id, ToHost::Stop { key, grace }),
            None => {
                // Its agent may have been killed, and left it beside another.
                table.hosts_that_see(key).into_iter().for_each(|id| table.send(id, ToHost::Stop { key, grace }));
                table.report(Report::Gone { key });
            }
        }
    }

    fn arrived(&mut self, key: Key) {
        let mut table = self.0.lock().unwrap();
        if let Some(machine) = table.machine_of(key)
            && machine.health.arrived(key)
        {
            log!("host {:?} starts engines again", machine.offer.name);
            table.report(Report::Room);
        }
    }

    fn orphan(&mut self, key: Key, engine: EngineId) {
        let table = &mut *self.0.lock().unwrap();
        let Some(&id) = table.locations.get(&key) else { return };
        if let Some(host) = table.hosts.get_mut(&id).filter(|host| host.orphans) {
            host.machine.health.excuse(key);
            table.send(id, ToHost::Orphan { key, engine });
        }
    }

    fn shun(&mut self, session: Session, key: Key) {
        let mut table = self.0.lock().unwrap();
        let now = table.born.elapsed();
        table.machine_of(key).into_iter().for_each(|machine| machine.shun(now, session));
    }

    fn holders(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        Some(self.0.lock().unwrap().fleet().holders(needs))
    }

    fn each_would_make_room(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        self.0.lock().unwrap().fleet().each_would_make_room(needs)
    }

    fn worth_ending(&self, needs: &Needs, is_essential: bool) -> Option<BTreeSet<Key>> {
        Some(self.0.lock().unwrap().fleet().worth_ending(needs, is_essential))
    }

    fn note_offer(&mut self, key: Key) {
        self.0.lock().unwrap().machine_of(key).into_iter().for_each(|machine| machine.note_offer(key));
    }

    fn offers_in_kept_room(&self, needs: &Needs) -> Option<BTreeSet<Key>> {
        self.0.lock().unwrap().fleet().offers_in_kept_room(needs)
    }

    fn room_for(&self, needs: &Needs, enough: usize) -> Option<usize> {
        Some(self.0.lock().unwrap().fleet().room_for(needs, enough))
    }

    fn in_the_way(&mut self, session: Session, needs: &Needs) -> Vec<Key> {
        let mut table = self.0.lock().unwrap();
        let (now, Some((id, engines))) = (table.born.elapsed(), table.fleet().clearing(session, needs)) else {
            return Vec::new();
        };
        table.hosts.entry(id).and_modify(|host| host.machine.keep_for(now, session, needs));
        engines
    }
}
