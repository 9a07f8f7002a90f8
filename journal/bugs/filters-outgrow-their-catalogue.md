# filters-outgrow-their-catalogue

Status: open
Class: C
Group: 9
Summary: Past about 700,000 files at 64 MiB, or 4 million at 256, each pack's `filter` reads all later files again. A condition that isn't `KEY == VALUE` tries every header for every pack at any size.

- **Found by** a model, by arithmetic. It is what [many-files-make-packs-crawl](many-files-make-packs-crawl.md) left.
- **Cause.** What a catalogue must keep in memory, about 5 bytes a file, gets a quarter of the memory for work. Beyond that it lists no more.
- **Way round.** Raise `--memory`, and start the condition with an equality.
- **Test.** None yet.
