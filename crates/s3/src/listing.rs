//! What is in a folder, a page at a time. Not every server lists in the order of bytes.

use crate::error::{Error, Result};
use crate::object::{Head, Object};
use crate::page::{Content, Page, Query};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use std::time::SystemTime;

pub enum Listed {
    /// The marker of a folder looks like an empty object, with no `/` at its end.
    Object {
        object: Object,
        etag: Option<String>,
        len: u64,
    },
    Folder(Object),
    /// Its key has a control character, so no request can name it. `escaped` is in the same folder, and stands in for it.
    Odd {
        key: String,
        is_folder: bool,
        escaped: Object,
    },
}

impl Listed {
    /// By this, a folder sorts as what is in it does.
    fn place(&self) -> String {
        match self {
            Self::Folder(folder) => folder.prefix(),
            Self::Odd { key, is_folder: true, .. } => format!("{key}/"),
            _ => self.key().to_owned(),
        }
    }

    pub fn key(&self) -> &str {
        if let Self::Odd { key, .. } = self { key } else { self.object().key() }
    }

    pub fn object(&self) -> &Object {
        let (Self::Object { object, .. } | Self::Folder(object) | Self::Odd { escaped: object, .. }) = self;
        object
    }

    pub fn into_object(self) -> Object {
        let (Self::Object { object, .. } | Self::Folder(object) | Self::Odd { escaped: object, .. }) = self;
        object
    }
}

impl Object {
    /// The objects at any depth whose paths below this folder start with `start`.
    pub fn list_tree(&self, start: &str) -> BoxStream<'static, Result<Listed>> {
        self.list(start, false)
    }

    /// The objects and folders right in this folder whose names start with `start`, in the order of their keys.
    pub fn list_level(&self, start: &str) -> BoxStream<'static, Result<Listed>> {
        self.list(start, true)
    }

    /// When each object below this folder was written, its path from there, and its length.
    pub async fn list_dated(&self) -> Result<Vec<(SystemTime, String, u64)>> {
        let prefix = self.prefix();
        let mut pages = self.pages(Query { prefix: prefix.clone(), ..Query::default() });
        let mut dated = Vec::new();
        while let Some(page) = pages.try_next().await? {
            for content in page.contents {
                // The folder's own marker is listed too.
                if let Some(path) = content.key.trim_end_matches('/').strip_prefix(&prefix) {
                    dated.push((content.time()?, path.into(), content.size));
                }
            }
        }
        Ok(dated)
    }

    /// One page of the objects at any depth whose keys come after this one, without their metadata. Also says whether more
    /// follow.
    pub async fn list_after(&self, after: Option<String>) -> Result<(Vec<(String, Head)>, bool)> {
        let page = self.page(&Query { prefix: self.prefix(), after, ..Query::default() }).await?;
        let objects = page.contents.iter().map(|it| Ok((it.key.trim_end_matches('/').into(), it.head()?)));
        Ok((objects.collect::<Result<_>>()?, page.next_continuation_token.is_some()))
    }

    fn pages(&self, first: Query) -> BoxStream<'static, Result<Page>> {
        let next = async |(folder, query, mut tokens): (Self, Option<Query>, Tokens)| {
            let Some(query) = query else { return Ok(None) };
            let page = folder.page(&query).await?;
            let token = page.next_continuation_token.clone();
            if token.as_ref().is_some_and(|token| tokens.comes_again(token)) {
                return Err(folder.cant("list", Error::other("the server's pages go round in a circle")));
            }
            Ok(Some((page, (folder, token.map(|token| Query { token: Some(token), ..query }), tokens))))
        };
        stream::try_unfold((self.clone(), Some(first), Tokens::default()), next).boxed()
    }

    fn list(&self, start: &str, is_one_level: bool) -> BoxStream<'static, Result<Listed>> {
        let (folder, prefix, mut held) = (self.clone(), self.prefix() + start, Vec::new());
        // SeaweedFS enters such a folder only if the listing starts inside it.
        let after = (self.has_name_that_seaweed_hides() && start.is_empty()).then(|| format!("{prefix} "));
        let entries = move |page: Result<Page>| {
            let Page { contents, common_prefixes, next_continuation_token, .. } = page?;
            let objects = contents.iter().map(|it| folder.entry(&it.key, Some(it)));
            let folders = common_prefixes.iter().map(|it| folder.entry(&it.prefix, None));
            let mut entries = objects.chain(folders).chain(held.drain(..).map(Ok)).collect::<Result<Vec<_>>>()?;
            if is_one_level {
                held = sort_level(&mut entries, next_continuation_token.is_some());
            }
            Result::<_>::Ok(stream::iter(entries).map(Ok))
        };
        self.pages(Query { prefix, is_one_level, after, token: None }).map(entries).try_flatten().fuse().boxed()
    }

    /// A folder has no `content`.
    fn entry(&self, key: &str, content: Option<&Content>) -> Result<Listed> {
        let at = |key| Self { bucket: self.bucket.clone(), key };
        if key.contains(|it: char| it.is_ascii_control()) {
            let key = key.trim_end_matches('/');
            return Ok(Listed::Odd { key: key.into(), is_folder: content.is_none(), escaped: at(Path::from(key)) });
        }
        let object = at(Path::parse(key).map_err(|error| self.cant("list", Error::other(error.to_string())))?);
        Ok(match content {
            Some(content) => Listed::Object { object, etag: content.etag(), len: content.size },
            None => Listed::Folder(object),
        })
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
    let last_name = entries.iter().map(Listed::key).max().unwrap_or_default();
    entries.split_off(entries.partition_point(|entry| !has_more || *entry.place() <= *last_name))
}
