//! What a command asks for, and all else about it that decides what may come back.

use crate::names::Names;
use crate::products::{Caution, Products};
use crate::protocol::Digest;
use bytes::Bytes;
use std::collections::BTreeMap;

#[derive(Clone)]
pub struct Command {
    /// A hash of what is run, and with what `env`.
    pub hash: Digest,
    /// The variables that hold secrets, with their values.
    pub secrets: Vec<(String, Bytes)>,
    /// Whether it has `stdin` or `pipes`, which can't be compared before it starts.
    pub has_streams: bool,
    /// The names of its `pipes` and `output_pipes` in its working folder.
    pub pipes: Vec<String>,
    pub can_run_again: bool,
    pub emits: bool,
    /// If so, it sees one path in every slot.
    pub has_container: bool,
    /// Why the step's key may be that of another item or image too.
    pub ambiguity: Option<&'static str>,
    pub products: Products,
}

#[derive(Clone)]
pub struct Wish {
    pub(crate) names: Names,
    /// Whether it must have the step's first slot.
    pub(crate) same_path: bool,
    pub(crate) command: Command,
    pub(crate) step_name: String,
    /// Set once an attempt that started from a version has been found wanting.
    pub caution: Option<Caution>,
}

impl Wish {
    /// `folders` are as the program writes them, and `dependencies` are among them.
    pub fn new(
        step_name: String,
        [folders, dependencies]: [&[Bytes]; 2],
        same_path: bool,
        command: Command,
    ) -> Result<Self, String> {
        let (names, same_path) = (Names::new(folders, dependencies)?, same_path && !command.has_container);
        Ok(Self { names, same_path, command, step_name, caution: None })
    }

    pub fn folders(&self) -> &BTreeMap<Bytes, bool> {
        self.names.all()
    }
}
