//! What the queue's database says of a run.

/// The terms that a row knows of. A term's name is `RUN-COUNT-RANDOM`.
#[derive(Clone, Debug)]
pub struct Tenure {
    pub run: String,
    /// How many times it has left the queue.
    pub count: u32,
    pub term: String,
    /// That in which it last left the queue.
    pub first_term: String,
}

impl Tenure {
    /// Whether the term was inherited from another replica's.
    pub fn is_take_over(&self) -> bool {
        self.term != self.first_term
    }

    pub fn is_very_first(&self) -> bool {
        self.count == 1 && !self.is_take_over()
    }

    /// Whether a term is one of this run's since it last left the queue.
    pub fn is_recent(&self, term: &str) -> bool {
        term == self.first_term || self.count_at(term) >= Some(self.count)
    }

    /// Whether the run had left the queue more often by that term than the row knows.
    pub fn is_later(&self, term: &str) -> bool {
        self.count_at(term) > Some(self.count)
    }

    pub fn is_earlier(&self, term: &str) -> bool {
        self.count_at(term).is_some_and(|count| count < self.count)
    }

    /// `None` for a stranger's term.
    pub fn count_at(&self, term: &str) -> Option<u32> {
        term.strip_prefix(&self.run)?.split('-').nth(1)?.parse().ok()
    }
}

/// A running run's row, as last read.
#[derive(Clone, Debug)]
pub struct Claim {
    pub tenure: Tenure,
    pub is_cancelling: bool,
    pub deaths: u32,
    /// A root has run it to an ending.
    pub has_run: bool,
    /// For an approval, since it last ended. So it is owed a `finally`.
    pub has_waited: bool,
    /// The time of the last root's ending that has been dealt with.
    pub known_ending: Option<f64>,
    /// It has names for its next root's `--again`.
    pub has_again: bool,
    /// It was open when its queue was found to be a copy.
    pub is_restored: bool,
    /// This replica has only just drawn its id, so the store has no note of that.
    pub has_new_id: bool,
    /// Its state is named after it, and wasn't taken over from elsewhere.
    pub has_own_state: bool,
    /// Before this service started, so the row may be from a backup.
    pub was_submitted_earlier: bool,
    /// The same for the last request that it should run.
    pub was_asked_for_earlier: bool,
}
