//! The files of `mounted`, whose bytes are fetched from their store as the command reads them.
//!
//! A command never hears that a read has failed, since it might take that for the file's end. The read waits, and the
//! attempt is lost.

mod laying;
mod read_ahead;

pub use read_ahead::Fetcher;

use super::folder::Folder;
use super::{Attempt, Feeds, KILLED, Step, records};
use crate::runner::lock;
use laying::{Stub, Stubs, unlaid};
use offshoot_graph::objects::{Check, ObjectRange, ReadError};
use offshoot_graph::{Bodies, CommandOption, CommandOutcome};
use offshoot_os::supervise::{LazyFile, LazyMounts, LazySource, MountPlan, admit_others};
use offshoot_os::{file_identity, set_file_mode, set_modified};
use read_ahead::ReadAhead;
use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tempfile::NamedTempFile;

/// Each failed read has been tried many times by the store's client.
const LOSSES_MAX: u32 = 3;
/// Some reads hold up even a killed process. They are failed this long after its grace.
const KILLING_TIME: Duration = Duration::from_secs(2);
const PLACES_AHEAD: usize = 64;
const DOWNLOAD_STEP_BYTES: u64 = 256 << 10;

pub struct Mounts {
    pub served: LazyMounts,
    files: Arc<LazyFiles>,
}

impl Mounts {
    /// Each read that waits holds it, and so do the files.
    pub fn reads(&self) -> Weak<()> {
        Arc::downgrade(&self.files.reads)
    }
}

/// One attempt's way to the store.
struct Reader {
    attempt: Arc<Attempt>,
    fetcher: Arc<Fetcher>,
    /// [`Fetcher::losses`] as it began.
    earlier_losses: u32,
}

struct Download<'a> {
    reader: &'a Reader,
    object: ObjectRange,
    check: Option<Box<dyn Check>>,
    ahead: ReadAhead,
    offset: u64,
}

/// Those that have stubs.
pub struct LazyFiles {
    reader: Reader,
    work: PathBuf,
    list: Mutex<NamedTempFile>,
    ahead: Mutex<ReadAhead>,
    /// For those that came with no time.
    laid_out_ns: i64,
    reads: Arc<()>,
}

impl Attempt {
    pub(super) async fn lay_out_mounted(
        self: &Arc<Self>,
        folder: &Folder,
        feeds: &mut Vec<Feeds>,
    ) -> Step<Option<Arc<LazyFiles>>> {
        let Some(bodies) = self.spec.mounted else { return Ok(None) };
        let inputs = self.spec.inputs();
        let own = feeds.iter().position(|it| inputs[it.input] == CommandOption::Mounted).expect("it has such files");
        let reader = (bodies == Bodies::Locators).then(|| {
            let fetcher = lock(&self.resources.fetcher).clone().expect("an engine gives its runner a store");
            Reader { attempt: self.clone(), earlier_losses: fetcher.losses.load(Relaxed), fetcher }
        });
        let list = laying::lay_out(self, folder, feeds.remove(own), reader.as_ref()).await?;
        let Some((reader, list)) = reader.zip(list) else { return Ok(None) };
        let laid_out_ns = file_identity(&list.as_file().metadata().map_err(unlaid)?).modified_ns;
        let (ahead, reads) = Default::default();
        Ok(Some(Arc::new(LazyFiles { reader, work: folder.work(), list: list.into(), ahead, laid_out_ns, reads })))
    }

    /// Follows the start of its container. Where nothing can be mounted, the stubs are filled.
    pub(super) async fn mount(self: &Arc<Self>, folder: &Folder, files: Option<Arc<LazyFiles>>) -> Step<()> {
        let Some(files) = files else { return Ok(()) };
        let Err(error) = self.try_to_mount(folder, &files).await else { return Ok(()) };
        self.say(&format!("[mounted: fetching the files whole, since they can't be mounted here: {error}]")).await;
        let mut rest = files.stubs();
        loop {
            let next;
            (next, rest) = self.resources.on_disk(move || (rest.next(), rest)).await;
            let Some((_, stub)) = next.transpose().map_err(unlaid)? else { return Ok(()) };
            files.fill(stub).await?;
        }
    }

    async fn try_to_mount(self: &Arc<Self>, folder: &Folder, files: &Arc<LazyFiles>) -> io::Result<()> {
        let (mut stubs, work) = (files.stubs(), folder.work());
        let closed = self.resources.on_disk(move || stubs.try_for_each(|found| found?.1.close_in(&work))).await;
        // A container's namespace has no path to the list.
        let ((sender, places), mut listed) = (std::sync::mpsc::sync_channel(PLACES_AHEAD), files.stubs());
        let place = |(number, stub): (u64, Stub)| (number, stub.path());
        std::thread::Builder::new().spawn(move || listed.try_for_each(|found| sender.send(found.map(place))))?;
        let plan = MountPlan {
            container: folder.container.get().map(|container| container.keeper),
            folder: self.as_seen(folder.work()),
            spare_folder: self.as_seen(folder.temporary()),
            files: Box::new(places.into_iter()),
        };
        let (attempt, mut served) = (self.clone(), LazyMounts::default());
        let is_over = async move {
            attempt.abandoned.wait().await;
            tokio::time::sleep(attempt.resources.grace + KILLING_TIME).await;
        };
        let mounted = if closed.is_ok() { served.mount(plan, files.clone(), is_over).await } else { closed };
        _ = folder.mounts.set(Mounts { served, files: files.clone() });
        mounted
    }

