# paused-weeding-blocks-pulls

Status: open
Part: 2

- **Found by** a model, reading a fix.
- **How it showed.** A run that is paused while it removes unused images blocks other runs' pulls.
- **Likely cause.** `remove_unused` holds the images' lock.
- **Test.** None yet.
