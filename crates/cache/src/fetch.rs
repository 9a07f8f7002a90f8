//! Looks a command up, and on a hit plays its part.

use crate::dispatcher::{Handler, Stopped};
use crate::entry::{Outputs, Part, Told};
use crate::notes::hash_of_passed_variables;
use crate::reuse::Earlier;
use crate::store::Store;
use offshoot_core::CommandOrder;
use offshoot_graph::{
    Bodies, CacheRequest, CacheTask, CachedPart, CommandEvent, CommandOutcome, CommandOutput, CommandSpec, FileHeader,
    FileTime, Findings, Image, Piece, TIME_STEP_NS,
};
use std::io;
use std::time::SystemTime;

const OUTPUTS: [CommandOutput; 3] = [CommandOutput::Stdout, CommandOutput::Stderr, CommandOutput::Files];
const UNREADABLE: &str = "its entry is damaged, or went away while it was read";
const UNNOTED: &str = "its entry is another project's or step's, and `cache drop` couldn't be told of this one";

enum Found {
    Hit { name: String, outputs: Outputs },
    Miss(String),
}

/// A miss is explained by the first scope that has had a result of the step.
fn look_up(store: &Store, spec: &CommandSpec, request: &CacheRequest, inputs: &[String]) -> io::Result<Found> {
    if spec.has_unpinned_image() {
        return Ok(Found::Miss(Image::UNPINNED.into()));
    }
    let (mut why, platform) = (None, store.platform_of(request));
    for scope in store.scopes() {
        let key = store.key(spec, request, inputs, (scope, &platform))?;
        let name = key.name();
        if store.spoilt.lock().contains(&name) {
            why.get_or_insert(UNREADABLE.into());
        } else if let Some(opened) = store.blobs()?.open(&name)? {
            let Ok((maker, reader)) = store.read_entry(opened, &key, request).and_then(|mut it| Ok((it.label()?, it)))
            else {
                why.get_or_insert(UNREADABLE.into());
                continue;
            };
            match crate::uses::note(store.blobs()?, &name, maker, store.label(request.name.clone())) {
                Ok(()) => return Ok(Found::Hit { name, outputs: reader.into_outputs() }),
                Err(error) => why.get_or_insert(format!("{UNNOTED}: {error}")),
            };
        } else if why.is_none() {
            why = store.last_key(scope, request)?.map(|last| match last == key {
                true => "its entry has been removed".into(),
                false => format!("changed since its last result: {}", key.changes_from(&last).join(", ")),
            });
        }
    }
    Ok(Found::Miss(why.unwrap_or("the cache has no earlier result of this step".into())))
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
        header.notes.origin = self.origin;
        for time in header.notes.folder_times.iter_mut().chain([&mut header.notes.time]).flatten() {
            let later = self.times.len() - self.times.partition_point(|other| other <= time);
            *time = self.now - later as i64 * TIME_STEP_NS;
        }
        header.to_piece()
    }
}

impl Handler {
    pub(crate) fn fetch(&mut self) -> Result<CommandOutcome, Stopped> {
        let (inputs, shared) = (self.digests()?, self.shared.clone());
        let (spec, about) = (self.spec.clone(), self.about.clone());
        let found = match shared.store.settings.place {
            None => Ok(Found::Miss("the run has --no-cache".into())),
            Some(_) => shared.store.briefly(0, move |store| look_up(store, &spec, &about, &inputs)),
        };
        self.conclude(found.unwrap_or_else(|error| {
            shared.warn(&error);
            Found::Miss(format!("the cache can't be read: {error}"))
        }))
    }

    pub(crate) fn reuse(&mut self) -> Result<CommandOutcome, Stopped> {
        let found = self.look_back()?;
        let saved = {
            let mut notebook = self.shared.notebook.lock();
            if found.is_err() {
                notebook.turn_down(self.about.step);
            }
            notebook.sync()
        };
        if let Err(error) = saved() {
            let why = format!("what --reuse takes can't be noted in the run's state: {error}");
            let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
            return Ok(if is_full { CommandOutcome::OverLimit(why) } else { CommandOutcome::Trouble(why) });
        }
        self.conclude(found.unwrap_or_else(|why| Found::Miss(why.into())))
    }

