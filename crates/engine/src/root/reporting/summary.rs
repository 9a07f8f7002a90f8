//! Spares a new root from fetching a long run's log and events, of which it needs only its totals and the numbers of
//! the attempts.
//!
//! The summary is a series of the entries of [`Numbering`] and [`Totals`].
//! Each segment ends in one more, which says how far the summary now
//! covers the log and the events. It is made from the store alone, so any root may add to it, and none has to.

use super::{Report, Totals};
use crate::root::logs::Numbering;
use bytes::{Buf, BufMut};
use futures::future::try_join;
use offshoot_s3::{Result, Task};
use offshoot_storage::series::{Assurance, Author, Segment, Series, SeriesReader, report_url};
use tokio::sync::Mutex;

/// About this much of the log, and of the events, may be left for a new root to read.
pub(super) const STEP_BYTES: u64 = 1 << 20;
/// This much is kept for a run that drops its old events, whose old items never run again.
const ROLLING_BYTES: u64 = 1 << 20;

/// Offsets in the two series.
#[derive(Clone, Copy, Default)]
pub(super) struct Covered {
    pub events: u64,
    pub log: u64,
}

impl Covered {
    pub fn at_end_of(summary: &[u8]) -> Self {
        let Some([_, offsets @ ..]) = summary.last_chunk::<{ Numbering::ENTRY_BYTES }>() else {
            return Self::default();
        };
        let mut offsets = &offsets[..];
        Self { events: offsets.get_u64_le(), log: offsets.get_u64_le() }
    }
}

pub(super) fn series(state: &str) -> Result<Series> {
    Series::at(&report_url(state, "attempts"))
}

pub(super) fn extend_in_background(state: String) {
    static WORKING: Mutex<()> = Mutex::const_new(());
    static NEXT: Mutex<()> = Mutex::const_new(());
    let Ok(place) = NEXT.try_lock() else { return };
    Task::detach(async move {
        let _working = WORKING.lock().await;
        drop(place);
        extend(&state).await
    });
}

async fn extend(state: &str) -> Result<()> {
    let summary = series(state)?;
    let index = summary.index().await?;
    let (mut end, mut assurance) = (index.end, Assurance::default());
    let length = index.end - index.start;
    let mut covered = Covered::at_end_of(
        &summary.clone().reader(index, length.saturating_sub(Numbering::ENTRY_BYTES as u64)).read().await?,
    );
    let open = async |report: Report, offset: &mut u64| {
        let series = Series::at(&report.url(state))?;
        let index = series.index().await?;
        if index.start > 0 && report == Report::Events && length > 2 * ROLLING_BYTES {
            summary.keep_last(ROLLING_BYTES).await?;
        }
        *offset = index.start.max(*offset);
        let skipped = *offset - index.start;
        Result::<_>::Ok((index.end, series.reader(index, skipped)))
    };
    let (mut events, mut log) =
        try_join(open(Report::Events, &mut covered.events), open(Report::Log, &mut covered.log)).await?;
    while covered.events < events.0 || covered.log < log.0 {
        let (lines, records) =
            try_join(read(&mut events, &mut covered.events), read(&mut log, &mut covered.log)).await?;
        let mut entries = Numbering::summarize(&records, &lines);
        entries.extend(Totals::summarize(&lines));
        entries.put_u8(Numbering::FOREIGN_ENTRY);
        entries.put_u64_le(covered.events);
        entries.put_u64_le(covered.log);
        let segment = Segment { author: Author::default(), data: entries.into() };
        if summary.put(end, segment.clone(), &mut assurance).await?.data != segment.data {
            break;
        }
        end += segment.data.len() as u64;
    }
    Ok(())
}

async fn read((end, reader): &mut (u64, SeriesReader), offset: &mut u64) -> Result<Vec<u8>> {
    let bytes = if *offset < *end { reader.read().await? } else { Vec::new() };
    *offset += bytes.len() as u64;
    Ok(bytes)
}
