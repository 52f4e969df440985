# Collecting postings at hubs

A publish among 2,400 simulated peers took 607 datagrams, of which 395 were a tiny write and its ack for each first holder.
Through [hubs](../docs/writes.md#hubs) it takes 299.
