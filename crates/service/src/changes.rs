//! Waiting for a change to a run or a file, at no cost while nothing changes.

use notify::{Config, EventKindMask, RecommendedWatcher, RecursiveMode, Watcher};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::hash::Hash;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::watch;

/// Holds a key only while somebody listens for it.
pub struct Signals<K>(Arc<Mutex<HashMap<K, watch::Sender<()>>>>);

pub struct Listener<K: Eq + Hash> {
    signals: Signals<K>,
    key: K,
    /// Taken on drop, under the lock, so that the last listener knows that it is the last.
    receiver: Option<watch::Receiver<()>>,
}

impl<K> Default for Signals<K> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K> Clone for Signals<K> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<K: Clone + Eq + Hash> Signals<K> {
    pub fn listen(&self, key: K) -> Listener<K> {
        let receiver = self.0.lock().entry(key.clone()).or_default().subscribe();
        Listener { signals: self.clone(), key, receiver: Some(receiver) }
    }

    pub fn raise(&self, key: &K) {
        self.0.lock().get(key).into_iter().for_each(|sender| sender.send_replace(()));
    }

    pub fn raise_all(&self) {
        self.0.lock().values().for_each(|sender| sender.send_replace(()));
    }
}

impl<K: Eq + Hash> Listener<K> {
    /// Returns at once if the key has been raised since it last returned.
    pub async fn next(&mut self) {
        if let Some(receiver) = &mut self.receiver {
            _ = receiver.changed().await;
        }
    }
}

impl<K: Eq + Hash> Drop for Listener<K> {
    fn drop(&mut self) {
        let mut senders = self.signals.0.lock();
        self.receiver = None;
        if senders.get(&self.key).is_some_and(watch::Sender::is_closed) {
            senders.remove(&self.key);
        }
    }
}

/// Tells when files are made, written or closed. One thread serves all of them.
#[derive(Clone)]
pub struct FileWatcher {
    changes: Signals<PathBuf>,
    folders: Arc<Mutex<Folders>>,
}

struct Folders {
    watcher: RecommendedWatcher,
    listeners: HashMap<PathBuf, usize>,
}

pub struct FileListener {
    pub changes: Listener<PathBuf>,
    folder: PathBuf,
    folders: Arc<Mutex<Folders>>,
}

impl FileWatcher {
    pub fn new() -> notify::Result<Self> {
        let changes = Signals::default();
        let raised = changes.clone();
        let on_event = move |event: notify::Result<notify::Event>| match event {
            Ok(event) if !event.need_rescan() => event.paths.iter().for_each(|path| raised.raise(path)),
            _ => raised.raise_all(),
        };
        let kinds = EventKindMask::CREATE | EventKindMask::MODIFY_DATA | EventKindMask::ACCESS_CLOSE;
        let watcher = RecommendedWatcher::new(on_event, Config::default().with_event_kinds(kinds))?;
        Ok(Self { changes, folders: Arc::new(Mutex::new(Folders { watcher, listeners: HashMap::new() })) })
    }

    /// The path is absolute, and the file needn't exist. `None` if its folder doesn't, or if the system allows no
    /// more watches.
    pub fn listen(&self, file: &Path) -> Option<FileListener> {
        let (folder, mut folders) = (file.parent()?, self.folders.lock());
        if !folders.listeners.contains_key(folder) {
            folders.watcher.watch(folder, RecursiveMode::NonRecursive).ok()?;
        }
        *folders.listeners.entry(folder.into()).or_default() += 1;
        Some(FileListener {
            changes: self.changes.listen(file.into()),
            folder: folder.into(),
            folders: self.folders.clone(),
        })
    }
}

impl Drop for FileListener {
    fn drop(&mut self) {
        let mut folders = self.folders.lock();
        let left = folders.listeners.entry(self.folder.clone()).and_modify(|count| *count -= 1).or_default();
        if *left == 0 {
            folders.listeners.remove(&self.folder);
            _ = folders.watcher.unwatch(&self.folder);
        }
    }
}

/// Never returns without a listener.
pub async fn file_change(listener: &mut Option<FileListener>) {
    match listener {
        Some(listener) => listener.changes.next().await,
        None => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[tokio::test]
    async fn a_new_file_wakes_its_listener_and_the_last_listener_leaves_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (watcher, file) = (FileWatcher::new().unwrap(), folder.path().canonicalize().unwrap().join("log"));
        let (first, mut second) = (watcher.listen(&file), watcher.listen(&file));
        drop(first);
        std::fs::write(&file, "x").unwrap();
        tokio::time::timeout(Duration::from_secs(60), file_change(&mut second)).await.unwrap();
        drop(second);
        assert!(watcher.changes.0.lock().is_empty());
        assert!(watcher.folders.lock().watcher.watched_paths().unwrap().is_empty());
    }
}
