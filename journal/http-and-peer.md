# The HTTP server and the peer's start

## HTTP on the peer's own thread

A search's request is 38 KB, and everything that answers it lives on one thread. A separate HTTP thread would add two
wake-ups to each search, so the server shares the event loop; only picture decoding leaves it, for another process.

Beast reads into whatever room its buffer has, and 512 bytes at a time if it has none. Peer CPU for a 38,400-byte request
that is refused after its body is read, three runs of 3,000 on a busy machine:

| buffer | µs a request |
| --- | --- |
| Beast's default | 207, 191, 223 |
| **64 KB reserved while a body is read, 2 KB between requests** | 132, 118, 103 |

Timeouts come from one sweep over all connections instead of a timer for each read, and the response is one string and one
system call. In a profile of 200 searches a second on 8 peers, no function of HTTP or JSON passed 0.15% of the CPU, while
hashing the query for its id took 1.3%. So nlohmann's JSON stayed, though it was expected to need replacing.

## What is refused

- **Unknown parameters are errors.** `titel=` would otherwise publish a whole collection without titles.
- **Raw descriptors are never guessed from content.** Any file whose length is a multiple of 128 would pass.
- **Float arrays between 0 and 1 are refused.** Unit vectors round to zeros and ones, and all such images would look alike.
- **A refused request's small body is still read**, so its connection survives. For a large one the server answers, shuts
  its sending side and discards the rest: closing at once resets the connection, and the client may never see the reason.
- **The `Host` check lets through names without a dot.** Rebinding needs a domain that the attacker controls, and machines
  and containers are commonly reached as `node7`.

Three libFuzzer processes ran `tests/fuzz` for 150 s under ASan and UBSan, 6 million inputs over 14 parsers, and found
nothing. That is a short run, and it starts from a dictionary rather than from sample files.

## Where the keys live

The token and the publisher key default to `~/.config/mosaic`, not the data folder. Commands then find the token without
being told a folder, and a lost or wiped data folder does not take away the right to remove one's listings. The price is that
one user's peers on one machine are one publisher unless given `--publisher-key`.

## Founding

The right to found is deleted only after both sockets are bound, so a start that fails on a busy port does not waste it.
`mosaic init` may be repeated until the peer has seen the network exist. That fact was first noted by a 200 ms poll, and the
first test founded a network, published and stopped the peers 94 ms after the founding: `init` then accepted the folder
again. It is now also noted on exit. After `kill -9` in that window `init` still accepts the folder, but keeps the secret, and
the DHT founds nothing once it holds a configuration.

## Reachability: a wrong guess

The first check asked another peer to call back the advertised address. Its test never got an answer, because the transport
sends *replies* to the address that a peer claims, not to the packet's source. So any reply already proves the address, and
the call back was deleted. It follows that an unreachable peer cannot even join, which is what we want of a holder. It also
showed that `--client-only` could not have worked behind a router; clients now claim no host, and are answered at the source.
The check cannot tell a closed port from a wrong invite or a network that is down, and its message names all three.
