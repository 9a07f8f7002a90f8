//! Lists only the keys that a glob could match: one folder at a time, by the fixed start of each name.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use offshoot_filetree::Glob;
use offshoot_s3::limits::REQUESTS_MAX;
use offshoot_s3::{Error, ErrorKind, Listed, Object, Result};
use std::sync::Arc;

type Found = BoxStream<'static, Result<Listed>>;

/// The objects below `base` that `glob` may match, and perhaps others. `base` is the glob's fixed leading folders.
/// `by_level` takes a request for each folder below a `**`, and gives the order of bytes on every server.
pub fn search(base: &Object, glob: &str, by_level: bool) -> Found {
    let parts = glob.split('/').filter(|part| !matches!(*part, "" | ".")).map(String::from);
    let depth = base.prefix().matches('/').count();
    let below = (glob.ends_with('/') || glob.ends_with("/.")).then(|| "**".into());
    search_in(base.clone(), parts.chain(below).skip(depth).collect(), 0, by_level)
}

fn search_in(folder: Object, parts: Arc<[String]>, at: usize, by_level: bool) -> Found {
    let Some(part) = parts.get(at).filter(|part| *part != "**") else {
        return if by_level { walk(&folder) } else { folder.list_tree("") };
    };
    let start = &part[..part.find(['*', '?', '[', '\\']).unwrap_or(part.len())];
    let (is_last, is_literal) = (at + 1 == parts.len(), start == part);
    // A `**` may stand for nothing.
    let takes_objects = parts[at + 1..].iter().all(|later| later == "**");
    if is_literal && !takes_objects {
        return folder
            .below(part)
            .map_or_else(|_| stream::empty().boxed(), |it| search_in(it, parts.clone(), at + 1, by_level));
    }
    // A last part that only has escapes names a folder too, and takes what is below it.
    let takes_folders = !is_last || is_literal || part.contains('\\');
    let (listed, name_glob) = (folder.list_level(start), Glob::confined([format!("./{part}")]).ok());
    let named = folder.below(part).ok().filter(|_| is_literal);
    let listed = listed.or_else(move |error| unless_only_it_is_open(named.clone(), error));
    let (prefix, spelt_out) = (folder.prefix(), folder.prefix() + part);
    let descend = move |entry: Listed| {
        let name_fits = |inner: &Object| {
            let name = inner.key().strip_prefix(&prefix).unwrap_or_default();
            !name.is_empty() && name_glob.as_ref().is_none_or(|glob| glob.matches(name.as_bytes()))
        };
        let found = match entry {
            Listed::Folder(inner) if takes_folders && name_fits(&inner) || inner.key() == spelt_out => {
                search_in(inner, parts.clone(), at + 1, by_level)
            }
            Listed::Odd { key, is_folder: true, .. } if takes_folders => below_odd(&folder, &key),
            Listed::Object { .. } | Listed::Odd { is_folder: false, .. } if takes_objects => {
                stream::iter([Ok(entry)]).boxed()
            }
            _ => stream::empty().boxed(),
        };
        // The first pages of several folders are asked for at once.
        async move {
            let (first, rest) = found.into_future().await;
            Ok(stream::iter(first).chain(rest.fuse()))
        }
    };
    listed.map_ok(descend).try_buffered(REQUESTS_MAX).try_flatten().boxed()
}

/// Keys may be limited to what is below the very folder that a glob names.
async fn unless_only_it_is_open(named: Option<Object>, refusal: Error) -> Result<Listed> {
    match named.filter(|_| refusal.kind == ErrorKind::Denied) {
        Some(folder) if matches!(folder.list_level("").try_next().await, Ok(Some(_))) => Ok(Listed::Folder(folder)),
        _ => Err(refusal),
    }
}

/// The glob decides whether it matters that these can't be read.
fn below_odd(folder: &Object, key: &str) -> Found {
    folder.list_tree(&format!("{}/", key.strip_prefix(&folder.prefix()).unwrap_or(key)))
}

fn walk(folder: &Object) -> Found {
    let outer = folder.clone();
    let descend = move |entry| match entry {
        Listed::Odd { key, is_folder: true, .. } => below_odd(&outer, &key),
        Listed::Folder(inner) if inner.key().is_empty() => stream::iter([Err(Error::other(format!(
            "a key in `{inner}` starts with `/`, so it can't be a file's path"
        )))])
        .boxed(),
        Listed::Folder(inner) => walk(&inner),
        object => stream::iter([Ok(object)]).boxed(),
    };
    folder.list_level("").map_ok(descend).try_flatten().boxed()
}
