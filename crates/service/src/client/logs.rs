//! Reads a run's log, and carries on exactly where it was if the connection breaks.

use super::{Client, FIRST_OUTAGE_MAX, OUTAGE_MAX, RETRY_PAUSE_MAX, VAIN_DOWNLOADS_MAX, explain};
use crate::model::LogLine;
use crate::{Error, Result};
use offshoot_engine::LogEntry;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use std::collections::HashMap;
use std::io;

impl Client {
    /// A reader that stops early is no error.
    pub async fn logs(
        &self,
        id: &str,
        name: &str,
        follows: bool,
        mut show: impl FnMut(LogEntry<'_>) -> io::Result<()>,
    ) -> Result {
        let marks_end = self.about().await?.ends_logs;
        let end = if marks_end { "end=true&" } else { "" };
        let query = format!("follow={follows}&{end}name={}", utf8_percent_encode(name, NON_ALPHANUMERIC));
        let request = || self.request_with(Method::GET, &["runs", id, "logs"], Some(&query));
        let (mut outage_max, mut breaks) = (FIRST_OUTAGE_MAX, 0);
        // By command and attempt, the entries in this answer, and the place of the last that was shown.
        let mut places = HashMap::<_, (u64, Option<u64>)>::new();
        loop {
            let (mut response, mut pending) = (self.send(request, outage_max).await?, Vec::new());
            let mut is_whole = !marks_end;
            let error = loop {
                match response.chunk().await {
                    Ok(Some(chunk)) => pending.extend(chunk),
                    Ok(None) if is_whole => return Ok(()),
                    Ok(None) => break Error::Failed("the log was cut off on its way from the service".into()),
                    Err(error) => break explain(error),
                }
                is_whole |= pending == b"\n" || pending.ends_with(b"\n\n");
                let whole = pending.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1);
                for line in serde_json::Deserializer::from_slice(pending.drain(..whole).as_slice()).into_iter() {
                    let LogLine { name, attempt, text, hex, offset, .. } =
                        line.map_err(Error::cannot("understand the log"))?;
                    let text = hex.as_deref().and_then(from_hex).unwrap_or(text.into());
                    let (received, shown) = places.entry((name.clone(), attempt)).or_default();
                    *received += 1;
                    // Earlier releases give no offsets.
                    let place = offset.or(Some(*received));
                    if place <= *shown || text.is_empty() {
                        continue;
                    }
                    (*shown, breaks) = (place, 0);
                    match show(LogEntry { name: &name, attempt, text: &text }) {
                        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                        shown => shown.map_err(Error::cannot("print"))?,
                    }
                }
            };
            // A quiet run outlasts the limit on silence.
            breaks += u32::from(!follows || self.run(id).await?.status.is_over());
            if breaks > VAIN_DOWNLOADS_MAX {
                return Err(error);
            }
            places.values_mut().for_each(|(received, _)| *received = 0);
            outage_max = OUTAGE_MAX;
            tokio::time::sleep(RETRY_PAUSE_MAX.mul_f64(fastrand::f64())).await;
        }
    }
}

fn from_hex(hex: &str) -> Option<Vec<u8>> {
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok()).collect()
}
