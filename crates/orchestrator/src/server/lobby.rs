//! Bounds the memory of connections that have yet to show a token.

use crate::transport::Reader;
use std::io;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Further connections wait in the kernel's backlog.
const STRANGERS_MAX: usize = 2048;
/// Enough for a run with about 500 engines.
const SHORT_GREETING_BYTES_MAX: u64 = 64 << 10;
/// Longer greetings take turns, since each may grow to megabytes before its token is seen.
const LONG_GREETINGS_MAX: usize = 16;

pub(super) struct Lobby {
    places: Arc<Semaphore>,
    long_permits: Arc<Semaphore>,
}

/// One connection's place in the lobby.
pub(super) struct Stranger {
    _place: OwnedSemaphorePermit,
    long_permits: Arc<Semaphore>,
}

impl Lobby {
    pub fn new() -> Self {
        let [places, long_permits] = [STRANGERS_MAX, LONG_GREETINGS_MAX].map(|count| Arc::new(Semaphore::new(count)));
        Self { places, long_permits }
    }

    pub async fn next_place(&self) -> Stranger {
        let place = self.places.clone().acquire_owned().await.expect("it is never closed");
        Stranger { _place: place, long_permits: self.long_permits.clone() }
    }
}

impl Stranger {
    /// Reads the connection's first line, and gives its place up.
    pub async fn greeting(self, reader: &mut Reader) -> io::Result<Vec<u8>> {
        if let Some(line) = reader.line_within(SHORT_GREETING_BYTES_MAX).await? {
            return Ok(line);
        }
        let _permit = self.long_permits.acquire().await;
        reader.line().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tokio::io::{AsyncWriteExt, DuplexStream};
    use tokio::task::JoinHandle;

    static LONG: [u8; 2 * SHORT_GREETING_BYTES_MAX as usize] = [b' '; _];

    async fn connect(lobby: &Lobby) -> (DuplexStream, JoinHandle<io::Result<Vec<u8>>>) {
        let (stranger, (client, server)) = (lobby.next_place().await, tokio::io::duplex(1024));
        (client, tokio::spawn(async move { stranger.greeting(&mut crate::transport::split(server).0).await }))
    }

    #[tokio::test]
    async fn long_greetings_take_turns_and_short_ones_pass_them() {
        let (lobby, mut unfinished) = (Lobby::new(), Vec::new());
        for _ in 0..LONG_GREETINGS_MAX {
            let (mut client, _) = connect(&lobby).await;
            client.write_all(&LONG).await.unwrap();
            unfinished.push(client);
        }
        let ((mut late, long), (mut other, short)) = (connect(&lobby).await, connect(&lobby).await);
        let line = [&LONG[..], b"\n"].concat();
        let mut sending = std::pin::pin!(late.write_all(&line));
        assert!(tokio::time::timeout(Duration::from_millis(200), &mut sending).await.is_err());
        other.write_all(b"hello\n").await.unwrap();
        assert_eq!(short.await.unwrap().unwrap(), b"hello\n");

        unfinished.pop();
        sending.await.unwrap();
        assert!(long.await.unwrap().unwrap() == line);
    }
}
