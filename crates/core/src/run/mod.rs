//! Running graphs. A *frame* is one running plan, and a *node* is one of its steps.
//!
//! Every node has the same life. It waits for its blocks, starts from its latest mark, runs, ends its outputs, and is
//! done once its tainted inputs have ended too. Starting, recovering, moving and resuming differ only in which marks
//! it finds.

mod builtin;
mod command;
mod each;
mod evaluator;
mod failing;
mod flush;
mod frame;
mod groups;
mod names;
mod node;
mod recovery;
mod scope;
mod status;

pub(crate) use flush::Flush;
pub(crate) use frame::{Frame, Hosted, Parent};
pub(crate) use node::{Node, State};
pub(crate) use scope::{Home, Scope, Site};

slotmap::new_key_type! {
    pub(crate) struct FrameId;
    pub(crate) struct NodeId;
}
