# One way to copy a tree

Five places copied trees with code of their own, and each dropped something: holes, hard links, folders' modes, or files that
their owner can't read. They now share these parts of `crates/filetree`. Their walks stay apart, since each chooses its files
by another rule: a journal, a deadline, or a user's arguments.

| Part | Used by |
|---|---|
| `group_of`, `Holders` | `tar`, `inside` and a command's folder. `write_files` has the same rule in `sinks/src/link_groups.rs` |
| `copy_content` | A sink's copy to another mount, and every hard link that has to become a copy |
| `map_holes` | `tar`, uploads, and both kinds of download |
| `TreeWriter` | Now also `offshoot shell` |
| `OwnedTree` | Backups, downloads and their checks |

## Hard links

A link was known by the path of its first name, so it became a copy if that came later or never. That path now names a *group*,
and the first name to come holds the content. Contents are still compared, since two sources may each have a group of one name.

A sink must find the same holder in every pass and after any crash, or it takes its own link for a second write.

| Option | Verdict |
|---|---|
| Ask the disk whether the first name is published | The answer changes between the check and the publishing |
| Journal each group's holder | A check may be rolled back, and a journalled fact can't be |
| Index the manifest, and check the index by its CRC | Chosen. It is made only once a link with a body is met |

These were weighed by reading. Only the last was built.

## What its owner can't read

| Option | Verdict |
|---|---|
| Keep such files open in a run's own folder, and record their modes | Folders of earlier releases would stay unreadable, and the sinks would have two behaviours |
| Read in a user namespace | Many hosts and containers refuse one |
| Open an entry for one call | Chosen. A lock keeps other readers from seeing that mode, and a note lets the next one undo a crash |

The note isn't synced, so a power loss in that moment can leave an entry open to its owner.

## A download's list

It was in memory five times over. SQLite's nameless database holds it, since a download needs paths in order, which `Table`
doesn't give. A short list never reaches the disk. With 12,000 paths of 3.5 KB, a download added 207 MiB to the service's peak
with local state, and 130 with a bucket. It now adds 7 and 31, in a debug build.

## Not done

- `upload-parent-blocks-output`. Sending a read-only parent's writable folders would give what `run` gives, but would upload
  names that nobody gave, and globs would match them.
- `untar-links-have-no-body` needs every body of an archive kept until its end.
