# After one peer's path gets longer, removals make it refuse publishes (open)

**Found by** the tester of the fixes to overload, a model. 3e22eee caused it, in [restoring a test](K27-loosened-tests.md); 9d7d5af and 7b15b5b pass.

**How it showed.** The path to one of four peers grew by 100 ms each way, and 100 images were removed. From about 8 s to about 22 s later, up to 16 of 120 publishes were `busy`, for "earlier publishes" of which there were none.
With that delay from the start, or with no removals, none was.

**Cause,** by reading. `Writer::take_background_turn` takes the longer path for congestion, and sends one background message in 8 s until its notion of the distance has crept up.
Clean-ups of removals then count as stuck, and `Finisher::guard` refuses publishes for that debt.

**Not tried yet:** giving turns the allowance for a longer path that the door has, and not counting removals as debt. A handover's parcels may also wait behind a clean-up, since `send_from` looks only at the front one.

**Test.** `tests/bugs/test_longer_paths.py`, an expected failure. The tester's form of it failed in 4 runs of 4.
