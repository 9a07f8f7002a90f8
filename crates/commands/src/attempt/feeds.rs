//! What is fed to one of an attempt's inputs.

use super::disk::RESERVE_BYTES;
use super::spill::Spill;
use super::{Attempt, KILLED, Step, trouble};
use offshoot_graph::{CommandEvent, Piece};
use std::task::Poll;
use tokio::sync::mpsc;

/// Before each feed that is set aside.
const LENGTH_BYTES: usize = size_of::<u64>();

pub enum Feed {
    Pieces(Vec<Piece>),
    End,
}

pub struct Feeds {
    /// The input's number.
    pub input: usize,
    receiver: mpsc::UnboundedReceiver<Feed>,
    /// What was confirmed before the attempt could use it, of which `replayed` bytes have been given since.
    aside: Spill,
    replayed: usize,
    /// Whether the end follows that.
    pub is_all_aside: bool,
    is_confirmation_owed: bool,
    put_back: Option<Feed>,
}

impl Feeds {
    pub fn new(input: usize, receiver: mpsc::UnboundedReceiver<Feed>) -> Self {
        let (aside, replayed, is_all_aside, is_confirmation_owed) = Default::default();
        Self { input, receiver, aside, replayed, is_all_aside, is_confirmation_owed, put_back: None }
    }

    /// Has [`Self::next`] give this first.
    pub fn put_back(&mut self, feed: Feed) {
        self.put_back = Some(feed);
    }

    /// Confirms the last pieces, and gives the next. The error is [`KILLED`] if the caller has gone.
    pub async fn next(&mut self, attempt: &Attempt) -> Step<Feed> {
        if let Some(feed) = self.put_back.take() {
            return Ok(feed);
        }
        if std::mem::take(&mut self.is_confirmation_owed) {
            attempt.emit(CommandEvent::Fed { input: self.input });
        }
        // One that is being stopped may need more of its input to come to a checkpoint.
        let is_unwanted = attempt.abandoned.initialized() && attempt.spec.checkpoint_files.is_empty();
        if self.replayed < self.aside.len() && !is_unwanted {
            let length = self.aside.read(&attempt.resources, self.replayed, LENGTH_BYTES).await?;
            let length = u64::from_le_bytes(length[..].try_into().expect("it was written whole")) as usize;
            let encoded = self.aside.read(&attempt.resources, self.replayed + LENGTH_BYTES, length).await?;
            self.replayed += LENGTH_BYTES + length;
            let damaged = |error| trouble("the input that it set aside is damaged", std::io::Error::other(error));
            return postcard::from_bytes(&encoded).map(Feed::Pieces).map_err(damaged);
        }
        if self.aside.len() > 0 && is_unwanted {
            return Err(KILLED);
        }
        (self.aside, self.replayed) = Default::default();
        let feed = if self.is_all_aside { Feed::End } else { self.receiver.recv().await.ok_or(KILLED)? };
        self.is_confirmation_owed = matches!(feed, Feed::Pieces(_));
        Ok(feed)
    }
}

/// What is set aside may take half of the room on the scratch disk. It spares a reserve that is there, since output that
/// is trusted early can't flow without one.
pub async fn has_room(attempt: &Attempt, all: &[Feeds]) -> bool {
    let (folder, bytes) = (attempt.resources.scratch.clone(), all.iter().map(|it| it.aside.len() as u64).sum::<u64>());
    let free_bytes = attempt.resources.on_disk(move || offshoot_os::free_disk_bytes(&folder)).await;
    !free_bytes.is_ok_and(|free_bytes| free_bytes.checked_sub(RESERVE_BYTES).unwrap_or(free_bytes) < bytes)
}

/// Takes the next feed to any input, if there is room, to be used later. It gives false, and takes none, once `until` is ready.
pub async fn set_aside(attempt: &Attempt, all: &mut [Feeds], until: impl Future<Output = ()>) -> Step<bool> {
    let has_room = has_room(attempt, all).await;
    let any = std::future::poll_fn(|context| {
        let mut polls =
            all.iter_mut().enumerate().map(|(at, it)| it.receiver.poll_recv(context).map(|feed| (at, feed)));
        polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
    });
    let (at, feed) = tokio::select! {
        biased;
        _ = attempt.abandoned.wait() => return Err(KILLED),
        () = until => return Ok(false),
        next = any, if has_room => next,
    };
    match feed.ok_or(KILLED)? {
        Feed::End => all[at].is_all_aside = true,
        Feed::Pieces(pieces) => {
            let encoded = postcard::to_stdvec(&pieces).expect("plain data");
            all[at].aside.append(&attempt.resources, (encoded.len() as u64).to_le_bytes().to_vec().into()).await?;
            all[at].aside.append(&attempt.resources, encoded.into()).await?;
            attempt.emit(CommandEvent::Fed { input: all[at].input });
        }
    }
    Ok(true)
}
