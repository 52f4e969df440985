# Checking forks and restores from outside

The promise check judges each read by one rule: it may see any write that no later acknowledged write has overridden. A `recover` beside live holders breaks that on
purpose, for a while, and a restore into a new network answers for an earlier time.

| option | verdict |
| --- | --- |
| Hold the load, and compare a list of images before and after | No. The known losses were writes that crossed the healing |
| Keep the load, and judge no answer during a fork | No. Complete searches that miss images after a `recover` lie just there |
| Keep the rule, and say which earlier writes a call may miss (`Fork.hides`) | Chosen. Every old check then applies on both sides, and without a fork nothing changes |

A restore into the same network needed nothing: it is no write, so whatever it brings back is a violation. A read in a new network is judged as if it had lasted for
as long as the backup. The older backup is restored last, so a removal that the newer failed to carry would show.

**What the first runs showed.**

| seen | cause | done |
| --- | --- | --- |
| rights "lost", 12 times | The check of omitted fields knew neither edits of such a name nor reads on the other side | It leaves out both, which no older load produces |
| an acknowledged title gave way to an older one | The other side later edited the rights, and listings are signed and merged whole | The manual says so. The rule allows only the title that the edit saw |
| all peers said `healthy` for 8 s after `--rejoin`, with records still set aside | Nothing asked whether a hand-in was pending | The peer is `degraded` until then, and a fork ends for the check when the health says so |
| 42 postings stayed for good | [An abandoned handover](bugs/abandoned-successors-keep-postings.md) | Open |

**The checks can fail on real peers.** One run had a careless operator. Empty folders in place of `--rejoin` broke `forks_are_merged` in 117 of 149 cases, `--bring-back`
broke `restores_undo_nothing` in 12 of 73, and leaving out the newer backup broke `backups_are_whole` in 523 of 2,309.
The release before hand-ins fails eleven checks in one fork of 16 peers. `rebuilt_is_whole_or_partial` is not among them, and has failed only on made-up records.
It is weak, since an image is found through any of its words.
