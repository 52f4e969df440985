# A network of three stays `degraded` after its dead peer was replaced

**Found by** the tester of the operator's tools, a model. The last release has it too.

**How it showed.** One of three peers died, and a new one joined at another address. Everything had three copies again, but the health stayed `degraded` for the 90 s that it was watched, and named the dead peer.
A replacement at the same address passes. Conversely, of four peers with one dead, a survivor that is restarted says `healthy`.

**Cause.** `CopyCounter` wants four copies while it knows of a gone peer that has no successor at its address. It cannot tell three peers of which one was replaced from four of which one is missing. Gone peers are remembered in memory only, for 7 days.

**Fix.** The votes tell the two apart. In a network of three, a newcomer takes the dead peer's vote, and two of three still decide. Four that miss one keep four voters, or three that must all agree.
A peer that has a part in some range now wants three copies only if all its ranges are of the first kind. That also lasts through a restart.

**Fix for clients.** A client knows routes but no votes, so it still went by the gone peers that it remembered. It now asks a holder once a second, while under four peers or three machines are up.
A flag in the directory would have needed no question, but only one bit was left there, and the health needs three facts.

The fix also changed one case, which a later tester, a model, saw once. If a fourth peer dies just after joining, before it has any vote, the other three say `healthy` and never name it.
They are still a network of three, with every copy and vote that they had. We left that, and the manual says so. It has no test.

**Rejected.** Counting the most peers that were ever alive at once: a dead peer counts as alive for some seconds, so a quick replacement would still make four.

**Cost.** None in speed, and no format changes.

**Tests.** `tests/system/test_health.py`, the tester's script, which was an expected failure. `WantedCopies` covers both directions, at holders and at clients.
