# Settling the manual after 0.5.0

A model listed where the manual of 0.5.0 contradicted itself or the code, and which promises had become weaker since 96fc6b6. Another checked each against the present code.
The rule was that a promise stays, and a bug that breaks it is a [known issue](../docs/known-issues.md). A promise yields only if no program could keep it.

## Promises that are whole again

| promise | the exception that went |
| --- | --- |
| Promises 2 and 3 hold whichever clocks stand still | At most three frozen machines. [Confirming again](confirming-again.md) ended it. Only lookups of edited copies among labelled regions still assume it |
| A restore undoes no write | A backup that caught a `busy` write. That is [fixed](bugs/backup-revives-a-busy-write.md) for ranges that take writes, and the rest is a known issue |

## Promises that nothing could keep

Each needs two quorums that share no peer. A partition between those would let both sides acknowledge writes.

| wanted together | the two quorums | we keep |
| --- | --- | --- |
| Three lone peers outlast the server, and any three peers may crash | the three, and the server's peers | the first, by [five voters](five-voters.md). Weights could spare crashes that leave a lone peer, so those stay a known issue |
| Two machines with four peers each outlast the loss of either | each machine | neither. The manual's table had omitted that it takes three machines |
| Among four voters, two and one that crashed and has a new address decide | two and a copy of a third's folder, on [each side](bugs/copied-folders-vote-on-both-sides.md) | that voter counts only when all four vote |

Nor can the last of three machines both go on writing and promise two machines, since it cannot tell their deaths from a cut line. It [waits](floor.md).

Blocked images are still outside promise 2, since a block is there to hide them. From 1,000 peers on, `healthy` still allows a few missing copies, since churn always leaves some.

## Statements that were only wrong

| said | is |
| --- | --- |
| "Replace both programs" | There are three, and four on Arm. `mosaic-extract-jpeg` is optional, but an old one left in place is still asked first |
| A peer that has left exits with 3 | It exits with 0, and later starts with 3 |
| `--rejoin` brings in a folder from another founding | Only of one with the same secret. We found that by following the page with two unrelated clusters |
| Pictures need `libglx0` | A minimal Debian 12 reads them with `libvips42` and `libtbb12` |
| Most searches take two round trips | Two rounds, each of which may be confirmed |
| Two of four copies go to peers that stay up | Machines rank first, so a lone server has one |

## The service's options for one start

`peer.conf` refuses `--rejoin` and `--allow-one-machine`, since a file would repeat the decision at every start. So the service could not follow the health's advice.

| option | why, or why not |
| --- | --- |
| Let the file give them | A forgotten line would lift the floor, or abandon a past, months later |
| A drop-in, or `systemd-run` | The operator must copy the unit's whole command |
| **`$MOSAIC_ONCE` at the end of `ExecStart`** | Chosen. `systemctl set-environment` lasts until it is unset, or at most until a reboot |

The unit also has `OOMPolicy=continue`, since systemd otherwise stops the peer when the kernel kills an extractor.
The test runs the unit's command and has `systemd-analyze` verify the file. Neither change has run under systemd itself.

## The container

The recipe installs no recommended packages, so its Python client lacked NumPy. It had lacked `curl` too, until the package came to depend on `libcurl4`. A test now requires it to name all that the package recommends.
No container engine has built it. Each of its two `RUN` lines ran in a minimal Debian 12 under `chroot`. The first built the package. After the second, the README's commands, a URL and the Python client worked.
