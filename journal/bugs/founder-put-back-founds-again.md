# A founder that is put back to before its first start founds a second network

Found by the lead, a model, who tried an assumption of the guarantees while going through the
[doubts about the promises](../doubts-about-the-promises.md).

**How it showed.** The founder's folder was copied after `mosaic init`, and put back within the 10 minutes. Two new peers joined
with the first invite. The three founded a second network, called it `healthy`, and found none of the 30 saved images.

**Cause.** The right to found was a field of `membership.json`, so the copy had it too. On 9d7d5af the same test passed in its one run,
presumably since the live peers told the founder their routes first. Lineages had made the founder [deaf to them](emptied-founder-never-rejoins.md).

**Fix.** `init` makes a file and notes its inode and time of birth, and the right holds only while that very file is there.
The deafness is fixed too. What remains is a snapshot of the whole disk, together with two new peers that come before any live peer calls.
Nothing on such a disk can tell that it was rolled back.

**Options that lost.** Comparing the age of `membership.json` with the time of the grant: on a network file system they come from two clocks.
Letting every founder listen for some seconds first: it slows each founding, and live peers call a long-dead address only now and then.

**Cost.** A folder that is copied to another place between `init` and its first start needs `init` again. The log says so.

**Tests.** `test_a_founder_put_back_to_before_its_first_start_founds_no_second_network` in `tests/system/test_restarts_of_all.py` failed on 7b15b5b.
`test_the_right_to_found_is_used_up_expires_and_can_be_renewed` tested expiry on a copy, which would now fail for two reasons, so it makes that folder with `init`.
