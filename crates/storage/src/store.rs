//! The engine's handle on the state folder.

use crate::Origin;
use bytes::Bytes;
use offshoot_graph::Location;
use offshoot_os::{create_private_dir, path_bytes, path_from_bytes, sync_dir};
use offshoot_sinks::commit;
use offshoot_sinks::root::SinkRoot;
use offshoot_sinks::sink::Sinks;
use offshoot_sources::intake::Intake;
use offshoot_state::error::{Context, Error, Result, fail};
use offshoot_state::events::{Observer, OutputEvent};
use offshoot_state::folder::{DATA, Folder};
use offshoot_state::footprint;
use offshoot_state::journal::entry::Summary;
use offshoot_state::journal::{Entry, Header, Journal};
use offshoot_state::mirror::{Mirror, Ownership};
use offshoot_state::remote::questions::{Line, Question, ask};
use offshoot_state::remote::reach::Reach;
use offshoot_state::remote::wait;
use offshoot_state::root::Root;
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_state::staging::first_area;
use offshoot_treatment::Fault;
use std::io::{Read, Write};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// What earlier incarnations of the root left.
#[derive(Debug)]
pub struct Recovered {
    pub run: Vec<u8>,
    /// In order, from the last snapshot on.
    pub records: Vec<Vec<u8>>,
}

/// The run's record and its local sources and sinks. `append`, `commit` and `compact` are for one thread.
pub struct Store {
    root: Option<SinkRoot>,
    pub(crate) last_ending: Option<Vec<u8>>,
    pub(crate) stdin: Arc<Intake>,
    pub(crate) line: OnceLock<Line>,
    pub(crate) reach: Reach,
    pub(crate) snapshots: offshoot_sources::snapshot::Snapshots,
}

impl Store {
    pub(crate) fn with(root: Option<SinkRoot>) -> Self {
        Self {
            root,
            last_ending: None,
            stdin: Arc::default(),
            line: OnceLock::new(),
            reach: Reach::default(),
            snapshots: Default::default(),
        }
    }

    /// A store with no folder, for checking programs and for engines other than the root.
    pub fn detached() -> Arc<Self> {
        Arc::new(Self::with(None))
    }

    /// Starts the record of a new run. `run` is given back by [`Store::open`], and relative paths start from `base`.
    /// Here and in `open`, `dir` may be an `s3://` URL.
    pub fn create(dir: &Path, run: &[u8], base: &Path, observer: Observer) -> Result<Arc<Self>, Error> {
        let store = Self::create_unsynced(dir, run, base, Origin::new(), observer)?;
        store.begin_saving().map(|()| store)
    }

    /// The second half of [`Store::create`].
    pub fn begin_saving(&self) -> Result<(), Error> {
        let root = self.root()?;
        if root.folder.is_mirrored() {
            root.folder.check_server()?;
            // It has no lock, so only this keeps a second new run from taking the folder.
            root.journal.sync()?;
        }
        // The run starts without waiting for this. A failure is remembered, and reported by the next sync.
        let (journal, [data, parent]) = (root.journal.clone(), [DATA, ".."].map(|name| root.folder.path.join(name)));
        let _ = std::thread::Builder::new().spawn(move || (sync_dir(&data), journal.sync(), sync_dir(&parent)));
        Ok(())
    }

    /// The first half. A state in object storage isn't this run's until it has been synced.
    pub fn create_unsynced(
        dir: &Path,
        run: &[u8],
        base: &Path,
        origin: Origin,
        observer: Observer,
    ) -> Result<Arc<Self>, Error> {
        let (folder, new_folders) = make_folder(dir)?;
        let header = Header {
            run_id: origin.run_id,
            created_ns: origin.began_ns,
            base: path_bytes(&std::path::absolute(base).cant("find", base)?).to_vec(),
            run: run.to_vec(),
            ledger_len: 0,
        };
        let folder = Arc::new(folder);
        let journal = Journal::create(&folder, header.clone())?;
        let state = (!folder.is_mirrored()).then_some(&*folder.path);
        let area = first_area(header.run_id, state, &path_from_bytes(&header.base));
        journal.append(&Entry::Area(path_bytes(&area)))?;
        let root = Root::new(folder, journal, &header, 1, vec![area], observer);
        if !root.folder.is_mirrored() {
            offshoot_state::seal::begin(&root)?;
        }
        root.folder.path.ancestors().take(new_folders.max(1)).for_each(|made| root.unsynced.lock().name(made));
        Ok(Arc::new(Self::with(Some(SinkRoot::new(root)))))
    }

