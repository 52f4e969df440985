# Most of 64 racing replacements were `busy`, and blamed the holders

**Found by** the tester of listings, a model. Nothing was lost, and one image remained.

**Cause.** Replacements of one name take turns, since each takes over from the last. A turn is three saved writes in a row, so 64 of them cannot be relied on to fit a deadline of 10 s, however well they
are spaced. The manual's "all succeed" had no such bound.

**Fix.** The answer now names the rivals, and the manual says that those whose turn does not come are `busy`. We did not make them quicker: 55 of 64 were `busy` in one run. A first try blamed the rivals only for a failure
before the listing was sent, and missed the racer whose turn came just before its deadline.

**Test.** `Replacements.ThoseWhoseTurnDoesNotComeAreToldOfTheirRivals`, which failed before. The tester's script wanted all 64 to succeed. It now wants every refusal to name the rivals, and one image to remain.
