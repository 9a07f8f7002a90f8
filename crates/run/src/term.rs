//! Who may resume a run whose state is in object storage. Every call blocks.
//!
//! | Below the state | Content |
//! |---|---|
//! | `keeper` | The name of the last term in which a root was started. A write that lands late may bring back an earlier one. |
//! | `heirs/TERM` | Who has taken the run from that term. The first to write it wins, and does so before it fences. |
//! | `heirs/TERM.queued` | Another service has accepted the run since that term, and may have yet to start it. |
//! | `endings/TERM` | How the run ended in that term. Its root writes it, since its service may be down. |

use offshoot_core::Outcome;
use offshoot_s3::{Object, Result, notes, wait};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;

pub const TAKEN_OVER: &str = "another service took it over, or it was resumed elsewhere";
/// How the keeper's name starts if the run has been resumed by hand.
const BY_HAND: &str = "by-hand";
/// How the note of a [`Heir::ByHand`] starts if it names the next keeper. Releases before 0.4.0 named none.
const TAKEN_FOR: &[u8] = b"by hand, for ";

/// One stay of a run in the care of one service, or of one replica. No root starts in a term that has an heir.
/// Stored notes, file names and database columns call it a `turn`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Term {
    pub state: String,
    pub name: String,
}

#[derive(Clone, PartialEq)]
pub enum Heir {
    /// The term of another replica of the same service.
    Term(String),
    /// A term of the same run id that wasn't inherited from this one. A restored database may know only one of the two.
    Kin(String),
    /// Whoever resumed the run of their own accord, or gave it to another service.
    ByHand,
    /// An earlier release has noted that there is to be none.
    Barred,
}

impl Heir {
    fn parse(note: Vec<u8>, of: &Term) -> Self {
        let after = |start: &[u8]| note.strip_prefix(start).map(|name| String::from_utf8_lossy(name).into_owned());
        match (after(b"turn "), after(TAKEN_FOR)) {
            (Some(name), _) => Self::Term(name),
            (_, Some(name)) if run_id(&name).is_some_and(|id| Some(id) == run_id(&of.name)) => Self::Kin(name),
            _ if note == b"none" => Self::Barred,
            _ => Self::ByHand,
        }
    }

    /// Replicas go on from any term of their run. Without them, kin may be that of a copy of the service, which lives on.
    pub fn is_stranger(&self, has_replicas: bool) -> bool {
        *self == Self::ByHand || !has_replicas && matches!(self, Self::Kin(_))
    }

    fn note(&self) -> Vec<u8> {
        match self {
            Self::Term(name) => format!("turn {name}").into(),
            Self::Kin(name) => [TAKEN_FOR, name.as_bytes()].concat(),
            Self::ByHand => b"by hand".into(),
            Self::Barred => b"none".into(),
        }
    }
}

fn run_id(term: &str) -> Option<&str> {
    term.split_once('-').filter(|_| !term.starts_with(BY_HAND)).map(|(id, _)| id)
}

impl Term {
    /// Another term of the same run.
    pub fn named(&self, name: String) -> Self {
        Self { state: self.state.clone(), name }
    }

    fn heir_url(&self) -> String {
        format!("{}/heirs/{}", self.state, self.name)
    }

    pub fn heir(&self) -> Result<Option<Heir>> {
        Ok(notes::read(&self.heir_url())?.map(|note| Heir::parse(note, self)).filter(|heir| *heir != Heir::Barred))
    }

    pub fn has_heir(&self) -> Result<bool> {
        Ok(self.heir()?.is_some())
    }

    /// Names the heir unless there is one, and gives whichever was named first.
    pub fn propose_heir(&self, heir: &Heir) -> Result<Heir> {
        self.propose(heir.note())
    }

    fn propose(&self, note: Vec<u8>) -> Result<Heir> {
        if wait(Object::parse(self.heir_url())?.write_if_new([note.clone().into()]))? {
            return Ok(Heir::parse(note, self));
        }
        Ok(self.heir()?.unwrap_or(Heir::Barred))
    }

    /// Ends this term and all that have been inherited from it, but for the next `keeper`.
    fn end_by_hand(mut self, keeper: &Self) -> Result<()> {
        let note = [TAKEN_FOR, keeper.name.as_bytes()].concat();
        let mut seen = HashSet::from([keeper.name.clone()]);
        while seen.insert(self.name.clone())
            && let Heir::Term(next) | Heir::Kin(next) = self.heir()?.map_or_else(|| self.propose(note.clone()), Ok)?
        {
            self.name = next;
        }
        Ok(())
    }