    /// Says, before a new run reads anything, that its working directory holds what was uploaded for it. Those files are
    /// then known by what a restore from a backup keeps. With the state in object storage, its outputs there are backed up.
    pub fn note_uploaded_base(&self) -> Result<(), Fault> {
        let root = self.root()?;
        let folder = root.base().canonicalize().cant("open", root.base())?;
        offshoot_state::own_folder::Backup::begin(root)?;
        root.journal.append(&Entry::Uploaded(path_bytes(root.uploaded.get_or_init(|| folder))))
    }

    /// No output may replace this file, which must exist.
    pub fn note_events_copy(&self, path: &Path) {
        if let (Some(root), Ok(path)) = (&self.root, path.canonicalize()) {
            _ = root.events_copy.set(path);
        }
    }

    /// 1 for the root that started the run, and one more for each that resumed it.
    pub fn incarnation(&self) -> u32 {
        self.root.as_ref().map_or(0, |root| root.incarnation)
    }

    /// When the run's first root began.
    pub fn began_at(&self) -> Option<SystemTime> {
        Some(UNIX_EPOCH + Duration::from_nanos(self.root.as_ref()?.created_ns.try_into().ok()?))
    }

    /// From now on a relative path fails the run for this reason, unless it is an output's and that `may_write`.
    pub fn lose_base(&self, why: String, may_write: bool) {
        _ = self.root().map(|root| root.lost_base.set(offshoot_state::root::LostBase { why, may_write }));
    }

    /// Says that this process's open files are a service's, and not those of whoever asked for the run.
    pub fn note_served(&self) {
        _ = self.root().map(|root| root.served.set(()));
    }

    /// Limits what `stdin`, `stdout`, `append` and stored streams together may keep in the state folder.
    pub fn set_spool_quota(&self, bytes: u64) {
        if let Some(root) = &self.root {
            root.folder.quota.set_limit(bytes);
        }
    }

    /// Replaces the process's own streams for `stdin()` and `stdout()`, before either has started.
    pub fn set_stdio(&self, input: Box<dyn Read + Send>, output: Box<dyn Write + Send>) {
        if let Some(root) = &self.root {
            self.stdin.read_from(input);
            root.stdout.write_to(output);
        }
    }

    /// For a resumed run: fails if its saved `stdin()` had ended, and this process is given another input. It waits
    /// for that input, for as long as `may_wait` agrees.
    pub fn check_input(
        &self,
        answers: crate::InputAnswers,
        may_wait: impl Fn() -> Result<bool, Fault>,
    ) -> Result<(), Fault> {
        let root = self.root()?;
        self.stdin.check_offer(root, answers, may_wait)
    }

    /// The process has been signalled to stop. Whatever feeds `stdin()` may have been too, so its end no longer counts.
    pub fn note_signal(&self) {
        self.stdin.note_signal();
    }

    /// Adds a record to the journal. Without `sync`, a power loss may drop it and those after it.
    pub fn append(&self, record: &[u8], sync: bool) -> Result<(), Fault> {
        let root = self.root()?;
        if root.keeps_records {
            root.journal.append(&Entry::Record(record))?;
        }
        if sync { self.sync() } else { Ok(()) }
    }

    /// Says for good how `main` has ended, or that it goes on again. Any thread may, and also after a commit has failed.
    pub fn note_ending(&self, note: Option<Vec<u8>>) -> Result<(), Fault> {
        self.root()?.journal.append(&Entry::Ending(note)).and_then(|()| self.sync())
    }

    /// The last that an earlier root has given to [`Self::note_ending`].
    pub fn last_ending(&self) -> Option<&[u8]> {
        self.last_ending.as_deref()
    }

    /// Makes the journal durable, with the folders that lead to it.
    pub fn sync(&self) -> Result<(), Fault> {
        let root = self.root()?;
        let new_folders = std::mem::take(&mut *root.unsynced.lock());
        new_folders.run()?;
        root.journal.sync()
    }

    /// Acknowledges the saved states of sinks together with a record: after a crash, all of them count or none.
    /// A state at or below what is acknowledged changes nothing.
    pub fn commit(&self, record: &[u8], acks: &[&[u8]]) -> Result<(), Fault> {
        self.acknowledge(record, acks, false)
    }

    /// The same for stored streams, after a commit has failed that the next root may have to take back.
    pub fn salvage(&self, record: &[u8], acks: &[&[u8]]) -> Result<(), Fault> {
        self.acknowledge(record, acks, true)
    }

    fn acknowledge(&self, record: &[u8], acks: &[&[u8]], is_salvage: bool) -> Result<(), Fault> {
        let root = self.root()?;
        let record = if root.keeps_records { record } else { &[] };
        let committed = root.folder.quota.while_freeing(|| commit::commit(root, record, acks, is_salvage));
        if committed.as_ref().is_err_and(|fault| !matches!(fault, Fault::Outage(_))) && root.folder.is_mirrored() {
            // A later root may have published what this one staged. Only a write to the record can rule that out.
            root.journal.append(&Entry::Incarnation(root.incarnation)).and_then(|()| root.journal.sync())?;
        }
        committed
    }

