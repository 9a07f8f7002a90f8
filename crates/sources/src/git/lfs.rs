//! Has a checkout bring its LFS files. `git-lfs` is needed only by a commit that has some.
//!
//! It would follow a server to any address. So for an isolated run the files are fetched here, and it only copies them.
//!
//! An LFS server has logins of its own. So it is asked for one of the commit's files even if the mirror has them all, and
//! the mirror keeps only one server's.

use super::mirror::Mirror;
use super::remote::{Failure, Login};
use crate::remote::web::{self, Trouble};
use offshoot_filetree::remove_tree;
use offshoot_state::confinement;
use offshoot_state::error::{Context, Result};
use offshoot_web::patience::{Patience, Setback};
use reqwest::{Method, RequestBuilder, Url};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, Write};
use std::path::PathBuf;

const MEDIA_TYPE: &str = "application/vnd.git-lfs+json";
const BATCH_OBJECTS: usize = 100;
const ANSWER_BYTES_MAX: u64 = 1 << 20;
/// `git-lfs` starts again if it lacks any less.
const RESUMED_BYTES: u64 = 2;
/// No request can be made to it.
const NO_SERVER: &str = "lfs.url=https://lfs.invalid";

#[derive(Deserialize)]
struct Batch {
    objects: Vec<Offer>,
}

#[derive(Deserialize)]
struct Offer {
    oid: String,
    actions: Option<Actions>,
}

#[derive(Deserialize)]
struct Actions {
    download: Download,
}

#[derive(Deserialize)]
struct Download {
    href: String,
    header: Option<BTreeMap<String, String>>,
}

pub struct Prepared {
    /// For the checkout.
    pub settings: Vec<String>,
    /// The checkout counts only if the server has put this file back.
    pub withheld: Option<PathBuf>,
}

pub fn prepare(mirror: &Mirror, commit: &str) -> Result<Prepared, Failure> {
    forget_other_server(mirror, commit)?;
    let mut withheld = None;
    if mirror.folder.join("lfs/objects").exists() {
        // A checkout looks only at a kept file's size. This sets damaged ones aside.
        _ = mirror.git(&["-c", "lfs.fetchinclude=", "-c", "lfs.fetchexclude=", "lfs", "fsck", "--objects", commit]);
        if !mirror.is_granted {
            withheld = withhold_one(mirror, commit)?;
        }
    }
    let mut settings =
        Vec::from(["filter.lfs.process=git-lfs filter-process", "filter.lfs.required=true"].map(String::from));
    settings.extend(["lfs.fetchinclude=", "lfs.fetchexclude=", "lfs.skipdownloaderrors=false"].map(String::from));
    settings.push(format!("remote.origin.url={}", mirror.remote.url));
    if confinement::current().is_some() {
        settings.push(NO_SERVER.into());
        if mirror.git(&["grep", "--quiet", "filter=lfs", commit, "--", ":(glob)**/.gitattributes"]).is_ok() {
            fetch_missing(mirror, commit)?;
        }
    }
    Ok(Prepared { settings, withheld })
}

/// The commit's `.lfsconfig` says which server it has.
fn forget_other_server(mirror: &Mirror, commit: &str) -> Result<()> {
    let (settings, note) = (mirror.git(&["ls-tree", commit, ".lfsconfig"])?, mirror.folder.join("lfs-settings"));
    if fs::read_to_string(&note).is_ok_and(|noted| noted == settings) {
        return Ok(());
    }
    remove_tree(&mirror.folder.join("lfs")).and_then(|()| fs::write(note, settings)).cant("write in", mirror.folder)
}