    /// A failed read counts, whatever the command made of it.
    pub(super) async fn end_mounts(&self, folder: &Folder, result: Step<i64>) -> Step<i64> {
        if self.spec.mounted != Some(Bodies::Locators) {
            return result;
        }
        let result = self.voided.get().cloned().map_or(result, Err);
        if let (Ok(_), Some(fetcher)) = (&result, &*lock(&self.resources.fetcher)) {
            fetcher.losses.store(0, Relaxed);
        }
        // Its folder may be saved for `offshoot shell`, where a stub would pass for the file.
        if let Some(mounts) = folder.mounts.get().filter(|_| result.is_err()) {
            let work = folder.work();
            let stubs = Stubs::new(lock(&mounts.files.list).path(), work.clone()).map_while(Result::ok);
            let remove = move |(_, stub): (_, Stub)| _ = std::fs::remove_file(work.join(stub.path()));
            self.resources.on_disk(|| stubs.for_each(remove)).await;
        }
        result
    }
}

impl Reader {
    fn download(&self, object: ObjectRange) -> Download<'_> {
        Download { reader: self, object, ahead: ReadAhead::default(), offset: 0, check: None }
    }

    /// Ends the attempt, and gives its outcome.
    async fn fail(&self, error: ReadError) -> CommandOutcome {
        let (attempt, losses) = (&self.attempt, self.earlier_losses + 1);
        self.fetcher.losses.fetch_max(losses, Relaxed);
        let last_word = |why| format!("{losses} attempts in a row could not read a mounted file: {why}");
        let outcome = match error {
            ReadError::Changed(why) => CommandOutcome::Outdated(why),
            ReadError::Outage(why) if losses >= LOSSES_MAX => CommandOutcome::Outage(last_word(why)),
            ReadError::Failed(why) if losses >= LOSSES_MAX => CommandOutcome::Trouble(last_word(why)),
            _ if attempt.voided.initialized() => CommandOutcome::Lost,
            ReadError::Outage(why) | ReadError::Failed(why) => {
                attempt.say(&format!("[mounted: {why}]")).await;
                CommandOutcome::Lost
            }
        };
        _ = (attempt.voided.set(outcome.clone()), attempt.abandoned.set(()));
        outcome
    }
}

impl Download<'_> {
    async fn next(&mut self) -> Step<Option<Vec<u8>>> {
        let (Reader { attempt, fetcher, .. }, range) = (self.reader, self.offset..self.offset + DOWNLOAD_STEP_BYTES);
        self.offset = range.end;
        let step = async {
            if range.start == 0 {
                self.check = fetcher.objects.clone().check(self.object.clone()).await?;
            }
            let data = self.ahead.read(fetcher, (0, self.object.clone()), range).await?;
            self.check.iter_mut().for_each(|check| check.add(&data));
            let verdict = self.check.take_if(|_| data.is_empty()).map_or(Ok(()), |check| check.finish());
            verdict.map(|()| data).map_err(|why| ReadError::Failed(format!("can't read `{}`: {why}", self.object.url)))
        };
        let read = tokio::select! {
            read = step => read,
            _ = attempt.abandoned.wait() => return Err(KILLED),
            _ = attempt.interrupted.wait() => return Err(CommandOutcome::Lost),
        };
        match read {
            Ok(data) => Ok(Some(data).filter(|data| !data.is_empty())),
            Err(error) => Err(self.reader.fail(error).await),
        }
    }
}

impl LazyFiles {
    fn stubs(&self) -> Stubs {
        Stubs::new(lock(&self.list).path(), self.work.clone())
    }

    /// A file's number is the offset of its stub in the list.
    fn stub(&self, number: u64) -> io::Result<Stub> {
        let mut list = lock(&self.list);
        list.seek(SeekFrom::Start(number)).and_then(|_| records::read(&mut *list))
    }

    async fn fill(&self, stub: Stub) -> Step<()> {
        let (resources, work) = (&self.reader.attempt.resources, self.work.clone());
        let open = move || {
            let (path, time) = (work.join(stub.path()), stub.time_in(&work)?);
            set_file_mode(&path, 0o600).and_then(|()| admit_others(&path))?;
            Ok((File::create(&path)?, path, time, stub))
        };
        let (mut file, path, time, stub) = resources.on_disk(open).await.map_err(unlaid)?;
        let (mut download, time) = (self.reader.download(stub.object), time.unwrap_or(self.laid_out_ns));
        while let Some(data) = download.next().await? {
            file = resources.on_disk(move || file.write_all(&data).map(|()| file)).await.map_err(unlaid)?;
        }
        drop(file);
        let close = move || set_modified(&path, time).and_then(|()| set_file_mode(&path, stub.mode));
        resources.on_disk(close).await.map_err(unlaid)
    }
}

impl LazySource for LazyFiles {
    fn describe(&self, number: u64) -> io::Result<LazyFile> {
        let stub = self.stub(number)?;
        let modified_ns = stub.time_in(&self.work)?.unwrap_or(self.laid_out_ns);
        Ok(LazyFile { size: stub.object.size(), mode: stub.mode, modified_ns })
    }

    fn read(self: Arc<Self>, number: u64, range: Range<u64>) -> impl Future<Output = Option<Vec<u8>>> + Send + 'static {
        let begin = |stub: Stub| lock(&self.ahead).read(&self.reader.fetcher, (number, stub.object), range);
        let (begun, waiting) = (self.stub(number).map(begin), self.reads.clone());
        async move {
            let _waiting = waiting;
            let unlisted = |error| ReadError::Failed(format!("the list of the files can't be read: {error}"));
            match async { begun.map_err(unlisted)?.await }.await {
                Ok(data) => Some(data),
                Err(error) => {
                    self.reader.fail(error).await;
                    None
                }
            }
        }
    }
}
