# A modified holder can pose as another

**Open.** It follows from [the design](../members.md).

**How it shows.** A datagram that one holder seals in another's name is opened as that one's. Such a holder can be shut out only with its whole invite.

**Cause.** All holders derive each pair's key from one traffic key. Guests lack that key, and cannot do it.

**No fix was tried.** The design weighed a key exchange at each contact, and a table of pair secrets.

**Test.** The last line of `Guests.TheirKeyServesNoOtherRun` expects the failure.
