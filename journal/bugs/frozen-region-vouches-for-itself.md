# A frozen region vouched for itself to an asker outside it

**Found by** the tester of the record, a model, in 3 of 3 runs with true labels. A laptop that woke beside a thawing region got removed images in complete answers.

**Cause.** The far clock had only to lie outside the *asker's* region. To an outsider every frozen machine did.

**Fix.** A proof needs the clocks of two named regions, wherever the asker is, and no record rests on one. See [the decision](../confirming-again.md).

**Tests.** `ProofRules.AFrozenRegionProvesNothingToAnAskerOutsideIt`, with the mutation `near-clocks-prove`. `proving.pml` no longer puts the asker anywhere.
