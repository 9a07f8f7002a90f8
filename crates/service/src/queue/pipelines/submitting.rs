//! From a trigger to a submission, whose upload is the commit's files.

use crate::model::{Run, Submission};
use crate::queue::Queue;
use crate::queue::admission::plain_name;
use crate::splitting::{self, Part};
use crate::{Error, Result, blocking};
use futures::{StreamExt, stream};
use offshoot_lang::limits::SOURCE_BYTES_MAX;
use offshoot_pipelines::{Listing, Mirror, Pipeline, Trigger};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

/// In the data folder.
pub const MIRRORS: &str = "mirrors";
/// Each has up to 2 MiB.
const PARTS_AT_ONCE_MAX: usize = 16;

pub async fn with_mirror<T: Send + 'static>(
    queue: &Queue,
    pipeline: &Arc<Pipeline>,
    work: impl FnOnce(&Mirror) -> Result<T, String> + Send + 'static,
) -> Result<T> {
    let (mirrors, pipeline) = (queue.options.data.join(MIRRORS), pipeline.clone());
    blocking(move || Mirror::open(&mirrors, &pipeline).and_then(|mirror| work(&mirror)).map_err(Error::Failed)).await
}

impl Queue {
    /// It has nothing of the commit's, and no secret.
    pub(super) fn outline(&self, pipeline: &Pipeline, trigger: Trigger, listing: &Listing) -> Submission {
        Submission {
            program: pipeline.program.clone(),
            name: Some(trigger.run_name()),
            group: Some(trigger.group()),
            labels: trigger.labels(),
            options: trigger.options(pipeline, &pipeline.main_ref(listing.default.as_deref())),
            service_url: Some(self.options.own_public_url()),
            trigger: Some(trigger),
            ..Submission::default()
        }
    }

    /// The mirror must have the commit. The error is `Invalid` if no other try would go better.
    pub(super) async fn filled(
        self: &Arc<Self>,
        pipeline: &Arc<Pipeline>,
        mut submission: Submission,
    ) -> Result<Submission> {
        let trigger = submission.trigger.clone().expect("an outline has one");
        self.bar_to(Some(&trigger)).map_or(Ok(()), |why| Err(Error::Invalid(why)))?;
        let (queue, own) = (self.clone(), pipeline.clone());
        let read = move |mirror: &Mirror| {
            let (files, program) = compile(mirror, &trigger.commit, &own.program, &queue)?;
            let (bytes, bytes_max) = (mirror.size(&trigger.commit)?, queue.options.upload_max);
            let program = match program {
                Err(error) => return Ok(Err(error)),
                Ok(_) if bytes > bytes_max => return Ok(Err(Error::upload_over(bytes, bytes_max))),
                Ok(program) => program,
            };
            let parameters = match trigger.parameters(&own, &program, || mirror.changed(&trigger))? {
                Ok(parameters) => parameters,
                Err(why) => return Ok(Err(Error::Invalid(why))),
            };
            let archive = mirror.archive(&trigger.commit)?;
            Ok(trigger.secrets(&own, &parameters).map(|it| (files, parameters, it, archive)).map_err(Error::Failed))
        };
        let read = with_mirror(self, pipeline, move |mirror| read(mirror).or_else(|error| mirror.mend(error)));
        let archive;
        (submission.files, submission.parameters, submission.secrets, archive) = read.await??;
        self.upload(pipeline.team(), archive, &mut submission).await.map(|()| submission)
    }

    async fn upload(self: &Arc<Self>, team: &str, archive: std::fs::File, submission: &mut Submission) -> Result {
        let (sender, mut parts) = tokio::sync::mpsc::channel(1);
        let split = blocking(move || {
            let copy = |out: &mut dyn io::Write| io::copy(&mut io::BufReader::new(archive), out).map(drop);
            let take = |part: Part| {
                sender.blocking_send((blake3::hash(&part.data).to_string(), part)).map_err(io::Error::other)
            };
            splitting::split(copy, &take).map_err(Error::cannot("read the commit's files"))
        });
        let save = async {
            let mut batches = stream::poll_fn(move |context| parts.poll_recv(context)).chunks(PARTS_AT_ONCE_MAX);
            while let Some(batch) = batches.next().await {
                let mut missing = self.missing_parts(team, batch.iter().map(|(id, _)| id.clone()).collect()).await?;
                let mut writes = Vec::new();
                for (id, Part { is_index, data }) in batch {
                    let (queue, team) = (self.clone(), team.to_owned());
                    writes.extend(missing.remove(&id).then(|| blocking(move || queue.uploads.save(&team, &data))));
                    (if is_index { &mut submission.upload_index } else { &mut submission.upload }).push(id);
                }
                futures::future::try_join_all(writes).await?;
            }
            Ok(())
        };
        let (saved, split): (Result, _) = tokio::join!(save, split);
        saved.and(split)
    }

    /// For a rerun in which nothing is changed. It has what the pipeline gives now.
    pub(in crate::queue) async fn build_again(self: &Arc<Self>, run: &Run, mut trigger: Trigger) -> Result<Submission> {
        self.reload_pipelines().await;
        let pipeline = self.pipeline_of(&trigger, &run.team)?;
        let _turn = self.pipelines()?.turn(&pipeline).await;
        let (commit, base) = (trigger.commit.clone(), trigger.base.clone());
        let fetch = move |mirror: &Mirror| {
            mirror.fetch(&Vec::from_iter(base.iter().chain([&commit]).map(|id| (&**id, &**id))))?;
            mirror.list(false)
        };
        let listing = with_mirror(self, &pipeline, fetch).await?;
        trigger.is_protected &= pipeline.protects(trigger.kind, &trigger.ref_name, listing.default.as_deref());
        let submission = self.filled(&pipeline, self.outline(&pipeline, trigger.clone(), &listing)).await?;
        self.database.write(move |db| super::heads::note_rerun(db, &trigger)).await.map(|()| submission)
    }
}

/// It reads nothing but the commit. The inner error is the commit's fault.
fn compile(
    mirror: &Mirror,
    commit: &str,
    path: &str,
    queue: &Queue,
) -> Result<(BTreeMap<String, String>, Result<offshoot_graph::Program>), String> {
    let (files, trouble) = (RefCell::new(BTreeMap::new()), RefCell::new(None));
    let load = |name: &str| {
        let name = plain_name(name).filter(|name| !name.is_empty() && !name.contains('\0'));
        let name = name.ok_or_else(|| io::Error::other("it is outside the repository"))?;
        let bytes = mirror.read(commit, &name, SOURCE_BYTES_MAX).unwrap_or_else(|why| {
            trouble.replace(Some(why));
            Err(io::ErrorKind::Other.into())
        })?;
        files.borrow_mut().insert(name, String::from_utf8_lossy(&bytes).into_owned());
        Ok(bytes)
    };
    let program =
        offshoot_lang::compile(path, &load, &queue.registry).map_err(|it| offshoot_run::Error::from(it).into());
    trouble.into_inner().map_or(Ok((files.into_inner(), program)), Err)
}
