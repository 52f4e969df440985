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

## Keeping one's place

Seniority first went by the listings' versions alone. On four real peers, 20 keys with the longest texts crowded a picture. Its owner left the search's answer with its next edit, and stayed out.
A rename did the same. So did a second name whose tag sorted first, since the answer was sorted again by the listing shown.

| option | verdict |
| --- | --- |
| Read every listing's `origin` | Each search would read the whole crowd from the disk, and a rename would still lose the place. |
| A mark for every publisher | One more name in memory for each of 400 million images, nearly all with one publisher. |
| A mark for each newcomer | A key that first leaves a tombstone would not look new. |
| A mark when a publisher writes again beside others | **Chosen.** It costs one round trip without a sync, once. A lone publisher needs none, since any other comes later still. |

## Publishers who come late

An owner who came after 16 keys with the longest texts was left out of a search that passed for complete. `other_listings` counted only what one answer held.

| option | verdict |
| --- | --- |
| Shorten the texts, or give only the keys | The client would show texts that nobody wrote. |
| Call every such answer `partial` | A popular picture with 700 honest publishers would never be complete. |
| Read on, in pages with one listing of each publisher, and call it `partial` only past 16 pages or the deadline | **Chosen.** Each page is a round trip, which only searches that find a crowded image pay. |

No bounded answer can hold all keys, and nothing tells an owner from a squatter. So about 240 keys can keep the searches for one picture `partial`, as a thousand twins can.
The holder counts listings itself, up to 4 MiB. By pages, a crowd could have made the owner's removal run out of time.

## What remains

- A backup carries no seniority, so a new network orders publishers as the restore reaches them. Stamps would not do: each publisher signs its own.
- A pass over the names in memory, and the ended listings that a read meets, still grow with the crowd. Backups, merges and repairs read a record whole.
- A member can still fill disks, as it can by publishing images. Only blocking or expelling would end that.
