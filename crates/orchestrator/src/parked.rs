//! How a service tells the orchestrator of the runs that wait for engines without a root, and hears whose turn is near.

use crate::dialer::Dialer;
use crate::protocol::{PROTOCOL, VERSION};
use crate::tls::RUNS_NAME;
use crate::transport::{Reader, STEP_TIME_MAX, Writer, within};
use offshoot_graph::Needs;
use serde::{Deserialize, Serialize};
use std::io;

/// A service's runs of one team and priority that lack one kind of engine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ParkedLine {
    pub team: String,
    pub priority: i32,
    pub needs: Needs,
    pub runs: u32,
    pub oldest_age_ms: u64,
    /// Those that have been called besides, and wait for the service to start them.
    pub called: u32,
    /// What all of them lack.
    pub engines: u64,
}

/// The answer for one line.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// This many of the oldest are to get roots.
    pub runs: u32,
    /// Always false. A service of 0.5.0 can't read an answer without it.
    is_excused: bool,
}

impl Call {
    pub fn of(runs: u32) -> Self {
        Self { runs, is_excused: false }
    }
}

/// It replaces the last with that name.
#[derive(Serialize, Deserialize)]
pub(crate) struct ParkedRuns {
    /// The same for all of a service's replicas.
    pub service: String,
    pub lines: Vec<ParkedLine>,
}

/// A service's side.
pub struct ParkedClient {
    dialer: Dialer,
    token: String,
    connection: Option<(Reader, Writer)>,
}

impl ParkedClient {
    pub fn new(url: &str, token: String) -> io::Result<Self> {
        Ok(Self { dialer: Dialer::new(url, &token, RUNS_NAME)?, token, connection: None })
    }

    /// Fails with [`io::ErrorKind::PermissionDenied`] if the orchestrator will call nobody.
    pub async fn report(&mut self, service: String, lines: Vec<ParkedLine>) -> io::Result<Vec<Call>> {
        within(STEP_TIME_MAX, async {
            let (mut reader, mut writer) = match self.connection.take() {
                Some(connection) => connection,
                None => self.greet().await?,
            };
            writer.send(&[ParkedRuns { service, lines }]).await?;
            let calls = reader.receive().await?;
            self.connection = Some((reader, writer));
            Ok(calls)
        })
        .await
    }

    async fn greet(&mut self) -> io::Result<(Reader, Writer)> {
        let (mut reader, mut writer, _) = self.dialer.dial().await?;
        let greeting =
            serde_json::json!({ "type": "parked", "version": VERSION, "protocol": PROTOCOL, "token": self.token });
        writer.send(&[greeting]).await?;
        reader.welcome().await.map(|_| (reader, writer))
    }
}
