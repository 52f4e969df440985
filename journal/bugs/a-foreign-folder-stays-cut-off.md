# A folder of another founding stays cut off, and does not exit

```sh
tests/promises/check run --dir DIR --peers 5 --wide --rate 3 --faults foreign_folder
```

The folder's `membership.json` is emptied, and the peer is started with another network's invite. It should say why it cannot join, and exit. It ran on for the 120 s that the check waits, among 5 peers and among 16, and so did the build of 1015d1dd.
Its log said that a peer is of another founding and advised `--rejoin`, but its health said that nobody answers, and to check the firewall. Every other check of those runs was kept, so the pasts did not mix.

**Cause.** The product was wrong, and not the check. The file `orders` keeps the traffic key, so the folder went on with its own network's. No frame opened, and the lineages were never compared. Only their refusals make a peer exit.

**Fix.** Only stewards' orders bring about a key other than the invite's. If none of the saved orders counts under the invite, the saved key is passed over. `Orders.AFolderOfAnotherNetworkTakesTheKeyOfItsInvite` fails without that, and the command above passes with it.

By reading, the bug remains if the invite is one that runs out, which has no secret, or if the network is closed.
