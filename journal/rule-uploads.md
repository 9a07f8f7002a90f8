# The rule for uploads: a closed tree, with the paths that it had

## The problem

About 45 bugs came from an upload that meant something else at the service than for its submitter, mostly through links. Three checks each guessed
at a part of that. The client modelled where a link would lead, but only if the program's text had the word `links_to`. It sent a given link as its
target unless another model said that it could stay. The root looked at a glob's fixed folders, and told an uploaded link from others by whether
its time was in whole seconds. Five bugs were open, and one of them overwrote a source.

## The rule

An upload is a closed tree, with the paths that it had. [The manual](../docs/service.md#inputs-outputs-and-secrets) has it for users.

- `service/src/given.rs` follows each given path once, and sends what it ends at, with the folders and links on its way. It predicts nothing.
- `storage/src/enclosure.rs` resolves every path of a source or a sink, and each link that a glob follows, a name at a time.
- The API applies names, sizes and times, skips owners and comments, and refuses every other pax key.

## Choices

- **The resolver isn't built on `destination`**, as was planned. That says only where a path ends. A link that leaves the upload and comes back
  by the name of the run's folder ends inside, and a `..` out of a tree from elsewhere ends there too.
- **The archive says three things that only the submitter knows:** that a link dangled, that it led to a file, and that a tree came from outside.
  Without the second, `bin/*/x` would fail at a link to `/usr/bin/python3`, which `run` passes over. An archive that is sent to the API says
  none, so any such link of it fails when it is followed.
- **A link to a folder outside, when it is given itself, is replaced by that folder.** The other choice, to send the link and the folder under its last
  name, would move `data -> /mnt/sets/7` to `7`. This way "give that link to `--upload` too" mends every refusal of a link from the working directory.
- **A tree from outside may have the name of something else here**, and a link to that would then reach the tree. Refusing every such name would refuse
  `--upload ../other/src` beside a `src`. So only an upload with such a link is refused.
- **A download follows the links of every input.** It did so only for names that the same command had uploaded, spelt the same way.
- A glob whose `data` may be read fails at a link to a file that it could have given, even if the program then drops that file. A later failure could be caught.

## What it deleted

`given_links.rs`, `stranded_link`, `source_at`, both `check_links`, the guess from a link's time, and the download's list of uploads: about 280 lines. It added
about 520.

## What it cost

An absolute path, or one with `..`, that ends in the working directory now keeps its place, where it arrived under its last name. A link to one of the service's
own files fails. An archive with extended attributes, as macOS packs by default, is refused. Each path of a served run takes one more `readlink` for each of
its names, which wasn't measured.

## Tried independently

About 45 pairs of `run` and `submit`, with links in, between and out of trees from outside the working directory. No name meant another file. But the
refusal's advice, to give the link too, didn't work for two kinds:

- A link that ends in the working directory, and starts or passes outside it. When it is given, it is now written as the direct way there, and the archive
  says so, since its `..` may then leave a tree from outside.
- A link in a tree that arrived under its last name. Given by its own path, it arrived beside that tree. It now takes its place in it.

A given link to a folder outside is a folder at the service. So a glob enters it there without `links_to`, where `run` fails.
