# A twin that moved lost its texts or its removal

**Found by** the fixer of syncs, a model, with random histories of copies and hard links. This file has three finds. Twins are files that hold one picture.

| how it showed | cause | fix |
| --- | --- | --- |
| A twin that moved to a name which the other had left, or whose own old name the other took, got the other's texts. | A listed page kept its texts whenever two files held it, and a name that a twin held was never a source. | A picture whose very file has moved brings the texts of the name that it had there, unless another file has written that listing since. |
| A twin was removed by name, rescanned and skipped. After a rename it was published. | Only a file that last held the image itself was asked for its last name. | A skipped rescan stands for the image there too. |
| A twin was removed by name and renamed. It was published once the other's rescan had replaced the image. | A replaced image may return under any other name. | Not for a file whose last name was gone before the replacement. |

**What is left.** [Twins that swap paths](twins-that-swap-paths.md). The first and last rules need names that come from paths, and the first is for files of one page.

**Cost.** None known.

**Tests.** `tests/system/test_twins_that_move.py`. Each that is not expected to fail failed without the fix.
