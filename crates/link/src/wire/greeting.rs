//! The first record each way after the handshake: who is speaking, and what the connection is for.
//!
//! It starts with the product's version and the sender's id. That much never changes, so that any two versions can
//! refuse each other by name.

use std::io;

use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use super::handshake::{Secured, read_record};
use crate::Peer;

const GREETING_BYTES_MAX: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Greeting {
    pub from: Peer,
    pub to: u64,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Purpose {
    Pipe(Offer),
    /// To a relay: join this socket to one from the engine `target`.
    Call {
        target: u64,
        haste: Haste,
    },
    /// To a relay: this is the socket that it asked for.
    Meet {
        ticket: u64,
    },
    /// From a relay: from here on, the socket leads to the other engine.
    Joined,
    /// The answer to a greeting that was meant for another engine or version.
    Declined,
    /// From a relay: the call has a place, and its target is being asked.
    Placed,
    /// From a relay: it has none.
    Full,
}

/// What a call does about a relay that is full.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Haste {
    /// It passes, since a lease depends on it.
    Urgent,
    IfFree,
    InTurn,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Offer {
    pub pipe: u8,
    /// Random, and the same in all of one process's offers.
    pub process: u64,
    pub incarnation: u64,
    pub rank: u64,
}

pub enum Heard {
    Greeting(Greeting),
    OtherVersion { id: u64, version: String },
}

pub async fn send(secured: &mut Secured, version: &str, greeting: Greeting) -> io::Result<()> {
    let plain = postcard::to_stdvec(&(version, greeting.from.id, greeting)).map_err(io::Error::other)?;
    let mut record = Vec::new();
    secured.sealer.seal([&plain[..]], &mut record)?;
    secured.stream.write_all(&record).await
}

pub async fn receive(secured: &mut Secured, own_version: &str) -> io::Result<Heard> {
    let mut record = read_record(&mut secured.stream, GREETING_BYTES_MAX).await?;
    let plain = secured.opener.open(&mut record)?;
    let ((version, id), rest) = postcard::take_from_bytes::<(String, u64)>(plain).map_err(io::Error::other)?;
    if version != own_version {
        return Ok(Heard::OtherVersion { id, version });
    }
    postcard::from_bytes(rest).map(Heard::Greeting).map_err(io::Error::other)
}
