//! The key to what a run's failed commands have left, if its state is in object storage.
//!
//! Those files stay with the root that got them, and have the commands' arguments and inputs. The key is only in the store, so
//! a success on any machine makes all of them unreadable.
//!
//! A command's failure is told only once its files are saved, so that must not wait for the store. They are encrypted with a key
//! of the root's own, and only that with the store's.

use crate::folder::note_url;
use crate::secret_history::{Key, cipher};
use aws_lc_rs::aead::{Aad, NONCE_LEN, Nonce};
use offshoot_s3::notes;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc;
use std::thread::JoinHandle;

#[derive(Clone)]
pub struct FailureKey(Key);

/// A root's own key. Dropping it waits for the store.
pub struct OwnKey {
    pub key: FailureKey,
    /// Takes the files that it is to be written to.
    writer: Option<(mpsc::Sender<File>, JoinHandle<()>)>,
}

impl OwnKey {
    pub fn new(url: String) -> io::Result<Self> {
        let (key, (sender, files)) = (FailureKey::random()?, mpsc::channel::<File>());
        let (own, mut encrypted) = (key.0, None);
        let write = move |mut file: File| {
            encrypted = encrypted.take().or_else(|| FailureKey::read_or_make(&url).ok()?.encrypt(own.into()).ok());
            _ = file.write_all(encrypted.as_deref().unwrap_or_default());
        };
        let thread = std::thread::Builder::new().spawn(move || files.into_iter().for_each(write))?;
        Ok(Self { key, writer: Some((sender, thread)) })
    }

    /// It is written there, encrypted, when the store has answered.
    pub fn save_in(&self, file: File) {
        _ = self.writer.as_ref().expect("it hasn't been dropped").0.send(file);
    }
}

impl Drop for OwnKey {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

/// Every call that takes a URL blocks.
impl FailureKey {
    /// `None` for a state on disk.
    pub fn url(state: &Path) -> Option<String> {
        note_url(state, "failures.key")
    }

    fn random() -> io::Result<Self> {
        let mut key = Key::default();
        aws_lc_rs::rand::fill(&mut key).map_err(|_| io::Error::other("there are no random bytes"))?;
        Ok(Self(key))
    }

    fn read_or_make(url: &str) -> io::Result<Self> {
        notes::write_if_new(url, Self::random()?.0.into()).map_err(io::Error::other)?;
        Self::read(url)
    }

    /// For what [`OwnKey::save_in`] has written.
    pub fn of_root(url: &str, saved: &mut [u8]) -> io::Result<Self> {
        if saved.is_empty() {
            return Err(io::Error::other("the store was out of reach when it was saved"));
        }
        Self::read(url)?.decrypt(saved)?.try_into().map(Self).map_err(|_| io::Error::other("its key is damaged"))
    }

    pub fn read(url: &str) -> io::Result<Self> {
        let key = notes::read(url).map_err(io::Error::other)?.and_then(|key| key.try_into().ok());
        key.map(Self).ok_or_else(|| io::Error::other("its key is gone, as the run has succeeded or expired"))
    }

    pub fn remove(url: &str) -> io::Result<()> {
        notes::remove(url).map_err(io::Error::other)?;
        let is_left = notes::read(url).map_err(io::Error::other)?.is_some();
        if is_left { Err(io::Error::other(format!("the store doesn't remove `{url}`"))) } else { Ok(()) }
    }

    /// Gives a piece of a file: its length, its nonce and its bytes.
    pub fn encrypt(&self, mut bytes: Vec<u8>) -> io::Result<Vec<u8>> {
        let nonce = cipher(&self.0).seal_in_place_append_tag(Aad::empty(), &mut bytes).map_err(io::Error::other)?;
        Ok([&(bytes.len() as u64).to_le_bytes()[..], nonce.as_ref(), &bytes].concat())
    }

    pub fn decrypt(&self, mut pieces: &mut [u8]) -> io::Result<Vec<u8>> {
        let (cipher, mut plain) = (cipher(&self.0), Vec::new());
        while !pieces.is_empty() {
            let open = |pieces| {
                let (length, rest) = <[u8]>::split_first_chunk_mut(pieces)?;
                let (nonce, rest) = rest.split_first_chunk_mut::<NONCE_LEN>()?;
                let (bytes, rest) = rest.split_at_mut_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
                Some((cipher.open_in_place(Nonce::from(&*nonce), Aad::empty(), bytes).ok()?, rest))
            };
            let (bytes, rest) = open(pieces).ok_or_else(|| io::Error::other("it is damaged, or of an earlier run"))?;
            plain.extend_from_slice(bytes);
            pieces = rest;
        }
        Ok(plain)
    }
}
