//! Where an orphaned engine's process waits, with its commands frozen, to become another engine of the same run.
//!
//! It shows a *badge* from its ticket. Badges come from a secret that a restart doesn't change, so they outlast the
//! orchestrator that gave them. The connection is then served as a blank engine's is at the desk.

use crate::backend::Key;
use crate::desk::{self, Posting};
use crate::dialer::Dialer;
use crate::protocol::VERSION;
use crate::tls::{self, DORMITORY_NAME};
use crate::transport::{self, within};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use offshoot_fleet::{EngineId, RunnerId};
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

/// Short, since TCP would be slow to notice that a network has healed, and a run waits only half a lease.
const DIAL_TIME_MAX: Duration = Duration::from_secs(2);
const DIAL_PAUSE: Duration = Duration::from_millis(200);
/// How long nothing may listen at the address before the orchestrator is taken to have gone for good.
const RESTART_TIME_MAX: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub struct Dormitory {
    secret: hmac::Key,
    /// `None` for an orchestrator on loopback that ends with its run.
    public_key: Option<String>,
    /// As `HOST:PORT`, if it isn't where each run reaches it.
    address: Option<String>,
}

/// Who a dormant process is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sleeper {
    pub run: String,
    pub runner: RunnerId,
    /// Its name at the back end.
    pub machine: Key,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Badge {
    pub(crate) address: String,
    key: Option<String>,
    pub sleeper: Sleeper,
    token: String,
    /// Never sent, so a program that has taken over the port can't give the process work.
    countersign: String,
}

/// A dormant process's first line.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename = "dormant")]
pub(crate) struct Dormant {
    version: String,
    protocol: u32,
    token: String,
    pub sleeper: Sleeper,
    /// The last that it has been.
    pub engine: EngineId,
    /// Whether it has a command that may not start again.
    #[serde(default)]
    pub is_irreplaceable: bool,
}

impl Dormitory {
    pub fn on_loopback(secret: &str) -> Self {
        Self { secret: hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()), public_key: None, address: None }
    }

    pub(crate) fn with_tls(secret: &str, address: Option<String>) -> io::Result<Self> {
        Ok(Self { public_key: Some(tls::public_key(secret, DORMITORY_NAME)?), address, ..Self::on_loopback(secret) })
    }

    pub(crate) fn badge(&self, sleeper: Sleeper, reached_at: &str) -> Badge {
        let (token, countersign) = (self.token_for(&sleeper), self.sign("countersign", &sleeper));
        let address = self.address.as_deref().unwrap_or(reached_at).to_owned();
        Badge { address, key: self.public_key.clone(), sleeper, token, countersign }
    }

    pub(crate) fn token_for(&self, sleeper: &Sleeper) -> String {
        self.sign("token", sleeper)
    }

    fn sign(&self, purpose: &str, Sleeper { run, runner, machine }: &Sleeper) -> String {
        BASE64_URL_SAFE_NO_PAD
            .encode(hmac::sign(&self.secret, format!("{purpose} {machine} {runner} {run}").as_bytes()))
    }
}

impl Badge {
    /// Waits until the run wants this process, which was last `engine`. It fails once there is no orchestrator.
    pub async fn wait(&self, engine: EngineId, is_irreplaceable: bool) -> io::Result<Posting> {
        let (dialer, patience) = match &self.key {
            Some(key) => (Dialer::pinned(&self.address, key, DORMITORY_NAME)?, RESTART_TIME_MAX),
            None => (Dialer::new(&format!("tcp://{}", self.address), "", DORMITORY_NAME)?, Duration::ZERO),
        };
        let mut hopeful_at = Instant::now();
        loop {
            match self.ask(&dialer, engine, is_irreplaceable).await {
                Ok(posting) => return Ok(posting),
                Err(error) if error.kind() == ErrorKind::PermissionDenied => return Err(error),
                Err(error) if error.kind() != ErrorKind::ConnectionRefused => hopeful_at = Instant::now(),
                Err(error) if hopeful_at.elapsed() >= patience => return Err(error),
                Err(_) => {}
            }
            tokio::time::sleep(DIAL_PAUSE).await;
        }
    }

    async fn ask(&self, dialer: &Dialer, engine: EngineId, is_irreplaceable: bool) -> io::Result<Posting> {
        let (reader, mut writer, _) = within(DIAL_TIME_MAX, dialer.dial()).await?;
        let (token, sleeper) = (self.token.clone(), self.sleeper.clone());
        writer
            .send(&[Dormant {
                protocol: crate::protocol::PROTOCOL,
                version: VERSION.to_owned(),
                token,
                sleeper,
                engine,
                is_irreplaceable,
            }])
            .await?;
        // A run waits less long for this process than it takes to give up on a silent leader.
        let posting = tokio::select! {
            biased;
            posting = desk::await_posting(reader, writer) => posting?,
            () = dialer.await_successor() => return Err(io::Error::other("another orchestrator leads")),
        };
        match &posting.badge {
            Some(badge) if transport::same_token(&badge.countersign, &self.countersign) => Ok(posting),
            _ => Err(io::Error::new(ErrorKind::PermissionDenied, "another program has the orchestrator's address")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Session;
    use tokio::net::TcpListener;
    use tokio::sync::oneshot;

    #[tokio::test]
    async fn a_dormant_process_goes_to_a_new_leader_though_the_old_one_never_hangs_up() {
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (old, new) = (bind().await, bind().await);
        let addresses = format!("{},{}", old.local_addr().unwrap(), new.local_addr().unwrap());
        let sleeper = Sleeper { run: "run".into(), runner: 1, machine: Key { session: Session(1), engine: 1 } };
        let badge = Dormitory::with_tls("secret", None).unwrap().badge(sleeper, &addresses);
        let acceptor = tls::acceptor([(DORMITORY_NAME, "secret")]).unwrap();
        let greet = async |listener: &TcpListener| {
            let (mut reader, writer) = transport::split(acceptor.accept(listener.accept().await?.0).await?);
            reader.receive::<Dormant>().await.map(|_| (reader, writer))
        };
        let orchestrators = async {
            let (mut leader, mut unanswered) = (&old, None);
            loop {
                let Ok((reader, writer)) = greet(leader).await else { continue };
                let (sender, posting) = oneshot::channel();
                tokio::spawn(desk::serve(reader, writer, posting));
                match unanswered {
                    None => (leader, unanswered) = (&new, Some(sender)),
                    Some(_) => _ = sender.send(Posting { engine: 2, bootstrap: [].into(), badge: Some(badge.clone()) }),
                }
            }
        };
        tokio::select! {
            posting = within(Duration::from_secs(120), badge.wait(1, false)) => assert_eq!(posting.unwrap().engine, 2),
            () = orchestrators => unreachable!(),
        }
    }
}
