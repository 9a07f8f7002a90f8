# swapped-folder-called-rival

Status: open

- **Found by:** a model, testing connectors.
- **How it showed:** A deployment that swaps its finished folder with the live one fails from its second run on, with
  "another run has replaced".
- **Cause:** Any other run's label at one of this run's paths counts as a rival's, however old the file is.
- **Tried:** Not built. Going by the file's change time was weighed, but on a network disk whose clock is behind it would
  miss a true rival. The label needs the time of publishing.
