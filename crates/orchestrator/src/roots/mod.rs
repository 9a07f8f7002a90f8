//! Starts a service's roots on hosts.
//!
//! The orchestrator only picks a host that has a free place for a root, and gives it a [`RootTicket`]. With that, the host
//! opens a [`Tether`] to the replica that asked. So no orchestrator is needed once a root has started, and none sees a
//! run's program or secrets. Places for roots are apart from all that engines reserve, so neither can starve the other.

mod places;
mod tether;

pub(crate) use places::{RootOffer, RootPlaces, choose};
pub use tether::{RootTicket, Tether};

use crate::backend::hosts::Hosts;
use crate::dialer::Dialer;
use crate::protocol::{PROTOCOL, Reply, VERSION};
use crate::tls::RUNS_NAME;
use crate::transport::{Reader, SILENCE_MAX, Writer, pause_before_reconnecting, within};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use tether::Invitation;
use tokio::sync::Mutex;

/// For the orchestrator's answer, and then for the host's call. To give up costs only another try.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
const FULL_PAUSE: Duration = Duration::from_millis(100);

/// What a host's agent leaves its roots to. Each piece of work holds one place, for as long as it lasts.
pub trait RootKeeper: std::fmt::Debug + Send + Sync {
    fn keep(self: Arc<Self>, ticket: RootTicket, listen: IpAddr) -> BoxFuture<'static, ()>;
    /// For the roots that an earlier agent has left.
    fn adopt(self: Arc<Self>) -> Vec<BoxFuture<'static, ()>>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RootRequest {
    /// The release that is to run it.
    pub version: String,
    pub is_isolated: bool,
    /// Not after a start has failed, or one broken steady host would get every try.
    #[serde(default)]
    pub prefers_steady: bool,
    pub ticket: RootTicket,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum RootReply {
    Placed { host: String },
    Full { reason: String },
}

pub(crate) async fn serve(mut reader: Reader, mut writer: Writer, hosts: &Hosts) -> io::Result<()> {
    writer.send(&[Reply::PLAIN_WELCOME]).await?;
    loop {
        let request = within(SILENCE_MAX, reader.receive()).await?;
        writer.send(&[hosts.place_root(request)]).await?;
    }
}

/// A replica's side.
pub struct RootClient {
    dialer: Dialer,
    token: String,
    /// Where hosts reach the replica.
    address: IpAddr,
    /// Roots that suit the same hosts wait in order, so that only the first asks again. By release and isolation.
    lines: Mutex<HashMap<(String, bool), Arc<Line>>>,
}

#[derive(Default)]
struct Line {
    connection: Mutex<Option<(Reader, Writer)>>,
    /// The last reason for a wait that was logged.
    obstacle: Mutex<Option<String>>,
}

impl RootClient {
    pub fn new(url: &str, token: String, address: IpAddr) -> io::Result<Self> {
        Ok(Self { dialer: Dialer::new(url, &token, RUNS_NAME)?, token, address, lines: Mutex::default() })
    }

    /// Waits for a place, and gives its host's name. Until the tether is used, nothing starts there.
    pub async fn find_host(&self, version: &str, is_isolated: bool, mut prefers_steady: bool) -> (String, Tether) {
        loop {
            let (host, invitation) = self.find_place(version, is_isolated, prefers_steady).await;
            match within(ANSWER_TIME_MAX, invitation.accept()).await {
                Ok(tether) => return (host, tether),
                Err(error) => {
                    let reason =
                        format!("host {host:?} was to start a root, but hasn't reached {}: {error}", self.address);
                    log!("{reason}");
                    *self.line(version, is_isolated).await.obstacle.lock().await = Some(reason);
                }
            }
            prefers_steady = false;
        }
    }

    /// Why such a root has last had to wait.
    pub async fn obstacle(&self, version: &str, is_isolated: bool) -> String {
        let obstacle = self.line(version, is_isolated).await.obstacle.lock().await.clone();
        obstacle.unwrap_or_else(|| "the orchestrator has yet to answer".into())
    }

    async fn line(&self, version: &str, is_isolated: bool) -> Arc<Line> {
        self.lines.lock().await.entry((version.into(), is_isolated)).or_default().clone()
    }

    async fn find_place(&self, version: &str, is_isolated: bool, prefers_steady: bool) -> (String, Invitation) {
        let line = self.line(version, is_isolated).await;
        let (connection, mut failures) = (&mut *line.connection.lock().await, 0);
        loop {
            let reason = match within(ANSWER_TIME_MAX, self.ask(connection, version, is_isolated, prefers_steady)).await
            {
                Ok((RootReply::Placed { host }, invitation)) => return (host, invitation),
                Ok((RootReply::Full { reason }, _)) => {
                    tokio::time::sleep(FULL_PAUSE).await;
                    reason
                }
                Err(error) => {
                    failures += 1;
                    // The orchestrator drops a connection that is idle.
                    if failures == 1 {
                        continue;
                    }
                    pause_before_reconnecting(failures).await;
                    format!("cannot use the orchestrator: {error}")
                }
            };
            if line.obstacle.lock().await.replace(reason.clone()).as_ref() != Some(&reason) {
                log!("roots wait for a host: {reason}");
            }
        }
    }

    async fn ask(
        &self,
        connection: &mut Option<(Reader, Writer)>,
        version: &str,
        is_isolated: bool,
        prefers_steady: bool,
    ) -> io::Result<(RootReply, Invitation)> {
        let (mut reader, mut writer) = match connection.take() {
            Some(connection) => connection,
            None => {
                let (mut reader, mut writer, _) = self.dialer.dial().await?;
                let greeting = serde_json::json!({ "type": "roots", "version": VERSION, "protocol": PROTOCOL, "token": self.token });
                writer.send(&[greeting]).await?;
                reader.welcome().await.map(|_| (reader, writer))?
            }
        };
        let invitation = Invitation::open(self.address)?;
        let ticket = invitation.ticket.clone();
        writer.send(&[RootRequest { version: version.into(), is_isolated, prefers_steady, ticket }]).await?;
        let reply = reader.receive().await?;
        *connection = Some((reader, writer));
        Ok((reply, invitation))
    }
}
