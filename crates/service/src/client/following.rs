//! Prints a run's files as they grow, each byte once, through broken connections and resumes.

use super::{
    Client, DIGEST_HEADER, DIGEST_RANGE_HEADER, FIRST_OUTAGE_MAX, LENGTH_HEADER, OUTAGE_MAX, PRINTED_HEADER,
    RESUMED_HEADER, RETRY_PAUSE_MAX, RunFile, START_HEADER,
};
use crate::model::Run;
use crate::{Error, Result};
use reqwest::{Method, Response};
use std::io::Write;
use std::time::Duration;
use tokio::time::sleep;

/// The service hashes about this much for one request.
const BLOCK_BYTES: u64 = 16 << 20;

/// A client's copy of one of a run's files.
pub struct Printing<W> {
    file: RunFile,
    out: W,
    /// Of the next byte.
    offset: usize,
    /// What was printed of `stdout`, each with its offset.
    blocks: Vec<(usize, blake3::Hasher)>,
    /// Whether the file was asked for again after some of it had come. A restore may have replaced it in between.
    has_seam: bool,
}

impl<W: Write> Printing<W> {
    pub fn new(file: RunFile, offset: usize, out: W) -> Self {
        Self { file, out, offset, blocks: Vec::new(), has_seam: false }
    }

    /// A reader that stops early is no error.
    fn print(&mut self, chunk: &[u8]) -> Result {
        if self.file == RunFile::Stdout {
            let open = self.blocks.pop_if(|(_, hasher)| hasher.count() < BLOCK_BYTES);
            let (start, mut hasher) = open.unwrap_or_else(|| (self.offset, blake3::Hasher::new()));
            hasher.update(chunk);
            self.blocks.push((start, hasher));
        }
        self.offset += chunk.len();
        match self.out.write_all(chunk).and_then(|()| self.out.flush()) {
            Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
            written => written.map_err(Error::cannot("print")),
        }
    }
}

impl Client {
    /// How much `stdout` and `stderr` hold from terms that are over.
    pub async fn printed(&self, id: &str) -> Result<[usize; 2]> {
        // The refusal of a `HEAD` would have no words.
        self.glance(id).await?;
        let mut lengths = [0; 2];
        for (length, file) in lengths.iter_mut().zip([RunFile::Stdout, RunFile::Stderr]) {
            let response = self.head(id, file, FIRST_OUTAGE_MAX).await?;
            let start = number(&response, START_HEADER).filter(|_| file == RunFile::Stdout).unwrap_or(0);
            *length = match number(&response, RESUMED_HEADER) {
                Some(resumed) => resumed.saturating_sub(start).min(length_in(&response)?),
                None if self.glance(id).await?.status.is_over() => length_in(&response)?,
                // An earlier release doesn't tell.
                None => 0,
            };
        }
        Ok(lengths)
    }

    /// It changes when a resume starts `stdout` afresh.
    pub async fn stdout_start(&self, id: &str) -> Result<Option<usize>> {
        Ok(number(&self.head(id, RunFile::Stdout, FIRST_OUTAGE_MAX).await?, START_HEADER))
    }

    /// Fails if the service lacks some of what a run that has succeeded has printed.
    pub async fn check_stdout(&self, id: &str) -> Result {
        let response = self.head(id, RunFile::Stdout, OUTAGE_MAX).await?;
        match (number(&response, LENGTH_HEADER), number(&response, PRINTED_HEADER)) {
            (Some(here), Some(printed)) if here < printed => Err(Error::Conflict(format!(
                "the service has only {here} of the {printed} bytes of `stdout`: the rest was printed on another machine, \
                 or after its folder's backup"
            ))),
            _ => Ok(()),
        }
    }

    /// Fails if the run's `stdout` no longer has the bytes that were printed from it.
    pub async fn check_seams<W>(&self, id: &str, stdout: &Printing<W>) -> Result {
        for (start, hasher) in stdout.blocks.iter().filter(|_| stdout.has_seam) {
            let range = format!("{start}..{}", *start as u64 + hasher.count());
            let request =
                || self.request(Method::HEAD, &["runs", id, stdout.file.name()]).header(DIGEST_RANGE_HEADER, &range);
            let response = self.send(request, OUTAGE_MAX).await?;
            if response.headers().get(DIGEST_HEADER).is_some_and(|digest| *digest != hasher.finalize().to_string()) {
                return Err(Error::Conflict(format!(
                    "run {id} has succeeded, but what was printed here isn't its `stdout`: that was replaced meanwhile, as \
                     by a restore"
                )));
            }
        }
        Ok(())
    }

    /// Gives the run once it has ended, and all that it had printed by then is copied. A resume or a restore may take an
    /// ending back at any moment until then.
    pub async fn follow_to_end(
        &self,
        id: &str,
        stdout: &mut Printing<impl Write>,
        stderr: &mut Printing<impl Write>,
    ) -> Result<Run> {
        loop {
            tokio::try_join!(self.follow(id, stdout), self.follow(id, stderr))?;
            let run = self.run(id).await?;
            if run.status.is_over() && self.has_all(id, stdout).await? {
                return Ok(run);
            }
        }
    }

    /// Copies the file until the run ends.
    pub async fn follow(&self, id: &str, printing: &mut Printing<impl Write>) -> Result {
        let file = printing.file;
        loop {
            printing.has_seam = !printing.blocks.is_empty();
            let query = format!("follow=true&offset={}", printing.offset);
            let request = || self.request_with(Method::GET, &["runs", id, file.name()], Some(&query));
            let mut response = self.send(request, OUTAGE_MAX).await?;
            if file != RunFile::Stdout {
                printing.offset = printing.offset.max(number(&response, START_HEADER).unwrap_or(0));
            }
            while let Ok(chunk) = response.chunk().await {
                match chunk {
                    Some(chunk) => printing.print(&chunk)?,
                    // A proxy can make a broken answer look whole, so only the run's status and the file's length tell.
                    None if self.run(id).await?.status.is_over() && self.has_all(id, printing).await? => return Ok(()),
                    None => break,
                }
            }
            sleep(RETRY_PAUSE_MAX.mul_f64(fastrand::f64())).await;
        }
    }

    async fn has_all<W>(&self, id: &str, printing: &Printing<W>) -> Result<bool> {
        Ok(printing.offset >= length_in(&self.head(id, printing.file, OUTAGE_MAX).await?)?)
    }

    async fn head(&self, id: &str, file: RunFile, outage_max: Duration) -> Result<Response> {
        self.send(|| self.request(Method::HEAD, &["runs", id, file.name()]), outage_max).await
    }
}

fn length_in(response: &Response) -> Result<usize> {
    number(response, LENGTH_HEADER)
        .ok_or_else(|| Error::Failed(format!("the service's answer lacks the header `{LENGTH_HEADER}`")))
}

fn number(response: &Response, header: &str) -> Option<usize> {
    response.headers().get(header)?.to_str().ok()?.parse().ok()
}
