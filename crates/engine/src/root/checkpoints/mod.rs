//! Keeps each command's newest checkpoint with the run's state.
//!
//! A step has a folder, which holds its packs under their hashes, and `manifest`, which is a hash and then what it is of.
//! Packs are durable before a manifest names them, and are removed only after a manifest that doesn't.

mod place;
mod turns;

use offshoot_checkpoints::{Digest, Manifest, Reply, Request};
use offshoot_graph::StepId;
use parking_lot::{Mutex, RwLock};
use place::Place;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;
use turns::Turns;

const MANIFEST: &str = "manifest";
/// The checkpoints of commands that have succeeded stay while they take this much together. The latest always does.
const RETIRED_BYTES_MAX: u64 = 1 << 30;
const RETIRED_MAX: usize = 256;

pub struct Checkpoints {
    place: Place,
    steps: Mutex<HashMap<StepId, Arc<RwLock<Step>>>>,
    /// Oldest first, each with its last attempt and its size.
    retired: Mutex<VecDeque<(StepId, u64, u64)>>,
    turns: Mutex<Turns>,
    /// Whether they have all been removed. Each request holds it.
    is_cleared: RwLock<bool>,
}

#[derive(Default)]
struct Step {
    /// The one attempt that may change it.
    attempt: Option<u64>,
}

fn name_of(pack: &Digest) -> String {
    blake3::Hash::from_bytes(*pack).to_string()
}

fn folder_of(step: StepId) -> String {
    format!("{:032x}", u128::from_be_bytes(step))
}

impl Checkpoints {
    /// `state` is a folder or an `s3://` URL. Nothing is made there until a checkpoint comes.
    pub fn new(state: &Path) -> Self {
        let (steps, retired, turns, is_cleared) = Default::default();
        Self { place: Place::new(state), steps, retired, turns, is_cleared }
    }

    /// It blocks.
    pub fn answer(&self, id: StepId, attempt: u64, request: Request) -> io::Result<Reply> {
        let (is_cleared, folder) = (self.is_cleared.read(), &folder_of(id));
        let step = self.steps.lock().entry(id).or_default().clone();
        if matches!(request, Request::Put(..) | Request::Commit(_) | Request::Discard) && step.read().attempt.is_none()
        {
            // It opened the step at an earlier root.
            step.write().attempt.get_or_insert(attempt);
        }
        let require = |step: &Step| match step.attempt == Some(attempt) && !*is_cleared {
            true => Ok(()),
            false => Err(io::Error::other("another attempt has taken its place")),
        };
        let needs_turn = matches!(request, Request::TakeTurn | Request::Get(_) | Request::Put(..));
        match request {
            _ if needs_turn && !self.turns.lock().take(attempt, Instant::now()) => return Ok(Reply::Busy),
            Request::TakeTurn => {}
            Request::EndTurn => self.turns.lock().end(attempt),
            Request::Open => {
                step.write().attempt = Some(attempt);
                return Ok(self.place.read(folder, MANIFEST)?.map_or(Reply::Missing, |sealed| unseal(&sealed)));
            }
            Request::Get(pack) => {
                return Ok(self.place.read(folder, &name_of(&pack))?.map_or(Reply::Missing, Reply::Pack));
            }
            Request::Put(pack, content) => {
                let step = step.read();
                match require(&step).and_then(|()| self.place.write(folder, &name_of(&pack), content)) {
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(Reply::Full),
                    written => written?,
                }
            }
            Request::Commit(manifest) => {
                self.turns.lock().end(attempt);
                let step = step.write();
                require(&step).and_then(|()| self.commit(folder, &manifest))?;
            }
            Request::Discard => {
                self.turns.lock().end(attempt);
                let step = step.write();
                require(&step).and_then(|()| self.discard(folder))?;
            }
            Request::Retire => {
                self.turns.lock().end(attempt);
                step.write().attempt.get_or_insert(attempt);
                self.retire(id, attempt)?;
            }
        }
        Ok(Reply::Done)
    }

    fn commit(&self, folder: &str, manifest: &Manifest) -> io::Result<()> {
        let mut is_needed = HashMap::<Digest, bool>::new();
        self.place
            .list(folder, |name, _| is_needed.extend(blake3::Hash::from_hex(name).map(|it| (it.into(), false))))?;
        for pack in manifest.packs() {
            *is_needed.get_mut(&pack).ok_or_else(|| io::Error::other("a part of it has left the run's state"))? = true;
        }
        let encoded = postcard::to_stdvec(manifest).expect("it is plain data");
        self.place.sync(folder)?;
        self.place.write(folder, MANIFEST, [blake3::hash(&encoded).as_bytes(), &encoded[..]].concat().into())?;
        self.place.sync(folder)?;
        self.place.remove(folder, is_needed.iter().filter(|(_, is_needed)| !**is_needed).map(|(it, _)| name_of(it)))
    }

