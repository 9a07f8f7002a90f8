//! Where a run's events, log, `stdout`, `stderr`, test reports and artifacts are kept, and the service's part in keeping them.
//!
//! With a local state they are the files in the run's folder. With a state in object storage they are series there, to
//! which the [root adds](offshoot_engine::reporting), so that they outlast any machine.

use crate::folder::RunFolder;
use crate::model::ListedFile;
use crate::{Error, Result};
use offshoot_core::{Reply, Request, Status};
use offshoot_engine::Endpoint;
use offshoot_engine::reporting::{Manifest, Notice, Outbox, Report};
use offshoot_graph::Location;
use offshoot_run::term::Term;
use offshoot_s3::{Listed, Object, notes, wait};
use offshoot_storage::series::{Series, SeriesWriter, report_url};
use std::io;

const IMPORT_BLOCK_BYTES: usize = 2 << 20;

pub fn is_url(state: &str) -> bool {
    Location::is_object(state.as_bytes())
}

/// Earlier releases kept them in the folder for any state, and they stay there until the run gets another root.
pub fn are_in_store(folder: &RunFolder, state: &str) -> bool {
    is_url(state) && (Outbox::is_in(&folder.path) || !folder.file(Report::Stderr).exists())
}

/// That of the run's last root, on whichever machine, unless it is known to have ended. It blocks.
pub fn endpoint(folder: &RunFolder, state: &str) -> Result<Option<Endpoint>> {
    let found =
        if are_in_store(folder, state) { Notice::last_endpoint(state) } else { Endpoint::local(&folder.local_state) };
    found.map_err(Error::cannot("find the run's root"))
}

/// `None` if no root answers.
pub async fn ask_root(folder: RunFolder, state: String, request: Request) -> Option<Reply> {
    crate::blocking(move || endpoint(&folder, &state)).await.ok()??.ask(request).await.ok()
}

/// Sends what earlier roots have left in the folder, and gets it ready for the next. No root may be using it.
pub fn before_root(folder: &RunFolder, state: &str, is_first: bool) -> Result {
    let prepare = || match is_first {
        true => Outbox::open(&folder.path, state).map(drop),
        false => import_stdout(folder, state).and_then(|()| Outbox::open(&folder.path, state)?.renew()),
    };
    is_url(state).then(prepare).unwrap_or(Ok(())).map_err(explain("fetch the run's reports"))
}

/// Sends what the folder's last root has left, unless its `term` has an heir. The store may be why it failed, so only a
/// success waits for that.
pub async fn send_rest(folder: &RunFolder, state: &str, term: Option<&Term>) {
    if !Outbox::is_in(&folder.path) {
        return;
    }
    let send = || {
        let (folder, state, term) = (folder.clone(), state.to_owned(), term.cloned());
        crate::blocking(move || {
            let has_succeeded = folder.ending().is_some_and(|it| it.outcome.status == Status::Succeeded);
            let has_heir = term.filter(|_| !has_succeeded).map_or(Ok(false), |term| term.has_heir());
            // A root that has begun has an incarnation, which tells whether a segment is a later root's.
            let send = || after_root(&folder, &state, !offshoot_run::residence::has_begun(&folder.local_state));
            let has_heir = has_heir.map_err(Error::cannot("look for the run's heir"));
            match has_heir.and_then(|has_heir| if has_heir { Ok(()) } else { send() }) {
                Err(error) if !has_succeeded => log!("{error}"),
                sent => sent?,
            }
            Ok(())
        })
    };
    crate::queue::persist(send).await;
}

/// Sends a root's last words. They follow another root's only if the caller still `has_run`.
pub fn after_root(folder: &RunFolder, state: &str, has_run: bool) -> Result {
    let send = || {
        let mut outbox = Outbox::open(&folder.path, state)?;
        if has_run && folder.ending().is_some_and(|ending| ending.outcome.status == Status::Succeeded) {
            outbox.have_last_word();
        }
        outbox.send(has_run).map(drop)
    };
    (is_url(state) && Outbox::is_in(&folder.path)).then(send).unwrap_or(Ok(())).map_err(explain("send a run's reports"))
}

