//! What remote sources and sinks tell and ask the root, and the line to it from other engines.
//!
//! A question may be asked twice, so each is safe to repeat.

use super::facts::ObjectGlob;
use super::offers::{Offer, Token};
use crate::access::Access;
use crate::encoding::{decode, encode};
use crate::error::{Result, fail};
use crate::misses::Miss;
use crate::sink_state::SinkState;
use futures::channel::oneshot;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// An answer is lost only if the root drops its connection. If it has gone, the lease ends this engine.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// These objects are read, and have these identities.
    Reads(Vec<(String, u64)>),
    /// Whatever this glob could match is read.
    Globs(ObjectGlob),
    /// A `try` has found nothing there. It has no effect once that look's answer has been given for `key`.
    Misses {
        key: u64,
        miss: Miss,
    },
    /// Gives 1 if the look at that place must pass over this object.
    Hides {
        object: String,
        look: Vec<u64>,
    },
    /// A URL is read. Its name leaves out any password and query.
    Downloads {
        name: String,
        is_whole: bool,
    },
    /// Gives the first value that was ever offered for the key.
    FirstSeen {
        key: u64,
        value: u64,
    },
    /// The same for the identity of a source.
    FirstRead {
        key: u64,
        value: u64,
    },
    RunId,
    /// An upload to this object is about to begin.
    Uploads {
        object: String,
    },
    /// Gives how many of the sink's files are acknowledged.
    Acknowledged(Box<SinkState>),
    /// Gives how many of them the journal durably says are completed.
    Published(Box<SinkState>),
    /// Gives 1 if the sink is to make some of the uploads that this state names again.
    HasLost(Box<SinkState>),
    /// Gives a hash of the endpoint at which the root would look for this object.
    Endpoint {
        object: String,
    },
    /// These uploads have all their parts.
    Offers {
        bucket: String,
        offers: Vec<Offer>,
    },
    /// Gives the upload that was last offered for this object with this token, if any.
    Offered {
        bucket: String,
        key: String,
        token: Token,
    },
    /// A glob has these matches from `first` on. Gives 0, or the place from 1 of the first that was once another.
    Lists {
        key: u64,
        first: u64,
        paths: Vec<u32>,
    },
    /// The root is to keep a batch of uploads under this name.
    Batch {
        place: String,
        content: Vec<u8>,
    },
    /// Gives 1 if this step is to stage its piece of the object, and not send it along.
    StagesPiece {
        object: String,
        step: u64,
        is_wanted: bool,
    },
    /// Gives that batch, unless it has gone.
    KeptBatch {
        place: String,
    },
    /// Gives these bytes of an object that the run reads, unless that version is gone.
    Range(offshoot_graph::objects::ObjectRange),
    /// Gives the store's checksum of such an object, if the range is all of it.
    Checksum(offshoot_graph::objects::ObjectRange),
    /// Gives what that step first found.
    Finds(crate::reads::identities::Look),
    /// Gives 1 if the sink can do without this upload: it is acknowledged, or repeats a file that is.
    IsNeedless(Box<SinkState>, Box<super::batch::Staged>),
}

/// A refusal says whether it is a matter of a limit.
pub type Answer = Result<Vec<u8>>;

/// An engine's line to its root.
pub struct Line {
    send: Box<dyn Fn(Vec<u8>) + Send + Sync>,
    next_number: AtomicU64,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Answer>>>,
}

impl Line {
    pub fn new(send: impl Fn(Vec<u8>) + Send + Sync + 'static) -> Self {
        Self { send: Box::new(send), next_number: 0.into(), waiting: Mutex::default() }
    }

    /// Wakes whoever has asked.
    pub fn take_answer(&self, message: &[u8]) -> Result<()> {
        let (number, answer) = decode::<(u64, Answer)>(message)?;
        _ = self.waiting.lock().remove(&number).map(|asker| asker.send(answer));
        Ok(())
    }
}

pub async fn ask(store: Arc<dyn Access>, question: Question) -> Result<u64> {
    ask_for(store, question).await
}

/// A store that has no root at all, as in a check of a program, records nothing.
pub async fn ask_for<T: DeserializeOwned>(store: Arc<dyn Access>, question: Question) -> Result<T> {
    let Some(line) = store.line() else {
        return decode(&match question {
            // It may wait for the journal, which may wait for these threads.
            _ if store.root().is_ok() => tokio::task::spawn_blocking(move || store.reply(question))
                .await
                .or_else(|error| fail(error.to_string()))??,
            Question::FirstSeen { value, .. } | Question::FirstRead { value, .. } => encode(&value),
            Question::Finds(look) => encode(&look.finding),
            _ => encode(&0_u64),
        });
    };
    let (number, (sender, mut answer)) = (line.next_number.fetch_add(1, Relaxed), oneshot::channel());
    line.waiting.lock().insert(number, sender);
    loop {
        (line.send)(encode(&(number, &question)));
        match tokio::time::timeout(ASK_AGAIN_AFTER, &mut answer).await {
            Ok(Ok(Ok(value))) => return decode(&value),
            Ok(Ok(Err(fault))) => return Err(fault),
            Ok(Err(_)) => return fail("the line to the root is closed"),
            Err(_) => {}
        }
    }
}
