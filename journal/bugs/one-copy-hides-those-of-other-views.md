# One copy hid those that only another view finds

**Found by** a model that listed the promises, from reading the manual (Q24).

**How it showed.** A negative and its positive were published. A search by the negative returned only itself, in a complete answer.

**Cause.** The negative and the view from afar were dropped once the picture itself had found a copy, to save time.

**Fix.** Every view that was made is searched by.

**Cost.** A picture that looks like a negative, or has under 50,000 pixels, takes one further search for each, also when it has a copy. It can then get those views' false copies too. Other pictures have no such views.

**Test.** `test_a_published_negative_does_not_hide_its_positive`, which failed without the fix.
