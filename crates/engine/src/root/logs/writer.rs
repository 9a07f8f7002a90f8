//! Adds to the run's log, on a thread of its own.

use super::attachments::Attachments;
use super::echo::Echo;
use super::file::{Entry, MAGIC, Records};
use super::limit::{Limit, Part, is_log_of};
use super::masks::Masks;
use super::numbering::Numbering;
use super::repeats::Repeats;
use crate::intermittent::Receiver;
use crate::root::reporting::Outbox;
use crate::root::rolling::{Rolling, kept_from};
use bytes::Bytes;
use offshoot_commands::SecretForms;
use offshoot_core::{LogPlace, LogTail};
use offshoot_run::folder::{EARLIER_EVENTS, LOG};
use parking_lot::Mutex;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, UNIX_EPOCH};

/// Entries that are written with one call.
const BATCH_ENTRIES_MAX: usize = 32;
/// How long the echo holds back the start of a line when nothing else is printed.
const QUIET_MAX: Duration = Duration::from_millis(250);
const GAP_NOTE: &str = "[offshoot: lines are missing here, which were lost with an earlier root]\n";
/// What follows a gap may be the rest of a secret, so this much of it is only shown to the mask.
const AFTER_GAP_BYTES: usize = 4 << 10;
const RECALLED_BYTES: u64 = 8 << 20;

/// Each command has one of these under way at most, which bounds their queue.
pub struct Printed {
    pub id: u64,
    pub name: String,
    /// From 1, in this incarnation.
    pub attempt: u32,
    pub text: Bytes,
}

pub enum LogInput {
    Printed(Printed),
    Attached { id: u64, name: String, attempt: u32, piece: Box<offshoot_graph::Attachment> },
    Thawed { id: u64, names: Vec<String>, attempt: u32, tail: Box<LogTail> },
    Ended { command: String, attempt: u32, has_failed: bool },
}

pub struct LogWriter {
    file: File,
    state: PathBuf,
    length: u64,
    last_record: Option<LogPlace>,
    pub(crate) numbering: Arc<Mutex<Numbering>>,
    masks: Masks,
    repeats: Repeats,
    attachments: Attachments,
    limit: Limit,
    /// In place of that limit: for the log, and for the echo if a service keeps it in a file.
    rolling: Option<Rolling>,
    rolling_echo: Option<Rolling>,
    /// The echo shows only what is saved.
    limits_echo: bool,
    /// Gives the Unix time. `time` is the last that was written.
    clock: fn() -> u32,
    time: u32,
}

impl LogWriter {
    /// Carries on after the last whole record. The caller must hold the state folder's lock.
    pub fn open(state: &Path, bytes_max: u64, limits_echo: bool) -> io::Result<Self> {
        let mut file = offshoot_os::private_file_options().append(true).create(true).open(state.join(LOG))?;
        let start = Records::START.max(kept_from(&state.join(LOG)));
        let (mut records, mut end, mut numbering) = (Records::open(state)?, start, Numbering::default());
        // A run whose events have been rotated has gone on for long, and its old items never run again.
        let is_old = state.join(EARLIER_EVENTS).exists();
        let recent_from = if is_old { file.metadata()?.len().saturating_sub(RECALLED_BYTES) } else { 0 };
        let mut last = end;
        while let Some((entry, next)) = records.at(end)? {
            if end >= recent_from || !entry.name.contains('[') {
                numbering.recall(entry.name, entry.attempt);
            }
            (last, end) = (end, next);
        }
        let last_record = records.place(last)?;
        numbering.recall_events(state)?;
        numbering.recall_summary(state)?;
        if end == Records::START {
            file.set_len(0)?;
            file.write_all(MAGIC)?;
        } else {
            file.set_len(end)?;
        }
        let masks = Masks::new(SecretForms::new(&[]));
        Ok(Self {
            file,
            state: state.into(),
            length: end,
            last_record,
            numbering: Arc::new(numbering.into()),
            masks,
            repeats: Repeats::default(),
            attachments: Attachments::new(state),
            limit: Limit::new(bytes_max, end),
            rolling: None,
            rolling_echo: None,
            limits_echo,
            clock: || 0,
            time: 0,
        })
    }

