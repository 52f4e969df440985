# Service came back late after an overload on full lines

**Found by** the simulator's row `line_overload_10` among 120 peers: service was back after 20 to 25 s, against 5 ([the door](../door.md#what-is-left)). It depends on the seed.

**Causes.** A table of each second showed three.

- **The door swung.** A full line shows after 2 to 3 s, and each of 120 peers let in four searches meanwhile, which is many times what the lines carry. The door then shut, opened fully once they had drained,
  and the same began again. If the flood ended in such a swing, service took 6 s.
- **The flood's first publishes came back.** Over a hundred got in, since no peer ran enough searches for a surge, and most were cut short. They were finished together about 25 s later. That filled one machine's
  line, its peers were suspended, and their searches were partial. These were the 20 to 25 s.
- **Among 12 peers the limit on running searches saw too little.** Since lookups are confirmed, a search has more round trips. Searches took 1.5 to 1.9 s at a congestion of 20 to 130 ms, and many missed their deadline.

**Fix.** After long queues, a peer that gets a flood of a few searches a second leaves gaps between them. Publishes wait from two running searches more than usual, not five. Beside congestion, the
limit on running searches counts how much slower they have become. [A later entry](../door-by-age.md#the-rules-in-070) has the rules.

**That only reduced it.** Other changes came in meanwhile, so only the figures of one row can be compared.

| simulated | without | with |
| --- | --- | --- |
| 120 peers, 25 times the peak, seed 1: the gaps alone | 38% of the peak goodput | 131% |
| 120 peers, seed 5: the earlier wait of publishes, beside other changes | back after 24 s | 4.6 s |
| 12 peers, ten times | 64 to 71%, three seeds | 76 to 91%, six seeds, of which two miss the 80%. Back within 1.5 s |

**What was left.** The row among 120 peers kept 72% on the final code, and was back after 5.35 s (seed 1). Since lookups are confirmed, its usual load is near what its lines carry, its measured peak
is less than that load, and ten times the peak is about one search a second at each peer. A peer cannot tell that from chance within seconds, so it keeps no gaps, and the door still swings.

**Wrong guesses.**

| we tried | what happened |
| --- | --- |
| gaps at every peer | Among 12 peers, service came back after 5 to 7 s in three runs of four, since the usual load was held to the gaps too. They now need a flood, and are left out where the limit acts in time |
| slow searches count for 3 s after congestion | The limit ended the congestion, was lifted, and the door swung: 79% among 12 peers. It is 10 s |
| a half of their delay counts, not a quarter | No better. Four searches may always run, and the flood's first 2 to 3 s are lost either way |

**Cost.** For 10 s after any congestion, a peer whose searches are slow for another reason, such as a range out of reach, runs as few as four at once and refuses the rest.

**Later,** [the pressure](../pressure.md) replaced the gaps and that cost. Among 120 peers, four seeds then kept 99 to 173% of a measured peak of 28 to 70 a second, and service was back within 1.1 s.

**Tests.** `TwelvePeers.TenTimesWhatTheLinesCarry` and `Teams.TenTimesWhatTheLinesCarry`, with no excuse.
