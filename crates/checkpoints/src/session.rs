//! One attempt's dealings with the root: it brings the last checkpoint back, and saves each new one.

use crate::packing::{PACK_BYTES, move_into, pack, unpack};
use crate::{Digest, Kept, Line, Manifest, Reply, Request, Snapshot};
use bytes::Bytes;
use offshoot_filetree::{TreeWriter, remove_tree};
use offshoot_graph::Basis;
use offshoot_os::{read_at, write_at};
use std::collections::HashSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

const PACKS_AT_ONCE: usize = 4;
/// The lists of one checkpoint's packs then take about 40 MiB.
const PACKS_MAX: usize = 256 << 10;
const TURN_ASKED_EVERY: Duration = Duration::from_millis(100);
/// A checkpoint may stand for hours of work, so one failed request doesn't give it up.
const TRIES_MAX: u32 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a root that answers may fail to read a checkpoint. One that is silent is waited for.
const FETCH_FAILING_MAX: Duration = Duration::from_secs(60);

pub struct Session {
    line: Arc<Line>,
    is_wanted: Box<dyn Fn() -> bool + Send + Sync>,
    basis: Basis,
    attempt: u64,
    /// What the root is known to have. `None` until the step is opened, and after any failure.
    saved: Option<Manifest>,
}

pub enum Found {
    Nothing,
    /// It is in the working folder, and the transcripts have this many bytes.
    Checkpoint {
        number: u64,
        printed: [u64; 2],
    },
    Unusable {
        why: String,
    },
}

impl Session {
    pub fn new(line: Arc<Line>, basis: Basis, is_wanted: Box<dyn Fn() -> bool + Send + Sync>) -> Self {
        Self { line, is_wanted, basis, attempt: offshoot_os::random_id(), saved: None }
    }

    /// `aside` is a new folder on the disk of `work`, which changes only once all has been fetched and checked.
    pub fn restore(&mut self, work: &Path, aside: &Path, kept: &Kept, transcripts: [&File; 2]) -> io::Result<Found> {
        let found = match self.fetch(aside, transcripts) {
            Ok(found @ Found::Checkpoint { .. }) => {
                kept.remove_spent_inputs(work, aside).and_then(|()| move_into(aside, work)).map(|()| found)
            }
            // No other failure says anything of the checkpoint.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::InvalidData | ErrorKind::InvalidInput | ErrorKind::Unsupported
                ) =>
            {
                Ok(Found::Unusable { why: error.to_string() })
            }
            other => other,
        };
        _ = remove_tree(aside);
        found
    }

    fn fetch(&mut self, folder: &Path, transcripts: [&File; 2]) -> io::Result<Found> {
        let opened = self.ask_patiently(Request::Open)?;
        self.saved = Some(Manifest::default());
        let manifest = match opened {
            Reply::Manifest(manifest) if manifest.basis == self.basis.digest => manifest,
            Reply::Manifest(_) => {
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "what it rests on has been made anew, or has changed",
                ));
            }
            Reply::Missing => return Ok(Found::Nothing),
            _ => return Err(damaged()),
        };
        offshoot_os::create_private_dir(folder)?;
        let (mut writer, mut printed) = (TreeWriter::new(folder), [0; 2]);
        self.download(&manifest.files, |pack| unpack(pack, &mut writer))?;
        writer.finish()?;
        for ((packs, file), length) in manifest.printed.iter().zip(transcripts).zip(&mut printed) {
            self.download(packs, |pack| write_at(file, *length, pack).map(|()| *length += pack.len() as u64))?;
        }
        _ = self.ask(Request::EndTurn);
        Ok(Found::Checkpoint { number: self.saved.insert(manifest).number, printed })
    }

    fn download(&self, packs: &[Digest], mut take: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        let get = |&digest: &Digest| match self.ask_patiently(Request::Get(digest))? {
            Reply::Pack(pack) if blake3::hash(&pack) == digest => Ok(pack),
            _ => Err(damaged()),
        };
        packs.chunks(PACKS_AT_ONCE).try_for_each(|some| in_parallel(some, get)?.iter().try_for_each(|it| take(it)))
    }

    /// Saves it with the starts of the transcripts, which have these lengths. Trying again won't help if the error is
    /// `InvalidInput`. `work` is the working folder as the command sees it.
    pub fn save(&mut self, snapshot: &Snapshot, work: &Path, transcripts: [(&File, u64); 2]) -> io::Result<()> {
        let earlier = self.saved.take().map_or_else(|| self.ask(Request::Open).map(|_| Manifest::default()), Ok)?;
        match self.send(&earlier, snapshot, work, transcripts) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                self.saved = self.ask(Request::Discard).ok().map(|_| earlier).filter(|it| !it.files.is_empty());
                Err(error)
            }
            sent => sent.map(|manifest| self.saved = Some(manifest)),
        }
    }

    fn send(
        &self,
        earlier: &Manifest,
        snapshot: &Snapshot,
        work: &Path,
        transcripts: [(&File, u64); 2],
    ) -> io::Result<Manifest> {
        self.await_turn()?;
        let mut upload = Upload { session: self, known: earlier.packs().collect(), waiting: vec![], sent: vec![] };
        pack(&snapshot.tree, work, &mut |pack| upload.add(pack))?;
        let (files, mut printed) = (upload.finish()?, earlier.printed.clone());
        for (packs, (file, length)) in printed.iter_mut().zip(transcripts) {
            packs.pop();
            for start in (packs.len() as u64 * PACK_BYTES..length).step_by(PACK_BYTES as usize) {
                let wanted = (length - start).min(PACK_BYTES) as usize;
                let pack = Some(read_at(file, start, wanted)?).filter(|pack| pack.len() == wanted);
                upload.add(pack.ok_or(ErrorKind::UnexpectedEof)?.into())?;
            }
            packs.extend(upload.finish()?);
        }
        let manifest = Manifest { basis: self.basis.digest, number: snapshot.number, files, printed };
        self.ask(Request::Commit(manifest.clone()))?;
        Ok(manifest)
    }

    /// For a command that has succeeded. It doesn't wait for the answer.
    pub fn retire(&self) {
        if self.saved != Some(Manifest::default()) {
            _ = (self.line)(self.basis.step, self.attempt, Request::Retire, &|| false);
        }
    }

    fn ask_patiently(&self, request: Request) -> io::Result<Reply> {
        let mut since = Instant::now();
        loop {
            match self.ask(request.clone()) {
                Err(error) if error.kind() == ErrorKind::Unsupported || !(self.is_wanted)() => return Err(error),
                Err(error) if error.kind() == ErrorKind::TimedOut => since = Instant::now(),
                Err(_) if since.elapsed() < FETCH_FAILING_MAX => {}
                reply => return reply,
            }
            std::thread::sleep(RETRY_PAUSE);
        }
    }

    fn ask(&self, request: Request) -> io::Result<Reply> {
        let mut failures = 0;
        loop {
            match self.ask_once(request.clone()) {
                Ok(Reply::Busy) => {
                    std::thread::sleep(TURN_ASKED_EVERY);
                    self.await_turn()?;
                }
                Ok(Reply::Full) => {
                    return Err(io::Error::new(ErrorKind::InvalidInput, "the disk of the run's state is nearly full"));
                }
                Err(_) if failures + 1 < TRIES_MAX && (self.is_wanted)() => {
                    failures += 1;
                    std::thread::sleep(RETRY_PAUSE);
                }
                reply => return reply,
            }
        }
    }

    fn await_turn(&self) -> io::Result<()> {
        while self.ask_once(Request::TakeTurn)? == Reply::Busy {
            std::thread::sleep(TURN_ASKED_EVERY);
        }
        Ok(())
    }

    fn ask_once(&self, request: Request) -> io::Result<Reply> {
        match (self.is_wanted)() {
            true => (self.line)(self.basis.step, self.attempt, request, &self.is_wanted),
            false => Err(io::Error::other("--grace ended first")),
        }
    }
}

