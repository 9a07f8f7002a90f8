//! A TCP proxy in front of one test engine, which mistreats what passes.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use offshoot_link::Peer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Reset,
    /// Ends the stream cleanly, part-way.
    Close,
    /// Passes nothing more in this direction, but stays open.
    Stall,
    FlipBit,
    /// Makes the record that starts a chunk claim 8 KiB more.
    Lengthen,
    Replay,
    Delay(Duration),
}

/// A chunk that is about to pass.
pub struct Chunk {
    /// Bytes of this connection and direction, up to the chunk's end.
    pub end: usize,
}

type Policy = dyn FnMut(Chunk) -> Option<Harm> + Send;

pub struct Proxy {
    /// The engine, at the proxy's address.
    pub peer: Peer,
    policy: Mutex<Box<Policy>>,
    connections: AtomicUsize,
    harms: AtomicUsize,
    pub seen: Mutex<Vec<u8>>,
}

impl Proxy {
    pub async fn start(target: Peer, policy: impl FnMut(Chunk) -> Option<Harm> + Send + 'static) -> Arc<Proxy> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Arc::new(Proxy {
            peer: Peer { id: target.id, address: listener.local_addr().unwrap() },
            policy: Mutex::new(Box::new(policy)),
            connections: AtomicUsize::new(0),
            harms: AtomicUsize::new(0),
            seen: Mutex::default(),
        });
        let accepting = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(accepting.clone().carry(client, target));
            }
        });
        proxy
    }

    pub fn set_policy(&self, policy: impl FnMut(Chunk) -> Option<Harm> + Send + 'static) {
        *self.policy.lock().unwrap() = Box::new(policy);
    }

    pub fn connections(&self) -> usize {
        self.connections.load(Ordering::Relaxed)
    }

    pub fn harms(&self) -> usize {
        self.harms.load(Ordering::Relaxed)
    }

    async fn carry(self: Arc<Self>, mut client: TcpStream, target: Peer) -> io::Result<()> {
        self.connections.fetch_add(1, Ordering::Relaxed);
        let mut server = TcpStream::connect(target.address).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        tokio::try_join!(self.pump(from_client, to_server), self.pump(from_server, to_client)).map(drop)
    }

    async fn pump(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let (mut buffer, mut end) = (vec![0; 8192], 0);
        loop {
            let length = from.read(&mut buffer).await?;
            if length == 0 {
                return to.shutdown().await;
            }
            let chunk = &mut buffer[..length];
            end += length;
            self.seen.lock().unwrap().extend_from_slice(chunk);
            let harm = self.policy.lock().unwrap()(Chunk { end });
            self.harms.fetch_add(harm.iter().len(), Ordering::Relaxed);
            match harm {
                Some(Harm::Reset) => {
                    to.as_ref().set_zero_linger()?;
                    return Err(io::ErrorKind::ConnectionReset.into());
                }
                Some(Harm::Close) => return to.write_all(&chunk[..length / 2]).await.and(to.shutdown().await),
                Some(Harm::Stall) => std::future::pending().await,
                Some(Harm::FlipBit) => chunk[length / 2] ^= 1 << (end % 8),
                Some(Harm::Lengthen) => chunk[3] ^= 0x20,
                Some(Harm::Replay) => to.write_all(chunk).await?,
                Some(Harm::Delay(time)) => tokio::time::sleep(time).await,
                None => {}
            }
            to.write_all(chunk).await?;
        }
    }
}

/// Harms one chunk in `one_in`, up to `count` times.
pub fn sometimes(harms: &'static [Harm], one_in: u32, mut count: u32) -> impl FnMut(Chunk) -> Option<Harm> {
    let mut rng = fastrand::Rng::with_seed(7);
    move |_| {
        (count > 0 && rng.u32(..one_in) == 0).then(|| {
            count -= 1;
            harms[rng.usize(..harms.len())]
        })
    }
}
