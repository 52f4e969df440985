# Founding across regions is slow (open)

6,003 peers without labels, on 23 machines at three sites 150 ms apart, were all ready after 188 to 191 s. Without the delay it took 15 s. That is one run, and its logs were not kept.

By reading, two thirds of the peers change their region at once just before the founding, and those facts may wait for the gossip's budget. That is a guess.
To show it, give `bench/machines` hosts that are that far apart, with the step `found`. No test plays it, since 120 peers found quickly.
