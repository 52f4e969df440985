# A new holder let a closing shut out running clients

**Found by** the tester of the orders, a model. Three neighbours on the ring died. Once a newcomer had an id among theirs, `steward close` was no longer `busy`, and 3 or 4 of 8 clients exited.

**Cause.** Any holder among the three counted as having their sightings. The test of the fix showed a second cause: a newcomer lists no peer that had gone before it came, so a closing that was given there saw nobody missing.

**Fix.** A holder fetches the sightings of its successors, and keeps their ids. It stands in for three silent ones only if it has met one of them. Holders also tell the census whom they miss.

**Cost.** One request for each new successor, and the file `neighbours`. A census waits for every holder's seats.

**Limits.** A holder that joined under 0.5.0 counts as having met all. The guard ends once no holder lists the dead: after 7 days, after an hour if over 256 peers are gone, or when all have restarted.

**Tests.** `Registrars.HoldersThatCame*`.

**Expected to fail.** `Registrars.ARestartOfAllDoesNotHideThatTheyAreSilent` shows the limit for a closing, and `Orders.TheStewardsAreNotChangedThoughARestartOfAllHasHiddenThoseHolders` for a change of stewards.
