//! Writes and removals that take effect only if the object is still as it was last seen.
//!
//! One that gives false, or nothing, may yet have taken effect, if its first answer was lost.

use crate::answers::CONFLICT;
use crate::bucket::Request;
use crate::error::{ErrorKind, Result};
use crate::object::{Head, Object};
use crate::upload::{Upload, etag_in};
use bytes::Bytes;
use futures::stream;
use http::header::{IF_MATCH, IF_NONE_MATCH};
use http::{Method, Response};

impl Object {
    pub async fn remove_if_unchanged(&self, old: &Head) -> Result<()> {
        self.remove_noting_doubt(old, || {}).await
    }

    /// The same, with a call after each failed try that may still reach the store.
    pub async fn remove_noting_doubt(&self, old: &Head, note_doubt: impl Fn()) -> Result<()> {
        let request = Request { method: Method::DELETE, key: self.key(), query: &[], headers: condition(Some(old)) };
        let answer = self.bucket.send_noting_doubt(request, 0, stream::empty, note_doubt).await;
        self.was_unchanged("remove", answer).map(drop)
    }

    fn was_unchanged(&self, verb: &str, answer: Result<Response<Bytes>>) -> Result<bool> {
        match answer {
            Ok(_) => Ok(true),
            Err(error) if error.kind == ErrorKind::Changed || error.has_code(CONFLICT) => Ok(false),
            Err(error) if error.kind == ErrorKind::Missing && !error.has_code("NoSuchBucket") => Ok(false),
            Err(error) => Err(self.cant(verb, error)),
        }
    }
}

impl Upload {
    /// Completes an upload of one part, which has this ETag. `old` is `None` if there was no such object. Gives the
    /// object's ETag, which is empty if the store names none.
    pub async fn replace(&self, old: Option<&Head>, etag: &str) -> Result<Option<String>> {
        let answer = self.ask_to_complete(&[etag.into()], condition(old), || {}).await;
        let etag = answer.as_ref().ok().and_then(etag_in);
        Ok(self.object.was_unchanged("write", answer)?.then(|| etag.unwrap_or_default()))
    }
}

fn condition(old: Option<&Head>) -> Vec<(String, String)> {
    match old {
        Some(old) => Vec::from_iter(old.etag.clone().map(|etag| (IF_MATCH.to_string(), etag))),
        None => vec![(IF_NONE_MATCH.to_string(), "*".into())],
    }
}
