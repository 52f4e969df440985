# After one holder's fast date, an expulsion lost data without `--now`

**Found by** the tester of the operator's tools, a model. Eight members ran as clients while a registrar was an hour fast, and later became holders. `expel --invite` spared none of them.

**Cause.** Sightings are ranked by their registrars' calendars, so the one from the future beat the member's own answer.

**Fix.** A holder's word about itself wins, and whoever a route names counts as a holder. It costs no message.

**Test.** `Registrars.OneWithAFastDateDoesNotMakeAHolderPassForAClient`.
