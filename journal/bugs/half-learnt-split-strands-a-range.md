# One death just after a split stranded half of the range for good

**Found by** the tester of the core, a model. The proposer of a split died, and the only datagram that left it after the decision named one half. Every request for the other half was `busy` for good.

**Cause.** Surveys, proposals and lessons carry one configuration. A voter that adopted one half cleared the value that it had accepted for the whole, which was the only other record of the second half. It then taught the same half to the other voters.

**Fix.** A half stands for both. In the epoch of its split a configuration says so, and says how the other half's holders are ordered. `Replicas::adopt`, through which every configuration passes, adopts both.
A half can reach its next epoch only through a quorum that has adopted it, so a quorum then knows the other half too.

**Rejected.** The finder proposed adopting the whole accepted value if it contains the half. But two proposals can have the same lower half and different upper ones, since the order of holders depends on whether the proposer
sees a large network. A voter could then adopt a half that was never decided. Sending both halves in every message would need a change at each sender, and a page can end between the two.

**Cost.** Two new fields in `Config`. Stored configurations lack them and are read as before. A half that is stranded already needs `mosaic recover`.

**Tests.** `Split.BothHalvesServeIfTheProposerDiesHavingToldOneVoterOfOne`, which fails without the fix, and the mutation `half-adopted-alone`.
