//! The root's record of the uploads that `_stage` has made, from then until they are completed.
//!
//! There is a file for each object. It needn't survive the root, since no locator does.

use super::batch::Staged;
use super::metadata::without_stamp;
use crate::encoding::{decode, encode, key_of};
use crate::error::{Context, Result};
use crate::folder::DATA;
use crate::root::Root;
use crate::syncs::folder_of;
use offshoot_s3::Metadata;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::{Path, PathBuf};

/// Equal for uploads that would make the same object.
pub type Token = [u8; 32];

static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    pub token: Token,
    pub staged: Staged,
}

pub fn token(content_hash: &[u8; 32], metadata: &Metadata) -> Token {
    *blake3::hash(&encode(&(content_hash, without_stamp(metadata)))).as_bytes()
}

/// It takes the place of an earlier one with its token, which may have expired.
pub fn add(root: &Root, bucket: &str, offer: Offer) -> Result<()> {
    let (_turn, path) = (ONE_AT_A_TIME.lock(), path_of(root, bucket, &offer.staged.key));
    let mut offers = read(&path);
    offers.retain(|known| (&known.staged.key, known.token) != (&offer.staged.key, offer.token));
    offers.push(offer);
    offshoot_os::create_private_dir(folder_of(&path))
        .and_then(|()| fs::write(&path, encode(&offers)))
        .cant("write", &path)
}

pub fn find(root: &Root, bucket: &str, key: &str, token: Token) -> Option<Staged> {
    let _turn = ONE_AT_A_TIME.lock();
    let offers = read(&path_of(root, bucket, key));
    offers.into_iter().find(|offer| offer.staged.key == key && offer.token == token).map(|offer| offer.staged)
}

/// Forgets an upload that is completed.
pub fn remove(root: &Root, bucket: &str, staged: &Staged) {
    let (_turn, path) = (ONE_AT_A_TIME.lock(), path_of(root, bucket, &staged.key));
    let mut offers = read(&path);
    offers.retain(|offer| offer.staged.id != staged.id);
    _ = if offers.is_empty() { fs::remove_file(&path) } else { fs::write(&path, encode(&offers)) };
}

fn path_of(root: &Root, bucket: &str, key: &str) -> PathBuf {
    root.folder.path.join(DATA).join(format!("offers-{:016x}", key_of(&(root.incarnation, bucket, key))))
}

/// An offer that can't be read is made again.
fn read(path: &Path) -> Vec<Offer> {
    fs::read(path).ok().and_then(|content| decode(&content).ok()).unwrap_or_default()
}
