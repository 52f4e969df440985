# A peer could not start if its machine had got another address while it was stopped

**Found by** the tester of the operator's tools, a model.

**Cause.** The start bound the remembered address at once. Only a running peer fell back to all addresses.

**Fix.** If a remembered `listen` is no address of this machine, the peer listens on all, under its old name, and the address watch finds the new one. The folder changes only then,
because at boot the old address may merely be late. A `listen` that this start gives still fails, with the system's message.

**Cost.** Such a peer listens on all of its machine's addresses, though it was told to use one. It logs a warning.

**Test.** The tester's script, among `tests/system`, since it needs a network namespace.
