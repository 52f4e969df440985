# Another publisher could erase or alter an image's size

**Found by** the tester of the record, a model. One publisher listed features with a size and no keypoints. Another sent keypoints, and the size became 0, or whatever it said.

**Cause.** Size and keypoints were judged together, and the more detailed geometry replaced both.

**Fix.** While another publisher lists the image, the first holder hands over the stored geometry. The writer keeps its parts, adds the missing one, and says which geometry it `completes`.

**Cost.** Another try for such a publish. A publisher of 0.5.0 adds nothing then.

**Test.** `Amendments.AnotherPublisherAddsOnlyThePartOfTheGeometryThatIsMissing` failed before.
