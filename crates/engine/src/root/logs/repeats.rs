//! A thawed command sends again what no root has confirmed, and the log may have that already.

use super::file::{Records, name_key};
use super::limit::{Part, is_log_of};
use bytes::{Buf, BytesMut};
use offshoot_core::LogPlace;
use std::collections::{BTreeMap, HashMap};
use std::io;

/// More than a thawed command has kept of its log.
const REPEAT_BYTES_MAX: usize = 4 << 20;

#[derive(Default)]
pub struct Repeats {
    /// The offset and attempt of each log's last record, as far as `scanned`. It spares each thaw a pass over the whole log.
    last_records: HashMap<[u8; 12], (u64, u32)>,
    scanned: u64,
    /// By name and thawed attempt, the text that follows its last confirmed piece.
    expected: BTreeMap<(String, u32), BytesMut>,
}

impl Repeats {
    /// `names` are the logs of a command that goes on as `attempt`. The log has dropped what was before `kept_from`.
    pub fn expect(
        &mut self,
        records: &mut Records,
        kept_from: u64,
        names: &[String],
        attempt: u32,
        confirmed: Option<LogPlace>,
    ) -> io::Result<()> {
        let start = kept_from.max(Records::START);
        self.scan(records, start)?;
        // Nothing else starts in a dormant attempt's place, so without a confirmed piece it is the one before.
        let is_earlier = |other: u32| if confirmed.is_some() { other < attempt } else { other + 1 == attempt };
        let lasts = names.iter().filter_map(|name| self.last_records.get(&name_key(name)));
        let Some(last) = lasts.filter(|(_, it)| is_earlier(*it)).map(|(offset, _)| *offset).max() else {
            return Ok(());
        };
        let after_confirmed = match confirmed {
            Some(place) if records.place(place.offset)? == confirmed => records.at(place.offset)?.map(|(_, next)| next),
            _ => None,
        };
        let mut offset = after_confirmed.unwrap_or(start);
        while offset <= last
            && let Some((entry, next)) = records.at(offset)?
        {
            if is_earlier(entry.attempt) && names.iter().any(|name| name == entry.name) {
                let text = self.expected.entry((entry.name.into(), attempt)).or_default();
                text.extend(entry.text.iter().take(REPEAT_BYTES_MAX - text.len()));
            }
            offset = next;
        }
        Ok(())
    }

    fn scan(&mut self, records: &mut Records, start: u64) -> io::Result<()> {
        if self.scanned < start {
            (self.scanned, self.last_records) = (start, HashMap::new());
        }
        while let Some((entry, next)) = records.at(self.scanned)? {
            self.last_records.insert(name_key(entry.name), (self.scanned, entry.attempt));
            self.scanned = next;
        }
        Ok(())
    }

    /// Leaves out what the log has of it. Text that differs from what was expected is kept whole.
    pub fn cut_from(&mut self, mut part: Part) -> Part {
        if self.expected.is_empty() {
            return part;
        }
        let key = (part.name.clone(), part.attempt);
        let Some(mut saved) = self.expected.remove(&key) else { return part };
        let shared = saved.len().min(part.text.len());
        if saved[..shared] == part.text[..shared] {
            saved.advance(shared);
            part.text.advance(shared);
            self.expected.extend((!saved.is_empty()).then_some((key, saved)));
        }
        part
    }

    pub fn end(&mut self, command: &str, attempt: u32) {
        self.expected.retain(|(name, other), _| *other != attempt || !is_log_of(name, command));
    }
}