    /// Carries on after all that earlier roots will ever have sent to the store.
    pub(in crate::root) fn follow_earlier_roots(&mut self, outbox: Outbox) -> io::Result<()> {
        let clock = Entry::encoded_clock();
        self.file.write_all(&clock)?;
        // A thawed command's log goes on from those records, and knows them by their offsets.
        let records = [outbox.take_log_over()?, clock].concat();
        self.numbering.lock().recall_records(&records);
        File::options().write(true).open(self.state.join(LOG))?.set_len(self.length)?;
        self.length += records.len() as u64;
        self.file.write_all(&records)
    }

    /// Has reports and artifacts sent to the store, as the log is.
    pub(in crate::root) fn reported(self) -> Self {
        Self { attachments: self.attachments.reported(), ..self }
    }

    pub fn hiding(self, secrets: &[Bytes]) -> Self {
        Self { masks: Masks::new(SecretForms::new(secrets)), attachments: self.attachments.hiding(secrets), ..self }
    }

    pub fn for_state_at(self, place: &Path) -> Self {
        Self { attachments: self.attachments.for_state_at(place), ..self }
    }

    /// Has it take everything, and drop the oldest.
    pub(in crate::root) fn rolling(self, bytes_max: u64, echo: Option<PathBuf>) -> Self {
        let [rolling, rolling_echo] =
            [Some(self.state.join(LOG)), echo].map(|path| Some(Rolling::new(path?, bytes_max)));
        Self { limit: Limit::new(u64::MAX, 0), rolling, rolling_echo, ..self }
    }

