# A closing shut out a member that had run a minute before

**Found by** the tester of the members, a model. The three holders at which it had checked in had left since.

**Cause.** Sightings were never copied again.

**Fix.** A holder sends each sighting to the member's registrars whenever those have changed, and as it leaves.

**Cost.** A look at its sightings every 5 s, of which a holder in a large network has about three. Holders of version 0.5.0 neither send nor take them.

**Tests.** `AMemberThatIsOffIsKeptThoughAllOfItsOwnHaveLeft`.
