//! The notes, below a state in object storage, that say which term may start a root.
//!
//! | Note | Content |
//! |---|---|
//! | `keeper` | The name of the last term in which a root was started. A write that lands late may bring back an earlier one. |
//! | `heirs/TERM` | Who has taken the run from that term. The first to write it wins, and does so before it fences. |
//! | `endings/TERM` | How the run ended in that term. Its root writes it, since its service may be down. |
//!
//! No root starts in a term that has an heir.

use crate::Tenure;
use offshoot_core::{Outcome, Status};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

pub const TAKEN_OVER: &str = "another service took it over, or it was resumed elsewhere";
/// How the name of a term starts if the run has been resumed by hand.
pub const BY_HAND: &str = "by-hand";
const KEEPER: &str = "keeper";
/// How the note of an heir starts if a replica wrote it.
const INHERITED_BY: &str = "turn ";
/// The same if a root did, in whatever term. Releases before 0.4.0 named none.
const TAKEN_FOR: &str = "by hand, for ";
/// An earlier release has noted that there is to be no heir.
const BARRED: &str = "none";

/// The notes of one run.
pub trait Bucket {
    type Error;

    async fn read(&self, name: &str) -> Result<Option<Vec<u8>>, Self::Error>;
    async fn write(&self, name: &str, note: Vec<u8>) -> Result<(), Self::Error>;
    /// False if there is such a note, even from an earlier try of this call.
    async fn write_if_new(&self, name: &str, note: Vec<u8>) -> Result<bool, Self::Error>;
}

#[derive(Clone, Debug, PartialEq)]
pub enum Heir {
    /// A term that a replica of the same service began in place of this one.
    Term(String),
    /// A term of the same run id that wasn't inherited from this one. A restored database may know only one of the two.
    Kin(String),
    /// The term of whoever resumed the run by hand, or gave it to another service.
    Stranger(Option<String>),
}

impl Heir {
    fn parse(note: &str, of: &str) -> Option<Self> {
        Some(match (note.strip_prefix(INHERITED_BY), note.strip_prefix(TAKEN_FOR)) {
            (Some(name), _) => Self::Term(name.into()),
            (_, Some(name)) if run_id(name).is_some_and(|id| Some(id) == run_id(of)) => Self::Kin(name.into()),
            _ if note == BARRED => return None,
            (_, name) => Self::Stranger(name.map(String::from)),
        })
    }

    /// Replicas go on from any term of their run. Without them, kin may be that of a copy of the service, which lives on.
    pub fn is_stranger(&self, has_replicas: bool) -> bool {
        match self {
            Self::Term(_) => false,
            Self::Kin(_) => !has_replicas,
            Self::Stranger(_) => true,
        }
    }

    pub(crate) fn into_term(self) -> Option<String> {
        match self {
            Self::Term(name) | Self::Kin(name) => Some(name),
            Self::Stranger(name) => name,
        }
    }
}

fn run_id(term: &str) -> Option<&str> {
    term.split_once('-').filter(|_| !term.starts_with(BY_HAND)).map(|(id, _)| id)
}

#[derive(Clone)]
pub struct Lineage<B> {
    bucket: B,
    /// None is ever overwritten, so each is read only once.
    heirs: Arc<Mutex<BTreeMap<String, Option<Heir>>>>,
}

impl<B: Bucket> Lineage<B> {
    pub fn new(bucket: B) -> Self {
        Self { bucket, heirs: Arc::default() }
    }

    async fn read_text(&self, name: &str) -> Result<Option<String>, B::Error> {
        Ok(self.bucket.read(name).await?.map(|note| String::from_utf8_lossy(&note).into()))
    }

    fn known_heir(&self, term: &str) -> Option<Option<Heir>> {
        self.heirs.lock().expect("no holder panics").get(term).cloned()
    }

    fn learn_heir(&self, term: &str, note: &str) -> Option<Heir> {
        let heir = Heir::parse(note, term);
        self.heirs.lock().expect("no holder panics").insert(term.into(), heir.clone());
        heir
    }

    pub async fn heir(&self, term: &str) -> Result<Option<Heir>, B::Error> {
        if let Some(heir) = self.known_heir(term) {
            return Ok(heir);
        }
        Ok(self.read_text(&format!("heirs/{term}")).await?.and_then(|note| self.learn_heir(term, &note)))
    }

