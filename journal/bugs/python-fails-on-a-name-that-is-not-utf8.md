# Python raised UnicodeEncodeError for a file name that is not UTF-8

**Found by** a tester of the clients, a model, as a lead.

**Cause and fix.** Python holds such bytes as surrogates, which cannot be put into a URL. The client now spells them as the commands do, such as `caf%E9.jpg`.
A name that is given as `bytes` was sent as `b'…'`, and is now spelled the same way.

**Cost.** A program that gives a name as `bytes` now sends another name than before. None other is known.

**Test.** `test_python_spells_a_name_that_is_not_utf8_as_the_command_does`. It failed before the fix.
