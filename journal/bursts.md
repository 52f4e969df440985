# Bursts of racing writes, in the simulator

A tester, a model, raced up to five writes on real peers, and asked whether some order explains them. That found about one unexplained text or thumbnail in a thousand bursts, at ten bursts a second, and none could be replayed.
`Bursts.*` asks the same of simulated peers, at about 250 a second on one core. Its first 30,000 bursts had 10 such cases.

| cause | cases | fix |
| --- | --- | --- |
| A replacement that went round again patched its first round. So it kept texts of a listing that had been removed since, missed a `thumbnail=true`, or chose between two listings by their old texts | 4 | It works its listing out afresh, from what it first found, what its own tombstones ended, and what is live. Other writes' edits of its listing go on top |
| It dropped the texts of its own listing, which a rival had replaced, but kept the thumbnail | 2 | Both go together |
| The tombstones of a long finished replacement made a later publish pass for an edit that had outlived them | 2 | [They are marked once they have hit](bugs/removal-changes-another-images-version.md) |
| A loser gave way, though its turn would have changed which of two listings' titles won | 1 | A winner that had to choose stands in for nobody |
| A replacement counted what a removal by id had ended | 1 | It trusts the receipt there |

We named these causes by reading each case, and checked only that those seeds then passed. The next 30,000 had 8 cases.

| cause | cases | fix |
| --- | --- | --- |
| A listing did not say whether its withdrawal was inherited | 2 | It does |
| Our [fix for careful losers](bugs/careful-loser-of-a-race-is-refused.md) let one overlook that another had given way with the same image | 2 | One that gives way saves a true tombstone over that of its intent |
| A careful loser gave way, though its listing had been removed before the winner came | 1 | It takes a turn |
| A removal by name takes several steps, and a 404 or a count showed one of them | 3 | None. Nothing promises that it is atomic, so the judge allows it |

The next 40,000 had three. One was a count that was true, since a replacement had listed its image twice. Two stay open, and the judge excuses them. Neither loses anything.

| open | the fix that we left out |
| --- | --- |
| Two replacements that spare each other both take over one listing's texts | The one whose tombstone came second could go round again. It would erase texts that both clients wanted |
| A loser with `unless_removed` gives way, where a third write would have made it 404 | It could always take a turn. Most such races of two would then end in `busy` and 404 |

A tester of these fixes, a model, saw one more on real peers, which is open too. Two replacements by one image raced with a withdrawal on the old one. By reading, the second inherited that and dropped its thumbnail, and the first then went round again with `thumbnail=true`. The listing had the second's link, and no thumbnail.

**Cost.** A loser of a race takes up to four more round trips. Nothing changes for a write that meets no other.
