# again-live-files-dead-end

Status: open

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** Once a `live` command has saved one file, `resume --again` runs it again and then fails with
  "writes twice", for good.
- **Cause:** Its output follows what was saved, and the new attempt uses the same names.
- **Tried:** Nothing was built. Passing over names that were saved would drop new data in silence, such as a camera's
  next segment 0, and replacing them would change acknowledged files. The command would have to be told where to go on,
  which is a new feature.
