# The page forgot a failed namesake, and "Continue" undid a removal

**Found by** a tester of the page, a model.

**A failed file left the report** when another of its name and size was chosen, as uncompressed scans from two boxes are. Files are now also compared by the time of their last change.

**"Continue" published a file that had been removed** while it waited. Edits and removals were noted only for files that had been tried. They now count from when the file is chosen.

**Cost.** A failed file that is changed and then chosen again counts as another, so its earlier failure stays in the report.

**Tests.** The last two of `tests/web/test_failed_writes.py`. Both failed before the fix.
