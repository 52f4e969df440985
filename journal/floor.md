# A floor of two machines

## The problem

Writes needed two machines only while the directory listed three. So [a large machine that was cut off](bugs/cut-off-machine-saves-writes-alone.md) took the others for dead and saved writes alone.
And whatever it did alone outdated the only copies elsewhere. Removals left them with dead postings, which [a pruning](bugs/old-lone-copy-is-erased-before-its-fill.md) erased in place.
That had needed three fixes, and a kill at the wrong moment still hid 157 of 200 images. A word that split hid up to 22 of 80, and no order of the fill could help.

Both come from one machine writing alone. If it may not, the copy that was elsewhere last stays good however old it gets, and there is nothing to prune.

## The rule

A range's configuration lists one peer for each machine that stays up, once there are three. With that list, it saves no write on one machine.
Silence never shortens the list. Only a listed peer's own word that it is part-time does, or an operator's `--allow-one-machine`.

The old rule stays beside it, so a server with two laptops that are awake still saves on two machines, as was promised.

## Which machines stay up?

Two laptops beside a server must not stop its writes each night. But at their first absence, they look exactly like two small servers behind a broken line.

| option | why it lost |
| --- | --- |
| Count every machine | The laptops stop all writes each night. |
| Count a machine after it has been up for a day | A new network of three servers has the old bug for its first day, and for a day after the upgrade. No test on real peers could show the floor. A laptop that once stays on for a weekend sets it for good. |
| Count a machine until it has once been absent | One long partition would lift the floor for the next. |
| Look for a battery | Three old laptops that serve day and night would have no floor. |
| Remember in the folder that the machine has slept | One suspension of a server, or a folder that moves to one, would lose the floor for good. |
| **Count every machine that does not say otherwise** | Chosen. |

A machine says otherwise if `CLOCK_BOOTTIME` is over 1% ahead of `CLOCK_MONOTONIC`, which is the time that it has slept. That reads no calendar, needs no record, and is known before the peer first starts.
It errs towards safety: a laptop that was just booted counts, and one that is always shut down instead of suspended needs `--part-time`.

That is why the floor is a list, and not the one bit that was first planned. With a bit, such a laptop would set the floor for good. Clearing a bit whenever a part-time peer shows up
would let a laptop on the large machine's side of a partition clear what three servers set. With the list it can take back only its own part. That costs up to 58 bytes in each configuration.

## Who counts the machines?

The plan was to count the directory's live machines. But a machine's default label changes at each boot, and the directory lists a dead run for some seconds, or for good if no quorum reports it.
So one reboot in a network of two machines would have set the floor. The range now counts only the runs that answered for one proposal.

That needs no look at the whole network either. Votes go to as many machines as there are, up to seven. So with up to seven machines each range sees them all, and with more, no machine has a quorum alone.

## Lifting it

As a private setting of each first holder, the option would have to be on every peer, and stay there. Holders would also disagree on whether their range is stalled. So it travels in the reply to a survey,
and the next epoch has no list. One restart is enough among seven peers, and the option is not remembered, so it cannot be left behind in a folder.

A tester, a model, followed that advice on real peers, and it failed in two ways.

- With 20 peers on the last machine, the lifting took six restarts. After the first, the restarted peer's own ranges were free, so its health dropped the advice and blamed the connection
  to 19 others. A peer on a last machine now asks a stalled one why it is stalled. A flag in the directory would save that call, but take the last bit of a peer's row.
- With 3, 1 and 1 peers, the advice came while the two dead peers still had votes. The restart left two votes of five, and writes had not returned 70 s later.
  The advice now waits until the ranges can outlast a restart, which they can once the dead have lost their votes.

## Counting the whole network

"With more machines, no machine has a quorum alone" was wrong: laptops count as machines, but get at most three votes. So [ranges among many laptops had no floor](bugs/no-floor-among-many-laptops.md).

| option | why it lost |
| --- | --- |
| A range takes the union of the lists that its members have in other ranges | Two servers on opposite sides of the ring may share no range. And a floor that was lifted would return from another range's old list. |
| Recruit until three machines that stay up have seats | It makes two small servers vote in every range, only to be counted. |
| Count the directory's machines that stay up | A machine that reboots is listed under two labels for a while. |
| Call every machine, with no gossip | Each first holder would call each laptop, and keep calling the listed ones to hear that they have slept. |
| **Gossip who is part-time, and call one peer of up to seven other machines** | Chosen. Nobody is called while the lists agree with the directory. |

The options that lost were only reasoned about. The same call [ends `--allow-one-machine`](bugs/floor-stays-lifted.md).

## Recoveries and upgrades

At first every rebuilt range began without a floor. So a power cut that ended one machine of three also ended the floor, through its `recover`, and the large machine then saved writes alone when it was cut off.
Always keeping it would leave a lone survivor's repair waiting for a machine that its operator has just given up. It is now kept if two machines answer the recovery.

At first a network that was [upgraded while one of its three machines was off](bugs/upgrade-while-a-machine-is-off.md) had no floor until that returned. The first epoch after the upgrade now counts absent machines too.

## What it costs

- With 5, 1 and 1 peers, losing both small machines stops publishes and removals until one returns. Searches go on.
- If the peer that left first returns first, its copy is filled on top with postings that were removed in between. No search returns them, and those that meet them delete them.
  Waiting for the other peer would be cleaner, but that may be dead.
- A network without a floor at first erased a stale copy before its fill while only two machines were up. Keeping it brings back dead postings, and can keep a full peer from ever serving again.
  But [erasing it lost images](bugs/second-machine-erases-its-copy-before-the-fill.md), so only a peer that is short of room still does.

## What went wrong on the way

- The first version kept a stale copy after `recover` too, and so brought back what the recovery had rightly skipped. A rebuilt range lists single disks, and one disk is always on one machine.
  `DroppedHolder.BringsBackNothingWhereANewerCopySurvives` showed it. Only a set of three holders now makes a copy lone.
- One more epoch at the start shifted `Spread.MachinesThatWereCutOffGetTheirCopiesBackAfterTheirTrials`, so that the cut ended just as the silent peers were being replaced.
  One of them heard of its suspension and its replacement together, took itself for slow, and was passed over for 10 minutes. That fault was old. A peer now counts as slow only if it has known of its suspension for 10 s.
