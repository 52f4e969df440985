# A HEIC or AVIF that ended in zeros was accepted

**Found by** a tester of the fixes, a model. 9d7d5af has it too.

**How it showed.** A broken-off download into a file of the full size leaves zeros at the end. With the last 70% zeroed, `mosaic publish --replace` took the file, and removed the sound image.

**Cause.** The decoders take zeros for coded data and fill the whole picture, so [the check for unwritten planes](damaged-heic-shows-another-users-picture.md) sees nothing.

**Open.** `tests/bugs/test_broken_downloads.py` shows it.
