//! Tells followers when a running run has reported more. All followers of a run share one connection to its root.

use crate::folder::RunFolder;
use crate::{blocking, reports};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// A root that can't be reached is tried again after pauses that double between these. Followers then look anyway.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// By state.
#[derive(Clone, Default)]
pub struct Growth(Arc<Mutex<HashMap<String, watch::Sender<()>>>>);

impl Growth {
    pub fn listen(&self, folder: &RunFolder, state: &str) -> watch::Receiver<()> {
        let mut senders = self.0.lock();
        if let Some(sender) = senders.get(state) {
            return sender.subscribe();
        }
        let (sender, receiver) = watch::channel(());
        senders.insert(state.into(), sender.clone());
        tokio::spawn(self.clone().relay_while_wanted(folder.clone(), state.into(), sender));
        receiver
    }

    async fn relay_while_wanted(self, folder: RunFolder, state: String, sender: watch::Sender<()>) {
        loop {
            tokio::select! {
                () = relay(&folder, &state, &sender) => {}
                () = sender.closed() => {}
            }
            let mut senders = self.0.lock();
            if sender.is_closed() {
                return drop(senders.remove(&state));
            }
        }
    }
}

async fn relay(folder: &RunFolder, state: &str, sender: &watch::Sender<()>) {
    let mut pause = PAUSE_MIN;
    loop {
        let (place, url) = (folder.clone(), state.to_owned());
        if let Ok(Some(endpoint)) = blocking(move || reports::endpoint(&place, &url)).await {
            // A look at a file costs nothing, and finds the lines of `stderr` that aren't announced.
            let tell = |has_grown: bool| _ = sender.send_if_modified(|()| has_grown || !reports::is_url(state));
            _ = endpoint.watch(tell).await;
        }
        tokio::time::sleep(pause).await;
        sender.send_replace(());
        pause = PAUSE_MAX.min(pause * 2);
    }
}
