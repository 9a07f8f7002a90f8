//! Waiting for a change to a run, at no cost while nothing changes.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::hash::Hash;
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