/// Makes the smallest of the commit's files a download that broke off just before its end, which `git-lfs` takes up again.
fn withhold_one(mirror: &Mirror, commit: &str) -> Result<Option<PathBuf>, Failure> {
    let mut smallest = None;
    for_each_object(mirror, commit, |id, size| {
        let kept = place(mirror, id).exists().then(|| (size, id.to_owned()));
        smallest = smallest.take().into_iter().chain(kept).min();
        Ok(())
    })?;
    let Some((size, id)) = smallest else { return Ok(None) };
    let part = mirror.folder.join(format!("lfs/incomplete/{id}.part"));
    let moved = fs::create_dir_all(part.with_file_name("")).and_then(|()| fs::rename(place(mirror, &id), &part));
    let cut = moved.and_then(|()| File::options().write(true).open(&part)?.set_len(size.saturating_sub(RESUMED_BYTES)));
    Ok(cut.cant("write in", mirror.folder).map(|()| Some(place(mirror, &id)))?)
}

/// Gives a tree of the files that have `filter=lfs`. `git-lfs` would list all that look like pointers.
fn tracked_part(mirror: &Mirror, commit: &str) -> Result<String> {
    let empty = mirror.scratch.join("empty");
    let git = mirror.begin_tree(&empty)?;
    let run = |arguments: &[&str]| mirror.remote.run(git().args(arguments));
    run(&["read-tree", "--no-recurse-submodules", "--no-sparse-checkout", commit])?;
    run(&["rm", "-rqf", "--cached", "--sparse", "--ignore-unmatch", "--", ":(exclude,attr:filter=lfs)"])?;
    Ok(String::from_utf8_lossy(&run(&["write-tree"])?).trim().into())
}

/// Gives the id and size of each of the commit's LFS files that isn't empty.
fn for_each_object(
    mirror: &Mirror,
    commit: &str,
    mut visit: impl FnMut(&str, u64) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let mut size = 0;
    for line in mirror.git_list(&["lfs", "ls-files", "--debug", &tracked_part(mirror, commit)?])?.split(b'\n') {
        match String::from_utf8_lossy(&line.cant("read", mirror.scratch)?).trim().rsplit_once(' ') {
            Some(("size:", bytes)) => size = bytes.parse().unwrap_or(0),
            Some(("oid: sha256", id)) if super::remote::is_commit_id(id) && size > 0 => visit(id, size)?,
            _ => {}
        }
    }
    Ok(())
}

fn place(mirror: &Mirror, id: &str) -> PathBuf {
    mirror.folder.join(format!("lfs/objects/{}/{}/{id}", &id[..2], &id[2..4]))
}

/// As `git-lfs` works it out, from the repository's address and `.lfsconfig`.
fn endpoint(mirror: &Mirror) -> Result<String> {
    let settings = mirror.git(&["-c", &format!("remote.origin.url={}", mirror.remote.url), "lfs", "env"])?;
    let url = settings.lines().find_map(|line| line.strip_prefix("Endpoint=")?.rsplit_once(" (auth="));
    url.map(|(url, _)| url.trim_end_matches('/').into()).ok_or_else(|| mirror.remote.refusal("it has no LFS server"))
}

fn fetch_missing(mirror: &Mirror, commit: &str) -> Result<(), Failure> {
    let url = format!("{}/objects/batch", endpoint(mirror)?);
    let mut missing = BTreeMap::new();
    for_each_object(mirror, commit, |id, size| {
        if !place(mirror, id).exists() {
            missing.insert(id.to_owned(), size);
        }
        if missing.len() == BATCH_OBJECTS { fetch(mirror, &url, std::mem::take(&mut missing)) } else { Ok(()) }
    })?;
    if missing.is_empty() { Ok(()) } else { fetch(mirror, &url, missing) }
}

