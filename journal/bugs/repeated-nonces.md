# A machine cloned from a snapshot of its memory could repeat nonces

**Found by** [a review](../review.md), by reading. Both copies have one incarnation and one counter, so they seal different texts under one key and nonce. With OCB that shows which
blocks are equal, and helps a forger.

**Fix.** The nonce gains a salt of 32 bits: a keyed SipHash of the envelope and the text. Two datagrams with one number now share a nonce only if they are the same, or once in 2³² pairs.

**Rejected.** A random salt. It would cost a system call for each datagram, and differ between the copies only if the hypervisor tells the kernel of the cloning.

**Cost.** 4 bytes in each datagram, and one SipHash over it at the sender. The time was not measured.

**Not covered.** The copies are still one folder in two places, which the manual forbids. The secret still cannot be revoked.

**Test.** `Ciphers.TwoCopiesOfOneRunUseDifferentNonces`.
I saw that fail with the fix taken out.
