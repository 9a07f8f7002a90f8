//! A run as others see it: its record, options, folder and outcome. The command line, the root and the service share
//! these, so none of them guesses what another has written.

pub mod approvals;
mod briefing;
pub mod cache;
pub mod cancels;
mod changes;
mod error;
pub mod failure_key;
pub mod folder;
pub mod group;
pub mod identity;
mod local_commands;
mod mixing;
mod options;
mod outcome;
pub mod project;
pub mod pulses;
mod record;
pub mod repositories;
pub mod residence;
pub mod secret_history;
pub mod secrets;
mod sources;
pub mod success;
pub mod take_overs;
pub mod term;

pub use briefing::{Briefing, KeptTurn};
pub use error::{Error, Reason};
pub use local_commands::{has_effects, local_command};
pub use mixing::may_mix_attempts;
pub use offshoot_custody::{Cause, Refusal};
pub use options::{GivenOptions, Options, parse_log_limit, parse_memory};
pub use outcome::{Ending, cause_of, is_interrupted};
pub use record::Record;
pub use sources::Sources;
