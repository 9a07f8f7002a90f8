# cloud-backend-misses-moved-tag

Status: open
Class: A
Group: 15
Summary: "A tag that moves runs its commands again." With `--backend command` the cache's key has only the image's name, so a cached command gives the old image's result, with no word.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** wrong answer
- **Takes:** plain use: `--backend command`, `cache: true` and a tag that moves. The engines here get only the image's variables
- **Promise:** IMG-1, CACHE-2. The manual says that the script gets the name as written, but not what that means for the cache
- **Showed:** 2 of 2
- **0.4.0:** yes
- **Cause:** `engine/src/root/images.rs:32`. `journal/images.md:46` means it to ask no registry
- **Fix to try:** Don't cache under a name that has no digest, or say so in images.md and limits.md
- **Test.** `checks/open-bugs/tests/cloud-backend-misses-moved-tag`.