/// Sends the packs of one list after another, but for those that the root has.
struct Upload<'a> {
    session: &'a Session,
    known: HashSet<Digest>,
    waiting: Vec<Bytes>,
    sent: Vec<Digest>,
}

impl Upload<'_> {
    fn add(&mut self, pack: Bytes) -> io::Result<()> {
        if self.sent.len() >= PACKS_MAX {
            let why = format!("it is over {} GiB, or has too many files", (PACKS_MAX as u64 * PACK_BYTES) >> 30);
            return Err(io::Error::new(ErrorKind::InvalidInput, why));
        }
        self.waiting.push(pack);
        if self.waiting.len() < PACKS_AT_ONCE { Ok(()) } else { self.send() }
    }

    fn send(&mut self) -> io::Result<()> {
        let begun = Mutex::new(HashSet::new());
        let is_first = |digest| begun.lock().unwrap_or_else(PoisonError::into_inner).insert(digest);
        let put = |pack: &Bytes| match blake3::hash(pack).into() {
            digest if self.known.contains(&digest) || !is_first(digest) => Ok(digest),
            digest => self.session.ask(Request::Put(digest, pack.clone())).map(|_| digest),
        };
        let digests = in_parallel(&self.waiting, put)?;
        self.waiting.clear();
        self.known.extend(&digests);
        self.sent.extend(digests);
        Ok(())
    }

    fn finish(&mut self) -> io::Result<Vec<Digest>> {
        self.send().map(|()| std::mem::take(&mut self.sent))
    }
}

fn in_parallel<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> io::Result<U> + Sync) -> io::Result<Vec<U>> {
    let work = &work;
    std::thread::scope(|scope| {
        let start = |item| std::thread::Builder::new().spawn_scoped(scope, move || work(item));
        let threads = items.iter().map(start).collect::<io::Result<Vec<_>>>()?;
        threads.into_iter().map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    })
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is damaged")
}
