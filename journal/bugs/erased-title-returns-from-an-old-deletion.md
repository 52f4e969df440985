# A cleared or removed title came back from an earlier `--delete`

**Found by** the tester of the clients, a model. The file had returned under another name or as a rescan, and lost its title there.

**Cause.** The first deletion's note kept the texts after a listing had taken them.

**Fix.** That note is marked before the new listing is saved, and erased after. A later listing outdates it even if that step was missed, or came before this fix.

**Cost.** Two more writes of a note for such a file.

**Tests.** `test_a_cleared_title_does_not_return_from_an_earlier_deletion`, `test_a_removed_title_does_not_return_from_an_earlier_deletion`.
