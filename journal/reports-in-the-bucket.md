# A run's reports and outputs, in the bucket

**The problem.** A service saw a root through local files. When its machine was killed with 200 runs going, those that went on
elsewhere lost their logs, and any that needed their own folder failed.

**Who writes.** Two designs were weighed, and only the second was built, so there are no numbers to compare.

1. Roots dial a replica, which stores what they send. That needs a token for each turn, a connection for each open run, and a
   relay between replicas. Every byte crosses a replica's link, and `stdout` stalls while no replica is up.
2. Roots write to the bucket, for which they have keys anyway, and note there where they can be reached. A replica dials a root
   only while somebody follows the run or asks for its status. The price is that replicas must reach `--root-address`.

Segments are named by offset and put only if new, so two roots can't overwrite each other. Events and logs are sent before each
commit, since no later root repeats what a commit covers. That adds a request's time to a commit, which hasn't been measured.

**Outputs.** Mapping relative paths to keys would lose modes, links and `append`. Packing them at the end would lose what was
acknowledged before a fault. So the folder is backed up wherever a commit syncs the disk, and the list of changes goes in the
journal, behind its fence. The next root restores what a power loss could have left, so no sink needed a new rule. Each such
commit walks the folder twice, and the root holds an entry for each file.

**What failed.** The first version sent a root's last words with the usual patience. A root that had stopped for an outage of the
store then didn't exit within the two minutes that a fault test allows. It now leaves them on disk, for the service to send.
