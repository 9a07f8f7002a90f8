//! The compiled form of a program, and the data that flows through it.
//!
//! The compiler writes these types and engines read them. They cross the wire and are stored with a run, so the
//! order of their fields and variants is part of both formats.

mod command;
mod confinement;
pub mod crc;
mod eval;
mod expr;
mod failure;
pub mod file;
mod function;
pub mod identity;
mod image;
pub mod item;
pub mod json;
mod location;
mod needs;
pub mod objects;
mod piece;
mod pinning;
mod program;
mod release;
mod stream_digest;
mod types;
mod value;

pub use command::{
    AttachedFile, Attachment, Basis, Bodies, CacheRequest, CacheTask, CachedChunk, CachedPart, Command, CommandEvent,
    CommandOption, CommandOutcome, CommandOutput, CommandSpec, EmitWhen, FailedTest, Findings, HostProgram, Lack,
    Limits, OnFailure, OptionKind, OptionRow, PIPES_MAX, Provenance, SavedOutput, Service, ServiceProgram, SharedTree,
    Standing, StepId, StepSettings, Tests, Usage, When, platform, waits_for_miss,
};
pub use confinement::Confinement;
pub use eval::{Arena, EvalError, Folded, Folding, Items, Lambda, View, drop_borrowed_patterns, eval};
pub use expr::{BinaryOp, Expr};
pub use failure::Failure;
pub use file::{EachItem, FileForm, FileHeader, FileKind, FileLayout, FileNotes, FileTime, Hole, TIME_STEP_NS};
pub use function::Function;
pub use image::Image;
pub use location::{Location, ObjectUrl};
pub use needs::{Needs, NeedsExpr, Platform, architecture, own_architecture, with_preference};
pub use piece::Piece;
pub use program::{Graph, GraphId, Node, Op, Parameter, Place, Program, WireId};
pub use release::Release;
pub use stream_digest::{StreamDigest, digest_on_this_platform};
pub use types::{Shape, Type};
pub use value::Value;

/// Among a run's secrets, it stands for those whose values can't be had. Any text may hold them, so all is masked.
/// No real secret has a zero byte.
pub const UNKNOWN_SECRET: &[u8] = b"\0";
