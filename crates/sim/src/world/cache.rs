//! The cache, which outlasts a run, and the root's requests to it. Entries are evicted at random, and in a storm also
//! while they are read, or after their chunks have been lent. Every third engine can't read those itself.

use super::machine::Task;
use super::{Checked, Due, World};
use crate::check::{Check, Failure};
use crate::oracle::History;
use crate::script::Script;
use bytes::Bytes;
use offshoot_core::{ChunkId, CommandOrder, EngineId, Finished, Input, Memo, Time};
use offshoot_graph::{
    CacheRequest, CacheTask, CachedChunk, CachedPart, CommandEvent, CommandOption, CommandOutcome, CommandOutput,
    CommandSpec, Piece, Provenance, StreamDigest, Value, item,
};
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

const OUTPUTS: [CommandOutput; 3] = [CommandOutput::Stdout, CommandOutput::Stderr, CommandOutput::Files];
const EVICTED_PERCENT: u64 = 25;
/// For each piece.
const VANISHING_PERCENT: u64 = 3;
const REFERRED_PERCENT: u64 = 70;

/// A command's name, and the digests of its inputs.
type Key = (String, Vec<Bytes>);
type Pieces = VecDeque<(usize, Piece)>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Cached(Key),
    /// For `--reuse`: the last attempt with this identity. No two simulated steps have the same.
    Noted([u8; 32]),
}

/// What runs of one program share.
#[derive(Clone, Default)]
pub struct Cache(Rc<RefCell<Content>>);

impl Cache {
    /// How many have shared it so far.
    pub fn runs(&self) -> u64 {
        self.0.borrow().runs
    }
}

#[derive(Default)]
struct Content {
    runs: u64,
    entries: BTreeMap<Entry, (Finished, Pieces)>,
    /// The chunks that hits have referred to, by their addresses, until they vanish.
    chunks: BTreeMap<Bytes, (Key, Bytes)>,
    addresses: u64,
    /// The attempts at the commands that have had an entry, so that the oracle knows what a hit may be.
    history: History,
    /// What attempts have said of themselves.
    accounts: Vec<Finished>,
    /// What the same attempts were seen to read and give, by their commands' names.
    witnessed: BTreeMap<String, Vec<Witness>>,
}

/// What passes between one attempt at a command and its engine.
#[derive(Debug, Default)]
pub struct Witness {
    /// With whether it has ended. Those of `shared` files are left out, as another attempt may have been fed them.
    inputs: BTreeMap<usize, (StreamDigest, bool)>,
    outputs: [StreamDigest; 3],
}

impl Witness {
    pub fn new(spec: &CommandSpec) -> Self {
        let own = spec.inputs().into_iter().enumerate().filter(|(_, option)| *option != CommandOption::Shared);
        Self { inputs: own.map(|(input, _)| (input, (StreamDigest::dating(), false))).collect(), ..Self::default() }
    }

    pub fn see_order(&mut self, order: &CommandOrder) {
        match order {
            CommandOrder::Feed { input, pieces } if let Some((digest, _)) = self.inputs.get_mut(input) => {
                pieces.iter().for_each(|piece| digest.add(piece));
            }
            CommandOrder::EndInput { input } if let Some((_, has_ended)) = self.inputs.get_mut(input) => {
                *has_ended = true
            }
            _ => {}
        }
    }

    pub fn see_event(&mut self, event: &CommandEvent) {
        if let CommandEvent::Output { output, pieces } = event {
            pieces.iter().for_each(|piece| self.outputs[*output as usize].add(piece));
        }
    }

    fn could_have_made(&self, inputs: &[String], outputs: &[[u8; 32]; 3]) -> bool {
        let is_same = |(&input, (digest, has_ended)): (&usize, &(StreamDigest, bool))| {
            !has_ended || blake3::Hash::from_bytes(digest.clone().with_order()).to_string() == inputs[input]
        };
        self.inputs.iter().all(is_same) && self.outputs.each_ref().map(StreamDigest::content) == *outputs
    }
}

pub struct Handler {
    about: CacheRequest,
    key: Key,
    rests_on: Provenance,
    is_follower: bool,
    open_inputs: usize,
    has_succeeded: bool,
    /// What it has yet to give, or is to keep.
    pieces: Pieces,
    is_hit: bool,
    requests: [Option<usize>; 3],
    /// Whether each of those may be answered with references.
    may_refer: [bool; 3],
    events_at: Time,
}

impl Handler {
    fn new(spec: &CommandSpec, about: CacheRequest) -> Self {
        let (Script { name, follows, .. }, rests_on) = (Script::parse(&spec.argv), about.awaited);
        let key = (name, vec![Bytes::new(); spec.inputs().len()]);
        let kept =
            if about.task == CacheTask::Keep { about.outputs.iter().filter(|read| **read).count() + 1 } else { 0 };
        let (open_inputs, (has_succeeded, pieces, is_hit, requests, may_refer, events_at)) =
            (key.1.len() + kept, Default::default());
        let is_follower = follows.is_some();
        Self {
            about,
            key,
            rests_on,
            is_follower,
            open_inputs,
            has_succeeded,
            pieces,
            is_hit,
            requests,
            may_refer,
            events_at,
        }
    }

