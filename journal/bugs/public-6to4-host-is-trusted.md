# A public host with a 6to4 or Teredo address could point into the user's network

**Found by** the tester of the clients, a model. Such a server redirected to loopback, and the picture there was published.

**Cause.** One list said both where a stranger may not point and whom to trust. Each block that was added for caution made its hosts trusted.

**Fix.** Only private blocks and the machine's subnets are trusted. An address that may stand for any host is neither trusted nor open to strangers, even if a tunnel has it as a subnet.

**Cost.** Behind a resolver that gives all hosts addresses in `198.18.0.0/15`, redirects and IIIF links need `--allow-host`.

**Test.** `Destination.NeitherTrustsNorOpensAnAddressThatMayStandForAnother`. It calls a new function, so only the finder's script was seen to fail.