/// `sizes` is by the objects' ids. Each try asks anew where the rest are, since an offer may have expired.
fn fetch(mirror: &Mirror, batch_url: &str, mut sizes: BTreeMap<String, u64>) -> Result<(), Failure> {
    let mut patience = Patience::default();
    loop {
        let lacked = sizes.len();
        let (why, mut setback) = match fetch_and_strike_off(mirror, batch_url, &mut sizes) {
            Ok(()) => return Ok(()),
            Err(Trouble::Final(fault)) => return Err(Failure::new(fault, Setback::Lasting)),
            Err(Trouble::Servers(why, setback)) => (why, setback),
        };
        if sizes.len() < lacked {
            patience = Patience::default();
            setback = if setback == Setback::Lasting { Setback::Broken } else { setback };
        }
        if !patience.wait_out_blocking(setback) {
            return mirror.remote.refuse(&format!("its LFS server, `{}`, failed: {why}", web::name_of(batch_url)));
        }
    }
}

fn fetch_and_strike_off(mirror: &Mirror, batch_url: &str, sizes: &mut BTreeMap<String, u64>) -> Result<(), Trouble> {
    let objects = Vec::from_iter(sizes.iter().map(|(oid, size)| serde_json::json!({ "oid": oid, "size": size })));
    let (question, mut answer) = (serde_json::json!({ "operation": "download", "objects": objects }), Vec::new());
    let headers = ["accept", "content-type"].map(|name| (name.into(), MEDIA_TYPE.into())).into();
    let asked = request(mirror, Method::POST, batch_url, headers)?.body(question.to_string());
    receive(mirror, asked, ANSWER_BYTES_MAX, &mut answer)?;
    let batch: Batch = serde_json::from_slice(&answer).map_err(|_| Trouble::broken("its answer is malformed"))?;
    let mut offers = BTreeMap::from_iter(batch.objects.into_iter().map(|offer| (offer.oid, offer.actions)));
    while let Some(entry) = sizes.first_entry() {
        let (id, path) = (entry.key(), place(mirror, entry.key()));
        let Some(Actions { download: Download { href, header } }) = offers.remove(id).flatten() else {
            return Err(Trouble::Servers(format!("it doesn't give the object {id}"), Setback::Lasting));
        };
        let (asked, part) =
            (request(mirror, Method::GET, &href, header.unwrap_or_default())?, mirror.folder.join("lfs-part"));
        if receive(mirror, asked, *entry.get(), &mut File::create(&part).cant("make", &part)?)? != *id {
            return Err(Trouble::broken(format!("it gives other bytes than the object {id}")));
        }
        fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::rename(part, &path)).cant("make", &path)?;
        entry.remove();
    }
    Ok(())
}

fn request(mirror: &Mirror, method: Method, url: &str, headers: BTreeMap<String, String>) -> Result<RequestBuilder> {
    let is_own_server = Url::parse(url).ok().map(|url| url.origin().ascii_serialization()) == mirror.remote.origin;
    let needs_login = is_own_server && !headers.keys().any(|name| name.eq_ignore_ascii_case("authorization"));
    let request =
        headers.into_iter().fold(web::request(method, url, false)?, |it, (name, value)| it.header(name, value));
    Ok(match mirror.remote.login.as_ref().filter(|_| needs_login) {
        Some(Login { user, password }) => request.basic_auth(user, Some(password)),
        None => request,
    })
}

/// Gives the SHA-256 of the answer, in hex.
fn receive(
    mirror: &Mirror,
    request: RequestBuilder,
    mut bytes_left: u64,
    out: &mut impl Write,
) -> Result<String, Trouble> {
    let work = async {
        let (mut answer, mut hasher) = (request.send().await?, Sha256::new());
        if !answer.status().is_success() {
            return Err(Trouble::of_answer(&answer));
        }
        while let Some(chunk) = answer.chunk().await? {
            let left = bytes_left.checked_sub(chunk.len() as u64);
            bytes_left = left.ok_or_else(|| Trouble::broken("its answer is too long"))?;
            hasher.update(&chunk);
            out.write_all(&chunk).cant("write in", mirror.folder)?;
        }
        Ok(hasher.finalize().iter().map(|byte| format!("{byte:02x}")).collect())
    };
    offshoot_s3::wait(async { Result::<_>::Ok(work.await) })?
}
