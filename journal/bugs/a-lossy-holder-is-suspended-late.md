# A slow holder can go unsuspended for over 10 s (open)

**How it shows.** Since [quick suspensions](../fences.md), about one of the simulator's 95 fixed seeds fails on some builds with "a slow peer keeps a publish from being acknowledged". Any change draws other faults for a seed, and none fails on this build. Nothing was lost or wrong.

| build, seed | what happened |
| --- | --- |
| 9bfc567d, 60 | The slow peer was suspended only after 10 s. Writes then waited over 3.5 s more, probably for its fence. |
| 5c5bd257, 20 | One of four peers lost 30% of its datagrams, and was not suspended in 15 s. |

**Likely cause,** by reading. Strikes added up, but each inquest starts afresh, and ends if the suspect echoes one probe. A holder with a queue also asks for leases of 3 s, which its fence must outlast.

**Not tried.** Two probes for each inquest, and voiding a fence once the dropped holder has acknowledged the epoch. The second needs a model.

**Since then** an echo counts for nothing while its sender [alone loses datagrams](../short-buffers.md#the-same-gaps-name-a-lossy-holder). That is meant for the second case. The fixed seeds were not run again for it.
