//! Keeps each command's newest checkpoint with the run's state.
//!
//! A step has a folder, which holds its packs under their hashes, and a manifest, which is a hash and then what it is of.
//! Packs are durable before a manifest names them, and are removed only after a manifest that doesn't.
//! In a bucket, each name starts with its root's incarnation and a count, and the highest holds. So no name is used twice, and
//! a write or removal that arrives late is void. A folder has a lock instead.

mod place;
mod turns;

use offshoot_checkpoints::{Digest, Manifest, Reply, Request};
use offshoot_graph::StepId;
use parking_lot::{Mutex, RwLock};
use place::Place;
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use turns::Turns;

const MANIFEST: &str = "manifest";
/// The checkpoints of commands that have succeeded stay while they take this much together. The latest always does.
const RETIRED_BYTES_MAX: u64 = 1 << 30;
const RETIRED_MAX: usize = 256;

pub struct Checkpoints {
    place: Place,
    /// Only a bucket's are counted.
    writes: Option<AtomicU64>,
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
    /// As they were last listed for a reader.
    pack_names: Mutex<HashMap<Digest, Names>>,
}

/// Those of one thing's copies, by incarnation and count. In a folder, and up to 0.3.0, they have neither.
type Names = BTreeMap<(u32, u64), String>;

/// What a step's folder holds.
#[derive(Default)]
struct Contents {
    manifests: Names,
    packs: HashMap<Digest, Names>,
}

/// With the rest of the name.
fn rank_of(name: &str) -> Option<((u32, u64), &str)> {
    let Some((rank, rest)) = name.split_once('.') else { return Some(((0, 0), name)) };
    let (root, count) = rank.split_once('-')?;
    Some((root.parse().ok().zip(count.parse().ok())?, rest))
}

fn name_of(pack: &Digest) -> String {
    blake3::Hash::from_bytes(*pack).to_string()
}

fn folder_of(step: StepId) -> String {
    format!("{:032x}", u128::from_be_bytes(step))
}

impl Checkpoints {
    /// `state` is a folder or an `s3://` URL. Nothing is made there until a checkpoint comes. A run from before 0.6.0
    /// gives no id.
    pub fn new(state: &Path, run: Option<&str>) -> Self {
        let (place, (steps, retired, turns, is_cleared)) = (Place::new(state, run), Default::default());
        let writes = matches!(place, Place::Bucket(_)).then(AtomicU64::default);
        Self { place, writes, steps, retired, turns, is_cleared }
    }

