//! Looks a command up, and on a hit plays its part.

use crate::desk::{Errand, Stopped};
use crate::entry::Reader;
use crate::store::Store;
use offshoot_core::CommandOrder;
use offshoot_graph::{
    CacheErrand, CommandEvent, CommandOutcome, CommandOutput, CommandSpec, FileHeader, FileTime, Piece,
};
use std::io;
use std::time::SystemTime;

const OUTPUTS: [CommandOutput; 3] = [CommandOutput::Stdout, CommandOutput::Stderr, CommandOutput::Files];
const LOG_PIECE_BYTES: usize = 64 << 10;
/// Between the times of a hit's files. It is the finest step that all common file systems keep.
const TIME_STEP_NS: i64 = 100;
const UNREADABLE: &str = "its entry is damaged, or went away while it was read";

enum Found {
    Hit { name: String, reader: Box<Reader> },
    Miss(String),
}

fn look_up(store: &Store, spec: &CommandSpec, errand: &CacheErrand, inputs: &[String]) -> io::Result<Found> {
    let Some(platform) = store.expected_platform(errand)? else {
        return Ok(Found::Miss("no cached command has run on such an engine yet".into()));
    };
    let key = store.key(spec, errand, inputs, &platform)?;
    let name = key.name();
    if store.spoilt.lock().contains(&name) {
        return Ok(Found::Miss(UNREADABLE.into()));
    }
    if let Some(opened) = store.shelf()?.open(&name)? {
        let reader = Reader::new(opened, key.digest()).map(Box::new);
        return Ok(reader.map_or_else(|_| Found::Miss(UNREADABLE.into()), |reader| Found::Hit { name, reader }));
    }
    Ok(Found::Miss(match store.last_key(errand)? {
        None => "the cache has no earlier result of this step".into(),
        Some(last) if last == key => "its entry has been removed".into(),
        Some(last) => format!("changed since its last result: {}", key.changes_from(&last).join(", ")),
    }))
}

/// Dates files now, in the order that they had.
struct Redating {
    times: Vec<FileTime>,
    now: FileTime,
    origin: u64,
}

impl Redating {
    fn apply(&self, piece: Piece) -> Piece {
        let Piece::FileStart(header) = &piece else { return piece };
        let mut header = FileHeader::decode(header);
        for time in header.notes.folder_times.iter_mut().chain([&mut header.notes.time]).flatten() {
            let later = self.times.len() - self.times.partition_point(|other| other <= time);
            *time = self.now - later as i64 * TIME_STEP_NS;
        }
        header.notes.origin = self.origin;
        header.to_piece()
    }
}

impl Errand {
    pub(crate) fn fetch(&mut self) -> Result<CommandOutcome, Stopped> {
        let (inputs, shared) = (self.digests()?, self.shared.clone());
        let (spec, about) = (self.spec.clone(), self.about.clone());
        let found = match shared.store.settings.place {
            None => Ok(Found::Miss("the run has --no-cache".into())),
            Some(_) => shared.store.briefly(move |store| look_up(store, &spec, &about, &inputs)),
        };
        let why = match found {
            Ok(Found::Hit { name, reader }) => {
                if self.play(*reader)?.is_ok() {
                    return Ok(CommandOutcome::Accepted(0));
                }
                // The core takes back what was given, and the next attempt misses.
                shared.store.spoilt.lock().insert(name);
                return Ok(CommandOutcome::Lost);
            }
            Ok(Found::Miss(why)) => why,
            Err(error) => {
                shared.warn(&error);
                format!("the cache can't be read: {error}")
            }
        };
        (shared.hooks.missed)(self.about.name.clone(), why);
        Ok(CommandOutcome::Accepted(CacheErrand::MISS))
    }

    fn play(&mut self, mut reader: Reader) -> Result<io::Result<()>, Stopped> {
        self.tell(CommandEvent::Ready);
        for (step, log) in std::mem::take(&mut reader.summary.logs).into_iter().enumerate() {
            if step > 0 {
                self.tell(CommandEvent::NextStep(0));
            }
            for text in log.chunks(LOG_PIECE_BYTES) {
                self.tell(CommandEvent::Log(log.slice_ref(text)));
                self.order(|order| matches!(order, CommandOrder::LogSaved))?;
            }
        }
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as FileTime;
        let redating = Redating { times: std::mem::take(&mut reader.summary.times), now, origin: fastrand::u64(1..) };
        let mut next = reader.next();
        while let Ok(Some((number, _))) = next {
            let Some(&output) = OUTPUTS.get(usize::from(number)).filter(|&&it| self.spec.read[it as usize]) else {
                return Ok(Err(io::ErrorKind::InvalidData.into()));
            };
            let asked =
                self.order(|order| matches!(order, CommandOrder::Read { output: asked, .. } if *asked == output))?;
            let CommandOrder::Read { bytes_max: mut room, .. } = asked else { unreachable!("no other is wanted") };
            let mut pieces = Vec::new();
            while let Ok(Some((of, piece))) = &mut next
                && *of == number
                && room > 0
            {
                let piece = match piece {
                    Piece::Data(data) if data.len() > room => Piece::Data(data.split_to(room)),
                    whole => {
                        let whole = redating.apply(whole.clone());
                        next = reader.next();
                        whole
                    }
                };
                room = room.saturating_sub(piece.size() + size_of::<Piece>());
                pieces.push(piece);
            }
            self.tell(CommandEvent::Output { output, pieces });
        }
        Ok(next.map(drop))
    }
}
