# restored-state-forgets-rejection

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A restored data folder asks again for an approval that was rejected. Seen once.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
