//! Tells a repeated submission from one that has the same key and other parameters or sources.

use super::Queue;
use super::rows::{Key, Row};
use crate::contents::{Contents, DIGEST_FORM};
use crate::model::{Run, Submission};
use crate::outputs::Outputs;
use crate::{Error, Result, blocking};
use futures::StreamExt;
use offshoot_graph::Release;
use std::io;
use std::sync::Arc;
use tokio::runtime::Handle;

impl Queue {
    /// A row's digest may be withheld, and before version 3 it was of another form.
    pub(super) fn check_same_request(&self, row: &Row, earlier: Option<&Submission>, digest: &str) -> Result {
        let labelled = |stored: &Submission| Submission { labels: row.run.labels.clone(), ..stored.clone() };
        let decrypt = |stored| self.keys.decrypt_parameters(&row.run.id, labelled(stored));
        let is_same = row.digest == digest || earlier.map(decrypt).transpose()?.is_some_and(|it| it.digest() == digest);
        if is_same { Ok(()) } else { Err(Key::conflict(&row.run.id)) }
    }

    /// An upload may differ from the `earlier` one, which `run` has, only by that run's own downloaded outputs. A request
    /// with no upload only asks for the run.
    pub(super) async fn check_same_upload(
        self: &Arc<Self>,
        run: Run,
        edition: Release,
        earlier: Submission,
        new: Submission,
    ) -> Result {
        let digest = earlier.origin.upload_digest.clone();
        if new.parts().next().is_none()
            || new.origin.takes_any_upload
            || earlier.parts().eq(new.parts())
            || digest.as_ref().is_some_and(|it| it.starts_with(DIGEST_FORM)) && digest == new.origin.upload_digest
        {
            return Ok(());
        }
        let queue = self.clone();
        blocking(move || {
            let read =
                |edition, submission| queue.uploads.archive(edition, &run.team, submission).and_then(Contents::read);
            let failed = |error: io::Error| match error.kind() {
                io::ErrorKind::NotConnected => Error::Unavailable(format!("cannot fetch the upload: {error}")),
                _ => Error::Invalid(format!("cannot compare the upload with that of run {}: {error}", run.id)),
            };
            let mut contents = read(Release::CURRENT, &new).map_err(failed)?;
            let downloaded = contents.remove_downloaded(&queue.contents_of_outputs(&run)?, &new.origin.downloads);
            let digest = match read(edition, &earlier) {
                // The parts of a run that has succeeded expire before it does.
                Err(error) if error.kind() == io::ErrorKind::NotFound && digest.is_some() => {
                    digest.map(|it| format!("{DIGEST_FORM}{}", it.trim_start_matches(DIGEST_FORM)))
                }
                earlier => Some(earlier.map_err(failed)?.without(&downloaded).digest()),
            };
            if digest == Some(contents.digest()) {
                return Ok(());
            }
            Err(Error::Conflict(format!("this idempotency key was used for another upload: run {}", run.id)))
        })
        .await
    }

    fn contents_of_outputs(&self, run: &Run) -> Result<Contents> {
        let mut parts = Outputs::find(run, false, &self.folder(&run.id))?.into_parts(run.state.clone(), ())?;
        let runtime = Handle::current();
        Contents::read(std::iter::from_fn(|| runtime.block_on(parts.next())))
            .map_err(Error::cannot("read the run's outputs"))
    }
}
