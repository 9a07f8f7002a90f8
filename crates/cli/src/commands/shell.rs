//! `offshoot shell`: a shell among what a failed command has left.

use crate::error::{Error, Result};
use crate::state::StateArg;
use offshoot_commands::{Surroundings, unpack_folders};
use offshoot_engine::Remains;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::process::ExitStatus;

/// Open a shell with a failed step's files, variables and image
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  offshoot shell state\n  offshoot shell state ci/steps/test -- make test")]
pub struct Args {
    #[command(flatten)]
    state: StateArg,
    /// The step, as the run's message names it, or a subgraph around it [default: the last that failed]
    name: Option<String>,
    /// Use this machine's programs, and not the step's image
    #[arg(long)]
    ignore_images: bool,
    /// Run this in place of a shell
    #[arg(last = true)]
    command: Vec<OsString>,
}

pub fn run(args: Args) -> Result {
    let remains = choose(Remains::all(args.state.existing()?), args.name.as_deref())?;
    let mut surroundings = remains.surroundings().map_err(Error::failed_to("read what the step has left"))?;
    surroundings.image.take_if(|_| args.ignore_images);
    say!(
        "this is a copy of what `{}` left, which is removed afterwards. It failed in:\n{}",
        remains.command,
        surroundings.program
    );
    surroundings.gaps.iter().for_each(|why| say!("the copy isn't exact: {why}"));
    for name in surroundings.secrets.iter().filter(|name| std::env::var_os(name).is_none()) {
        say!("{name} was a secret, and isn't set");
    }
    let folder =
        tempfile::Builder::new().prefix("offshoot-shell-").tempdir().map_err(Error::failed_to("make a folder"))?;
    let ended = open(&remains, &surroundings, folder.path(), &args.command);
    _ = offshoot_filetree::remove_tree(&folder.keep());
    std::process::exit(ended.map_err(Error::failed_to("open the shell"))?.code().unwrap_or(1))
}

fn open(remains: &Remains, surroundings: &Surroundings, folder: &Path, argv: &[OsString]) -> io::Result<ExitStatus> {
    let (root, scratch) = (folder.canonicalize()?.join("step"), folder.join("image"));
    offshoot_os::create_private_dir(&scratch)?;
    match unpack_folders(&remains.folders()?[..], &root) {
        Err(error) if surroundings.gaps.is_empty() => return Err(error),
        Err(error) => say!("files are missing: {error}"),
        Ok(()) => {}
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(surroundings.run(&root, &scratch, argv, &|| say!("pulling its image")))
}

fn choose(mut all: Vec<Remains>, name: Option<&str>) -> Result<Remains> {
    let is_within = |inner: &str, outer: &str| {
        inner.strip_prefix(outer).is_some_and(|it| it.is_empty() || it.starts_with(['/', '[']))
    };
    let name = name.map(|name| name.trim_end_matches('/'));
    let fits = |it: &Remains| name.is_none_or(|name| is_within(&it.command, name) || is_within(name, &it.command));
    if let Some(place) = all.iter().rposition(fits) {
        return Ok(all.swap_remove(place));
    }
    let names = Vec::from_iter(all.iter().map(|it| format!("`{}`", it.command))).join(", ");
    Err(Error::invalid(match name {
        Some(name) if !all.is_empty() => format!("the run has kept no failure of `{name}`, but has those of {names}"),
        _ => "the run has kept no failed command's files".into(),
    }))
}
