# wildcard-revives-made-folder

Status: fixed
Class: A
Group: 15

- **Found by** a model, on 0.5.0.
- **How it showed.** `**/node_modules` also matched inside a folder that the command made. The next run found that folder there, with nothing
  else in it. So `cp -r app stage` copied to `stage/app`, and the same sources gave another archive, with exit 0.
- **Cause.** Every match was saved, and its parents were made again when it came back.
- **Fix.** A wildcard leads only through folders of inputs. A `*` may also pass inside a named folder, as in `target/*/deps` beside `target`.
  Any other match isn't saved, and is a stray. The same holds when only the dependencies come back.
- **Cost.** A name such as `~/.cache/*/wheels` or `target/*/deps`, with nothing named around it, matches nothing now.
- **Test.** `no_wildcard_brings_back_a_folder_that_the_command_made`, in `crates/cli/tests/runs/contract/cache_warmth.rs`.
