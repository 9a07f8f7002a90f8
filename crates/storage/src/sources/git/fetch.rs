//! Brings a commit into a mirror, with as little else as its server allows.
//!
//! The server is asked for it even if the mirror has it, since another run's login may have brought it there.

use super::mirror::Mirror;
use crate::error::{Context, Result};
use std::io::BufRead;
use std::process::Output;

/// A commit replaces the last whose id starts alike, so that git can drop old ones.
const REF_DIGITS: usize = 1;
/// What git says of a server that can't be asked in this way. Other failures aren't worth a fetch of all history.
const DECLINES: [&str; 3] = ["request for unadvertised object", "not our ref", "does not support shallow"];
const BRANCHES_AND_TAGS: [&str; 2] = ["+refs/heads/*:refs/served/heads/*", "+refs/tags/*:refs/served/tags/*"];
const ALL_REFS: [&str; 1] = ["+refs/*:refs/served/*"];

#[derive(Clone, Copy)]
enum Depth {
    Tip,
    History,
}

/// `id` is a commit's or an annotated tag's. Gives the commit's.
pub fn commit(mirror: &Mirror, id: &str) -> Result<String> {
    if !mirror.folder.join("HEAD").exists() {
        let format = if id.len() == 40 { "--object-format=sha1" } else { "--object-format=sha256" };
        mirror.git(&["init", "--quiet", "--bare", "--template=", format])?;
    }
    // A branch can't hold a tag.
    let [branch, asked] = ["heads", "asked"].map(|kind| format!("refs/{kind}/{}", &id[..REF_DIGITS]));
    let holds_id = || mirror.git(&["rev-parse", "--verify", &asked]).is_ok_and(|known| known.trim() == id);
    if !(mirror.is_granted && holds_id()) {
        fetch_into(mirror, id, &asked)?;
    }
    let commit = mirror.git(&["rev-parse", "--verify", &format!("{id}^{{commit}}")])?.trim().to_owned();
    mirror.git(&["update-ref", &branch, &commit])?;
    // Git LFS reads its `.lfsconfig` there.
    mirror.git(&["symbolic-ref", "HEAD", &branch]).map(|_| commit)
}

/// A server of protocol 0 gives only what a ref names, and one of plain files gives it only with its history.
fn fetch_into(mirror: &Mirror, id: &str, place: &str) -> Result<()> {
    let Err(declined) = ask(mirror, &[&format!("+{id}:{place}")], Depth::Tip)? else { return Ok(()) };
    if gives_any_commit(mirror)? {
        return Err(declined);
    }
    let brings_id = |refspecs: &[&str], depth| -> Result<bool> {
        Ok(ask(mirror, refspecs, depth)?.is_ok() && mirror.git(&["update-ref", place, id]).is_ok())
    };
    if let Some(name) = ref_at(mirror, id)? {
        let refspec = format!("+{name}:{place}");
        if brings_id(&[&refspec], Depth::Tip)? || brings_id(&[&refspec], Depth::History)? {
            return Ok(());
        }
    }
    let is_found = brings_id(&BRANCHES_AND_TAGS, Depth::History)? || brings_id(&ALL_REFS, Depth::History)?;
    if is_found { Ok(()) } else { mirror.remote.refuse(&format!("none of its refs leads to `{id}`")) }
}

/// The inner error is for a server that declines this way of asking.
fn ask(mirror: &Mirror, refspecs: &[&str], depth: Depth) -> Result<Result<()>> {
    let depth = match depth {
        Depth::Tip => "--depth=1",
        Depth::History if mirror.folder.join("shallow").exists() => "--unshallow",
        Depth::History => "--update-shallow",
    };
    let (remote, mut git) = (mirror.remote, mirror.remote.git(mirror.folder));
    git.args(["fetch", "--quiet", depth, "--prune", "--no-tags", "--no-recurse-submodules", "--", &remote.url]);
    let output = remote.output_of(git.args(refspecs).env("LANGUAGE", "en"))?;
    let is_declined = says_any(&output, &DECLINES);
    let fetched = remote.printed_in(output).map(drop);
    if is_declined { Ok(fetched) } else { fetched.map(Ok) }
}

/// If it says so, what it declines isn't there.
fn gives_any_commit(mirror: &Mirror) -> Result<bool> {
    let (remote, mut git) = (mirror.remote, mirror.remote.git(mirror.folder));
    let traced = remote.output_of(git.args(["ls-remote", "--", &remote.url, "HEAD"]).env("GIT_TRACE_PACKET", "1"))?;
    Ok(says_any(&traced, &["< version 2", " allow-reachable-sha1-in-want"]))
}

fn says_any(git: &Output, phrases: &[&str]) -> bool {
    let said = String::from_utf8_lossy(&git.stderr);
    phrases.iter().any(|phrase| said.contains(phrase))
}

/// One of the server's that leads straight to `id`.
fn ref_at(mirror: &Mirror, id: &str) -> Result<Option<String>> {
    for line in mirror.git_list(&["ls-remote", "--", &mirror.remote.url])?.split(b'\n') {
        let line = line.cant("read", mirror.scratch)?;
        if let Some(name) = str::from_utf8(&line).ok().and_then(|line| line.strip_prefix(id)?.strip_prefix('\t')) {
            return Ok(Some(name.trim_end_matches("^{}").into()));
        }
    }
    Ok(None)
}
