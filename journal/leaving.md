# Leaving without a seat left behind

## The problem

A peer that has left but is still named in a configuration is a dead voter. With fewer than 7 peers, the next power cut
then waits for it for good. The simulator found this five times, and each fix was one more wait: 9 s after the last offer,
9 s after a start, and for as long as a route named the peer's predecessor. Seeds 319298 and 319397 (at `2569852`) then held
a proposal up for longer than 9 s. Paxos puts no bound on that: a value that one voter has accepted can be revived at any time.

## Options

| option | why not, or why |
| --- | --- |
| a longer wait | Every wait had been beaten so far, and each made every `leave` slower. |
| ask for consent in a round before the proposal | Right, but a round trip and a sync more while writes wait for a dead holder to be dropped. Not built. |
| the leaver runs only the first phase of Paxos, to outbid whatever is in flight | Wrong: a value accepted outside its quorum can still be revived. Only a decision settles a consent. |
| the leaver passes an epoch in every range that might name it | Exact even on a wiped disk, but hundreds of epochs for each leave in a large network. Not built. |
| **recruits answer the first phase of Paxos** | Chosen. That phase already waits for a sync at the voters, so consent adds no step. A released peer answers it too. |

A consent is one flag in the seat for that epoch, so learning of any later epoch clears it, and no other message is needed.
If the proposal was abandoned, no later epoch may ever come. The leaver then proposes one that changes nothing, as a
holder that has resigned already did. A proposer does not have to be a member.

A recruit that answers offers but not proposals would block the same repair again and again. It is passed over for 10 s.

## What consent does not cover

We expected consent to replace all three waits. It replaces one. The other two were for a peer that has *lost* its seats
with its disk, and nothing on that disk can help. Such a peer must ask. Before it goes, every leaver calls the roll at the
holders of the 128 ranges around it, and takes up the seats that they name, accepted proposals included. It needs an answer
for each range, so a peer that is cut off no longer leaves at all. The old code failed this case too, if the peer was only a
witness, since routes name no witnesses.

Two gaps remained, and both count as one death. The first has since been [closed](bugs/K18-left-peer-remains-a-voter.md) for small networks.

- A peer consents, restarts on an old or empty disk, and leaves, all before any holder that it asks has accepted that proposal.
- In a network of over 128 ranges a wiped peer has a new place on the ring, so it asks the wrong holders. If it leaves in
  the 10 s or so before its ranges find it, they replace it as they would have without it.

Seven mutations break these rules in turn, and a named test notices each. Both whole-network scenarios in
`leaving_test.cpp` end, on the earlier code, in a network that never recovers.
