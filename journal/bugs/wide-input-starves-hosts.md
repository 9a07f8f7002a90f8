# wide-input-starves-hosts

Status: open

Found by a model, with 5,000 engines on ten hosts of 4 cores.

**How it shows.** `bench/scale/one_run.py engines --count 5000 --size 8000000` leaves the hosts with hardly any idle time. Each gets over
13,000 connections and sends only a few MB a second, and sound engines lose their leases. With 1 MiB none does.

**Tried.** See [thousands of engines](../thousands-of-engines.md#a-larger-input).

**Test.** None. It has been seen only on separate machines.
