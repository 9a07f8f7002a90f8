//! Lets a sandbox ask those of the machine's name servers that it can't reach: on loopback, on IPv6 or at a metadata address.
//!
//! Each has a stand-in on the sandbox's own loopback, which passes bytes on to port 53 and reads none of them.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

const PORT: u16 = 53;
/// No resolver asks more.
const SERVERS_MAX: usize = 8;
const QUESTIONS_AT_ONCE_MAX: usize = 256;
const MESSAGE_BYTES_MAX: usize = 4096;
const PATIENCE: Duration = Duration::from_secs(10);

pub struct NameServers {
    /// For the sandbox's `resolv.conf`.
    pub settings: String,
    /// The address of each stand-in, and of its server.
    hidden: Vec<(Ipv4Addr, SocketAddr)>,
}

pub struct StandIn(UdpSocket, TcpListener, SocketAddr);

impl NameServers {
    /// From the machine's `resolv.conf`. One that names no server means the machine itself.
    pub fn new(machines: &str) -> Self {
        let (servers, settings): (Vec<_>, Vec<_>) = machines.lines().partition(|line| line.starts_with("nameserver"));
        let mut servers = Vec::from_iter(servers.iter().filter_map(|line| parse(line.split_whitespace().nth(1)?)));
        servers.extend(servers.is_empty().then_some(SocketAddr::from((Ipv4Addr::LOCALHOST, PORT))));
        let mut this =
            Self { settings: String::from_iter(settings.iter().flat_map(|line| [line, "\n"])), hidden: vec![] };
        for (server, number) in servers.into_iter().take(SERVERS_MAX).zip(1..) {
            let address = match server.ip() {
                IpAddr::V4(it)
                    if !(it.is_loopback() || it.is_unspecified() || crate::is_metadata_address(it.into())) =>
                {
                    it
                }
                _ => this.hidden.push_mut((Ipv4Addr::new(127, 0, 53, number), server)).0,
            };
            this.settings += &format!("nameserver {address}\n");
        }
        this
    }

    /// Call it in the sandbox's network.
    pub fn listen(&self) -> io::Result<Vec<StandIn>> {
        let stand_in =
            |&(own, server)| Ok(StandIn(UdpSocket::bind((own, PORT))?, TcpListener::bind((own, PORT))?, server));
        self.hidden.iter().map(stand_in).collect()
    }
}

/// An IPv6 address may name its interface, as `fe80::1%eth0` does.
fn parse(text: &str) -> Option<SocketAddr> {
    text.split('%').next()?.parse::<IpAddr>().ok()?;
    (text, PORT).to_socket_addrs().ok()?.next()
}

impl StandIn {
    /// Call it in the machine's network, within a runtime, which then carries the questions.
    pub fn serve(self) -> io::Result<()> {
        let Self(datagrams, listener, server) = self;
        datagrams.set_nonblocking(true).and(listener.set_nonblocking(true))?;
        let datagrams = Arc::new(tokio::net::UdpSocket::from_std(datagrams)?);
        let (listener, places) =
            (tokio::net::TcpListener::from_std(listener)?, Arc::new(Semaphore::new(QUESTIONS_AT_ONCE_MAX)));
        tokio::spawn(async move {
            while let Ok(place) = places.clone().acquire_owned().await {
                let (mut message, datagrams) = (vec![0; MESSAGE_BYTES_MAX], datagrams.clone());
                let asked = tokio::select! {
                    question = datagrams.recv_from(&mut message) => question.map(|it| (Some(it), None)),
                    connection = listener.accept() => connection.map(|it| (None, Some(it.0))),
                };
                tokio::spawn(tokio::time::timeout(PATIENCE, async move {
                    let (_place, (question, connection)) = (place, asked?);
                    if let Some((length, asker)) = question {
                        let length = ask(server, &mut message, length).await?;
                        datagrams.send_to(&message[..length], asker).await?;
                    } else if let Some(mut asker) = connection {
                        tokio::io::copy_bidirectional(&mut asker, &mut tokio::net::TcpStream::connect(server).await?)
                            .await?;
                    }
                    io::Result::Ok(())
                }));
            }
        });
        Ok(())
    }
}

/// The answer takes the question's place, and this gives its length.
async fn ask(server: SocketAddr, message: &mut [u8], length: usize) -> io::Result<usize> {
    let any = if server.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = tokio::net::UdpSocket::bind((any, 0)).await?;
    socket.connect(server).await?;
    socket.send(&message[..length]).await?;
    socket.recv(message).await
}

#[cfg(test)]
mod tests {
    use super::NameServers;

    #[test]
    fn only_servers_out_of_reach_get_a_stand_in() {
        let servers = NameServers::new(
            "nameserver 127.0.0.53\nsearch a\nnameserver 10.0.0.2\nnameserver fd00::2\nnameserver x\n",
        );
        assert_eq!(servers.settings, "search a\nnameserver 127.0.53.1\nnameserver 10.0.0.2\nnameserver 127.0.53.3\n");
        assert_eq!(Vec::from_iter(servers.hidden.iter().map(|it| it.1.to_string())), ["127.0.0.53:53", "[fd00::2]:53"]);
    }
}
