//! Decides which engines a run asks for, and who gets them.
//!
//! Every parent's need for an engine goes to the run's root, where the [`Broker`] talks to the orchestrator. Nothing
//! here does I/O, reads a clock or iterates in hash order.

mod broker;
mod counted;
mod forecast;
mod messages;
mod past;
mod policy;

pub use broker::Broker;
pub use counted::{Counted, looks};
pub use forecast::{Forecast, forecast};
pub use messages::{
    Backlog, DORMANCY_MAX, Decision, DormancyOrder, EngineId, Milestone, Notice, Order, Priority, RootName, RunnerId,
    Shortfall, Want, is_among,
};
pub use past::{Past, blank_items};
pub use policy::Policy;
