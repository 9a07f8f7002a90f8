//! An engine as one state machine, with no I/O or clock. A driver hands it [`Input`]s and carries out its
//! [`Action`]s, so the simulator runs exactly the code that real engines do.
//!
//! Each part owns its state. Calls go only down this table, and what goes up is an event.
//!
//! | Part | Owns | Never knows |
//! |---|---|---|
//! | `engine` | Routing, and the engine's own end | Any rule of recovery |
//! | `coordinator` | On the root only: the roster, the ledger, `once`, the run's end | The root's own nodes |
//! | `execution` | Frames, built-ins, commands, `each` | Leases, or the journal |
//! | `placement` | Hand-offs, pools, moves and leases | Stream data, or the inside of a subgraph |
//! | `streams` | Connections, channels, the memory that they share and the spool | Nodes, frames or pools |
//! | `gauging` | What each host's link carries, and which are slow | What the data is, or what is done about it |
//! | `checkpoints` | The points from which steps start again | Buffers, or engines |
//! | `budget` | What takes how much memory, and who may have more | What that memory is for |
//! | `plan` | Graphs, annotated with what could differ between attempts | Anything that runs |
//! | `recorder` | Beside the engine, and for longer: the tapes of attempts that may lie dormant | Graphs, or other engines |
//! | `critical_path` | Nothing of a live run: it explains one from its events | Anything but events |
//! | `wire` | The formats of messages and of the journal | |

mod budget;
mod checkpoints;
mod coordinator;
mod critical_path;
mod deadlines;
mod engine;
mod execution;
mod gauging;
mod grace;
mod io;
mod masking;
mod outbox;
mod placement;
mod plan;
mod recorder;
mod sieve;
mod streams;
mod validation;
mod wire;

pub use checkpoints::{Digests, checksum};
pub use critical_path::{CriticalPath, Spent, Stretch, Timeline};
pub use engine::{Engine, Replaceable, Run, Secrets, Setup, Succession};
pub use io::*;
pub use masking::{MakeMask, Mask};
pub use offshoot_fleet::{EngineId, Shortfall};
pub use placement::{Leases, Renewals};
pub use plan::Dependence;
pub use recorder::{Clip, DORMANCY_MAX, Recorder, RecorderAction, TapeLimits};
pub use wire::Message;
pub use wire::journal::{is_claim, is_lease, is_spending, without_progress};

/// In a run that may never end, losses that are this far apart don't add up.
const STEADY_TIME: Time = Time::from_secs(600);