    /// Keeps its service from discarding what the run has staged.
    pub fn note_queued_elsewhere(&self) -> Result<()> {
        notes::write(&self.queued_url(), b"yes".into())
    }

    pub fn is_queued_elsewhere(&self) -> Result<bool> {
        Ok(notes::read(&self.queued_url())?.is_some())
    }

    fn queued_url(&self) -> String {
        self.heir_url() + ".queued"
    }

    /// The last in which a root was started.
    pub fn last(state: &str) -> Result<Option<Self>> {
        Self::noted_keeper(state)?.map(Self::last_successor).transpose()
    }

    /// No heir is ever overwritten, so they lead from a keeper that a late write has brought back to the true one.
    fn last_successor(mut self) -> Result<Self> {
        let (mut term, mut seen) = (self.clone(), HashSet::new());
        while seen.insert(term.name.clone())
            && let Some(note) = notes::read(&term.heir_url())?
        {
            if let Some(name) = note.strip_prefix(TAKEN_FOR) {
                self.name = String::from_utf8_lossy(name).into();
                term = self.clone();
            } else if let Heir::Term(next) = Heir::parse(note, &term) {
                term.name = next;
            }
        }
        Ok(self)
    }

    fn noted_keeper(state: &str) -> Result<Option<Self>> {
        let name = notes::read(&keeper_url(state))?;
        Ok(name.map(|name| Self { state: state.into(), name: String::from_utf8_lossy(&name).into() }))
    }

    pub fn end(&self, outcome: &Outcome) -> Result<()> {
        notes::write(&self.ending_url(), serde_json::to_vec(outcome).expect("an outcome is plain data"))
    }

    pub fn ending(&self) -> Result<Option<Outcome>> {
        Ok(notes::read(&self.ending_url())?.and_then(|note| serde_json::from_slice(&note).ok()))
    }

    fn ending_url(&self) -> String {
        format!("{}/endings/{}", self.state, self.name)
    }

    /// Lets whoever takes the run over by hand find this term.
    pub fn begin(&self) -> Result<()> {
        notes::write(&keeper_url(&self.state), self.name.clone().into())
    }
}

/// Ends the term of the run's last keeper, so that it won't take the run back. False if `own` has ended instead.
pub fn succeed(state: &str, own: Option<&Term>) -> Result<bool> {
    // In this order, since a keeper that came after `own` was its heir first.
    let noted = Term::noted_keeper(state)?;
    let keeper = if noted.as_ref() == own { None } else { noted.clone().map(Term::last_successor).transpose()? };
    if own.map(Term::has_heir).transpose()? == Some(true) {
        return Ok(false);
    }
    if noted.as_ref() != own {
        let by_hand = || Term { state: state.into(), name: format!("{BY_HAND}-{:x}", offshoot_os::random_id()) };
        let own = own.cloned().unwrap_or_else(by_hand);
        keeper.map(|keeper| keeper.end_by_hand(&own)).transpose()?;
        // So the last keeper also knows that what the run has staged is no longer its to discard.
        own.begin()?;
    }
    Ok(true)
}

/// Call it as a root ends that was started by hand.
pub fn note_end_by_hand(state: &str, incarnation: u32, outcome: &Outcome) -> Result<()> {
    notes::write(&end_by_hand_url(state, incarnation), serde_json::to_vec(outcome).expect("an outcome is plain data"))
}

/// Whether the run's last root was started by hand, and isn't known to have ended.
pub fn is_held_by_hand(state: &str) -> crate::error::Result<bool> {
    use crate::error::Error;
    let Some(keeper) = Term::last(state).map_err(Error::invalid)? else { return Ok(false) };
    if !keeper.name.starts_with(BY_HAND) && keeper.heir().map_err(Error::invalid)? != Some(Heir::ByHand) {
        return Ok(false);
    }
    let Some((record, incarnation)) = offshoot_storage::last_root(state.as_ref()).map_err(Error::invalid)? else {
        return Ok(false);
    };
    let success = crate::success::noted(state.as_ref(), &crate::Record::decode(&record)?.id).map_err(Error::invalid)?;
    Ok(success.is_none() && notes::read(&end_by_hand_url(state, incarnation)).map_err(Error::invalid)?.is_none())
}

fn end_by_hand_url(state: &str, incarnation: u32) -> String {
    format!("{}/{}/ended-{BY_HAND}-{incarnation}", state.trim_end_matches('/'), offshoot_storage::NOTES_FOLDER)
}

fn keeper_url(state: &str) -> String {
    format!("{state}/keeper")
}