    fn inputs(&self) -> Vec<String> {
        let text =
            |input: &Bytes| if input.is_empty() { String::new() } else { item::take(&mut input.clone()).to_text() };
        self.key.1.iter().map(text).collect()
    }

    fn take(&mut self, input: usize, pieces: Vec<Piece>) {
        let output = |at| (0..3).filter(|&output| self.about.outputs[output]).nth(at);
        match input.checked_sub(self.key.1.len()).map(output) {
            None => self.key.1[input] = pieces[0].parts().1.clone(),
            Some(Some(output)) => self.pieces.extend(pieces.into_iter().map(|piece| (output, piece))),
            Some(None) => self.has_succeeded = pieces == [Piece::Data(item::to_bytes(&Value::Int(0)))],
        }
    }

    /// The next piece, if it has been asked for.
    fn give(&mut self) -> Option<CommandEvent> {
        let (output, piece) = self.pieces.front_mut()?;
        let (most, output) = (self.requests[*output].take()?, OUTPUTS[*output]);
        let piece = match piece {
            Piece::Data(data) if data.len() > most => Piece::Data(data.split_to(most)),
            _ => self.pieces.pop_front()?.1,
        };
        Some(CommandEvent::Output { output, pieces: vec![piece] })
    }
}

impl World<'_> {
    /// It starts with what earlier runs have left there.
    pub fn sharing(self, cache: &Cache) -> Self {
        cache.0.borrow_mut().runs += 1;
        let history = cache.0.borrow().history.clone();
        Self { cache: cache.clone(), history, ..self }
    }

    pub(super) fn is_cache_request(&mut self, engine: EngineId, id: u64, order: &CommandOrder) -> bool {
        matches!(order, CommandOrder::Spawn(spec) if spec.cache_request.is_some())
            || self.machine(engine).cache_handlers.contains_key(&id)
    }

    pub(super) fn order_cache_request(&mut self, engine: EngineId, id: u64, order: CommandOrder) -> Checked {
        Failure::unless(engine == self.root, Check::Interface, "a cache request away from the root", engine)?;
        let mut handler = match &order {
            CommandOrder::Spawn(spec) => {
                Handler::new(spec, *spec.cache_request.clone().expect("it is a cache request"))
            }
            _ => self.machine(engine).cache_handlers.remove(&id).expect("it is under way"),
        };
        let mut events = Vec::new();
        match order {
            CommandOrder::Feed { input, pieces } => {
                handler.take(input, pieces);
                events.push(CommandEvent::Fed { input });
            }
            CommandOrder::RestsOn(provenance) => handler.rests_on = provenance,
            CommandOrder::EndInput { .. } => handler.open_inputs -= 1,
            CommandOrder::Read { output, bytes_max } | CommandOrder::ReadOrRefer { output, bytes_max } => {
                handler.requests[output as usize] = Some(bytes_max);
                handler.may_refer[output as usize] = matches!(order, CommandOrder::ReadOrRefer { .. });
            }
            CommandOrder::Stop => events.push(CommandEvent::Finished(CommandOutcome::Lost)),
            _ => {}
        }
        if handler.open_inputs == 0 && events.is_empty() {
            let outcome = match handler.about.task {
                CacheTask::Fetch | CacheTask::Reuse => self.fetch(&mut handler, &mut events),
                CacheTask::Keep => Some(self.keep(&mut handler)?),
            };
            events.extend(outcome.map(CommandEvent::Finished));
        }
        let has_finished = matches!(events.last(), Some(CommandEvent::Finished(_)));
        for event in events {
            handler.events_at = handler.events_at.max(self.soon(self.scenario.timing.disk));
            self.at(handler.events_at, Due::On(engine, Task::Input(Input::Command { id, event })));
        }
        self.progress();
        self.machine(engine).cache_handlers.extend((!has_finished).then_some((id, handler)));
        Ok(())
    }

    fn fetch(&mut self, handler: &mut Handler, events: &mut Vec<CommandEvent>) -> Option<CommandOutcome> {
        let cache = self.cache.clone();
        let Content { entries, chunks, addresses, .. } = &mut *cache.0.borrow_mut();
        let is_reuse = handler.about.task == CacheTask::Reuse;
        let entry = if is_reuse { Entry::Noted(handler.about.identity) } else { Entry::Cached(handler.key.clone()) };
        if !handler.is_hit {
            if self.dice.percent(EVICTED_PERCENT) {
                entries.remove(&entry);
            }
            let stands =
                |it: &Finished| !is_reuse || (it.rests_on == handler.rests_on && it.inputs == handler.inputs());
            let Some((finished, pieces)) = entries.get(&entry).filter(|(finished, _)| stands(finished)) else {
                return Some(CommandOutcome::Accepted(CacheRequest::MISS));
            };
            (handler.pieces, handler.is_hit) = (pieces.clone(), true);
            events.push(CommandEvent::Hit { provenance: finished.provenance, rested_on: finished.rests_on });
            self.count("cache hits");
            if handler.is_follower {
                self.count("followers reused");
            }
        }
        while let Some(event) = handler.give() {
            if !self.weather.is_calm() && self.dice.percent(VANISHING_PERCENT) {
                entries.remove(&entry);
                self.effort.disturbed = true;
                self.count("cache entries lost while read");
                return Some(CommandOutcome::Lost);
            }
            events.push(match event {
                CommandEvent::Output { output, pieces } if handler.may_refer[output as usize] => {
                    let refer = |piece| match piece {
                        Piece::Data(data) if self.dice.percent(REFERRED_PERCENT) => {
                            *addresses += 1;
                            let (address, checksum) =
                                (Bytes::from(addresses.to_string()), offshoot_core::checksum(&data));
                            chunks.insert(address.clone(), (handler.key.clone(), data.clone()));
                            CachedPart::Chunk(CachedChunk { address, len: data.len() as u64, checksum })
                        }
                        piece => CachedPart::Piece(piece),
                    };
                    CommandEvent::CachedOutput { output, parts: pieces.into_iter().map(refer).collect() }
                }
                event => event,
            });
        }
        handler.pieces.is_empty().then_some(CommandOutcome::Accepted(0))
    }

    pub(super) fn read_cached(&mut self, engine: EngineId, wanted: Vec<(ChunkId, Bytes)>) {
        let cache = self.cache.clone();
        let Content { entries, chunks, .. } = &mut *cache.0.borrow_mut();
        for (chunk, address) in wanted {
            if !self.weather.is_calm()
                && self.dice.percent(VANISHING_PERCENT)
                && let Some((key, _)) = chunks.remove(&address)
            {
                entries.remove(&Entry::Cached(key));
                self.effort.disturbed = true;
                self.count("cached chunks lost after they were lent");
            }
            let found = chunks.get(&address).filter(|_| engine == self.root || !engine.is_multiple_of(3));
            if found.is_some() && engine != self.root {
                self.count("cached chunks read away from the root");
            }
            let read = Input::CachedRead(chunk, found.map(|(_, bytes)| bytes.clone()));
            self.later(self.scenario.timing.disk, engine, Task::Input(read));
        }
    }

    pub(super) fn check_kept_chunk(&self, address: &Bytes, bytes: &Bytes) -> Checked {
        let is_right = self.cache.0.borrow().chunks.get(address).is_none_or(|(_, known)| known == bytes);
        Failure::unless(is_right, Check::Interface, "a chunk is kept under another's address", bytes.len())
    }

    pub(super) fn note_witness(&mut self, name: &str, witness: Witness) {
        self.cache.0.borrow_mut().witnessed.entry(name.into()).or_default().push(witness);
    }

    /// `--reuse` can find only small outputs again here.
    pub(super) fn remember(&mut self, memo: Memo) {
        let finished = match memo {
            Memo::Started { subject, .. } => {
                return drop(self.cache.0.borrow_mut().entries.remove(&Entry::Noted(subject.identity)));
            }
            Memo::Unheard => {
                return self.cache.0.borrow_mut().entries.retain(|entry, _| !matches!(entry, Entry::Noted(_)));
            }
            Memo::Ended { finished: None, .. } => return,
            Memo::Ended { finished: Some(finished), .. } => *finished,
        };
        self.cache.0.borrow_mut().accounts.push(finished.clone());
        let outputs: Option<Vec<_>> = finished.small.iter().cloned().collect();
        if let Some(outputs) = outputs.filter(|_| self.scenario.reuses) {
            let pieces = (0..).zip(outputs).flat_map(|(output, pieces)| pieces.into_iter().map(move |it| (output, it)));
            let mut content = self.cache.0.borrow_mut();
            content.entries.insert(Entry::Noted(finished.identity), (finished, pieces.collect()));
            content.history.extend(self.history.clone().into_iter().filter(|(name, _)| !self.once.contains(name)));
        }
    }

    fn keep(&mut self, handler: &mut Handler) -> Result<CommandOutcome, Failure> {
        let mut outputs = <[StreamDigest; 3]>::default();
        handler.pieces.iter().for_each(|(output, piece)| outputs[*output].add(piece));
        let (mut content, name) = (self.cache.0.borrow_mut(), &handler.key.0);
        let (inputs, outputs) = (handler.inputs(), outputs.map(|it| it.content()));
        let account = content.accounts.iter().rfind(|it| it.bears_out(&handler.about.identity, &inputs, &outputs));
        if let Some(account) = account.filter(|_| handler.has_succeeded).cloned() {
            let is_true =
                content.witnessed.get(name).into_iter().flatten().any(|it| it.could_have_made(&inputs, &outputs));
            Failure::unless(is_true, Check::Outputs, "a cache entry that no one attempt made", name)?;
            content.history.insert(name.clone(), self.history[name].clone());
            content.entries.insert(Entry::Cached(handler.key.clone()), (account, std::mem::take(&mut handler.pieces)));
        }
        Ok(CommandOutcome::Accepted(0))
    }
}
