//! A run's [`Lineage`] in object storage. Every call blocks.
//!
//! One more note is beside it. `heirs/TERM.queued` says that another service has accepted the run since that term, and
//! may have yet to start it.

use offshoot_core::{Outcome, Status};
use offshoot_custody::{BY_HAND, Bucket, Lineage, Tenure};
pub use offshoot_custody::{Heir, TAKEN_OVER};
use offshoot_s3::{Object, Result, notes, wait};
use serde::{Deserialize, Serialize};
use std::task::{Context, Poll, Waker};

/// One stay of a run in the care of one service, or of one replica. Stored notes, file names and database columns call it
/// a `turn`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Term {
    pub state: String,
    pub name: String,
}

/// Those below a state's URL.
struct Notes<'a>(&'a str);

impl Bucket for Notes<'_> {
    type Error = offshoot_s3::Error;

    async fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        notes::read(&format!("{}/{name}", self.0))
    }

    async fn write(&self, name: &str, note: Vec<u8>) -> Result<()> {
        notes::write(&format!("{}/{name}", self.0), note)
    }

    async fn write_if_new(&self, name: &str, note: Vec<u8>) -> Result<bool> {
        wait(Object::parse(format!("{}/{name}", self.0))?.write_if_new([note.into()]))
    }
}

fn with_lineage<T>(state: &str, call: impl AsyncFnOnce(Lineage<Notes<'_>>) -> T) -> T {
    match std::pin::pin!(call(Lineage::new(Notes(state)))).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(answer) => answer,
        Poll::Pending => unreachable!("each of these notes' calls blocks"),
    }
}

impl Term {
    /// The last in which a root was started.
    pub fn last(state: &str) -> Result<Option<Self>> {
        let name = with_lineage(state, async |lineage| lineage.keeper().await)?;
        Ok(name.map(|name| Self { state: state.into(), name }))
    }

    pub fn later(state: &str, known: &Tenure) -> Result<Option<(Self, Option<Status>)>> {
        let later = with_lineage(state, async |lineage| lineage.later_term(known).await)?;
        Ok(later.map(|(name, status)| (Self { state: state.into(), name }, status)))
    }

    pub fn heir(&self) -> Result<Option<Heir>> {
        with_lineage(&self.state, async |lineage| lineage.heir(&self.name).await)
    }

    pub fn has_heir(&self) -> Result<bool> {
        Ok(self.heir()?.is_some())
    }

    pub fn begin(&self) -> Result<bool> {
        with_lineage(&self.state, async |lineage| lineage.begin(&self.name).await)
    }

    pub fn note_as_keeper(&self) -> Result<()> {
        with_lineage(&self.state, async |lineage| lineage.note_keeper(&self.name).await)
    }

    pub fn succeed(&self) -> Result<bool> {
        with_lineage(&self.state, async |lineage| lineage.succeed(&self.name).await)
    }

    pub fn end(&self, outcome: &Outcome) -> Result<()> {
        with_lineage(&self.state, async |lineage| lineage.end(&self.name, outcome).await)
    }

    pub fn ending(&self) -> Result<Option<Outcome>> {
        with_lineage(&self.state, async |lineage| lineage.ending(&self.name).await)
    }

    /// Keeps its service from discarding what the run has staged.
    pub fn note_queued_elsewhere(&self) -> Result<()> {
        notes::write(&self.queued_url(), b"yes".into())
    }

    pub fn is_queued_elsewhere(&self) -> Result<bool> {
        Ok(notes::read(&self.queued_url())?.is_some())
    }

    fn queued_url(&self) -> String {
        format!("{}/heirs/{}.queued", self.state, self.name)
    }
}

pub fn succeed_by_hand(state: &str) -> Result<()> {
    with_lineage(state, async |lineage| lineage.succeed_by_hand(offshoot_os::random_id()).await)
}

/// Call it as a root ends that was started by hand.
pub fn note_end_by_hand(state: &str, incarnation: u32, outcome: &Outcome) -> Result<()> {
    notes::write(&end_by_hand_url(state, incarnation), serde_json::to_vec(outcome).expect("an outcome is plain data"))
}

/// Whether the run's last root was started by hand, and isn't known to have ended.
pub fn is_held_by_hand(state: &str) -> crate::error::Result<bool> {
    use crate::error::Error;
    let Some(keeper) = Term::last(state).map_err(Error::invalid)? else { return Ok(false) };
    if !keeper.name.starts_with(BY_HAND) && keeper.heir().map_err(Error::invalid)? != Some(Heir::Stranger(None)) {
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