    pub fn timed(self) -> Self {
        Self { clock: || UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() as u32), ..self }
    }

    /// Saves and echoes what arrives until the queue closes, and tells `saved` the ids of each batch. After a
    /// failure it only echoes, since the commands of `finally` wait for their answers too.
    pub async fn run(
        mut self,
        mut inputs: Receiver<LogInput>,
        echo: impl Write,
        saved: impl Fn(Vec<u64>, Option<LogPlace>),
        failed: impl Fn(&io::Error),
    ) -> io::Result<()> {
        let mut health = Ok(());
        let (mut echo, mut wrote) = (Echo::new(echo), false);
        let mut is_over = false;
        while !is_over {
            let is_holding = echo.is_holding() || self.masks.is_holding();
            let first = match is_holding {
                true => inputs.queue.recv_timeout(QUIET_MAX),
                false => inputs.next().await.ok_or(RecvTimeoutError::Disconnected),
            };
            is_over = matches!(first, Err(RecvTimeoutError::Disconnected));
            let is_quiet = matches!(first, Err(RecvTimeoutError::Timeout));
            let batch = first.into_iter().chain(inputs.queue.try_iter()).take(BATCH_ENTRIES_MAX);
            let (mut ids, mut parts, mut kept) = (Vec::new(), Vec::new(), Vec::new());
            for input in batch {
                match input {
                    LogInput::Printed(printed) => {
                        ids.push(printed.id);
                        let part = self.part(printed);
                        let part = self.repeats.cut_from(part);
                        self.admit([part], &mut parts, &mut kept);
                    }
                    LogInput::Attached { id, name, attempt, piece } => {
                        ids.push(id);
                        let number = self.numbering.lock().number(&name, attempt);
                        let text = self.attachments.save(&name, number, &piece).into();
                        let part = self.part(Printed { id, name, attempt, text });
                        self.admit([part], &mut parts, &mut kept);
                    }
                    LogInput::Thawed { id, names, attempt, tail } => {
                        ids.push(id);
                        let missing = self.missing(id, &names, attempt, *tail);
                        self.admit(missing, &mut parts, &mut kept);
                    }
                    LogInput::Ended { command, attempt, has_failed } => {
                        let attempt = self.numbering.lock().number(&command, attempt);
                        let lost = self.attachments.end(&command, attempt);
                        self.admit_masked(lost, &mut parts, &mut kept);
                        self.repeats.end(&command, attempt);
                        let held = self.masks.release(|name, other| other == attempt && is_log_of(name, &command));
                        self.admit(held, &mut parts, &mut kept);
                        self.limit.end(&command, attempt, has_failed, &mut kept);
                    }
                }
            }
            let lost = self.attachments.name_what_is_due();
            self.admit_masked(lost, &mut parts, &mut kept);
            let held = self.masks.release(|_, _| is_over);
            self.admit(held, &mut parts, &mut kept);
            health = health.and_then(|()| self.save(&kept, (self.clock)()).inspect_err(&failed));
            wrote |= !parts.is_empty();
            echo.show(&entries(if self.limits_echo { &kept } else { &parts }));
            if !ids.is_empty() {
                saved(ids, self.last_record);
            } else if is_quiet {
                echo.release();
            }
        }
        self.attachments.finish();
        let last = self.limit.finish();
        if self.limits_echo {
            echo.show(&entries(&last));
        }
        echo.release();
        health?;
        // These were held back, for nobody knows how long.
        if wrote { self.save(&last, 0).and_then(|()| self.file.sync_data()) } else { Ok(()) }
    }

    /// What the log lacks of the pieces that roots have confirmed. One that can't be read counts as missing.
    fn missing(&mut self, id: u64, names: &[String], attempt: u32, tail: LogTail) -> Vec<Part> {
        let mut records = Records::open(&self.state).ok();
        let mut has = |place: Option<LogPlace>| {
            place.is_none_or(|place| records.as_mut().is_some_and(|records| records.has(place).unwrap_or(false)))
        };
        let last_had = tail.pieces.iter().rposition(|piece| has(piece.place));
        let has_gap = last_had.is_none() && !has(tail.dropped);
        let mut parts = Vec::new();
        if let Some((records, first)) = records.as_mut().zip(names.first()).filter(|_| !has_gap) {
            let confirmed = last_had.map_or(tail.dropped, |index| tail.pieces[index].place);
            let attempt = self.numbering.lock().number(first, attempt);
            // What can't be read is given again.
            _ = self.repeats.expect(records, kept_from(&self.state.join(LOG)), names, attempt, confirmed);
        }
        if let Some(name) = names.get(tail.dropped_step).filter(|_| has_gap) {
            let attempt = self.numbering.lock().number(name, attempt);
            parts.push(Part { name: name.clone(), attempt, text: GAP_NOTE.into() });
        }
        let mut bytes = 0;
        for (index, piece) in tail.pieces.into_iter().enumerate().filter(|(_, piece)| !piece.text.is_empty()) {
            let Some(name) = names.get(piece.step).cloned() else { continue };
            let is_wanted = if has_gap { bytes >= AFTER_GAP_BYTES } else { Some(index) > last_had };
            bytes += piece.text.len();
            // The mask reads them all, as a secret may begin in a piece that the log has.
            let part = self.part(Printed { id, name, attempt, text: piece.text });
            parts.extend(is_wanted.then(|| self.repeats.cut_from(part)));
        }
        parts
    }

    fn admit(&mut self, new: impl IntoIterator<Item = Part>, all: &mut Vec<Part>, kept: &mut Vec<Part>) {
        for part in new.into_iter().filter(|part| !part.text.is_empty()) {
            self.limit.admit(&part, kept);
            all.push(part);
        }
    }

    fn admit_masked(&mut self, new: Vec<Part>, all: &mut Vec<Part>, kept: &mut Vec<Part>) {
        let new = Vec::from_iter(new.into_iter().map(|part| self.masks.pass(part)));
        self.admit(new, all, kept);
    }

    fn save(&mut self, parts: &[Part], time: u32) -> io::Result<()> {
        let mut encoded = Vec::new();
        if !parts.is_empty() && std::mem::replace(&mut self.time, time) != time {
            Entry::clock(time).encode(&mut encoded);
        }
        for entry in entries(parts) {
            let place = entry.encode(&mut encoded);
            self.last_record = Some(LogPlace { offset: self.length + place.offset, ..place });
        }
        self.length += encoded.len() as u64;
        self.file.write_all(&encoded)?;
        if let Some(echo) = self.rolling_echo.as_mut().filter(|_| !parts.is_empty()) {
            echo.note_length(echo.path.metadata()?.len())?;
        }
        self.rolling.as_mut().map_or(Ok(()), |rolling| rolling.note_length(self.length))
    }

    fn part(&mut self, Printed { name, attempt, text, .. }: Printed) -> Part {
        let attempt = self.numbering.lock().number(&name, attempt);
        self.masks.pass(Part { name, attempt, text })
    }
}

fn entries(parts: &[Part]) -> Vec<Entry<'_>> {
    parts.iter().map(|Part { name, attempt, text }| Entry { name, attempt: *attempt, text }).collect()
}
