# A removal with `version=` ended a newer publish

**Found by** the tester of the record, a model. The removal was repeated while another client published the image again. Both were acknowledged, and the image was gone, 20 times of 20.

**Cause.** The condition is checked against the live listing, and there was none yet. The listing then arrived beneath the tombstone, and was accepted without effect.

**Fix.** The first holder refuses a listing beneath a tombstone whose `only_after` names another version. It says `sealed`, after which publishers of 0.5.0 take a new version too.

**What remains,** by reading. A late tombstone can slip beneath a new `unless_removed` listing, if an edit has dropped that flag within the removal's round trip.

**Cost.** Another try for that publish.

**Test.** `Preconditions.ARepeatedRemovalOfAVersionEndsNoNewPublish` failed before.
