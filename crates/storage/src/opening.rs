//! Becoming a run's next root. Whatever could refuse that is checked before anything is published, or anyone stopped.

use crate::store::{Recovered, Store};
use offshoot_graph::Location;
use offshoot_os::path_bytes;
use offshoot_sinks::closed::ClosedFolders;
use offshoot_sinks::piped::PipeReader;
use offshoot_sinks::piped::check_offset as check_stdout_offset;
use offshoot_sinks::printer::printed_part;
use offshoot_sinks::reinstating::{Revocation, WithoutProgress};
use offshoot_sinks::root::SinkRoot;
use offshoot_sinks::sink::Sinks;
use offshoot_sinks::{commit, rolling, unsaved};
use offshoot_state::claims::STDOUT;
use offshoot_state::confidential::Confidential;
use offshoot_state::error::{Context, Error, Result, fail};
use offshoot_state::events::Observer;
use offshoot_state::folder::{Folder, JOURNAL};
use offshoot_state::journal::printing::Piping;
use offshoot_state::journal::{self, Entry, Journal, Summary};
use offshoot_state::lost_disks::LostDisks;
use offshoot_state::mirror::Mirror;
use offshoot_state::own_folder::{self, moved};
use offshoot_state::reads::identities::Identities;
use offshoot_state::reads::relinked::Relinked;
use offshoot_state::remote::audit::Audited;
use offshoot_state::remote::facts::Fact;
use offshoot_state::root::{LostBase, Root};
use offshoot_state::sink_state::{Kind, SinkState};
use offshoot_state::{footprint, seal};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};

type MayTakeOver<'a> = &'a dyn Fn() -> Result<()>;
type TakeRecord<'a> = &'a mut dyn FnMut(&[u8]);

/// A run as its record describes it.
pub(crate) struct Recalled {
    pub root: SinkRoot,
    pub summary: Summary,
    run: Vec<u8>,
    /// The trees that the last commit settled. Its root may have died before it removed their staging folders.
    untidy: Vec<SinkState>,
    /// What the engine's last record was committed with.
    last_acks: Vec<Arc<SinkState>>,
    revocation: Revocation,
}

impl Store {
    /// Becomes the next root of a run, and publishes whatever was acknowledged before the last one stopped. A live
    /// root keeps its local folder, but loses one in object storage, where nothing says whether it is alive.
    pub fn open(dir: &Path, observer: Observer) -> Result<(Arc<Self>, Recovered), Error> {
        let mut records = Vec::new();
        let (store, run) = Self::open_if(
            dir,
            observer,
            PipeReader::default(),
            Vec::new(),
            &|| Ok(()),
            &|_| Some(Vec::new()),
            &mut |record| records.push(record.to_vec()),
        )?;
        Ok((store, Recovered { run, records }))
    }

    /// Takes a run in object storage over only while `may_take_over` agrees, however long this process stands still.
    /// That is first asked once nothing in the record, the sources or the outputs speaks against it. The engine's
    /// records go to `take_record` one by one, and the run's own is given back.
    pub fn open_if(
        dir: &Path,
        observer: Observer,
        reader: PipeReader,
        again: Vec<String>,
        may_take_over: MayTakeOver,
        without_progress: WithoutProgress,
        take_record: TakeRecord,
    ) -> Result<(Arc<Self>, Vec<u8>), Error> {
        let mut audited = None;
        if Location::is_object(path_bytes(dir)) {
            let copy = Mirror::peek(dir, false)?.map_or_else(|| journal::no_run(dir), Ok)?;
            let Recalled { root, summary, .. } = Recalled::read(Folder::lock(copy.path())?, Arc::new(drop))?;
            let is_a_copy = reader.exists && seal::is_a_copy_at(dir, summary.seal)?;
            check_stdout_offset(&root, &summary, reader.offset, is_a_copy, false)?;
            crate::recalling::check_written_are_not_lost(&root, &LostDisks::find(&root, &summary)?)
                .map_err(Error::Run)?;
            let outputs = footprint::check_outputs_after(&root, Audited::default()).map_err(Error::Run)?;
            audited = Some((
                root.run_id,
                [outputs, crate::recalling::recall(&root, Audited::default()).map_err(Error::Run)?],
            ));
        }
        let mut run = Recalled::read(take_folder(dir, may_take_over)?, observer)?;
        run.root.again = again;
        let is_a_copy = reader.exists && seal::is_a_copy(&run.root)?;
        check_stdout_offset(&run.root, &run.summary, reader.offset, is_a_copy, true)?;
        let known = Entry::Piped(reader.offset.unwrap_or(0), Piping::Resting);
        run.summary.apply(&known);
        if run.summary.sinks.values().any(|sink| sink.acknowledged.kind == Kind::Stdout) {
            run.root.journal.append(&known)?;
        }
        // The last root may have died before its own sync.
        run.root.journal.sync()?;
        own_folder::restore(&run.root)?;
        let (_, audited) = audited.filter(|(run_id, _)| *run_id == run.root.run_id).unwrap_or_default();
        run.carry_on(audited, without_progress).map_err(Error::Run)?;
        Ok(run.into_store(take_record)?)
    }

