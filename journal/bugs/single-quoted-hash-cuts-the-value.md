# A `#` in single quotes silently cut a value of the config file

**Found by** the tester of upkeep, a model. `data = '/disk#2/mosaic'` made a new folder called `'/disk`.

**Cause and fix.** The test for a quote that a comment has cut short knew only double quotes. It now knows both.

**Cost.** A config file with such a line now stops the start, with a message that names the option.

**Test.** `test_a_quote_that_a_comment_cuts_short_is_refused`. With 9d7d5af it hung, since the peer started and ran. Its file now has a second
bad line, and it fails there at once.
