# A range stops if two holders die and the other two crash within about 5 s (open)

[The rescue](../rescue.md) and [clean stops](../clean-stops.md) tell what was tried, and why a crashed disk is not trusted.

**Test.** `KnownStops.TwoHoldersDieAndTheOtherTwoCrashASecondLater` is expected to fail. It requires that `recover` then loses nothing.