    /// The same for a root that only runs `finally`. It checks, publishes and prints nothing of the earlier roots', so
    /// that nothing can refuse it, and a later one finds all as they left it.
    pub fn open_to_end(
        dir: &Path,
        observer: Observer,
        may_take_over: MayTakeOver,
        take_record: TakeRecord,
    ) -> Result<(Arc<Self>, Vec<u8>), Error> {
        let mut run = Recalled::read(take_folder(dir, may_take_over)?, observer)?;
        run.root.keeps_records = run.summary.sinks.values().all(|sink| sink.is_published());
        if let Err(fault) = own_folder::restore(&run.root) {
            _ = run.root.lost_base.set(LostBase { why: Error::from(fault).to_string(), may_write: false });
        }
        run.claim_stdout()?;
        crate::recalling::recall_claims(&run.root)?;
        Ok(run.into_store(take_record)?)
    }

    /// Takes a state in object storage from its root, which can then acknowledge nothing more.
    pub fn fence(url: &Path) -> Result<(), Error> {
        Ok(Mirror::take_over(url, &|| Ok(())).map(drop)?)
    }

    /// Fills a folder with a state that is in object storage, to be read and never resumed.
    pub fn fetch_copy(url: &Path, to: &Path) -> Result<(), Error> {
        Ok(Mirror::peek(url, true)?.map_or(Ok(()), |fetched| copy_tree(fetched.path(), to))?)
    }
}

fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    if !from.is_dir() {
        return std::fs::copy(from, to).map(drop).cant("copy", from);
    }
    offshoot_os::create_private_dir(to).cant("make", to)?;
    from.read_dir().cant("read", from)?.try_for_each(|entry| {
        let name = entry.cant("read", from)?.file_name();
        copy_tree(&from.join(&name), &to.join(&name))
    })
}

fn take_folder(dir: &Path, may_take_over: MayTakeOver) -> Result<Folder> {
    match Location::is_object(path_bytes(dir)) {
        true => Folder::mirrored(Mirror::take_over(dir, may_take_over)?),
        false if dir.join(JOURNAL).try_exists().cant("read", dir)? => Folder::lock(dir),
        false => journal::no_run(dir),
    }
}

impl Recalled {
    /// Changes nothing outside the folder.
    pub fn read(folder: Folder, observer: Observer) -> Result<Self> {
        let (mut identities, mut sinks) = (Identities::new(&folder.path), Sinks::new(&folder.path));
        let (mut closed, folder) = (ClosedFolders::new(&folder.path), Arc::new(folder));
        let (mut untidy, mut areas, mut last_acks) = (Vec::new(), Vec::new(), Vec::new());
        let (uploaded, relinked) = (OnceLock::new(), Relinked::new(&folder.path));
        let (mut stored_bytes, mut placed, mut has_read_login) = (0, BTreeMap::new(), false);
        let mut revocation = Revocation::default();
        let mut recall = |entry: &Entry, last_acks: &mut Vec<Arc<SinkState>>| match entry {
            Entry::Begin(_) => untidy.clear(),
            Entry::Record(_) | Entry::Revoked => last_acks.clear(),
            Entry::Commit { record: [], .. } => {}
            Entry::Commit { acks, .. } => (*last_acks, untidy) = (acks.clone(), Vec::new()),
            Entry::Settled(state) => {
                sinks.settle(state);
                placed.remove(&state.id);
                stored_bytes += if state.kind == Kind::Stored { state.log.len } else { 0 };
                untidy.extend((state.kind == Kind::Tree).then(|| state.clone()));
            }
            Entry::Removed { sink, bytes } => {
                sinks.forget(*sink);
                stored_bytes = u64::saturating_sub(stored_bytes, *bytes);
            }
            Entry::Placed { sink, dir } => _ = placed.insert(*sink, moved(dir)),
            Entry::Uploaded(folder) => _ = uploaded.set(moved(folder)),
            Entry::Relinked { file, changed_ns } => relinked.recall(*file, *changed_ns),
            Entry::Area(area) => areas.push(moved(area)),
            Entry::Folders(folders) => folders.iter().for_each(|(path, mode)| closed.note(&path, mode)),
            entry => {
                has_read_login |= matches!(entry, Entry::Remote(Fact::Downloaded { is_whole: false, .. }));
                identities.recall(entry)
            }
        };
        let (journal, header, mut summary) = Journal::open(&folder, |entry| {
            revocation.recall(entry, &last_acks);
            recall(entry, &mut last_acks);
        })?;
        summary.sinks.values_mut().for_each(|sink| sink.staging = path_bytes(&moved(&sink.staging)).into());
        folder.quota.set_allowance(stored_bytes);
        let mut root = SinkRoot::new(Root::new(folder, journal, &header, summary.incarnation + 1, areas, observer));
        (root.uploaded, root.relinked, root.seal) = (uploaded, relinked.into(), Arc::new(summary.seal.into()));
        root.placed = placed;
        root.confidential = Confidential::recalled(summary.secrets.take(), has_read_login);
        (*root.identities.lock(), *root.sinks.lock(), *root.closed_folders.lock()) = (identities, sinks, closed);
        Ok(Self { root, summary, run: header.run, untidy, last_acks, revocation })
    }

