# A holder counts as a copy for up to 80 s after its router's forwarding ends (open)

**Cause.** Only a check from a stranger shows it. Checks are up to 45 s apart, and must fail for 30 s, so that [a lossy line does not pass for a closed port](../strangers-must-reach-a-holder.md#when-the-forwarding-ends).

**Test.** `test_a_holder_counts_as_no_copy_once_its_forwarding_has_ended` is expected to fail.