    /// A hit, or why there is none.
    fn look_back(&mut self) -> Result<Result<Found, &'static str>, Stopped> {
        let (shared, identity) = (self.shared.clone(), self.about.identity);
        let load = |state| Earlier::load(state, &shared.store.locale);
        let earlier =
            shared.earlier.get_or_init(|| shared.store.settings.reuses.as_deref().map(load).unwrap_or_default());
        if earlier.around.is_local && !shared.store.is_local() && self.about.asks_for_kind_of_host() {
            return Ok(Err("in the earlier run no host had its `tags` and `gpus`"));
        }
        if self.spec.mounted == Some(Bodies::Locators) && earlier.around.endpoint != shared.store.endpoint {
            return Ok(Err("the earlier run didn't mount objects of this endpoint"));
        }
        if shared.store.settings.place.is_none() && !self.spec.cache_folders.is_empty() {
            return Ok(Err("it may have started from `cache_folders`, and this run has --no-cache"));
        }
        if self.spec.has_unpinned_image() {
            return Ok(Err(Image::UNPINNED));
        }
        // A command that can't be reused needn't wait for the ends of its inputs.
        if let Err(why) = earlier.results_for(&self.about) {
            return Ok(Err(why));
        }
        if shared.store.is_here(&self.about) && earlier.around.variables != hash_of_passed_variables() {
            return Ok(Err("a variable that is passed on has changed"));
        }
        let inputs = self.digests()?;
        let programs = self.spec.host_programs();
        let is_same = |program| earlier.had_same(program, &shared.store.machine);
        if shared.store.is_here(&self.about) && !programs.iter().cloned().all(is_same) {
            return Ok(Err("the program's file has changed"));
        }
        shared.notebook.lock().see_programs(programs);
        let name = format!("{identity:?}{inputs:?}");
        if shared.store.spoilt.lock().contains(&name) {
            return Ok(Err(UNREADABLE));
        }
        let found = earlier.take(&self.about, &inputs, self.rests_on, self.spec.timeout, &shared.notebook);
        Ok(found.map(|outputs| Found::Hit { name, outputs }))
    }

    fn conclude(&mut self, found: Found) -> Result<CommandOutcome, Stopped> {
        match found {
            Found::Miss(why) => {
                (self.shared.hooks.missed)(self.about.name.clone(), why);
                Ok(CommandOutcome::Accepted(CacheRequest::MISS))
            }
            Found::Hit { name, outputs } => {
                if self.play(outputs)?.is_ok() {
                    return Ok(CommandOutcome::Accepted(0));
                }
                // The core takes back what was given, and the next attempt misses.
                self.shared.store.spoilt.lock().insert(name);
                Ok(CommandOutcome::Lost)
            }
        }
    }

    fn play(&mut self, mut outputs: Outputs) -> Result<io::Result<()>, Stopped> {
        self.tell(CommandEvent::Hit { provenance: outputs.provenance, rested_on: outputs.rests_on });
        let is_reused = self.about.task == CacheTask::Reuse;
        for step in (0..self.about.steps.len().max(1)).filter(|_| is_reused) {
            if step > 0 {
                self.retell(Told::NextStep)?;
            }
            self.retell(Told::Log("[its result was taken from an earlier run]\n".into()))?;
        }
        while let Some(told) = outputs.pieces.next_told().transpose() {
            match told {
                Ok(told) => self.retell(told)?,
                Err(error) => return Ok(Err(error)),
            }
        }
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as FileTime;
        let redating = Redating { times: outputs.times, now, origin: offshoot_os::random_id() };
        let mut next = outputs.pieces.next_part();
        while let Ok(Some((number, _))) = next {
            let Some(&output) = OUTPUTS.get(usize::from(number)).filter(|&&it| self.spec.read[it as usize]) else {
                return Ok(Err(io::ErrorKind::InvalidData.into()));
            };
            let (mut room, may_refer) = self.request_for(output)?;
            let mut parts = Vec::new();
            while let Ok(Some((of, part))) = &mut next
                && *of == number
                && room > 0
            {
                let (part, is_all) = match part {
                    Part::Unread(_, Some(chunk)) if may_refer => (CachedPart::Chunk(chunk.clone()), true),
                    Part::Unread(chunk, _) => {
                        next = outputs.pieces.read(*chunk).map(|data| Some((number, Part::Read(Piece::Data(data)))));
                        continue;
                    }
                    Part::Read(Piece::Data(data)) if data.len() > room => {
                        (CachedPart::Piece(Piece::Data(data.split_to(room))), false)
                    }
                    Part::Read(whole) => (CachedPart::Piece(redating.apply(whole.clone())), true),
                };
                if is_all {
                    next = outputs.pieces.next_part();
                }
                room = room.saturating_sub(part.size() + size_of::<Piece>());
                parts.push(part);
            }
            self.tell(match parts.iter().map(|part| part.piece().cloned()).collect() {
                Some(pieces) => CommandEvent::Output { output, pieces },
                None => CommandEvent::CachedOutput { output, parts },
            });
        }
        Ok(next.map(drop))
    }

    fn retell(&mut self, told: Told) -> Result<(), Stopped> {
        let is_saved = matches!(told, Told::Log(_) | Told::Report(_));
        self.tell(match told {
            Told::Log(text) => CommandEvent::Log(text),
            Told::NextStep => CommandEvent::NextStep(0),
            Told::Report(piece) => CommandEvent::Attached(piece.into()),
            Told::Tests(tests) => CommandEvent::Found(Findings { tests: Some(tests), ..Findings::default() }.into()),
        });
        if is_saved { self.order(|order| matches!(order, CommandOrder::LogSaved)).map(drop) } else { Ok(()) }
    }

    /// Waits for one. Gives the most that it takes, and whether that may be references.
    fn request_for(&mut self, wanted: CommandOutput) -> Result<(usize, bool), Stopped> {
        let terms = |order: &CommandOrder| match *order {
            CommandOrder::Read { output, bytes_max } if output == wanted => Some((bytes_max, false)),
            CommandOrder::ReadOrRefer { output, bytes_max } if output == wanted => Some((bytes_max, true)),
            _ => None,
        };
        Ok(terms(&self.order(|order| terms(order).is_some())?).expect("no other is wanted"))
    }
}
