//! What is in a folder, a page at a time. Not every server lists in the order of bytes.

use crate::error::{Error, Result};
use crate::object::{Head, Object, real_etag};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use std::time::SystemTime;

pub enum Listed {
    /// The marker of a folder looks like an empty object, with no `/` at its end.
    Object {
        object: Object,
        etag: Option<String>,
        len: u64,
    },
    Folder(Object),
}

impl Listed {
    /// By this, a folder sorts as what is in it does.
    fn place(&self) -> String {
        match self {
            Self::Object { object, .. } => object.key().to_owned(),
            Self::Folder(folder) => folder.prefix(),
        }
    }

    pub fn object(&self) -> &Object {
        let (Self::Object { object, .. } | Self::Folder(object)) = self;
        object
    }

    pub fn into_object(self) -> Object {
        let (Self::Object { object, .. } | Self::Folder(object)) = self;
        object
    }
}

impl Object {
    /// The objects at any depth whose paths below this folder start with `start`.
    pub fn list_tree(&self, start: &str) -> BoxStream<'static, Result<Listed>> {
        self.list(start, None)
    }

    /// The objects and folders right in this folder whose names start with `start`, in the order of their keys.
    pub fn list_level(&self, start: &str) -> BoxStream<'static, Result<Listed>> {
        self.list(start, Some("/"))
    }

    /// When each object below this folder was written, its path from there, and its length.
    pub async fn list_dated(&self) -> Result<Vec<(SystemTime, String, u64)>> {
        let (objects, prefix) = (self.bucket.client.list(Some(&self.key)), self.prefix());
        let dated = objects.try_filter_map(|it| {
            // The folder's own marker is listed too, without its `/`.
            let path = it.location.as_ref().strip_prefix(&prefix);
            std::future::ready(Ok(path.map(|path| (it.last_modified.into(), path.into(), it.size))))
        });
        dated.try_collect().await.map_err(|error| self.cant("list", error))
    }

    /// One page of the objects at any depth whose keys come after this one, without their metadata. Also says whether more
    /// follow.
    pub async fn list_after(&self, key: Option<String>) -> Result<(Vec<(String, Head)>, bool)> {
        let (prefix, options) = (self.prefix(), PaginatedListOptions { offset: key, ..Default::default() });
        let page = self.bucket.client.list_paginated(Some(&*prefix).filter(|it| !it.is_empty()), options).await;
        let page = page.map_err(|error| self.cant("list", error))?;
        let objects = page.result.objects.into_iter().map(|it| {
            let head = Head {
                etag: real_etag(it.e_tag),
                len: it.size,
                modified_s: it.last_modified.timestamp(),
                ..Head::default()
            };
            (it.location.into(), head)
        });
        Ok((objects.collect(), page.page_token.is_some_and(|token| !token.trim().is_empty())))
    }

    fn list(&self, start: &str, delimiter: Option<&'static str>) -> BoxStream<'static, Result<Listed>> {
        let (folder, prefix) = (self.clone(), self.prefix() + start);
        // SeaweedFS enters such a folder only if the listing starts inside it.
        let offset = (self.has_name_that_seaweed_hides() && start.is_empty()).then(|| format!("{prefix} "));
        let first = PaginatedListOptions { delimiter: delimiter.map(Into::into), offset, ..Default::default() };
        let pages =
            stream::try_unfold((Some(first), Vec::new(), Tokens::default()), move |(options, held, mut tokens)| {
                let (folder, prefix) = (folder.clone(), prefix.clone());
                async move {
                    let Some(options) = options else { return Result::<_>::Ok(None) };
                    let prefix = Some(&*prefix).filter(|prefix| !prefix.is_empty());
                    let page = folder.bucket.client.list_paginated(prefix, options.clone()).await;
                    let page = page.map_err(|error| folder.cant("list", error))?;
                    let at = |key| Object { bucket: folder.bucket.clone(), key };
                    let objects = page.result.objects.into_iter();
                    let objects = objects.map(|it| Listed::Object {
                        object: at(it.location),
                        etag: real_etag(it.e_tag),
                        len: it.size,
                    });
                    let folders = page.result.common_prefixes.into_iter().map(|key| Listed::Folder(at(key)));
                    let token = page.page_token.filter(|token| !token.trim().is_empty());
                    if token.as_ref().is_some_and(|token| tokens.comes_again(token)) {
                        return Err(folder.cant("list", Error::other("the server's pages go round in a circle")));
                    }
                    let next = token.map(|token| PaginatedListOptions { page_token: Some(token), ..options });
                    let mut entries: Vec<_> = objects.chain(folders).chain(held).collect();
                    let held = if delimiter.is_some() { sort_level(&mut entries, next.is_some()) } else { Vec::new() };
                    Ok(Some((stream::iter(entries).map(Result::<_>::Ok), (next, held, tokens))))
                }
            });
        pages.try_flatten().fuse().boxed()
    }
}

/// Finds a circle of any length among the tokens of a listing, by Brent's method.
#[derive(Default)]
struct Tokens {
    count: u64,
    /// The last whose number was a power of two.
    kept: String,
}

impl Tokens {
    fn comes_again(&mut self, token: &str) -> bool {
        let is_repeat = token == self.kept;
        self.count += 1;
        if self.count.is_power_of_two() {
            token.clone_into(&mut self.kept);
        }
        is_repeat
    }
}

/// Takes out the folders that must wait for the next page. After `a/`, that may bring `a.txt`.
fn sort_level(entries: &mut Vec<Listed>, has_more: bool) -> Vec<Listed> {
    entries.sort_by_cached_key(Listed::place);
    let last_name = entries.iter().map(|entry| entry.object().key()).max().unwrap_or_default();
    entries.split_off(entries.partition_point(|entry| !has_more || *entry.place() <= *last_name))
}
