//! Lays out the `files` or `shared` files whose stream begins with a snapshot, and leaves them in the host's store afterwards.

use super::folder::Folder;
use super::{Attempt, Feed, Feeds, KILLED, Step, failure, trouble};
use crate::resources::{Resources, on_thread};
use crate::runner::lock;
use offshoot_blobs::{Checkout, Exchange, Purpose, markers};
use offshoot_graph::CommandOutcome;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{RwLock, Semaphore, watch};

const GIVE_WAY_EVERY: Duration = Duration::from_millis(500);
/// Until its first command, for a process of which a machine has thousands.
const CROWDED_GIVE_WAY_EVERY: Duration = Duration::from_secs(5);

/// What an engine's commands share.
pub struct Snapshots {
    exchange: Mutex<Option<Arc<Exchange>>>,
    /// One checkout at a time has threads and buffers for fetching.
    turn: Semaphore,
    has_had_command: watch::Sender<bool>,
}

impl Default for Snapshots {
    fn default() -> Self {
        Self { exchange: Mutex::default(), turn: Semaphore::new(1), has_had_command: Default::default() }
    }
}

impl Snapshots {
    pub fn exchange(&self) -> Option<Arc<Exchange>> {
        lock(&self.exchange).clone()
    }

    pub fn note_command(&self) {
        self.has_had_command.send_if_modified(|has_had| !std::mem::replace(has_had, true));
    }

    /// The task keeps the store out of the way of running work, for as long as this is the exchange.
    pub fn connect(&self, exchange: Arc<Exchange>, is_crowded: bool) -> impl Future<Output = ()> + use<> {
        let watched = Arc::downgrade(lock(&self.exchange).insert(exchange));
        let mut has_had_command = self.has_had_command.subscribe();
        async move {
            loop {
                if is_crowded {
                    _ = tokio::time::timeout(CROWDED_GIVE_WAY_EVERY, has_had_command.wait_for(|has_had| *has_had))
                        .await;
                }
                tokio::time::sleep(GIVE_WAY_EVERY).await;
                let Some(exchange) = watched.upgrade() else { return };
                on_thread(move || exchange.give_way()).await;
            }
        }
    }
}

#[derive(Clone)]
pub struct Tree {
    checkout: Arc<RwLock<Option<Checkout>>>,
    exchange: Arc<Exchange>,
    place: PathBuf,
}

impl Tree {
    /// Takes the snapshot from the start of the stream, if it has one.
    pub async fn check_out(
        attempt: &Arc<Attempt>,
        folder: &Folder,
        feeds: &mut Feeds,
        purpose: Purpose,
    ) -> Step<Option<Self>> {
        let first = feeds.next(attempt).await?;
        let (Feed::Pieces(pieces), Some(exchange)) = (&first, attempt.resources.snapshots.exchange()) else {
            feeds.put_back(first);
            return Ok(None);
        };
        let snapshot = pieces.first().and_then(markers::opened_by);
        feeds.put_back(first);
        let Some(snapshot) = snapshot else { return Ok(None) };
        let on_same_disk = folder.lasting.as_ref().map_or(folder.base(), |lasting| &lasting.aside);
        let place = on_same_disk.join(format!("{:x}", offshoot_os::random_id()));
        let tree = Self { checkout: Arc::default(), exchange, place };
        let made = Box::pin(tree.make(attempt, feeds, snapshot, purpose)).await;
        if made.is_err() {
            attempt.resources.remove(tree.place.clone()).await;
        }
        made.map(|()| Some(tree))
    }

    async fn make(&self, attempt: &Arc<Attempt>, feeds: &mut Feeds, snapshot: u64, purpose: Purpose) -> Step<()> {
        let turn = tokio::select! {
            turn = attempt.resources.snapshots.turn.acquire() => turn,
            _ = attempt.abandoned.wait() => return Err(KILLED),
        };
        let (Self { exchange, place, .. }, own) = (self.clone(), attempt.clone());
        let is_wanted = move || !own.abandoned.initialized() && !own.interrupted.initialized();
        let make = move || {
            let made = Checkout::make(&exchange, snapshot, &place, purpose, &is_wanted);
            made.map_err(|error| if is_wanted() { blame(error) } else { KILLED })
        };
        let (mut checkout, mut pieces) = (on_thread(make).await?, Vec::new());
        drop(turn);
        while !markers::take_both(&mut pieces) {
            let Feed::Pieces(more) = feeds.next(attempt).await? else { return Err(CommandOutcome::Lost) };
            pieces.extend(more);
        }
        feeds.put_back(Feed::Pieces(pieces));
        while purpose == Purpose::Shared && matches!(feeds.next(attempt).await?, Feed::Pieces(_)) {}
        let concluded = attempt.resources.on_disk(move || checkout.conclude().map(|()| checkout)).await;
        *self.checkout.write().await = Some(concluded.map_err(blame)?);
        Ok(())
    }

