# A folder of another founding stays cut off, and does not exit

```sh
tests/promises/check run --dir DIR --peers 5 --wide --rate 3 --faults foreign_folder
```

The folder's `membership.json` is emptied, and the peer is started with another network's invite. It should say why it cannot join, and exit. It runs on for the 120 s that the check waits, among 5 peers and among 16, and so does the build of 1015d1dd.
Its log says that a peer is of another founding and advises `--rejoin`, but its health says that nobody answers, and to check the firewall. Every other check of those runs was kept, so the pasts did not mix.

**Probable cause.** The folder keeps its own network's key, so no frame opens and the lineages are never compared. Only their refusals make a peer exit. `Exchange::warn_of` meets the stranger instead, and only logs.

CI does not run this fault.