    /// `root` is the incarnation that answers. It blocks.
    pub fn answer(&self, root: u32, id: StepId, attempt: u64, request: Request) -> io::Result<Reply> {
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
                let mut step = step.write();
                step.attempt = Some(attempt);
                // Any root may read.
                return self.manifest(folder, &self.contents(u32::MAX, folder)?);
            }
            Request::Get(pack) => return self.pack(&step.read(), folder, &pack),
            Request::Put(pack, content) => {
                let (step, name) = (step.read(), self.next_name(root, &name_of(&pack)));
                match require(&step).and_then(|()| self.place.write(folder, &name, content)) {
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(Reply::Full),
                    written => written?,
                }
            }
            Request::Commit(manifest) => {
                self.turns.lock().end(attempt);
                let step = step.write();
                *step.pack_names.lock() = HashMap::new();
                require(&step).and_then(|()| self.commit(root, folder, &manifest))?;
            }
            Request::Discard => {
                self.turns.lock().end(attempt);
                let step = step.write();
                require(&step).and_then(|()| self.discard(root, folder))?;
            }
            Request::Retire => {
                self.turns.lock().end(attempt);
                step.write().attempt.get_or_insert(attempt);
                self.retire(root, id, attempt)?;
            }
        }
        Ok(Reply::Done)
    }

    fn next_name(&self, root: u32, of: &str) -> String {
        self.writes.as_ref().map_or(of.into(), |count| format!("{root}-{}.{of}", count.fetch_add(1, Relaxed)))
    }

    fn pack(&self, step: &Step, folder: &str, pack: &Digest) -> io::Result<Reply> {
        let read = || {
            let name = step.pack_names.lock().get(pack).and_then(|names| names.values().next_back().cloned());
            name.map_or(Ok(None), |name| self.place.read(folder, &name))
        };
        if let Some(content) = read()? {
            return Ok(Reply::Pack(content));
        }
        *step.pack_names.lock() = self.contents(u32::MAX, folder)?.packs;
        Ok(read()?.map_or(Reply::Missing, Reply::Pack))
    }

    /// It fails if a later root has written there, so that this one removes nothing.
    fn contents(&self, root: u32, folder: &str) -> io::Result<Contents> {
        let (mut contents, mut is_replaced) = (Contents::default(), false);
        self.place.list(folder, |name, _| {
            let Some((rank, rest)) = rank_of(name) else { return };
            let names = match blake3::Hash::from_hex(rest) {
                Ok(pack) => contents.packs.entry(pack.into()).or_default(),
                Err(_) if rest == MANIFEST => &mut contents.manifests,
                Err(_) => return,
            };
            names.insert(rank, name.to_owned());
            is_replaced |= rank.0 > root;
        })?;
        match is_replaced {
            true => Err(io::Error::other("another root has taken this one's place")),
            false => Ok(contents),
        }
    }

    fn manifest(&self, folder: &str, contents: &Contents) -> io::Result<Reply> {
        let Some(name) = contents.manifests.values().next_back() else { return Ok(Reply::Missing) };
        Ok(unseal(&self.place.read(folder, name)?.ok_or_else(|| io::Error::other("its manifest has just gone"))?))
    }

    fn commit(&self, root: u32, folder: &str, manifest: &Manifest) -> io::Result<()> {
        let Contents { manifests, packs } = self.contents(root, folder)?;
        if !manifest.packs().all(|pack| packs.contains_key(&pack)) {
            return Err(io::Error::other("a part of it has left the run's state"));
        }
        let encoded = postcard::to_stdvec(manifest).expect("it is plain data");
        let name = self.next_name(root, MANIFEST);
        self.place.sync(folder)?;
        self.place.write(folder, &name, [blake3::hash(&encoded).as_bytes(), &encoded[..]].concat().into())?;
        self.place.sync(folder)?;
        // This root may have been replaced during the write.
        self.contents(root, folder)?;
        self.place.remove(folder, manifests.into_values().filter(|it| *it != name))?;
        self.remove_unnamed(folder, packs, manifest)
    }

    fn discard(&self, root: u32, folder: &str) -> io::Result<()> {
        let contents = self.contents(root, folder)?;
        let manifest =
            if let Reply::Manifest(it) = self.manifest(folder, &contents)? { it } else { Manifest::default() };
        self.remove_unnamed(folder, contents.packs, &manifest)
    }

    fn remove_unnamed(&self, folder: &str, mut packs: HashMap<Digest, Names>, manifest: &Manifest) -> io::Result<()> {
        for pack in manifest.packs().collect::<HashSet<_>>() {
            packs.get_mut(&pack).and_then(Names::pop_last);
        }
        self.place.remove(folder, packs.into_values().flat_map(Names::into_values))
    }

    fn retire(&self, root: u32, id: StepId, attempt: u64) -> io::Result<()> {
        let mut bytes = 0;
        self.place.list(&folder_of(id), |_, length| bytes += length)?;
        self.retired.lock().push_back((id, attempt, bytes));
        while let Some((id, attempt, _)) = self.next_surplus() {
            let Some(step) = self.steps.lock().get(&id).cloned() else { continue };
            let locked = step.write();
            if locked.attempt == Some(attempt) {
                self.contents(root, &folder_of(id)).and_then(|_| self.place.remove_folder(&folder_of(id)))?;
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
        all.answer(1, step, attempt, Request::Put([pack; 32], vec![pack].into()))?;
        all.answer(1, step, attempt, Request::Commit(Manifest { files: vec![[pack; 32]], ..Manifest::default() }))
    }

    #[test]
    fn only_the_latest_attempt_saves_and_only_its_newest_stays() {
        let state = tempfile::tempdir().unwrap();
        let all = Checkpoints::new(state.path(), None);
        let ask = |attempt, request| all.answer(1, [0; 16], attempt, request).unwrap();
        assert_eq!(ask(1, Request::Open), Reply::Missing);
        [7, 8].into_iter().for_each(|pack| assert_eq!(save(&all, 0, 1, pack).unwrap(), Reply::Done));
        assert!(matches!(ask(2, Request::Open), Reply::Manifest(it) if it.files == [[8; 32]]));
        assert!(save(&all, 0, 1, 9).is_err());
        assert_eq!([7, 8].map(|pack| ask(2, Request::Get([pack; 32]))), [Reply::Missing, Reply::Pack(vec![8].into())]);
        let lacking = Manifest { files: vec![[7; 32]], ..Manifest::default() };
        assert!(all.answer(1, [0; 16], 2, Request::Commit(lacking)).is_err());
    }

    #[test]
    fn an_attempt_goes_on_saving_at_the_next_root_and_the_replaced_one_spoils_nothing() {
        let state = tempfile::tempdir().unwrap();
        let as_in_bucket = |()| Checkpoints { writes: Some(0.into()), ..Checkpoints::new(state.path(), None) };
        let [old, new] = [(); 2].map(as_in_bucket);
        let ask = |request| new.answer(2, [0; 16], 1, request).unwrap();
        let naming = |pack| Manifest { files: vec![[pack; 32]], ..Manifest::default() };
        old.answer(1, [0; 16], 1, Request::Open).unwrap();
        save(&old, 0, 1, 7).unwrap();
        let first =
            state.path().join(offshoot_storage::CHECKPOINTS_FOLDER).join(folder_of([0; 16])).join("1-1.manifest");
        let written_late = std::fs::read(&first).unwrap();
        // As 0.3.0 named it.
        std::fs::rename(&first, first.with_file_name(MANIFEST)).unwrap();
        assert_eq!(old.answer(1, [0; 16], 1, Request::Open).unwrap(), Reply::Manifest(naming(7)));
        ask(Request::Put([8; 32], vec![8].into()));
        ask(Request::Commit(naming(8)));
        std::fs::write(first, written_late).unwrap();
        assert!(save(&old, 0, 1, 9).is_err());
        assert_eq!(ask(Request::Open), Reply::Manifest(naming(8)));
        ask(Request::Discard);
        assert_eq!([7, 8, 9].map(|pack| ask(Request::Get([pack; 32])) == Reply::Missing), [true, false, true]);
    }

    #[test]
    fn a_removal_that_arrives_late_spares_a_later_pack_with_the_same_bytes() {
        let state = tempfile::tempdir().unwrap();
        let all = Checkpoints { writes: Some(0.into()), ..Checkpoints::new(state.path(), None) };
        let (folder, mut doomed) = (folder_of([0; 16]), Vec::new());
        save(&all, 0, 1, 7).unwrap();
        all.place.list(&folder, |name, _| doomed.push(name.to_owned())).unwrap();
        [8, 7].into_iter().for_each(|pack| assert_eq!(save(&all, 0, 1, pack).unwrap(), Reply::Done));
        let folder = state.path().join(offshoot_storage::CHECKPOINTS_FOLDER).join(folder);
        doomed.iter().for_each(|name| _ = std::fs::remove_file(folder.join(name)));
        // As 0.3.0 named it.
        std::fs::write(folder.join(name_of(&[9; 32])), [9]).unwrap();
        for pack in [7, 9] {
            assert_eq!(all.answer(1, [0; 16], 1, Request::Get([pack; 32])).unwrap(), Reply::Pack(vec![pack].into()));
        }
    }

    #[test]
    fn those_of_finished_commands_go_oldest_first_unless_the_command_runs_again() {
        let state = tempfile::tempdir().unwrap();
        let all = Checkpoints::new(state.path(), None);
        let ask =
            |step: usize, attempt, request| all.answer(1, (step as u128).to_be_bytes(), attempt, request).unwrap();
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