    fn discard(&self, folder: &str) -> io::Result<()> {
        let mut unneeded = std::collections::HashSet::new();
        self.place.list(folder, |name, _| unneeded.extend(blake3::Hash::from_hex(name).map(Digest::from)))?;
        if let Some(Reply::Manifest(manifest)) = self.place.read(folder, MANIFEST)?.map(|sealed| unseal(&sealed)) {
            manifest.packs().for_each(|pack| _ = unneeded.remove(&pack));
        }
        self.place.remove(folder, unneeded.iter().map(name_of))
    }

    fn retire(&self, id: StepId, attempt: u64) -> io::Result<()> {
        let mut bytes = 0;
        self.place.list(&folder_of(id), |_, length| bytes += length)?;
        self.retired.lock().push_back((id, attempt, bytes));
        while let Some((id, attempt, _)) = self.next_surplus() {
            let Some(step) = self.steps.lock().get(&id).cloned() else { continue };
            let locked = step.write();
            if locked.attempt == Some(attempt) {
                self.place.remove_folder(&folder_of(id))?;
                let mut steps = self.steps.lock();
                // Otherwise a new attempt is opening it.
                if Arc::strong_count(&step) == 2 {
                    steps.remove(&id);
                }
            }
        }
        Ok(())
    }

    fn next_surplus(&self) -> Option<(StepId, u64, u64)> {
        let mut retired = self.retired.lock();
        let (count, bytes) = (retired.len(), retired.iter().map(|&(.., bytes)| bytes).sum::<u64>());
        retired.pop_front_if(|_| count > RETIRED_MAX || count > 1 && bytes > RETIRED_BYTES_MAX)
    }

    /// For a run that has succeeded.
    pub fn clear(&self) -> io::Result<()> {
        *self.is_cleared.write() = true;
        self.place.remove_folder("")
    }
}

fn unseal(sealed: &[u8]) -> Reply {
    let sound = sealed.split_first_chunk::<32>().filter(|(hash, encoded)| blake3::hash(encoded) == **hash);
    sound.and_then(|(_, encoded)| postcard::from_bytes(encoded).ok()).map_or(Reply::Damaged, Reply::Manifest)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn save(all: &Checkpoints, step: u16, attempt: u64, pack: u8) -> io::Result<Reply> {
        let step = u128::from(step).to_be_bytes();
        all.answer(step, attempt, Request::Put([pack; 32], vec![pack].into()))?;
        all.answer(step, attempt, Request::Commit(Manifest { files: vec![[pack; 32]], ..Manifest::default() }))
    }

    #[test]
    fn only_the_latest_attempt_saves_and_only_its_newest_stays() {
        let state = tempfile::tempdir().unwrap();
        let all = Checkpoints::new(state.path());
        let ask = |attempt, request| all.answer([0; 16], attempt, request).unwrap();
        assert_eq!(ask(1, Request::Open), Reply::Missing);
        [7, 8].into_iter().for_each(|pack| assert_eq!(save(&all, 0, 1, pack).unwrap(), Reply::Done));
        assert!(matches!(ask(2, Request::Open), Reply::Manifest(it) if it.files == [[8; 32]]));
        assert!(save(&all, 0, 1, 9).is_err());
        assert_eq!([7, 8].map(|pack| ask(2, Request::Get([pack; 32]))), [Reply::Missing, Reply::Pack(vec![8].into())]);
        let lacking = Manifest { files: vec![[7; 32]], ..Manifest::default() };
        assert!(all.answer([0; 16], 2, Request::Commit(lacking)).is_err());
    }

    #[test]
    fn those_of_finished_commands_go_oldest_first_unless_the_command_runs_again() {
        let state = tempfile::tempdir().unwrap();
        let all = Checkpoints::new(state.path());
        let ask = |step: usize, attempt, request| all.answer((step as u128).to_be_bytes(), attempt, request).unwrap();
        for step in 0..3 {
            ask(step, 1, Request::Open);
            save(&all, step as u16, 1, 7).unwrap();
            ask(step, 1, Request::Retire);
        }
        ask(0, 2, Request::Open);
        (3..RETIRED_MAX + 2).for_each(|step| drop(ask(step, 1, Request::Retire)));
        assert_eq!([0, 1, 2].map(|step| ask(step, 3, Request::Open) == Reply::Missing), [false, true, false]);
    }
}
