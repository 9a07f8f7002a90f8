//! Who may run a run now, and what follows the end of its root.
//!
//! A *term* is one stay of a run in the care of one service or replica. The queue's database says which term should run
//! the run, but it may have lost its last commits. So the [`Lineage`] in the run's bucket says which may.
//!
//! Nothing here has I/O or a clock. The rules are `async` only so that the compiler writes their state machines: each
//! `await` is a call of a [`Driver`] or a [`Bucket`], at which a simulator can stall or kill the caller.
#![expect(
    async_fn_in_trait,
    reason = "each user names its own driver, so the compiler sees whether a future is `Send`"
)]

mod claim;
mod driver;
mod hold;
mod lineage;
mod pulse;
mod supervision;
mod verdict;
mod witness;

pub use claim::{Claim, Tenure};
pub use driver::{Change, Driver, Folder, Outlasted, Service, StartMode};
pub use hold::{Answer, Certainty, Hold, LOOK_PATIENCE, LOOK_PERIOD, LOOKS_MAX, SIGN_AGE_MAX, Word};
pub use lineage::{BY_HAND, Bucket, Heir, Lineage, TAKEN_OVER};
pub use pulse::{PULSE_LIFE, Pulse, Sightings, Silence};
pub use supervision::{RETRY_PAUSE, supervise};
pub use verdict::{Cause, Facts, Lack, NEVER_STARTED, Refusal, RootEnd, RootEnding};
pub use witness::{SILENCE_MAX, Witness};
