# A late failure after an even partition (open)

`mosaic-stress partition_half --peers 12` wants every request served from 5 s after the heal. In seeds 1 to 12, the last one that was not began after 7.7 s (seed 1) and 5.3 s (seed 10), and otherwise within 1.2 s.
1015d1dd had 5.5 s in seed 10, so the bug is older, and seed 1 now draws it. It is not traced. In seed 1 all searches of those seconds were complete.