    /// Names the heir unless there is one, and gives whichever was named first.
    async fn propose(&self, term: &str, note: String) -> Result<Option<Heir>, B::Error> {
        if self.known_heir(term).is_none()
            && self.bucket.write_if_new(&format!("heirs/{term}"), note.clone().into()).await?
        {
            return Ok(self.learn_heir(term, &note));
        }
        self.heir(term).await
    }

    /// The same for a replica.
    pub(crate) async fn propose_heir(&self, term: &str, heir: &str) -> Result<Option<Heir>, B::Error> {
        self.propose(term, format!("{INHERITED_BY}{heir}")).await
    }

    /// The last term in which a root was started.
    pub async fn keeper(&self) -> Result<Option<String>, B::Error> {
        match self.read_text(KEEPER).await? {
            Some(noted) => self.keeper_since(noted).await.map(Some),
            None => Ok(None),
        }
    }

    /// Heirs lead from a keeper that a late write has brought back to the true one.
    async fn keeper_since(&self, mut keeper: String) -> Result<String, B::Error> {
        let (mut term, mut seen) = (keeper.clone(), BTreeSet::new());
        while seen.insert(term.clone()) {
            match self.heir(&term).await? {
                Some(Heir::Term(next)) => term = next,
                Some(Heir::Kin(next) | Heir::Stranger(Some(next))) => (keeper, term) = (next.clone(), next),
                Some(Heir::Stranger(None)) | None => break,
            }
        }
        Ok(keeper)
    }

    /// The keeper, and how it has ended, if the run has left the queue again since the backup that its row is from.
    pub async fn later_term(&self, known: &Tenure) -> Result<Option<(String, Option<Status>)>, B::Error> {
        let Some(keeper) = self.keeper().await?.filter(|keeper| known.is_later(keeper)) else { return Ok(None) };
        let status = self.ending(&keeper).await?.map(|ending| ending.status);
        Ok(Some((keeper, status)))
    }

    /// For a root that is making the run's record. It lets whoever takes the run over find this term. False if there is a
    /// keeper, which the root is to [succeed](Self::succeed) only if the record turns out to be its own.
    pub async fn begin(&self, term: &str) -> Result<bool, B::Error> {
        self.bucket.write_if_new(KEEPER, term.into()).await
    }

    /// For a root that no service has started, with a name that is new. A run that was never a service's needs no notes.
    pub async fn succeed_by_hand(&self, random: u64) -> Result<(), B::Error> {
        if self.read_text(KEEPER).await?.is_some() {
            self.succeed(&format!("{BY_HAND}-{random:x}")).await?;
        }
        Ok(())
    }

    /// For any later root, before it fences. It ends the last keeper's term and all that have come after that, so that none
    /// takes the run back. False if its `own` has ended instead.
    pub async fn succeed(&self, own: &str) -> Result<bool, B::Error> {
        // In this order, since a keeper that came after `own` was its heir first.
        let noted = self.read_text(KEEPER).await?;
        let is_keeper = noted.as_deref() == Some(own);
        let mut next = match noted.filter(|_| !is_keeper) {
            Some(noted) => Some(self.keeper_since(noted).await?),
            None => None,
        };
        let mut seen = BTreeSet::from([own.to_owned()]);
        loop {
            // Asked at each step, since a note that this root has yet to see may be its own heir's.
            if self.heir(own).await?.is_some() {
                return Ok(false);
            }
            let Some(term) = next.filter(|term| seen.insert(term.clone())) else { break };
            next = self.propose(&term, format!("{TAKEN_FOR}{own}")).await?.and_then(Heir::into_term);
            if next.as_deref() == Some(own) {
                break;
            }
        }
        if !is_keeper {
            // So the last keeper also knows that what the run has staged is no longer its to discard.
            self.note_keeper(own).await?;
        }
        Ok(true)
    }

    pub async fn note_keeper(&self, term: &str) -> Result<(), B::Error> {
        self.bucket.write(KEEPER, term.into()).await
    }

    pub async fn end(&self, term: &str, outcome: &Outcome) -> Result<(), B::Error> {
        let note = serde_json::to_vec(outcome).expect("an outcome is plain data");
        self.bucket.write(&format!("endings/{term}"), note).await
    }

    pub async fn ending(&self, term: &str) -> Result<Option<Outcome>, B::Error> {
        Ok(self.bucket.read(&format!("endings/{term}")).await?.and_then(|note| serde_json::from_slice(&note).ok()))
    }
}
