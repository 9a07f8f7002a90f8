//! An engine as one state machine, with no I/O or clock. A driver hands it [`Input`]s and carries out its
//! [`Action`]s, so the simulator runs exactly the code that real engines do.
//!
//! | Module | Holds |
//! |---|---|
//! | `plan` | Graphs, annotated with what recovery needs to know |
//! | `run` | Running graphs and their steps: built-ins, commands, scopes, `each` |
//! | `flow` | Connections, within an engine and between engines; the memory budget and the spool |
//! | `marks` | The points from which steps start again |
//! | `tree` | Parents and children: hand-offs, pools, moves and leases |
//! | `screening` | What becomes of a message that makes no sense |
//! | `root` | What only the root does: getting engines, acknowledging output, answering the user |

mod agenda;
mod engine;
mod flow;
mod io;
mod marks;
mod message;
mod parting;
mod plan;
mod root;
mod run;
mod screening;
mod tree;

pub use engine::{Engine, Run, Secrets, Setup};
pub use io::*;
pub use message::Message;
pub use offshoot_fleet::EngineId;
