//! Where blank engines wait for a ticket: both ends of that connection.
//!
//! The desk's key and passes come from a secret that lasts only as long as the orchestrator's process. A pass admits
//! one engine once, so it is of no use to the commands that later find it.

use crate::backend::Key;
use crate::dialer::Dialer;
use crate::protocol::{Reply, Session, VERSION};
use crate::tls::{self, DESK_NAME};
use crate::transport::{self, PING_PERIOD, Reader, SILENCE_MAX, STEP_TIME_MAX, Writer, within};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use offshoot_fleet::EngineId;
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;

/// A machine that is silent for this long after its ticket was sent is given up.
const RECEIPT_TIME_MAX: Duration = Duration::from_secs(3);
/// How [`serve`] ends for an engine that was sent away, which may be the twin of one that wasn't.
pub(crate) const UNWANTED: io::ErrorKind = io::ErrorKind::AlreadyExists;
/// A new machine's network may not be up yet.
const DIALS_MAX: u32 = 10;

#[derive(Clone)]
pub struct Desk {
    /// Blank engines are named as if they were this run's.
    pub session: Session,
    /// As `HOST:PORT`.
    pub(crate) address: String,
    pub(crate) secret: String,
    public_key: String,
}

/// What a blank engine has in place of a run's keys.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub(crate) address: String,
    key: String,
    machine: Key,
    token: String,
}

/// A blank engine's first line.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename = "wait")]
pub(crate) struct Wait {
    version: String,
    token: String,
    pub machine: Key,
}

/// What makes a blank engine a run's.
#[derive(Serialize, Deserialize)]
pub struct Posting {
    pub engine: EngineId,
    #[serde(with = "crate::ticket::base64_text")]
    pub bootstrap: Arc<[u8]>,
    pub badge: Option<crate::Badge>,
}

impl Desk {
    pub fn new(address: String) -> io::Result<Self> {
        let secret = transport::random_secret()?;
        Ok(Self {
            session: Session(transport::random()?),
            address,
            public_key: tls::public_key(&secret, DESK_NAME)?,
            secret,
        })
    }

    pub(crate) fn pass_for(&self, machine: Key) -> Pass {
        Pass { address: self.address.clone(), key: self.public_key.clone(), machine, token: self.token_for(machine) }
    }

    pub(crate) fn token_for(&self, machine: Key) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.secret.as_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&key, machine.to_string().as_bytes()))
    }
}

/// Keeps a blank engine waiting. It succeeds once the engine has its posting. Both ends' other lines are `null`.
pub(crate) async fn serve(
    mut reader: Reader,
    mut writer: Writer,
    mut posting: oneshot::Receiver<Posting>,
) -> io::Result<()> {
    writer.send(&[Reply::PLAIN_WELCOME]).await?;
    let posting = loop {
        tokio::select! {
            posting = &mut posting => break posting.map_err(|_| io::Error::from(UNWANTED))?,
            ping = within(SILENCE_MAX, reader.receive::<Option<EngineId>>()) => writer.send(&[ping.map(drop)?]).await?,
        }
    };
    writer.send(&[posting]).await?;
    let receipt = async {
        while reader.receive::<Option<EngineId>>().await?.is_none() {}
        Ok(())
    };
    within(RECEIPT_TIME_MAX, receipt).await
}

impl Pass {
    /// Blocks until a run is given this engine. It fails if the orchestrator ends or doesn't want it.
    pub(crate) fn wait(&self) -> io::Result<Posting> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let about =
            |error| io::Error::other(format!("no ticket came from the orchestrator at {}: {error}", self.address));
        runtime.block_on(self.ask()).map_err(about)
    }

    async fn ask(&self) -> io::Result<Posting> {
        let (dialer, mut failures) = (Dialer::pinned(&self.address, &self.key, DESK_NAME)?, 0);
        let (reader, mut writer, _) = loop {
            match within(STEP_TIME_MAX, dialer.dial()).await {
                Err(error) if failures < DIALS_MAX && error.kind() != io::ErrorKind::PermissionDenied => failures += 1,
                outcome => break outcome?,
            }
            transport::pause_before_reconnecting(failures).await;
        };
        writer.send(&[Wait { version: VERSION.to_owned(), token: self.token.clone(), machine: self.machine }]).await?;
        await_posting(reader, writer).await
    }
}

/// The other end of [`serve`].
pub(crate) async fn await_posting(mut reader: Reader, mut writer: Writer) -> io::Result<Posting> {
    within(STEP_TIME_MAX, reader.welcome()).await?;
    let mut silence = Duration::ZERO;
    while silence < SILENCE_MAX {
        let Ok(line) = tokio::time::timeout(PING_PERIOD, reader.receive::<Option<Posting>>()).await else {
            silence += PING_PERIOD;
            writer.send(&[()]).await?;
            continue;
        };
        silence = Duration::ZERO;
        if let Some(posting) = line? {
            return writer.send(&[posting.engine]).await.map(|()| posting);
        }
    }
    Err(transport::silence(SILENCE_MAX))
}
