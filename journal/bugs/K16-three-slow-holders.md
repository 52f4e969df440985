# Three holders of one range on bad lines stop all publishes (open)

**Found by** the tester of the record, a model, and known before from the simulator. Of eight peers, three holders of one range drop datagrams over 700 bytes. Publishes stay `busy`, although five sound peers could take over.

**Cause.** Only holders judge each other, and a verdict needs two others that get on well. With three bad lines there is no such pair, which looks like an overload. Two holders behind one bad line can also vouch for each other.

**Not tried.** The finder proposes that each holder then probe the range's witnesses, and that one which is on time with them may judge alone. Under a real overload that would let a lucky holder suspend three others and start copies,
so it needs a test on overloaded networks first. We had no time for that.

**Meanwhile.** Nothing is lost. Stopping the peers on bad lines, one at a time, should let the network replace them; we did not try it.
