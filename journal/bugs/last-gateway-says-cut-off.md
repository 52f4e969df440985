# The gateway of a large network's last machine called itself cut off

**Found by** the tester of the core, a model, on 101 real peers. It said `unavailable` in 15 of 65 looks, while it served every request. Version 0.5.0 has it too.

**Cause.** It keeps no link of its own, and calls only peers that are gone. Only a reply to its own call ended the silence.

**Fix.** For a peer that wants no link, a call from another ends it too. For all peers that would be wrong, since one at another's former address is called and gets no replies.

**Cost.** None.

**Test.** `Teams.NoPeerOfTheLastMachineTakesItselfForCutOff`, which failed before.
