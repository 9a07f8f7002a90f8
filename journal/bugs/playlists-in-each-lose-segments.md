# playlists-in-each-lose-segments

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** With a `playlist` for each rendition inside an `each`, `retain` removes segments that the final
  playlists name, and the run succeeds.
- **Cause.** The sink went by the latest header, which tells only of the playlists that its file has passed.
- **Fix.** The sink keeps how far back the latest version of each playlist reaches, and reads that from its list again after
  a rewind or a resume.
- **Test.** `checks/cases/playlists-in-each-lose-segments`, which fails with 0.3.0.
- **Cost.** A playlist that has ended keeps the files after its own too.
