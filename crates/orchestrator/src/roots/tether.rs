//! The connection between a root's host and its replica.

use crate::tls::{accept_as_holder, connect_to_holder};
use crate::transport::{Reader, STEP_TIME_MAX, Writer, parse, random_secret, same_token, split, within};
use futures::stream::{FuturesUnordered, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::net::{IpAddr, SocketAddr};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

const BACKLOG: u32 = 128;
const CALLERS_MAX: usize = 16;
const SECRET_LINE_BYTES_MAX: u64 = 256;
/// More than any submission takes.
const MESSAGE_BYTES_MAX: u64 = 256 << 20;

/// It is good for one call, and only while its replica waits for that.
#[derive(Clone, Serialize, Deserialize)]
pub struct RootTicket {
    pub address: SocketAddr,
    secret: String,
}

pub(super) struct Invitation {
    pub ticket: RootTicket,
    listener: TcpListener,
}

impl Invitation {
    pub fn open(address: IpAddr) -> io::Result<Self> {
        // `TcpListener::bind` would allow the address's reuse, and Linux then takes milliseconds to find a port among thousands.
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.bind((address, 0).into())?;
        let listener = socket.listen(BACKLOG)?;
        Ok(Self { ticket: RootTicket { address: listener.local_addr()?, secret: random_secret()? }, listener })
    }

    pub async fn accept(self) -> io::Result<Tether> {
        let mut callers = FuturesUnordered::new();
        loop {
            tokio::select! {
                call = self.listener.accept(), if callers.len() < CALLERS_MAX => callers.push(self.admit(call?.0)),
                Some(admitted) = callers.next() => if let Some(tether) = admitted {
                    return Ok(tether);
                },
            }
        }
    }

    async fn admit(&self, socket: TcpStream) -> Option<Tether> {
        socket.set_nodelay(true).ok()?;
        let (mut reader, writer) = split(accept_as_holder(&self.ticket.secret, socket).await.ok()?);
        let secret: String = parse(&reader.line_within(SECRET_LINE_BYTES_MAX).await.ok()??).ok()?;
        same_token(&secret, &self.ticket.secret).then_some(Tether(reader, writer))
    }
}

/// Carries JSON lines over TLS. Each end has proved that it has the ticket.
pub struct Tether(Reader, Writer);

impl Tether {
    pub async fn dial(RootTicket { address, secret }: &RootTicket) -> io::Result<Self> {
        within(STEP_TIME_MAX, async {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let (reader, mut writer) = split(connect_to_holder(secret, socket).await?);
            writer.send(&[secret]).await.map(|()| Self(reader, writer))
        })
        .await
    }

    pub async fn send(&mut self, message: impl Serialize) -> io::Result<()> {
        self.1.send(&[message]).await
    }

    /// Cancelling this loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        parse(&self.0.line_within(MESSAGE_BYTES_MAX).await?.ok_or_else(|| io::Error::other("a message is too long"))?)
    }
}
