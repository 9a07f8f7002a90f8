# many-builds-come-home

Status: fixed
Class: B
Group: 9

- **Found by** a model, on 20 hosts, before any release had it. The main job with 8,000 builds of 2.5 MB ended as `over_limit` after 7,808 of them, and named a spool of 50 GiB. 0.5.0 finishes it.
- **How it showed.** From build 1,900 on the root took in 250 MB/s, and builds slowed from 170 a second to 125. At 7.2 GB its disk of 8 GiB was full, and they fell to 50.
- **Cause.** The [lineage](../one-loss-in-a-wide-job.md#lineage) had half of its share, so the chunks of each further build came home. A record took 5.7 KB, of which 4 were the start of the build's file:
  a command's files were first asked for with the least window, before the root had sought, and so little isn't lent. And chunks came home up to half of `--spool`, however small the disk.
- **Fix.** The first read of files for another engine is a whole chunk, so a record takes about 1.8 KB. At the default memory chunks come home from 25 MiB of records on, and not from 9.
  They stop when the spool has as much as its disk has free. The message says so if the disk was full.
- **Wrong guess.** Small windows were thought to have cut the files into so many chunks that the shelf was crowded. Printing the transcripts showed whole chunks.
- **Figures.** One run each. With 8,000 builds of 300 kB the root spooled 1.9 GB before, and nothing after. With 900 at 64 MiB it was 90 MB and 0.1. With 4,000 of 100 kB at 80 MiB,
  and 120 MiB of disk for the root alone, the run failed as on the hosts, and now succeeds.
- **Cost.** Records may take 10 MiB more at the default memory. By arithmetic, the files of such builds still come home from about 14,000 on, and a larger `--memory` puts that off. Once half of the
  disk is taken the oldest records are forgotten, so a loss may run many builds again, as in 0.5.0.
- **Test.** `chunks_that_come_home_leave_half_of_the_disk_free`. The size of a record has none. The simulator's commands answer a read with one piece, so their first is only a header. A case that watched
  the root's spool depended on the machine's speed, since slow commands get spare copies through it.