    /// What is acknowledged appears even if a changed source then refuses the run, since no other root is left to show it.
    fn carry_on(&mut self, [outputs, sources]: [Audited; 2], without_progress: WithoutProgress) -> Result<()> {
        self.check_working_directory()?;
        footprint::check_outputs_after(&self.root, outputs)?;
        let lost = LostDisks::find(&self.root, &self.summary)?;
        crate::recalling::check_written_are_not_lost(&self.root, &lost)?;
        self.summary.sinks.values().try_for_each(|sink| rolling::check_on_resume(&self.root, sink, &lost))?;
        crate::recalling::recall_written(&self.root)?;
        unsaved::save_staged_again(&self.root, self.summary.sinks.values())?;
        if !self.revocation.undo_if_whole(&self.root, &mut self.summary, without_progress)? {
            commit::revoke_if_lost(&self.root, &mut self.summary, &self.last_acks)?;
        }
        let root = &self.root;
        let printing = printed_part(&root.folder.path, &self.summary)?;
        if let Some((state, printed)) = printing {
            root.stdout.resume(root, state, printed, self.summary.printed_file)?;
        }
        let is_printing = printing.is_some();
        self.claim_stdout()?;
        commit::recover(root, std::mem::take(&mut self.summary.sinks).into_values())?;
        crate::recalling::recall(root, sources)?;
        for tree in &self.untidy {
            let staging = root.areas.find(&root.staging_in(&root.locate(&tree.path), tree.id))?;
            staging.inspect(|staging| _ = offshoot_filetree::remove_tree(staging));
        }
        if is_printing {
            root.stdout.name_offset(root);
        }
        Ok(())
    }

    /// Sinks would make it again, and the outputs would be in two places. A state in object storage is meant to move.
    fn check_working_directory(&self) -> Result<()> {
        let base = self.root.base();
        if self.root.folder.is_mirrored() || base.try_exists().cant("read", base)? {
            return Ok(());
        }
        fail(format!(
            "the run's working directory `{}` has gone, and its relative paths start there. Move it back or mount it. If \
             the run needs nothing in it, make it again",
            base.display()
        ))
    }

    fn claim_stdout(&self) -> Result<()> {
        match printed_part(&self.root.folder.path, &self.summary)? {
            Some((state, _)) if !state.is_first() => self.root.claims.lock().write(Path::new(STDOUT), state.id),
            _ => Ok(()),
        }
    }

    fn into_store(self, take_record: TakeRecord) -> Result<(Arc<Store>, Vec<u8>)> {
        let Self { root, run, summary, .. } = self;
        root.journal.append(&Entry::Incarnation(root.incarnation))?;
        root.journal.sync()?;
        // Each is held back until the next, since it may have been revoked.
        let (mut last, mut salvaged) = (None::<Vec<u8>>, Vec::new());
        journal::read(&root.folder.path, |entry| match entry {
            Entry::Commit { record: [], .. } => {}
            Entry::Record(record) | Entry::Commit { record, .. } => {
                last.replace(record.to_vec()).into_iter().chain(salvaged.drain(..)).for_each(|it| take_record(&it));
            }
            Entry::Salvaged { record, .. } => salvaged.push(record.to_vec()),
            Entry::Revoked => last = None,
            _ => {}
        })?;
        last.iter().chain(&salvaged).for_each(|record| take_record(record));
        let mut store = Store::with(Some(root));
        store.last_ending = summary.ending;
        Ok((Arc::new(store), run))
    }
}
