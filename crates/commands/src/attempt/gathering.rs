//! Gathers a fast command's output into whole chunks. Each piece costs every engine on its way the same messages and
//! wake-ups, whatever its size, and most programs write 128 KiB or less at a time.

use offshoot_os::supervise::PipeReader;
use std::io;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Output is fast once this much has come within this time,
const FAST: (usize, Duration) = (1 << 20, Duration::from_millis(4));
/// and for as long as half a chunk comes in the time that a byte may be held back.
const DELAY_MAX: Duration = Duration::from_millis(1);
const CHUNK_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Gathering {
    is_fast: bool,
    sample_end: Option<Instant>,
    sample_bytes: usize,
}

impl Gathering {
    /// Call it only when the pipe holds bytes.
    pub async fn read(&mut self, pipe: &PipeReader, bytes_max: usize) -> io::Result<Vec<u8>> {
        if !self.is_fast {
            return pipe.read(bytes_max).inspect(|bytes| self.sample(bytes.len()));
        }
        let bytes_max = bytes_max.min(CHUNK_BYTES_MAX);
        let mut bytes = Vec::with_capacity(bytes_max);
        pipe.read_into(&mut bytes)?;
        let fill = async {
            while bytes.len() < bytes_max && pipe.readable().await? {
                pipe.read_into(&mut bytes)?;
            }
            io::Result::Ok(())
        };
        Box::pin(timeout_at(Instant::now() + DELAY_MAX, fill)).await.unwrap_or(Ok(()))?;
        self.is_fast = bytes.len() * 2 > bytes_max;
        bytes.shrink_to_fit();
        Ok(bytes)
    }

    fn sample(&mut self, bytes: usize) {
        let now = Instant::now();
        if self.sample_end.is_none_or(|end| now > end) {
            (self.sample_end, self.sample_bytes) = (Some(now + FAST.1), 0);
        }
        self.sample_bytes += bytes;
        self.is_fast = self.sample_bytes >= FAST.0;
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;
    use std::process::{Command, Stdio};

    #[tokio::test]
    async fn the_last_bytes_of_a_burst_come_although_the_pipe_stays_open() {
        let wanted = String::from_iter((1..=300_000).map(|number| format!("{number}\n")));
        let (pipe, end) = PipeReader::new().unwrap();
        pipe.grow(1 << 20);
        let mut command = Command::new("sh");
        let mut child = command.args(["-c", "seq 300000; exec cat"]).stdin(Stdio::piped()).stdout(end).spawn().unwrap();
        let mut read = Vec::new();
        while read.len() < wanted.len() && pipe.readable().await.unwrap() {
            let bytes = Gathering { is_fast: true, ..Gathering::default() }.read(&pipe, 100_001).await.unwrap();
            assert!((1..=100_001).contains(&bytes.len()));
            read.extend(bytes);
        }
        assert!(read == wanted.as_bytes());
        child.wait().unwrap();
    }
}
