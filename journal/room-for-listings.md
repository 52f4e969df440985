# Room for listings

**Problem.** All publishers shared 96 KiB on each image, so that its record fitted one message. With the stock command, one member filled that with 51 listings in 12 s. The picture's owner was then refused, and a search printed 98 kB of adverts.

| option | why not |
| --- | --- |
| A share of the 96 KiB for each publisher | Keys cost nothing. With shares of 8 KiB, twelve keys do the same. |
| Keep some room for newcomers | The same: each new key is a newcomer. |
| Evict the largest or newest | It loses acknowledged listings. |
| Charge for keys, by work or by invite | A member can mint invites, and an honest picture can have thousands of publishers. |

**Choice.** Any shared limit can be used up, so there is none. Each publisher has the 96 KiB, and the answer is bounded in its place. No stored image is over that, so their answers stay as they were.

A crowded image shows one listing of each publisher, so the member above takes one line. Where even those do not fit, the entries that have stood longest go first. The order of tags would have been cheaper, but a newcomer can try keys until it has the lowest.
The answer says that there are more, and pages give them all.

**The holder's work** would now grow with the crowd, at every search. So it stops reading after 96 KiB of live listings, finds the seniors from the names and versions in memory, and reads one listing of each. A write reads its own publisher's too.

## What remains

- Seniority goes by an entry's version, which is all that memory has. An owner who edits its only listing after a crowd of keys has come moves behind it, into the pages.
- A pass over the names in memory, and the ended listings that a read meets, still grow with the crowd. Backups, merges and repairs read a record whole.
- A member can still fill disks, as it can by publishing images. Only blocking or expelling would end that.
