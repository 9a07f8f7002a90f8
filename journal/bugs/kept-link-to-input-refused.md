# kept-link-to-input-refused

Status: fixed

- **Found by** a model, comparing ordinary builds with 0.3.0.
- **How it showed.** `npm ci` with `keep: ["node_modules"]` failed if a workspace had a `bin`.
- **Cause.** npm sets the mode of the link's target again. The check of links went by the time of change, so that input counted
  as made by the command.
- **Fix.** For links, a file that was there at the start and hasn't been written to is an input. That takes a disk with times of
  birth.
- **Test.** checks/cases/kept-link-to-input-refused.
- **Cost.** None measured.
