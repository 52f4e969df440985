# 6,000 peers on 24 machines, with a constant control plane and a new door

## The question

`bench/starved.py` imitates slow machines with queues and pauses. Real ones lose up to half of their time to their hosts, and one computer cannot carry 6,000 peers.
Does [the door](door-by-age.md) take those hosts' stalls for an overload, and refuse a load that could be carried? Do 6,000 peers now carry their share of the full load when it begins as a step, and does three times that leave a trace?

A second borrowing asks what [juries](juries.md) would add: do the same peers carry that load with no region labels, where 0.6.0 completed under 3% of the searches?
