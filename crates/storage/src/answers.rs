//! The root's answers to what remote sources and sinks ask of it.

use crate::store::Store;
use offshoot_s3::Object;
use offshoot_sinks::remote::keeping;
use offshoot_sinks::root::SinkRoot;
use offshoot_sinks::sink::Sinks;
use offshoot_state::encoding::{decode, encode, key_of};
use offshoot_state::error::{Result, fail};
use offshoot_state::footprint::Paths;
use offshoot_state::journal::Entry;
use offshoot_state::reads::identities::changed;
use offshoot_state::reads::unmatched;
use offshoot_state::remote::facts::Fact;
use offshoot_state::remote::questions::{Answer, Line, Question};
use offshoot_state::remote::{offers, reach};
use offshoot_treatment::Fault;
use std::path::Path;
use std::sync::Arc;

impl Store {
    /// Gives an engine other than the root a way to send to the root's [`Self::answer`].
    pub fn connect_to_root(&self, send: impl Fn(Vec<u8>) + Send + Sync + 'static) {
        _ = self.line.set(Line::new(send));
    }

    /// Takes a message from another engine's store, and gives the reply if there is one. It may block.
    pub fn answer(self: &Arc<Self>, message: &[u8]) -> Result<Option<Vec<u8>>> {
        if let Some(line) = self.line.get() {
            return line.take_answer(message).map(|()| None);
        }
        let (number, question) = decode::<(u64, Question)>(message)?;
        self.root()?;
        let answer: Answer = reply(self, question).map_err(|fault| match fault {
            // These would be orders to the step that has asked.
            Fault::StaleState | Fault::OnlyOnRoot => {
                Fault::Failed(offshoot_state::error::Error::from(fault).to_string())
            }
            fault => fault,
        });
        Ok(Some(encode(&(number, answer))))
    }
}

/// A question that gives nothing gets 0.
pub(crate) fn reply(store: &Arc<Store>, question: Question) -> Result<Vec<u8>> {
    let (root, done) = (store.root()?, |()| 0);
    let number: u64 = match question {
        Question::Reads(objects) => register_reads(root, objects).map(done)?,
        Question::Globs(glob) => glob
            .claim(root)
            .and_then(|()| {
                let fact = Fact::GlobIn(offshoot_state::reads::pattern::GLOB_RULES, glob);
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
            offshoot_sinks::remote::upload::joining::decide(root, &object, step, is_wanted)?
        }
        Question::Finds(look) => look.note(root)?,
        Question::RunId => root.run_id,
        Question::Uploads { object } => offshoot_sinks::remote::leftovers::note_upload(root, object).map(done)?,
        Question::Endpoint { object } => Object::parse(object).map_or(0, |it| reach::endpoint_of(&it)),
        Question::Offers { bucket, offers } => {
            offers.into_iter().try_for_each(|offer| offers::add(root, &bucket, offer)).map(done)?
        }
        Question::Offered { bucket, key, token } => {
            offshoot_sinks::remote::exposed::note_if_piece(root, &key)?;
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
        Question::Batch { place, content } => {
            offshoot_state::remote::batch::keep(root, &Object::parse(place)?, &content).map(done)?
        }
        Question::KeptBatch { place } => {
            return Ok(encode(&offshoot_state::remote::batch::read(root, &Object::parse(place)?)?));
        }
        Question::Range(part) | Question::Checksum(part) if !root.sources().is_known(key_of(&part.url))? => {
            return fail(format!("the run doesn't read `{}`", part.url));
        }
        Question::Range(part) => return Ok(encode(&offshoot_state::remote::wait(reach::read_here(part))?)),
        Question::Checksum(part) => return Ok(encode(&offshoot_state::remote::wait(reach::checksum_here(part))?)),
        Question::Acknowledged(state) => {
            Sinks::find(root, &state.first())?.map_or(u64::MAX, |sink| sink.lock().acknowledged().files())
        }
        Question::IsNeedless(state, staged) => {
            offshoot_sinks::remote::completion::is_needless(root, &state, &staged)?.into()
        }
        Question::HasLost(state) => offshoot_sinks::remote::upload::has_lost(&store.for_any(), &state)?.into(),
        Question::Published(state) => {
            Sinks::find(root, &state.first())?.map_or(u64::MAX, |sink| sink.lock().published_files())
        }
    };
    Ok(encode(&number))
}

fn register_reads(root: &SinkRoot, objects: Vec<(String, u64)>) -> Result<()> {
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