    async fn change<T: Send + 'static>(
        &self,
        resources: &Resources,
        work: impl FnOnce(&mut Checkout) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mut checkout = self.checkout.clone().write_owned().await;
        resources.on_disk(move || work(checkout.as_mut().ok_or(ErrorKind::NotFound)?)).await
    }

    pub async fn look<T: Send + 'static>(
        &self,
        resources: &Resources,
        work: impl FnOnce(&Checkout) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let checkout = self.checkout.clone().read_owned().await;
        resources.on_disk(move || work(checkout.as_ref().ok_or(ErrorKind::NotFound)?)).await
    }

    /// Gives shared files to one more command. Says whether it has borrowed them, so that it must [`Self::reclaim`] them.
    pub async fn share(&self, resources: &Resources, work: &Path) -> io::Result<bool> {
        let (lent_to, linked_to) = (work.to_owned(), work.to_owned());
        let lend = move |checkout: &mut Checkout| {
            if checkout.can_be_lent(&lent_to) {
                return checkout.lend(&lent_to).map(|()| true);
            }
            checkout.distrust_stamps();
            Ok(false)
        };
        Ok(self.change(resources, lend).await?
            || self.look(resources, move |checkout| checkout.link_into(&linked_to).map(|()| false)).await?)
    }

    /// What can't be had back is fetched again by whoever needs it.
    pub async fn reclaim(&self, attempt: &Attempt) {
        // Without its guard, some of its processes may be left.
        if attempt.guard.is_alive() {
            _ = self.change(&attempt.resources, Checkout::reclaim).await;
        }
    }

    pub async fn keep(&self, resources: &Resources) {
        let checkout = self.checkout.write().await.take();
        _ = resources.on_disk(move || checkout.map(Checkout::keep)).await;
    }

    pub async fn clear_up(self, resources: &Resources) {
        resources.remove(self.place).await;
        on_thread(move || self.exchange.trim_store()).await;
    }
}

fn blame(error: io::Error) -> CommandOutcome {
    const CONTEXT: &str = "its files could not be laid out";
    match error.kind() {
        _ if offshoot_graph::objects::ReadError::behind(&error).is_some() => trouble(CONTEXT, error),
        // A guard that failed has removed them, or a cleaner of temporary files. Or the root is out of reach.
        ErrorKind::NotFound | ErrorKind::TimedOut => CommandOutcome::Lost,
        ErrorKind::Interrupted | ErrorKind::InvalidData => trouble(CONTEXT, error),
        _ => failure(CONTEXT, error),
    }
}

impl Attempt {
    /// Leaves the rest of the stream in `feeds`. Only a sandbox is lent the store's own files, since nothing outlives that.
    pub(super) async fn borrow_files(self: &Arc<Self>, folder: &Folder, feeds: &mut Feeds) -> Step<()> {
        // On a disk of its own, a second copy would take the room that it has asked for.
        let is_moved = self.is_sandboxed() || self.resources.own_disk.get().is_some();
        let purpose = if is_moved { Purpose::Lent } else { Purpose::Copied };
        let Some(tree) = Tree::check_out(self, folder, feeds, purpose).await? else { return Ok(()) };
        let (work, modes) = (folder.work(), self.modes.clone());
        let lend = move |checkout: &mut Checkout| {
            if !offshoot_os::HAS_MODES {
                checkout.describe(|header| modes.note(&[header.to_piece()]))?;
            }
            if is_moved { checkout.lend(&work) } else { checkout.give(&work) }
        };
        self.borrowed.get_or_init(|| tree).change(&self.resources, lend).await.map_err(blame)
    }

    /// It comes before the attempt's last event, so that the next step finds them in the store.
    pub(super) async fn return_files(&self) {
        if let Some(tree) = self.borrowed.get() {
            if self.is_sandboxed() {
                tree.reclaim(self).await;
            }
            tree.keep(&self.resources).await;
        }
    }
}
