//! What to send, resend, acknowledge and dial, with no I/O and no clock.

mod assembly;
mod breadth;
mod frame;
mod headway;
mod outbox;
mod pipe;
mod redial;
mod session;
#[cfg(test)]
mod tests;
mod throttle;

pub use frame::{Decoder, Frame, Piece, Signal, Violation};
pub use outbox::Message;
pub use pipe::{Action, Arrivals, Ending, Terms, Upkeep};
pub use redial::DialOutcome;
pub use session::{CONTROL, Distance, PIPES_MAX, Session, Transmitted, URGENT};
pub use throttle::Path;
