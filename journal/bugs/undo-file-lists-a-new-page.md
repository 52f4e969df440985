# An undo file lists a page that its document has gained

**Found by** the tester of the last fixes, a model, on real peers. **It is open, and has no test.**

**How it shows.** A URL's TIFF gains a page after an undo file was written. The undo file then publishes that page and claims it, so the manifest's `--delete` later keeps it, with exit code 0.

**Cause.** A row of an undo file fails only if none of its pages is listed, and borrows claims only from live pages.

**Untried.** Let such a row write only its live pages. Requiring all to be listed would refuse documents with a removed page.
