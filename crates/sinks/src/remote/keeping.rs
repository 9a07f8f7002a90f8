//! Keeps each object that the run replaces and that a source could name, until the run succeeds.
//!
//! A step that starts later may yet read the same object. That clash fails the run, and names the copy. The copy is in the
//! run's state, since no other name beside the object is sure to be as closed as its own.

use super::leftovers::hidden_name;
use crate::root::SinkRoot;
use offshoot_os::{create_private_dir, sync_dir, write_at};
use offshoot_s3::{ErrorKind, Head, Object};
use offshoot_state::claims::Claims;
use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, fail};
use offshoot_state::folder::{DATA, open_private};
use offshoot_state::remote::download::Download;
use offshoot_state::remote::facts::Fact;
use offshoot_state::syncs::folder_of;
use offshoot_treatment::Fault;
use std::path::{Path, PathBuf};

/// Where a copy is. Any other number is from 0.4.0 or earlier: the length of the URL of the folder that holds it.
const IN_VERSIONS: u64 = u64::MAX;
const IN_STATE: u64 = u64::MAX - 1;
/// For each of the objects that are copied at once.
const DOWNLOAD_BUFFER_BYTES: usize = 2 << 20;

/// `head` is that of the object as it stands.
pub(super) async fn keep(root: &SinkRoot, object: &Object, head: &Head) -> Result<()> {
    let name = object.to_string();
    let is_named = root.source_starts.get().is_none_or(|starts| starts.iter().any(|start| could_name(start, &name)));
    if !is_named || root.identities.lock().is_known(fact(&name))? {
        return Ok(());
    }
    if !head.is_versioned {
        let copied = match copy_in_bucket(root, &name)? {
            Some(copy) => {
                Fact::Folder(copy.parent().to_string()).note_once(root)?;
                root.leftovers.note_copy();
                object.copy_to(&copy, head).await
            }
            None => match object.read_start(1).await {
                Ok(None) => return Ok(()),
                Err(error) if head.len > 0 => Err(error),
                _ => Ok(download(object.clone(), head.clone(), copy_on_disk(root, &name)).await?),
            },
        };
        match copied {
            // The keys may not read it, and an archived object can't be read at all.
            Err(error) if matches!(error.kind, ErrorKind::Denied | ErrorKind::Missing) => return Ok(()),
            copied => copied?,
        }
    }
    let place = if head.is_versioned { IN_VERSIONS } else { IN_STATE };
    root.identities.lock().first_seen(&root.journal, fact(&name), place).map(drop)
}

/// Whether a path or a glob that starts like this could lead to the object with this URL. In doubt, it could.
fn could_name(start: &[u8], url: &str) -> bool {
    let fixed = start.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default();
    if fixed.len() < start.len().min(5) {
        return false;
    }
    let ((scheme, rest), (own_scheme, key)) = (fixed.split_at(fixed.len().min(5)), url.as_bytes().split_at(5));
    let parts = rest.split(|byte| *byte == b'/').filter(|part| !matches!(*part, b"" | b"."));
    let parts = Vec::from_iter(parts.take_while(|part| *part != b".."));
    // `in/` may stand for the object `in` too.
    let (folder, is_folder) = (parts.join(&b'/'), rest.ends_with(b"/") && !parts.is_empty());
    own_scheme.starts_with(&scheme.to_ascii_lowercase())
        && key.strip_prefix(&folder[..]).is_some_and(|more| !is_folder || more.first().is_none_or(|it| *it == b'/'))
}

/// `None` if the state is on a disk.
fn copy_in_bucket(root: &SinkRoot, object: &str) -> Result<Option<Object>> {
    root.folder.note(&hidden_name(root.run_id, key_of(&object)))
}

fn copy_on_disk(root: &SinkRoot, object: &str) -> PathBuf {
    root.folder.path.join(DATA).join(format!("replaced-{:016x}", key_of(&object)))
}

async fn download(object: Object, head: Head, path: PathBuf) -> Result<()> {
    let work = move || {
        create_private_dir(folder_of(&path)).cant("write", &path)?;
        let (file, mut offset) = (open_private(&path)?, 0);
        let mut download = Download::new(None, object, head.etag, head.len, DOWNLOAD_BUFFER_BYTES);
        while offset < head.len {
            let data = download.read(offset, usize::MAX)?;
            write_at(&file, offset, &data).cant("write", &path)?;
            offset += data.len() as u64;
        }
        let sync_names = || path.ancestors().skip(1).take(2).try_for_each(sync_dir);
        file.set_len(offset).and_then(|()| file.sync_all()).and_then(|()| sync_names()).cant("write", &path)
    };
    tokio::task::spawn_blocking(work).await.or_else(|error| fail(error.to_string()))?
}

/// Makes a claim on an object, and adds to a clash where the object's old content is.
pub fn claim(root: &SinkRoot, object: &str, make: impl FnOnce(&mut Claims, &Path) -> Result<()>) -> Result<()> {
    let kept = root.identities.lock().get(fact(object))?;
    let mut claims = root.claims.lock();
    let mut claimed = make(&mut claims, Path::new(object));
    let (Err(Fault::Failed(clash) | Fault::Outdated(clash)), Some(kept)) = (&mut claimed, kept) else { return claimed };
    let place = match (kept, copy_in_bucket(root, object)?) {
        (IN_VERSIONS, _) => "among the bucket's versions of it".into(),
        (IN_STATE, Some(copy)) => format!("as `{copy}`"),
        (IN_STATE, None) => format!("as `{}`", copy_on_disk(root, object).display()),
        (len, _) => format!("as `{}/{}`", &object[..len as usize], hidden_name(root.run_id, key_of(&object))),
    };
    *clash += &format!(". The object from before the run is kept {place}");
    claimed.inspect_err(|clash| claims.reword_late_clash(clash))
}

/// Fails if any root has read the object. A new root's claims have only what it has read itself.
pub(super) fn check_unread(root: &SinkRoot, object: &str) -> Result<()> {
    let is_read = root.identities.lock().is_known(key_of(&object))?;
    if is_read { claim(root, object, |claims, path| claims.read_and_written(path)) } else { Ok(()) }
}

fn fact(object: &str) -> u64 {
    key_of(&("kept", object))
}

#[test]
fn a_source_could_name_only_what_lies_below_its_known_start() {
    let names = |start: &&str| could_name(start.as_bytes(), "s3://bucket/site/a.txt");
    let could = ["", "s", "S3://", "s3://buck", "s3://bucket//./site/", "s3://bucket/s*/b", "s3://bucket/site/a.txt/"];
    assert_eq!(could.into_iter().find(|start| !names(start)), None);
    let could_not = ["site/", "*.txt", "https://", "s3://buck/", "s3://bucket/sit/", "s3://bucket/site/b*"];
    assert_eq!(could_not.into_iter().find(names), None);
}
