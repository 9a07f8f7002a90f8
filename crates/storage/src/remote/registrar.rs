//! The root's record of what remote sources and sinks read and write, and the line to it from other engines.
//!
//! A question may be asked twice, so each is safe to repeat.

use super::footprint::{Fact, ObjectGlob};
use super::offers::{self, Offer, Token};
use super::{keeping, reach};
use crate::encoding::{decode, encode, key_of};
use crate::error::{Result, fail};
use crate::footprint::Paths;
use crate::journal::Entry;
use crate::misses::Miss;
use crate::root::Root;
use crate::sinks::{SinkState, Sinks};
use crate::sources::{changed, unmatched};
use crate::store::Store;
use futures::channel::oneshot;
use offshoot_s3::Object;
use offshoot_treatment::Fault;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// An answer is lost only if the root drops its connection. If it has gone, the lease ends this engine.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Question {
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
    Finds(crate::sources::Look),
}

/// A refusal says whether it is a matter of a limit.
type Answer = Result<Vec<u8>, (bool, String)>;

/// An engine's line to its root.
pub struct Line {
    send: Box<dyn Fn(Vec<u8>) + Send + Sync>,
    next_number: AtomicU64,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Answer>>>,
}

impl Store {
    /// Gives an engine other than the root a way to send to the root's [`Self::answer`].
    pub fn connect_to_root(&self, send: impl Fn(Vec<u8>) + Send + Sync + 'static) {
        _ = self.line.set(Line { send: Box::new(send), next_number: 0.into(), waiting: Mutex::default() });
    }

    /// Takes a message from another engine's store, and gives the reply if there is one. It may block.
    pub fn answer(self: &Arc<Self>, message: &[u8]) -> Result<Option<Vec<u8>>> {
        if let Some(line) = self.line.get() {
            let (number, answer) = decode::<(u64, Answer)>(message)?;
            _ = line.waiting.lock().remove(&number).map(|asker| asker.send(answer));
            return Ok(None);
        }
        let (number, question) = decode::<(u64, Question)>(message)?;
        self.root()?;
        let answer: Answer = reply(self, question)
            .map_err(|fault| (matches!(fault, Fault::OverLimit(_)), crate::Error::from(fault).to_string()));
        Ok(Some(encode(&(number, answer))))
    }
}

pub(super) async fn ask(store: Arc<Store>, question: Question) -> Result<u64> {
    ask_for(store, question).await
}

/// A store that has no root at all, as in a check of a program, records nothing.
pub(super) async fn ask_for<T: DeserializeOwned>(store: Arc<Store>, question: Question) -> Result<T> {
    let Some(line) = store.line.get() else {
        return decode(&match question {
            // It may wait for the journal, which may wait for these threads.
            _ if store.root().is_ok() => tokio::task::spawn_blocking(move || reply(&store, question))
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
            Ok(Ok(Err((true, why)))) => return Err(Fault::OverLimit(why)),
            Ok(Ok(Err((false, why)))) => return fail(why),
            Ok(Err(_)) => return fail("the line to the root is closed"),
            Err(_) => {}
        }
    }
}

/// A question that gives nothing gets 0.
fn reply(store: &Arc<Store>, question: Question) -> Result<Vec<u8>> {
    let (root, done) = (store.root()?, |()| 0);
    let number: u64 = match question {
        Question::Reads(objects) => register_reads(root, objects).map(done)?,
        Question::Globs(glob) => glob
            .claim(root)
            .and_then(|()| {
                let fact = Fact::GlobIn(crate::sources::pattern::GLOB_RULES, glob);
                root.sources().note_once(&root.journal, &Entry::Remote(fact))
            })
            .map(done)?,
        Question::Downloads { name, is_whole } => {
            if !is_whole {
                root.confidential.note_login();
            }
            Fact::Downloaded { name, is_whole }.note_once(root).map(done)?
        }
        Question::FirstSeen { key, value } => root.identities.lock().first_seen(&root.journal, key, value)?,
        Question::FirstRead { key, value } => root.sources().first_seen(&root.journal, key, value)?,
        Question::StagesPiece { object, step, is_wanted } => {
            super::upload::joining::decide(root, &object, step, is_wanted)?
        }
        Question::Finds(look) => look.note(root)?,
        Question::RunId => root.run_id,
        Question::Uploads { object } => super::leftovers::note_upload(root, object).map(done)?,
        Question::Endpoint { object } => Object::parse(object).map_or(0, |it| reach::endpoint_of(&it)),
        Question::Offers { bucket, offers } => {
            offers.into_iter().try_for_each(|offer| offers::add(root, &bucket, offer)).map(done)?
        }
        Question::Offered { bucket, key, token } => {
            super::exposed::note_if_piece(root, &key)?;
            return Ok(encode(&offers::find(root, &bucket, &key, token)));
        }
        Question::Misses { .. } if root.sources().is_cleaning_up => 0,
        Question::Misses { key, .. } if root.sources().is_known(key)? => 0,
        Question::Misses { miss, .. } => miss.claim(root).map(done)?,
        Question::Hides { object, look } => root.misses.is_hidden(Path::new(&object), &look)?.into(),
        Question::Lists { key, first, paths } => {
            let differs = root.sources().check_listed(&root.journal, key, first, paths)?;
            differs.map_or(0, |place| place as u64 + 1)
        }
        Question::Batch { place, content } => super::batch::keep(root, &Object::parse(place)?, &content).map(done)?,
        Question::KeptBatch { place } => return Ok(encode(&super::batch::read(root, &Object::parse(place)?)?)),
        Question::Range(part) | Question::Checksum(part) if !root.sources().is_known(key_of(&part.url))? => {
            return fail(format!("the run doesn't read `{}`", part.url));
        }
        Question::Range(part) => return Ok(encode(&super::wait(reach::read_here(part))?)),
        Question::Checksum(part) => return Ok(encode(&super::wait(reach::checksum_here(part))?)),
        Question::Acknowledged(state) => {
            Sinks::find(root, &state.first())?.map_or(u64::MAX, |sink| sink.lock().acknowledged().files())
        }
        Question::HasLost(state) => super::upload::has_lost(store, &state)?.into(),
        Question::Published(state) => {
            Sinks::find(root, &state.first())?.map_or(u64::MAX, |sink| sink.lock().published_files())
        }
    };
    Ok(encode(&number))
}

fn register_reads(root: &Root, objects: Vec<(String, u64)>) -> Result<()> {
    let mut new = Paths::default();
    let registered = objects.into_iter().try_for_each(|(name, identity)| {
        keeping::claim(root, &name, |claims, path| claims.read(path))?;
        unmatched::check_read(root, Path::new(&name))?;
        let (mut identities, key) = (root.sources(), key_of(&name));
        if !identities.is_known(key)? {
            new.push(Path::new(&name), identity);
        }
        if identities.is_unchanged(&root.journal, key, identity)? { Ok(()) } else { changed(name) }
    });
    if !new.is_empty() {
        root.sources().append(&root.journal, &Entry::Remote(Fact::Read(new)))?;
    }
    registered
}
