# Backups of a running network

**Problem.** A backup meant stopping every peer and copying its folder, and a restore meant putting them all back. That rollback looks exactly like old disks, so
[one to three missed peers undid it](bugs/missed-member-undoes-a-restore.md), and it lost every later write on purpose. Neither works among 60,000 volunteers.

| option | why not |
| --- | --- |
| Ask for more voters before a later past wins | Tried, and undone: `recover` then shut out survivors. |
| Give restored folders a new root | They would follow one missed member, or a lone peer could overrule the network. |
| A snapshot of one moment | It needs a pause of all ranges, or old versions in every store. Records are independent, apart from a replacement's two. |
| **Page through the records, and [merge](merging-records.md) them back** | Chosen. Nothing is rolled back, so there is nothing to undo. |

A rollback's one use was to undo a mistake. `--bring-back` does that with new signed listings. Each has the lowest stamp above the tombstone that it read, so a late one overrides nothing.
It leaves replaced listings alone, or every rescanned name would get two pictures. It cannot undo an edit, or another publisher's removal.

A flawed file is restored as far as it is whole, and the command fails. Refusing it would help nobody after a disaster, and each item is safe by itself.

## Pages were reads at first

That gave hedging and confirmation for free, and the priority of searches. Five real peers on one host, 300 images of 300 descriptors, 30 ms of added delay, and a search every half second at the asking client. One run each:

| pages | upload limit of 2 MiB/s, 2% loss | 100 KiB/s |
| --- | --- | --- |
| 16 reads of 176 KiB at once | 3.1 s, and 2 of 5 searches `busy` | **failed**, and nearly all searches `busy` |
| 4 background calls of 176 KiB | 1.8 s, none `busy` | **failed**. Probably each resend queued the whole reply again |
| **4 of 64 KiB, resent after 2 s** | 4.2 s, none `busy` | 29 s, none `busy` |

The last row changed two things at once. It pays for each lost request with 2 s: `--mine` went from 5.4 s to 15 s on the lossy line.
That also dropped the voters' confirmation, which [had to come back](what-a-backup-catches.md).

## Cost

Five peers and the command on three cores of a busy host, with 5,000 images of 300 descriptors and no thumbnails. One run.

| | seconds |
| --- | --- |
| publish, 64 at a time from Python | 15.0 |
| backup, 98.7 MB | 2.0 |
| backup with `--mine` | 2.7 |
| restore into a new network | 13.4 |
| restore that changes nothing | 4.7 |
