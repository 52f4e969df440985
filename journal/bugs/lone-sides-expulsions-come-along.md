# A lone side's expulsions shut out the real network's holders

**Found by** the tester of the operator's tools, a model. After a lone `recover`, the steward expelled five machines that seemed lost, with `--now`. When the lone side rejoined them, they exited, and 17 and 21 images were lost in two runs.

**Cause.** A rejoining peer brought along every expulsion that ended no invite, without the checks of a submitted one.

**Fix.** It first takes a census. An expulsion that would end a holder stays behind, and the log names it. Leaving all behind would be simpler, but would let expelled guests back in.

**Cost.** The others come a second or so later, and not while a range is down. A holder that was expelled for cause on one side must be expelled again.

**Test.** `PartedLineages.APeerThatRejoinsBringsNoExpulsionOfAHolder`.
