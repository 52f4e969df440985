# What an outage puts off

## Only the copying

In a mass outage a range waited 45 to 75 s before it did anything about a silent member, unless it had no vote to spare. A stress test of 96fc6b6 by a model killed 12 of 150 peers, and then four voters of one range over 30 s.
That range was stuck for good, with three live holders. Without the 12, it healed in 29 s.

Votes now move as usual, and only the copying waits. On 120 real peers, `bench/outages row` plays the same: 1,155 of 1,155 searches were complete, and 152 of 152 publishes saved, in one run.
It has a price. In the cut below, 595 of the 2,067 epochs came from 5 to 25 s into it, and nearly all of those only moved votes.

The wait is now 30 s on top of the usual 15 to 25, and no longer three times that. The shortest is the same, and the longest ends within the minute that a repair should take.

An overload puts off the copying too. And when a flush was late at every holder, no batch earns a strike for 8 s, since chance decides who is later. `AllAreLate.*` requires that such a minute decides no epoch.

## Splits

Below 96 peers the limit on a word's length falls to about a quarter. In that stress test 114 words became 380 within 10 s of an outage, while the repairs needed the lines.
Now nothing splits by a derived limit during a mass outage, and a network that has had 96 peers keeps their limits down to 64. In one run of `bench/outages shrink`, 40 of 120 peers were lost, and 421 words became 424 over the next 140 s, which outlast the outage.

The first version also held back a fixed `--split-at`. Four tests of frozen machines, which need a split in an outage, failed. That limit follows from no load, so it now applies throughout.

## What a cut costs

500 simulated peers on 25 machines, under load. Three machines are cut off for 25 s.

| time | datagrams a peer and second | epochs | mostly |
| --- | --- | --- | --- |
| calm | 34.2 | 7 | |
| first 5 s of the cut | 68.0 | 498 | suspensions |
| next 10 s | 38.2 | 184 | votes |
| last 10 s | 40.4 | 411 | votes |
| first 5 s after it | 54.7 | 18 | |
| next 10 s | 52.1 | 949 | two for each return |
| next 10 s | 33.4 | 7 | |

Two parts of that bought nothing.

- Just after the heal, 15.1 of the 54.7 were requests for loads. Each peer samples 24 others whenever the network has grown by 2%, and it took those that returned for growth. It no longer does in a mass outage.
- During the cut, 1.9 were second opinions on witnesses, which all time out. Nobody now asks after a peer that is listed as gone.

With the same seed, the 5 s after the heal fell from 54.7 datagrams to 40.6, of which 0.6 ask for loads. In the cut's last 10 s second opinions fell to 0.2, resends from 1.2 to 0.3 and timeouts from 3.1 to 2.6.
The epochs are as many as before: four for each range that loses a holder. A return that skipped the epoch of filling would be unsafe, as `RETURN_AS_FILLING` in `filling.pml` shows.

## A thin line blamed another holder

In one seed, one of four peers could send only 64 kB a second, and a sound one was suspended in 15 ranges. We think that the slow one, as first holder, always sent it the batch last.
A batch now goes first to the holder with most strikes, so lateness from the sender's own line cannot gather on one. That is by reading: any change draws other faults for the seed, and no test shows the gain.
