# `cluster up` saved options that no peer takes

**Found by** a tester of the tools, a model, as a lead. On a running cluster, `cluster up -- --bogus` succeeded, and each later restart of a peer failed.

**Fix.** The options are parsed as `mosaic peer` would, before anything is changed.

**Test.** `test_options_that_no_peer_takes_are_not_saved`. It failed before the fix.

**Another lead, not shown.** Might `cluster up --hosts` on the first host found a second network, if it is given again without `--join-only`? On an existing folder it never
runs `init`. On an emptied one it does, but with the other hosts running, its first peer served the old network's image in five runs of five.
`test_the_first_host_founds_no_second_network_when_its_command_is_given_again` has both. It was not tried with the other hosts down or far away: that is what `--join-only` is for.

**The first fix wrote to freed memory.** It built the whole `peer` command and replaced its callback, which owned the settings that the options point into. Every test passed
in the release build. The lead, a model, saw it under the thread sanitizer, in eight runs of `cluster up` with options. The check now parses into settings of its own.

**The check was too narrow.** The tester of the record, a model, then saved `--machine a`, which clashes with what the cluster itself gives, and a `--config` file with a typo.
The user's options had been parsed alone. Each peer's whole command is now parsed, with its file and its address. The test has those cases too, and failed without this.

**Cost.** None known.
