# An expelled member came back by its old invite, through a sponsor that had slept

**Found by** the tester of the members, a model. The joiner's request was waiting when the sponsor woke.

**Cause.** Only the sponsor ends an invite whose user was expelled, and it signed before it had heard of the order.

**Fix.** A sponsor compares orders with other holders before it signs. If none answers, it admits only the first user of an invite, so a last survivor can still find company.

**Cost.** A round trip for each joiner. A sponsor that is cut off together with another holder still admits the expelled. Ending that needs a new kind of order, and so a new level.

**Tests.** `ASponsorThatMissedAnExpulsionDoesNotAdmitByThatInviteAgain`. For the part that is **open**, `AnExpulsionEndsAnInviteAtASponsorThatIsCutOffWithAnotherHolder` is expected to fail.
