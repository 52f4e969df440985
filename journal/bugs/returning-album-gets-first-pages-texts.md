# An album's pages got the texts of its first page in place of their own

**Found by** the tester of the clients, a model, on real peers. Our own fix caused it, and no release had it.

**How it showed.** A TIFF whose pages halve in size was deleted by `--delete`, and returned as a rescan. All pages then had the first one's title, with exit code 0.
The fixer, a model, then showed three relatives. A rescan spread the first page's withdrawal. A page that a renamed album gained took the first one's texts. A removed cover kept out the rescans of all other pages.

**Cause.** Version 4 of the features [took such pages for levels](pages-that-halve-pass-for-a-pyramid.md), so [they follow the first page](../features-version-5.md#traps), which stood for them.
The sync took every page with an unknown id for one that had never been listed, but a rescan has an unknown id too.

**Fix.** A page follows the first only if it continues no scan of its own, whether listed or deleted. Texts do not follow from a listing that this version noted as one of several pages.
A wholly new page still follows a withdrawal or a removal. A first sync that broke off leaves the same traces, and the other choice would publish what the user had taken back.

**Cost.** None. Only the later pages of such files take this path.

**Tests.** The last three in `tests/system/test_former_ids.py`, whose four cases failed before.