    /// How long writers wait at a full quota, while nothing is freed.
    pub fn set_patience(&self, length: std::time::Duration) {
        self.root().iter().for_each(|root| root.folder.quota.set_patience(length));
    }

    /// How much stream data doesn't count against the quota.
    pub fn set_allowance(&self, bytes: u64) {
        self.root().iter().for_each(|root| root.folder.quota.set_allowance(bytes));
    }

    /// While that `is_due`, the output of commands is stored whatever the quota.
    pub fn save_last_output(&self, is_due: bool) {
        self.root().iter().for_each(|root| root.folder.quota.set_ending(is_due));
    }

    /// Makes a record durable, and then drops what each source has before a saved state. `stdin` has no key.
    pub fn trim<'a>(
        &self,
        record: &[u8],
        sources: impl Iterator<Item = (Option<&'a [u8]>, &'a [u8])>,
    ) -> Result<(), Fault> {
        let root = self.root()?;
        root.folder.quota.while_freeing(|| {
            offshoot_sinks::reinstating::note_trim(root)?;
            self.append(record, true)?;
            for (key, state) in sources.filter(|_| root.keeps_records) {
                let offset = offshoot_state::encoding::decode(state)?;
                match key {
                    Some(key) => offshoot_state::staging::Segments::new(root, offshoot_state::stored_stream::id(key))
                        .trim_below(offset)?,
                    None => self.stdin.trim(offset),
                }
            }
            Ok(())
        })
    }

    /// The finished sink with this state will never start again, and nothing will read what it has stored.
    pub fn retire(&self, state: &[u8]) -> Result<(), Fault> {
        offshoot_sinks::stored::remove(self.root()?, &offshoot_state::encoding::decode(state)?)
    }

    /// Whether committing this state ends `stdout`. All other outputs are visible by the time that `commit` returns.
    pub fn ends_stdout(ack: &[u8]) -> bool {
        offshoot_state::encoding::decode::<SinkState>(ack)
            .is_ok_and(|state| state.kind == Kind::Stdout && state.complete)
    }

    /// Whether the state is that of a stream that the run stores for itself.
    pub fn is_stored_stream(ack: &[u8]) -> bool {
        offshoot_state::encoding::decode::<SinkState>(ack).is_ok_and(|state| state.kind == Kind::Stored)
    }

    /// Whether the next root may have to take a commit of this state back, which it can only do for the last.
    pub fn may_be_revoked(ack: &[u8]) -> bool {
        offshoot_state::encoding::decode::<SinkState>(ack).is_ok_and(|state| state.kind == Kind::Uploads)
    }

    /// Calls `then`, on any thread, once all that `stdout` has acknowledged is printed, or can't be.
    pub fn when_printed(&self, then: impl FnOnce(Result<(), Fault>) + Send + 'static) {
        match self.root() {
            Ok(root) => root.stdout.when_printed(root, Box::new(then)),
            Err(fault) => then(Err(fault)),
        }
    }

    /// Whether the journal's name no longer leads to all that this root has written, as after a restore of its folder.
    pub fn is_displaced(&self) -> bool {
        self.root.as_ref().is_some_and(|root| root.journal.is_displaced())
    }

    /// Whether another root can take the run over while this one lives.
    pub fn can_be_taken_over(&self) -> bool {
        self.root.as_ref().is_some_and(|root| root.folder.is_mirrored())
    }

    /// Asks whether that has happened, from any thread. Without this, only the next sync would find it out.
    pub fn ownership(&self, patience: Duration) -> Ownership {
        self.root.as_ref().map_or(Ownership::Ours, |root| root.folder.ownership(patience))
    }

    /// For a success. Fails if another run has replaced an output, or one is of an abandoned attempt. Like `commit`, it is for one thread.
    pub fn check_outputs(&self) -> Result<(), Fault> {
        let root = self.root()?;
        footprint::check_replaced_are_unread(root)?;
        offshoot_state::reads::unmatched::check_earlier_reads(root)?;
        offshoot_sinks::rivals::await_renames(root)?;
        offshoot_sinks::remote::roll_call::check_listed(root)?;
        footprint::check_outputs(root).and_then(|()| crate::recalling::check_nothing_is_stranded(root))
    }

    /// Replaces all earlier records by these, in one step.
    pub fn compact(&self, snapshot: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<(), Fault> {
        let root = self.root()?;
        let backup = root.backup.lock();
        let compact = || root.journal.compact(snapshot, backup.as_ref().map_or(Ok(None), |backup| backup.snapshot())?);
        root.folder.quota.while_freeing(|| if root.keeps_records { compact() } else { Ok(()) })
    }

    /// Does all that could still fail a run that has succeeded, and leaves the store open.
    pub fn confirm_success(&self) -> Result<(), Fault> {
        let root = self.root()?;
        root.stdout.drain(root, true)?;
        self.check_outputs()?;
        root.journal.sync()
    }

    /// Ends the run, and wakes every step that waits. It first writes out what `stdout` has acknowledged: all of it
    /// after a success, and otherwise for as long as it is being read. An error means that stdout was closed first,
    /// or that another run has replaced an output, so that the run has failed after all. Only a success removes staged and stored data.
    pub fn finish(&self, succeeded: bool) -> Result<(), Fault> {
        let Some(root) = &self.root else { return Ok(()) };
        self.stdin.stop();
        let drained = root.stdout.drain(root, succeeded);
        root.stdout.stop(&root.journal);
        let verdict = drained.and_then(|()| if succeeded { self.check_outputs() } else { Ok(()) });
        // After a power loss, a journal that lacked its last records would want the data again.
        let keep = |fault: &Fault| {
            let notice = format!("can't remove what the run has staged: {}", Error::from(fault.clone()));
            (root.observer)(OutputEvent::Notice(notice));
        };
        let record = || {
            Sinks::disown_abandoned(root)?;
            offshoot_state::seal::retire(root)?;
            root.journal.sync()
        };
        let is_final = succeeded && verdict.is_ok() && record().inspect_err(keep).is_ok();
        Sinks::close(root, is_final);
        if is_final {
            offshoot_sinks::remote::leftovers::sweep(root);
            offshoot_state::seal::discard(root);
            root.folder.remove_data();
        } else {
            let is_ours = || root.folder.ownership(offshoot_web::patience::FIRST_SILENCE_MAX) == Ownership::Ours;
            _ = offshoot_sinks::remote::exposed::remove_pieces_if(&root.folder.path, is_ours);
        }
        if succeeded { verdict } else { Ok(()) }
    }

    /// Its listing may still be growing.
    pub fn snapshot(self: &Arc<Self>, id: u64) -> Result<offshoot_blobs::Snapshot> {
        offshoot_sources::snapshot::snapshot(&self.for_sources(), id)
    }

    /// As [`Self::compact`], for a run that needs nothing more. What it recorded as it began can be revised too.
    pub fn conclude(&self, last_record: &[u8], revise_run: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let root = self.root()?;
        let revise = |summary: &mut Summary| {
            (summary.secrets, summary.ending) = (None, None);
            if let Some(header) = &mut summary.header {
                revise_run(&mut header.run);
            }
        };
        let compact = || root.journal.compact_and_revise([last_record], None, revise);
        if root.keeps_records { root.folder.quota.while_freeing(compact) } else { Ok(()) }
    }

    /// False if the root finds that an upload has gone which one of these states of sinks names.
    pub fn has_uploads(self: &Arc<Self>, states: &[Bytes]) -> bool {
        let states = states.iter().filter_map(|state| offshoot_state::encoding::decode::<SinkState>(state).ok());
        let is_lost = |state: SinkState| wait(ask(self.clone(), Question::HasLost(state.into()))) == Ok(1);
        !states.filter(|state| state.kind == Kind::Uploads).any(is_lost)
    }

    /// Gives the folder up, though steps that are blocked may still refer to this store.
    pub fn close(&self) {
        if let Some(root) = &self.root {
            self.stdin.stop();
            root.stdout.stop(&root.journal);
            root.journal.close();
            root.folder.close();
        }
    }

    pub(crate) fn root(&self) -> Result<&SinkRoot> {
        self.root.as_ref().map_or_else(|| fail("local files can be read and written only by the root engine"), Ok)
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.close();
    }
}

/// A state folder, and how many folders were made for it.
fn make_folder(dir: &Path) -> Result<(Folder, usize)> {
    match Location::parse(path_bytes(dir)).map_err(Fault::Failed)? {
        Location::Object(_) => return Ok((Folder::mirrored(Mirror::create(dir)?)?, 0)),
        Location::Web(_) => return fail("a web address can't hold a run's state. Use a path or `s3://`"),
        Location::Path(_) => {}
    }
    let missing = std::path::absolute(dir).cant("find", dir)?.ancestors().take_while(|dir| !dir.exists()).count();
    create_private_dir(dir).cant("make the state folder", dir)?;
    Ok((Folder::lock(dir)?, missing))
}

/// The object, unless this engine can't use its bucket in the root's place.
pub fn object_in_reach(store: &Arc<Store>, url: &str) -> Result<offshoot_s3::Object> {
    offshoot_state::remote::reach::object(&store.for_any(), url)
}
