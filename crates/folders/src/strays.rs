//! What a success has left that no version can bring back. Its folders may hold a stamp that stands for it, so they can't either.

use crate::scan::{on_disk, shown};
use crate::tree::{Tree, ancestors};
use crate::wish::Wish;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

const PLACES: [&str; 3] = ["work", "home", "tmp"];
const NAMED_MAX: usize = 5;

/// Names the first few in `root`, each by its outermost new folder. `None` if there are none. What is `accounted` for doesn't count,
/// and nor do the command's `pipes`. The first of those are its inputs. What it has left `elsewhere` is named as it is.
pub fn find(root: &Path, wish: &Wish, accounted: [&Tree; 3], elsewhere: Vec<String>) -> io::Result<Option<String>> {
    let (names, roots) = (&wish.names, wish.names.roots_below(accounted[0], root)?);
    let is_put_away = |path: &Bytes| names.root_of(path).is_some_and(|root| roots.binary_search(&root).is_ok());
    let known = accounted.iter().flat_map(|tree| tree.iter().map(|(path, _)| path)).chain(&roots);
    let ways = BTreeSet::from_iter(known.flat_map(|path| ancestors(path).skip(1)));
    let is_own_pipe =
        |path: &Bytes| wish.command.pipes.iter().any(|name| path.strip_prefix(b"work/") == Some(name.as_bytes()));
    let (mut unlisted, mut strays) = (Vec::from(PLACES.map(Bytes::from)), BTreeSet::new());
    while let Some(folder) = unlisted.pop() {
        let children = match on_disk(root, &folder).read_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            children => children?,
        };
        for child in children {
            let (kind, name) = child.and_then(|it| Ok((it.file_type()?, it.file_name())))?;
            let path = Bytes::from([&folder[..], b"/", offshoot_os::os_str_bytes(&name)].concat());
            let is_accounted = accounted.iter().any(|tree| tree.get(&path).is_some());
            let holder = names.holder(&path).filter(|_| is_put_away(&path));
            if !kind.is_dir() {
                // A named folder must be a folder, and a version has no pipes, sockets or devices.
                let is_saved = holder.is_some() && !names.is_root(&path) && (kind.is_file() || kind.is_symlink());
                let is_trusted = holder.is_some_and(|(named, is_dependency)| is_dependency && named != path);
                strays.extend((!is_saved && !is_trusted && !is_accounted && !is_own_pipe(&path)).then_some(path));
            } else if holder.is_some() || is_accounted || ways.contains(&path) {
                unlisted.extend((holder.is_none() || names.may_hold_stamps(&path)).then_some(path));
            } else {
                strays.insert(path);
            }
            if strays.len() > NAMED_MAX {
                strays.pop_last();
            }
        }
    }
    let named = Vec::from_iter(strays.iter().map(|path| shown(path)).chain(elsewhere).take(NAMED_MAX));
    Ok((!named.is_empty()).then(|| named.join(", ")))
}
