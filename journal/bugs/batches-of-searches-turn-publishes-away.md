# Steady batches of searches turn publishes away from an idle network (open)

**Found by** the tester of the fixes to overload, a model. 9ae5d56 caused it for small batches; 9d7d5af and 7b15b5b pass.

**How it showed.** Among four peers with `--impair-delay-ms 75`, one client sent four searches at once, again and again. Twelve publishers at that peer then saved 158 images in 25 s, and 32 were `busy`.
Beside four independent loops of searches, they saved 421 and none was refused.

**Cause,** by reading. Publishes wait during a surge of searches, which 9ae5d56 made one more than twice the usual number, in place of four more. But `usual_searches_` weighs each gap between admissions by the number
that run at its end. The first search of a batch sees none, so the usual number stays near 0, and any two searches are a surge for ever.

**Not tried yet:** updating that number when a search ends too. It is not known whether undoing the change would keep the row `TwelvePeers.TenTimesWhatTheLinesCarry` within its limit.

**Test.** `tests/bugs/test_batches_of_searches.py`, an expected failure. The tester's form of it failed in 3 runs of 3.
