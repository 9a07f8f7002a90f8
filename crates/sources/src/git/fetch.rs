//! Brings a commit into a mirror, with as little else as its server allows.
//!
//! The server is asked for it even if the mirror has it, since another run's login may have brought it there.

use super::mirror::Mirror;
use super::remote::Failure;
use offshoot_state::error::{Context, Result};
use std::io::BufRead;

/// A commit replaces the last whose id starts alike, so that git can drop old ones.
const REF_DIGITS: usize = 1;
const BRANCHES_AND_TAGS: [&str; 2] = ["+refs/heads/*:refs/served/heads/*", "+refs/tags/*:refs/served/tags/*"];
const ALL_REFS: [&str; 1] = ["+refs/*:refs/served/*"];

#[derive(Clone, Copy)]
enum Depth {
    Tip,
    History,
}

/// `id` is a commit's or an annotated tag's. Gives the commit's.
pub fn commit(mirror: &Mirror, id: &str) -> Result<String, Failure> {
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
    mirror.git(&["symbolic-ref", "HEAD", &branch])?;
    Ok(commit)
}

/// Some servers give only what a ref names, and one of plain files gives it only with its history.
fn fetch_into(mirror: &Mirror, id: &str, place: &str) -> Result<(), Failure> {
    let is_given = |refspec: &str, depth| match ask(mirror, &[refspec], depth) {
        Err(failure) if failure.is_declined => Ok(false),
        asked => asked.map(|()| true),
    };
    if is_given(&format!("+{id}:{place}"), Depth::Tip)? {
        return Ok(());
    }
    let take_id = || mirror.git(&["update-ref", place, id]).is_ok();
    if let Some(name) = ref_at(mirror, id)? {
        let refspec = format!("+{name}:{place}");
        if (is_given(&refspec, Depth::Tip)? || is_given(&refspec, Depth::History)?) && take_id() {
            return Ok(());
        }
    }
    for refspecs in [&BRANCHES_AND_TAGS[..], &ALL_REFS] {
        ask(mirror, refspecs, Depth::History)?;
        // The mirror may have it from a ref that this login isn't shown.
        let served = refspecs.iter().filter_map(|refspec| Some(refspec.split_once(':')?.1.trim_end_matches('*')));
        let leading =
            mirror.git(&Vec::from_iter(["for-each-ref", "--count=1", "--contains", id].into_iter().chain(served)));
        if leading.is_ok_and(|refs| !refs.is_empty()) && take_id() {
            return Ok(());
        }
    }
    mirror.remote.refuse(&format!("none of its refs leads to `{id}`"))
}

fn ask(mirror: &Mirror, refspecs: &[&str], depth: Depth) -> Result<(), Failure> {
    let depth = match depth {
        Depth::Tip => "--depth=1",
        Depth::History if mirror.folder.join("shallow").exists() => "--unshallow",
        Depth::History => "--update-shallow",
    };
    let (remote, mut git) = (mirror.remote, mirror.remote.git(mirror.folder));
    git.args(["fetch", "--quiet", depth, "--prune", "--no-tags", "--no-recurse-submodules", "--", &remote.url]);
    remote.ask(git.args(refspecs), mirror.scratch).map(drop)
}

/// One of the server's that leads straight to `id`.
fn ref_at(mirror: &Mirror, id: &str) -> Result<Option<String>, Failure> {
    let list = |git: &mut _| mirror.remote.ask(git, mirror.scratch);
    for line in mirror.list_by(list, &["ls-remote", "--", &mirror.remote.url])?.split(b'\n') {
        let line = line.cant("read", mirror.scratch)?;
        if let Some(name) = str::from_utf8(&line).ok().and_then(|line| line.strip_prefix(id)?.strip_prefix('\t')) {
            return Ok(Some(name.trim_end_matches("^{}").into()));
        }
    }
    Ok(None)
}
