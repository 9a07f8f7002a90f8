//! What runs where and what waits, for a service to show. Asking for it changes nothing.

use crate::dialer::Dialer;
use crate::protocol::{PROTOCOL, Request, Session, VERSION};
use crate::tls::RUNS_NAME;
use crate::transport::{STEP_TIME_MAX, random, within};
use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

#[derive(Default)]
pub struct Overview {
    pub hosts: Vec<HostOverview>,
    pub waits: Vec<Wait>,
    /// How long ago the oldest root began that has gone, and whose engines may still be at work.
    pub orphans_age: Option<Duration>,
}

/// The rest of a greeting that asks for an overview.
#[derive(Deserialize)]
pub(crate) struct Onlooker {
    /// A service of 0.5.0 can't read [`Part::Orphans`].
    #[serde(default)]
    pub orphans: bool,
}

/// A host, as an operator sees it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HostState {
    pub name: String,
    pub state: String,
    pub version: String,
    pub releases: Vec<String>,
    pub tags: Vec<String>,
    pub os: String,
    pub arch: String,
    pub offered: BTreeMap<String, u64>,
    pub reserved: BTreeMap<String, u64>,
}

pub struct HostOverview {
    pub state: HostState,
    /// How many each run has here, by its id at its service.
    pub engines: BTreeMap<String, u32>,
}

/// A run's requests for one kind of engine.
#[derive(Serialize, Deserialize)]
pub struct Wait {
    pub run: String,
    pub needs: Needs,
    pub reason: String,
}

impl HostState {
    pub(crate) const SILENT: &str = "silent";

    /// Such a host offers nothing, and is shown only while runs have engines there.
    pub(crate) fn is_silent(&self) -> bool {
        self.state == Self::SILENT
    }

    /// The machine of the local back end. It has no limit but the orchestrator's capacity.
    pub(crate) fn of_this_machine(capacity: Option<u32>, engines: u32) -> Self {
        let named = |engines: u32| ("engines".to_owned(), engines.into());
        let offshoot_graph::Platform { os, arch } = offshoot_graph::Platform::own();
        let (offered, reserved) = (capacity.map(named).into_iter().collect(), [named(engines)].into());
        let (name, state, version) = (offshoot_os::host_name(), "ready".into(), VERSION.into());
        Self { name, state, version, os, arch, offered, reserved, ..Self::default() }
    }
}

/// A user's own orchestrator needn't give an overview, or answer any greeting but a run's.
pub async fn is_built_in(url: &str, token: &str) -> io::Result<bool> {
    within(STEP_TIME_MAX, async {
        let (mut reader, mut writer, _) = Dialer::new(url, token, RUNS_NAME)?.dial().await?;
        let hello = serde_json::json!({
            "type": "hello", "version": VERSION, "protocol": PROTOCOL, "token": token, "session": Session(random()?),
            "run": "service", "age_ms": 0, "first": true, "grace_ms": 0, "bootstrap": "", "engines": [],
        });
        writer.send(&[hello]).await?;
        let welcome = reader.welcome().await?;
        writer.send(&[Request::Close]).await.map(|()| welcome.dormancy)
    })
    .await
}

impl Overview {
    pub async fn ask(url: &str, token: &str) -> io::Result<Self> {
        within(STEP_TIME_MAX, async {
            let (mut reader, mut writer, _) = Dialer::new(url, token, RUNS_NAME)?.dial().await?;
            let greeting =
                serde_json::json!({ "type": "overview", "version": VERSION, "protocol": PROTOCOL, "token": token, "orphans": true });
            writer.send(&[greeting]).await?;
            reader.welcome().await?;
            let mut overview = Self::default();
            loop {
                match reader.receive().await? {
                    Part::Host(state) => overview.hosts.push(HostOverview { state, engines: BTreeMap::new() }),
                    Part::Engines(run, count) => _ = overview.hosts.last_mut().map(|it| it.engines.insert(run, count)),
                    Part::Wait(wait) => overview.waits.push(wait),
                    Part::Orphans(age) => overview.orphans_age = Some(age),
                    Part::End => return Ok(overview),
                }
            }
        })
        .await
    }

    pub(crate) fn into_parts(self, onlooker: Onlooker) -> Vec<Part> {
        let of_host = |HostOverview { state, engines }| {
            let engines = engines.into_iter().map(|(run, count)| Part::Engines(run, count));
            [Part::Host(state)].into_iter().chain(engines)
        };
        let hosts = self.hosts.into_iter().flat_map(of_host);
        let orphans = self.orphans_age.filter(|_| onlooker.orphans).map(Part::Orphans);
        hosts.chain(self.waits.into_iter().map(Part::Wait)).chain(orphans).chain([Part::End]).collect()
    }
}

/// One line of the answer, whose whole could pass a line's limit.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Part {
    Host(HostState),
    /// Of the last host.
    Engines(String, u32),
    Wait(Wait),
    Orphans(Duration),
    End,
}
