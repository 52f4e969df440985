# 60,160 peers again

## The question

[24 machines](twenty-four-machines.md) now carry their share of the load with default settings, also through faults and at three times the share.
Does the whole network carry 5,000 searches and 2,000 publishes a second, where [0.6.0 collapsed](where-the-time-goes.md)? Only this size has 52 hubs for a publish, 256 machines in every search, and a gossip that must reach 60,000.
