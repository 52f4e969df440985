# `remove --name` missed a deleted listing whose accents were encoded otherwise

**Found by** the tester of the clients, a model. The removal failed, and the file later returned with its title.

**Cause.** Other spellings were learnt only from live listings.

**Fix.** Ended listings are looked up as typed, composed and decomposed.

**Cost.** None known.

**Tests.** `test_a_deleted_name_is_removed_however_its_accents_are_encoded`.
