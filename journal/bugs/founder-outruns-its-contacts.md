# An emptied founder founds a second network before it has called its contacts

**Found by** `test_the_first_host_founds_no_second_network_when_its_command_is_given_again`, in one run of CI after it had passed in earlier ones.

**How it showed.** The first host's folder was deleted and its `cluster up` given again. Its three peers founded a network 22 ms after the founder's start, and answered 404 for a saved image.

**Cause.** Only routes that had already arrived stopped a founding. So it was a race between gossip with the old network and with the newcomers. Which of the changes since the last run tipped it was not established.

**Fix.** Before it founds, a founder calls every contact of its invite that is not among the founding peers. It founds nothing once it has followed any peer's lineage.

**Cost.** A founding waits 3 s if such a contact is silent. If all of them are, a second network is still founded, and lineages keep the two apart.

**Test.** `Founding.WaitsForAFarContactThatMayHaveANetwork`, which fails without the fix.
