# The founder aborted, at every start, if one machine of a large network had a single peer

**Found by** the tester of large networks, a model, with 366 peers on six machines and the founder on a seventh.

**Cause.** A range's voters go to seven machines, so the lone peer is a member of all 1,024 ranges. The founder sent each member all its
configurations in one message, and over 541 do not fit. It had saved its roster, so it tried again at every start.

**Fix.** It sends them in pages, one after the other. [An oversized message](waking-peer-aborts-others.md) no longer aborts anybody either.
A founder that is stuck in this way finishes its founding once it is upgraded.

**Cost.** At the founding, a member of very many ranges takes a call and a sync for each page, and all its pages again if one fails. Not measured. The messages keep their form.

**Test.** `Sizes.MemberOfAThousandRanges…`.
I saw that fail with the fix taken out.
