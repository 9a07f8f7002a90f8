//! What a later root takes from the journal's lists of files, and checks against them.

use offshoot_state::encoding::key_of;
use offshoot_state::error::{Context, Result, found};
use offshoot_state::events::OutputEvent;
use offshoot_state::footprint::visit;
use offshoot_state::journal::Entry;
use offshoot_state::lost_disks::LostDisks;
use offshoot_state::own_folder::moved;
use offshoot_state::remote::audit::{Audit, Audited};
use offshoot_state::remote::facts::Fact;
use offshoot_state::root::Root;
use offshoot_state::staging::Label;
use offshoot_state::syncs::folder_of;
use std::path::PathBuf;

/// Fails if an object has appeared that only a revoked commit had.
pub fn check_nothing_is_stranded(root: &offshoot_sinks::root::SinkRoot) -> Result<()> {
    if root.incarnation == 1 {
        return Ok(());
    }
    visit(root, |entry| match entry {
        Entry::Remote(Fact::Stranded(object)) => offshoot_sinks::remote::completion::check_given_again(root, object),
        _ => Ok(()),
    })
}

/// Fails if a file that the run wrote has gone with its disk.
pub fn check_written_are_not_lost(root: &Root, lost: &LostDisks) -> Result<()> {
    visit(root, |entry| match entry {
        Entry::Written(paths) => paths.iter().try_for_each(|(path, written)| {
            let has_label = || matches!(Label::read(root.run_id, &path), Ok(Some(_)));
            lost.check(root, &path, |file| written.is_version(file) || has_label())
        }),
        _ => Ok(()),
    })
}

/// Learns which files earlier roots have published, and warns if a folder of them has gone, as an unmounted volume does.
pub fn recall_written(root: &Root) -> Result<()> {
    let (mut last, mut gone) = (PathBuf::new(), None);
    visit(root, |entry| {
        let Entry::Written(paths) = entry else { return Ok(()) };
        for (path, _) in paths.iter() {
            root.footprint.recall_written(&path);
            if gone.is_none() && folder_of(&path) != last {
                last = folder_of(&path).into();
                let is_gone = last.metadata().is_err_and(|error| error.kind() != std::io::ErrorKind::PermissionDenied);
                gone = is_gone.then(|| last.clone());
            }
        }
        Ok(())
    })?;
    if let Some(folder) = gone {
        let notice =
            format!("`{}` has gone since the run wrote in it. Those outputs aren't made again", folder.display());
        (root.observer)(OutputEvent::Notice(notice));
    }
    Ok(())
}

/// Takes over what earlier roots claimed. A clash among them is remembered for whoever meets it next.
pub fn recall_claims(root: &Root) -> Result<()> {
    visit(root, |entry| claim(root, entry).or(Ok(())))
}

fn claim(root: &Root, entry: &Entry) -> Result<()> {
    match entry {
        Entry::Read(paths) => paths.iter().try_for_each(|(path, _)| root.claims.lock().read(&path)),
        Entry::Written(paths) => paths.iter().try_for_each(|(path, it)| root.claims.lock().write(&path, it.owner)),
        Entry::Glob(glob) => glob.claim(root),
        Entry::Missed(miss) => miss.recall(root),
        Entry::Added(addition) => {
            addition.recall(root);
            Ok(())
        }
        Entry::Remote(Fact::Glob(glob) | Fact::GlobIn(_, glob)) => glob.claim(root),
        Entry::Remote(Fact::Written(objects)) => {
            objects.iter().try_for_each(|(name, owner)| root.claims.lock().write(&name, owner))
        }
        _ => Ok(()),
    }
}

/// Takes over what earlier roots claimed, and fails unless the sources are as they read them.
pub fn recall(root: &Root, earlier: Audited) -> Result<Audited> {
    let (mut gone, mut remote, mut has_missed) = ((0, None), Audit::new(root, earlier), false);
    visit(root, |entry| {
        claim(root, entry)?;
        match entry {
            Entry::Read(paths) => paths.iter().try_for_each(|(path, identity)| {
                let Some(identity) = identity else { return Ok(()) };
                match found(path.metadata()).cant("read", &path)? {
                    Some(now) if offshoot_sources::file::identity_in(root, &path, &now) as u32 != identity => {
                        return offshoot_state::reads::identities::changed(path.display());
                    }
                    Some(_) => {}
                    None => gone = (gone.0 + 1, gone.1.take().or(Some(path))),
                }
                Ok(())
            }),
            Entry::GlobBase { given, canonical } => match moved(given).canonicalize() {
                Ok(now) if now != moved(canonical) => {
                    offshoot_state::reads::identities::changed(moved(given).display())
                }
                _ => Ok(()),
            },
            Entry::Missed(miss) => {
                has_missed = true;
                remote.recall_miss(&miss.sought)
            }
            Entry::Remote(Fact::Written(_)) => Ok(()),
            Entry::Remote(fact) => {
                remote.recall(fact, |root, url| Box::pin(offshoot_sources::remote::web::check_unchanged(root, url)))
            }
            _ => Ok(()),
        }
    })?;
    // Only now is it known what the run's own sinks have added.
    if has_missed {
        let mut checked = std::collections::HashSet::new();
        visit(root, |entry| match entry {
            Entry::Missed(miss) if checked.insert(key_of(&miss.sought)) => {
                offshoot_sources::missing::check_still_missing(root, &miss.sought)
            }
            _ => Ok(()),
        })?;
    }
    let audited = remote.finish()?;
    if let (count, Some(first)) = gone {
        let others = if count > 1 { format!(", like {} more", count - 1) } else { String::new() };
        let notice =
            format!("`{}` has gone since the run read it{others}. What was read still counts", first.display());
        (root.observer)(OutputEvent::Notice(notice));
    }
    Ok(audited)
}
