# Datagram format 5

**The problem.** Each change of the wire version made all peers restart together. Volunteers cannot do that, so format 5 had to be the last such
change. It had to carry [levels](rolling-upgrades.md) at once, and leave room for members' keys, relays and IPv6, none of which existed yet.

This entry was written after the change, from its code, its commits and the design that preceded it.

| | format 4 | the design | built |
| --- | --- | --- | --- |
| datagram | 1,232 bytes | 1,196, with 36 free for a relay | 1,200, with 32 free |
| sender | its incarnation | its id and a run number, whose hash is the incarnation | its incarnation |
| tag under the network's secret | none | 4 bytes | none |
| frame | 32 bytes | 36: the message's level, and a flag for an attached card | 36: the open level, the lowest and highest spoken, and a spare byte |
| fragment | 1,155 bytes | 1,103, or 4.5% less | 1,119, or 3.1% less |
| a peer's fact | fixed | gains a card, two levels, a signature and a tail | gains its highest level and a tail |

**Room instead of fields.** The design fixed the fields for a secret between each pair of peers before those secrets were built. What cannot change
later without harm is only the fragment's size, since searches are packed to it. An envelope can change under a new first byte once a level is open.
So the datagram shrank, and the fields were left out: 12 of the free bytes were meant for members' keys, and 20 for a relay's mark and an IPv6 address.

**The network's level instead of the message's.** The design sent each message at the highest level of both ends, and had the caller encode it again after
an `unsupported`. Here every frame says which level is open and which its sender speaks, and a new message waits for the gate. So there is one encoding at a time and no
table of levels by peer. The price is that an upgraded pair gains nothing before the gate opens.

**Tails.** Digests of the directory agree only if all peers hold the same bytes. So a peer keeps and passes on up to 512 bytes of a fact that it cannot read.
Without that, any new field would need a level.

**Keeping it fixed.** `tests/levels` records a sample of each packed format, each protobuf field and each method's id, and fails if a line is lost or changed.

**Not measured.** What the smaller fragment costs a search, by itself.
