//! Repeats a submission whose upload has come to hold the run's own download. Only the client knows where that went.

use super::{Client, OUTAGE_MAX, explain};
use crate::archive::Packing;
use crate::contents::Contents;
use crate::model::{Run, Submission};
use crate::{Error, Result, blocking};
use reqwest::Method;
use std::io;
use std::path::{Path, PathBuf};

impl Client {
    /// `download` is the folder to which the run's outputs go.
    pub async fn upload_and_submit(
        &self,
        packing: Packing,
        mut submission: Submission,
        key: Option<String>,
        download: Option<&Path>,
    ) -> Result<Run> {
        let given = packing.given.clone();
        self.upload(packing, &mut submission).await?;
        let answer = self.submit(&submission, key.clone()).await;
        let (Err(Error::Invalid(_)), Some(_), Some(download)) = (&answer, &key, download) else { return answer };
        let mut question = submission.clone();
        question.origin.takes_any_upload = true;
        let run = self.submit(&question, key.clone()).await?;
        let Ok(outputs) = self.contents_of_outputs(&run.id).await else { return answer };
        for output in outputs.names() {
            for name in names_in_upload(&download.join(output), &given) {
                let [here, own] = without_common_end(&name, output);
                submission.origin.downloads.entry(here).or_default().insert(own);
            }
        }
        self.submit(&submission, key).await
    }

    async fn contents_of_outputs(&self, id: &str) -> Result<Contents> {
        let mut response = self.send(|| self.request(Method::GET, &["runs", id, "outputs"]), OUTAGE_MAX).await?;
        let runtime = tokio::runtime::Handle::current();
        let next = move || runtime.block_on(response.chunk()).map_err(|it| io::Error::other(explain(it))).transpose();
        blocking(move || Contents::read(std::iter::from_fn(next)).map_err(Error::cannot("read the outputs"))).await
    }
}

/// A download may have gone through a link at `path` itself, or have put that there.
fn names_in_upload(path: &Path, given: &[(PathBuf, PathBuf)]) -> Vec<PathBuf> {
    let unfollowed = || Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    let mut names = Vec::new();
    for real in [unfollowed(), path.canonicalize().ok()].into_iter().flatten() {
        names.extend(given.iter().filter_map(|(name, source)| Some(name.join(real.strip_prefix(source).ok()?))));
    }
    names
}

/// So one pair stands for a whole folder.
fn without_common_end(one: &Path, other: &Path) -> [String; 2] {
    let common = one.iter().rev().zip(other.iter().rev()).take_while(|(one, other)| one == other).count();
    [one, other].map(|path| {
        let parts = Vec::from_iter(path.iter().map(|part| part.to_string_lossy()));
        parts[..parts.len() - common].join("/")
    })
}