/// Copies them from the folder to the store. It can be repeated, also after a run with a local state has gone on.
pub fn import(folder: &RunFolder, state: &str, has_local_state: bool) -> Result {
    if has_local_state && Outbox::is_in(&folder.path) {
        remove(state, false)?;
        Outbox::forget(&folder.path).map_err(Error::cannot("copy its reports"))?;
    }
    let mut manifest = Manifest::of(&folder.local_state);
    let enter = |file: &ListedFile| manifest.add(file.path.as_ref());
    crate::files::attached_only_in(folder, state)?
        .iter()
        .try_for_each(enter)
        .map_err(Error::cannot("copy its reports"))?;
    let sent = import_stdout(folder, state).and_then(|()| Outbox::open(&folder.path, state)?.send(false));
    sent.map(drop).map_err(explain("copy its reports"))
}

fn import_stdout(folder: &RunFolder, state: &str) -> io::Result<()> {
    let path = folder.file(Report::Stdout);
    let length = path.metadata().map_or(0, |file| file.len());
    if length == 0 || Outbox::is_in(&folder.path) {
        return Ok(());
    }
    let (file, start) = (std::fs::File::open(&path)?, offshoot_storage::own_stdout_start(&path)?);
    let open = async { SeriesWriter::open(Series::at(&Report::Stdout.url(state))?, start).await };
    let mut writer = wait(open).map_err(io::Error::other)?.ok_or(io::Error::other("its `stdout` has a gap"))?;
    (0..length).step_by(IMPORT_BLOCK_BYTES).try_for_each(|offset| {
        wait(writer.write(&offshoot_os::read_at(&file, offset, IMPORT_BLOCK_BYTES)?)).map_err(io::Error::other)
    })
}

/// Starts `stdout` afresh if a root that was started by hand has printed more since.
pub fn restart_stdout(state: &str) -> io::Result<()> {
    let printed = offshoot_storage::stdout_offset(state.as_ref()).map_err(io::Error::other)?.unwrap_or(0);
    let restart = async {
        let series = Series::at(&Report::Stdout.url(state))?;
        if series.index().await?.end < printed { series.start_afresh(printed).await } else { Ok(()) }
    };
    wait(restart).map_err(io::Error::other)
}

/// Removes them from the store, with the backup of the run's own folder. That is noted if it `is_final`, since no root will
/// add to them again.
pub fn remove(state: &str, is_final: bool) -> Result {
    use futures::TryStreamExt;
    if is_final {
        notes::write(&removal_url(state), b"yes".into()).map_err(Error::cannot("note a run's expiry"))?;
    }
    let remove = async {
        let folder = Object::parse(report_url(state, ""))?;
        folder.remove_all(folder.list_tree("").map_ok(Listed::into_object).try_collect::<Vec<_>>().await?).await;
        offshoot_s3::Result::<_>::Ok(())
    };
    wait(remove).map_err(Error::cannot("remove a run's reports"))
}

/// A restored queue may have a run that has expired since. It blocks.
pub fn check_not_removed(state: &str, has_succeeded: bool) -> Result {
    let lacks =
        |report: Report| wait(async { Series::at(&report.url(state))?.index().await }).map(|index| index.end == 0);
    // Release 0.3.0 noted no removal. But a run that has succeeded had events.
    let is_removed = || -> offshoot_s3::Result<_> {
        Ok(notes::read(&removal_url(state))?.is_some()
            || has_succeeded && lacks(Report::Events)? && lacks(Report::Stdout)?)
    };
    if is_url(state) && is_removed().map_err(Error::cannot("look for the run's expiry"))? {
        return Err(Error::Conflict("the run has expired, as before a restore, and its output was removed".into()));
    }
    Ok(())
}

fn removal_url(state: &str) -> String {
    format!("{state}/endings/expired")
}

/// Tells the store's failures from the disk's.
fn explain(action: &'static str) -> impl Fn(io::Error) -> Error {
    move |error| match error.get_ref().is_some_and(|cause| cause.is::<offshoot_s3::Error>()) {
        true => Error::Unavailable(format!("cannot {action}: {error}")),
        false => Error::cannot_write(action)(error),
    }
}
